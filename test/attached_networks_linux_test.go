package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
)

// requireAttachedJobs waits until phone has a proxy, and commits small and large jobs in both directions.
func requireAttachedJobs(t *testing.T, phone, member *fieldDevice) (proxy *client.Proxy) {
	t.Helper()
	waitUntil(t, "the device has a proxy", func() bool { return phone.getStatus().Ready })
	inputPath := filepath.Join(t.TempDir(), "input")
	for _, size := range []int{10_000, 100_000} {
		input := make([]byte, size)
		_, _ = rand.Read(input) // never fails
		requireNoError(t, os.WriteFile(inputPath, input, 0o600))
		for _, pair := range [][2]*fieldDevice{{phone, member}, {member, phone}} {
			name := fmt.Sprintf("file-%x", input[:4]) + filepath.Base(pair[0].dataDirectory)
			pair[0].runCeres("publish", name, inputPath)
			if !bytes.Equal(pair[1].runCeres("shared", name), input) {
				t.Errorf("the file of %d bytes has changed; expected it as published", size)
			}
		}
	}
	return phone.getStatus().Proxy
}

// Only two members can be reached from outside their site, and the phones know one.
func TestSitesWithoutMembersOutliveTheirContact(t *testing.T) {
	network := newFieldNetwork(t)
	var members []*fieldDevice
	for range 2 {
		member := network.connectDevice()
		member.startNode(executable, []string{"--site", "headquarters"}, nil)
		members = append(members, member)
		waitForMesh(t, "the start", members)
	}
	hidden := network.addCamp("192.168.1", "192.0.2.201", "")
	for range 3 {
		members = append(members, hidden.startDevice("--peer", "192.0.2.1:7420"))
	}
	waitForMesh(t, "the start", members)
	random, blocked := network.addCamp("192.168.2", "192.0.2.202", "random"), network.addCamp("192.168.3", "192.0.2.203", "")
	blocked.router.loadRuleset(t, blocked.ruleset+"table ip block {\nchain forward {\ntype filter hook forward priority -1; ip protocol udp drop;\n}\n}\n")
	var phones []*fieldDevice
	for _, c := range []*camp{random, blocked} {
		// Without labels, the routers would be in the members' site, whose subnet they share.
		phones = append(phones, c.startDevice("--role", "attached", "--site", c.subnet, "--peer", "192.0.2.1:7420"))
	}
	for _, phone := range phones {
		requireAttachedJobs(t, phone, members[2])
		phone.waitForProblem("distant_proxy", client.SeverityWarning)
	}
	killProcess(members[0].process)
	startTime := time.Now()
	for _, phone := range phones {
		phone.runCeres("run", "checksum", "--timeout", conditionTimeout.String())
		t.Logf("a job has committed %v after the contact's death", time.Since(startTime))
		requireEqual(t, requireAttachedJobs(t, phone, members[2]).Address, "192.0.2.2:7420")
	}
	waitUntil(t, "the proxy names both sites", func() bool {
		problems := fmt.Sprint(members[1].getStatus().Problems)
		return strings.Contains(problems, "192.0.2.202") && strings.Contains(problems, "192.0.2.203")
	})
}

func TestIsolatedPhoneFindsTheWiredMemberAndSplitsItsDatagrams(t *testing.T) {
	network := newFieldNetwork(t)
	devices := network.startMesh(1)
	for _, flags := range [][]string{nil, nil, {"--role", "attached"}} {
		d := network.connectDevice()
		requireNoError(t, network.bridge.configure("link set "+d.port+" type bridge_slave isolated on"))
		d.startNode(executable, flags, nil)
		devices = append(devices, d)
	}
	waitForMesh(t, "the start", devices[:3])
	phone := devices[3]
	phone.setInputRules("meta l4proto udp ip length > 576 drop")
	devices[0].setInputRules("ip saddr 192.0.2.4 meta l4proto udp ip length > 576 drop")
	requireEqual(t, requireAttachedJobs(t, phone, devices[1]).Address, "192.0.2.1:7420")
}
