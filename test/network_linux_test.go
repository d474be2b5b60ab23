package test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
)

// addHotspot gives the device an unrouted network on an interface that the system lists before eth0.
func (d *fieldDevice) addHotspot(address string) {
	d.t.Helper()
	requireNoError(d.t, d.configure("link add ap1 type veth peer name ap0", "link set ap0 up", "link set ap1 up", "address add "+address+"/24 dev ap0"))
	waitUntil(d.t, "ap0 is running", func() bool {
		output, _ := d.newCommand("ip", "link", "show", "ap0").Output()
		return bytes.Contains(output, []byte("state UP"))
	})
}

// setInputRules replaces the device's firewall.
func (d *fieldDevice) setInputRules(rules ...string) {
	d.t.Helper()
	d.loadRuleset(d.t, "table inet test {\nchain input {\ntype filter hook input priority 0;\n"+strings.Join(rules, "\n")+"\n}\n}\n")
}

// loadRuleset replaces the nftables rules of the namespace.
func (n namespace) loadRuleset(t *testing.T, ruleset string) {
	t.Helper()
	_, err := exec.LookPath("nft")
	if err != nil {
		t.Skipf("cannot filter packets: %v", err)
	}
	command := n.newCommand("nft", "-f", "-")
	command.Stdin = strings.NewReader("flush ruleset\n" + ruleset)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("nft %q: %v: %s", ruleset, err, output)
	}
}

// waitForProblem waits until status has the problem, and requires that doctor reports it.
func (d *fieldDevice) waitForProblem(code string, severity client.Severity) (problem client.Problem) {
	d.t.Helper()
	waitUntil(d.t, "status has the problem "+code, func() bool {
		problems := d.getStatus().Problems
		index := slices.IndexFunc(problems, func(problem client.Problem) bool {
			return problem.Code == code && problem.Severity == severity
		})
		if index >= 0 {
			problem = problems[index]
		}
		return index >= 0
	})
	runDoctor := func() ([]byte, error) {
		return d.newCommand(executable, "doctor", "--json", "--data-dir", d.dataDirectory).Output()
	}
	output, err := runDoctor()
	if code == "single_relay" && bytes.Contains(output, []byte("peers_unreachable")) {
		// Probes that were lost before the relay was found show an isolation for one tick of 700 ms.
		time.Sleep(2 * time.Second)
		output, err = runDoctor()
	}
	if (err != nil) != (severity == client.SeverityError) || !bytes.Contains(output, []byte(code)) {
		d.t.Errorf("doctor returned %v and %s; expected the %s %s", err, output, severity, code)
	}
	d.t.Logf("%s; %s", problem.Cause, problem.Remedy)
	return problem
}

// splitLeader returns the leader and the other devices.
func splitLeader(t *testing.T, devices []*fieldDevice) (*fieldDevice, []*fieldDevice) {
	t.Helper()
	index := -1
	waitUntil(t, "a device leads", func() bool {
		index = slices.IndexFunc(devices, func(d *fieldDevice) bool { return d.getStatus().Leader })
		return index >= 0
	})
	return devices[index], slices.Delete(slices.Clone(devices), index, index+1)
}

func (d *fieldDevice) getHost() string {
	host, _, _ := strings.Cut(d.getStatus().MeshAddress, ":")
	return host
}

func requireCommits(t *testing.T, event string, devices []*fieldDevice) {
	t.Helper()
	for index, d := range devices {
		d.runCeres("run", "checksum", "--id", fmt.Sprint(event, "/", index), "--timeout", conditionTimeout.String())
		if problems := d.getStatus().Problems; len(problems) > 0 && problems[0].Severity == client.SeverityError {
			t.Errorf("a healthy device reports %+v", problems[0])
		}
	}
}

func TestDevicesAdvertiseInterfaceThatPeersReach(t *testing.T) {
	network := newFieldNetwork(t)
	var devices []*fieldDevice
	for index := range 3 {
		d := network.connectDevice()
		d.addHotspot(fmt.Sprintf("192.168.%d.1", index))
		d.startNode(executable, nil, nil)
		devices = append(devices, d)
		if index == 0 {
			waitUntil(t, "the founder guesses the hotspot", func() bool { return d.getHost() == "192.168.0.1" })
		}
	}
	waitForMesh(t, "the start", devices)
	for index := range devices {
		devices[0].waitForListedAddress(fmt.Sprint("192.0.2.", index+1))
	}
}

func TestDevicesWithOnlyLinkLocalAddressesFormMesh(t *testing.T) {
	network := newFieldNetwork(t)
	var devices []*fieldDevice
	for index := range 3 {
		d := network.connectDevice()
		d.addHotspot(fmt.Sprintf("192.168.%d.1", index))
		err := d.configure("address flush dev eth0", fmt.Sprintf("address add fe80::%d/64 dev eth0 nodad", index+1))
		if err != nil {
			t.Skipf("cannot assign an IPv6 address: %v", err)
		}
		d.startNode(executable, nil, nil)
		devices = append(devices, d)
	}
	waitForMesh(t, "the start", devices)
	for index := range devices {
		devices[0].waitForListedAddress(fmt.Sprintf("[fe80::%d]", index+1))
	}
	// The others know only the leader's zone, and must now reach each other.
	leader, others := splitLeader(t, devices)
	killProcess(leader.process)
	requireCommits(t, "the leader's end", others)

	for index, d := range others {
		requireNoError(t, d.configure(fmt.Sprintf("address add 192.0.2.%d/24 dev eth0", index+1)))
		others[0].waitForListedAddress(fmt.Sprint("192.0.2.", index+1))
	}
}

func TestFirewalledDevicesJoinThroughSecondaryAddress(t *testing.T) {
	network := newFieldNetwork(t)
	devices := []*fieldDevice{network.connectDevice(), network.connectDevice(), network.connectDevice()}
	requireNoError(t, devices[0].configure("address add 192.0.2.101/24 dev eth0"))
	devices[0].startNode(executable, []string{"--no-discovery"}, nil)
	for _, d := range devices[1:] {
		d.setInputRules("ct state established accept", "ip saddr 192.0.2.1 drop")
		d.startNode(executable, []string{"--no-discovery", "--peer", "192.0.2.101:7420"}, nil)
	}
	waitForMesh(t, "the start", devices)
	devices[1].waitForListedAddress("192.0.2.101")
}

func TestLeaderThatReachesOneMemberWorksThroughItAndNamesIt(t *testing.T) {
	devices := newFieldNetwork(t).startMesh(5)
	isolated, others := splitLeader(t, devices)
	isolated.setInputRules("udp dport 7420 ip saddr != " + others[0].getHost() + " drop")
	for _, d := range others[1:] {
		d.setInputRules("ip saddr " + isolated.getHost() + " drop")
	}
	waitForMesh(t, "the cut", devices)
	isolated.waitForRelay(others[0], others[1:]...)
	if cause := isolated.waitForProblem("single_relay", client.SeverityWarning).Cause; !strings.Contains(cause, others[0].getHost()) {
		t.Errorf("cause is %q; expected the relay at %s", cause, others[0].getHost())
	}
	for _, d := range devices {
		d.setInputRules()
	}
	waitForMesh(t, "the repair", devices)
}

func TestDevicesThatReceiveNothingAreNamedOnBothSides(t *testing.T) {
	network := newFieldNetwork(t)
	devices := network.startMesh(4)
	evicted, newcomer := devices[3], network.connectDevice()
	for _, d := range []*fieldDevice{evicted, newcomer} {
		d.setInputRules("iifname eth0 drop")
	}
	newcomer.startNode(executable, []string{"--peer", "192.0.2.1:7420"}, nil)
	waitUntil(t, "a member lists both devices", func() bool { return bytes.Count(devices[0].runCeres("peers"), []byte("shut out")) == 2 })
	requireContains(t, devices[0].waitForProblem("devices_shut_out", client.SeverityWarning).Cause, "192.0.2.4:7420", "192.0.2.5:7420 receives no reply")
	evicted.waitForProblem("no_majority", client.SeverityError)
	newcomer.waitForProblem("not_member", client.SeverityError)
	requireContains(t, string(evicted.runCeres("peers")), " none")

	evicted.setInputRules()
	newcomer.setInputRules()
	waitForMesh(t, "the repair", append(devices, newcomer))
	if problems := devices[0].getStatus().Problems; slices.ContainsFunc(problems, func(problem client.Problem) bool { return problem.Code == "devices_shut_out" }) {
		t.Errorf("problems are %v; expected no devices_shut_out", problems)
	}
}

func TestDeviceThatLosesLargePacketsWorksAndNamesCause(t *testing.T) {
	devices := newFieldNetwork(t).startMesh(3)
	limited := devices[2]
	limited.setInputRules("meta l4proto udp ip length > 576 drop")
	for _, d := range devices[:2] {
		d.setInputRules("ip saddr 192.0.2.3 meta l4proto udp ip length > 576 drop")
	}
	limited.waitForProblem("large_packets_dropped", client.SeverityWarning)
	// The job needs a majority, so with one device gone its input must cross the limit.
	killProcess(devices[1].process)
	inputPath, input := filepath.Join(t.TempDir(), "input"), make([]byte, 100_000)
	for index, d := range []*fieldDevice{devices[0], limited} {
		input[0] = byte(index)
		requireNoError(t, os.WriteFile(inputPath, input, 0o600))
		output := d.runCeres("run", "checksum", inputPath, "--timeout", conditionTimeout.String())
		if expected := programs.ComputeChecksumOutput(input); !bytes.Equal(output, expected) {
			t.Errorf("output is %q; expected %q", output, expected)
		}
	}
}

func TestWrongAdvertisedAddressIsNamed(t *testing.T) {
	network := newFieldNetwork(t)
	devices := network.startMesh(2)
	d := network.connectDevice()
	d.startNode(executable, []string{"--advertise", "192.0.2.200:7420"}, nil)
	if remedy := d.waitForProblem("address_unreachable", client.SeverityWarning).Remedy; !strings.Contains(remedy, "192.0.2.3:7420") {
		t.Errorf("remedy is %q; expected the address that the peers see", remedy)
	}
	waitForMesh(t, "the start with a wrong address", append(devices, d))
}

// The name server never answers, and the resolver's own timeouts add up to more than conditionTimeout.
func TestUnresolvedPeerNameDelaysNothingAndIsReported(t *testing.T) {
	network := newFieldNetwork(t)
	devices := append(network.startMesh(1), network.connectDevice())
	directory := t.TempDir()
	configPath, wrapperPath := filepath.Join(directory, "resolv.conf"), filepath.Join(directory, "ceres")
	wrapper := fmt.Sprintf("#!/bin/sh\nexec unshare --mount sh -ec 'mount --bind %q /etc/resolv.conf; exec \"$0\" \"$@\"' %q \"$@\"\n", configPath, executable)
	requireNoError(t, os.WriteFile(configPath, []byte("nameserver 192.0.2.1\noptions timeout:30 attempts:5\n"), 0o600))
	requireNoError(t, os.WriteFile(wrapperPath, []byte(wrapper), 0o700))
	devices[0].setInputRules("udp dport 53 drop")
	devices[1].startNode(wrapperPath, []string{"--no-discovery", "--peer", "founder.invalid:7420", "--peer", "192.0.2.1:7420"}, nil)
	waitForMesh(t, "the start", devices)
	waitUntil(t, "status names the peer", func() bool {
		return slices.ContainsFunc(devices[1].getStatus().Problems, func(problem client.Problem) bool {
			return problem.Code == "peer_unresolved" && strings.Contains(problem.Cause, "founder.invalid")
		})
	})
}
