package test

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
)

// addHotspot gives the device an unrouted network on an interface that the system lists before eth0.
func (d *fieldDevice) addHotspot(address string) {
	d.t.Helper()
	requireNoError(d.t, d.configure("link add ap0 index 100 up type veth peer name ap1", "link set ap1 up", "address add "+address+"/24 dev ap0"))
	waitUntil(d.t, "ap0 is running", func() bool {
		output, _ := d.newCommand("ip", "link", "show", "ap0").Output()
		return bytes.Contains(output, []byte("state UP"))
	})
}

// setInputRules replaces the device's firewall.
func (d *fieldDevice) setInputRules(rules ...string) {
	d.t.Helper()
	_, err := exec.LookPath("nft")
	if err != nil {
		d.t.Skipf("cannot filter packets: %v", err)
	}
	command := d.newCommand("nft", "-f", "-")
	command.Stdin = strings.NewReader("flush ruleset\ntable inet test {\nchain input {\ntype filter hook input priority 0;\n" + strings.Join(rules, "\n") + "\n}\n}\n")
	output, err := command.CombinedOutput()
	if err != nil {
		d.t.Fatalf("nft %q: %v: %s", rules, err, output)
	}
}

// waitForError waits until status has the error, and requires that doctor prints its cause.
func (d *fieldDevice) waitForError(code string) (problem client.Problem) {
	d.t.Helper()
	waitUntil(d.t, "status has the error "+code, func() bool {
		problems := d.getStatus().Problems
		index := slices.IndexFunc(problems, func(problem client.Problem) bool {
			return problem.Code == code && problem.Severity == client.SeverityError
		})
		if index >= 0 {
			problem = problems[index]
		}
		return index >= 0
	})
	output, err := d.newCommand(executable, "doctor", "--json", "--data-dir", d.dataDirectory).Output()
	if err == nil || !bytes.Contains(output, []byte(code)) {
		d.t.Errorf("doctor returned %v and %s; expected the error %s", err, output, code)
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
		if devices = append(devices, d); index == 0 {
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

func TestLeaderThatReachesOneMemberResignsAndNamesCause(t *testing.T) {
	devices := newFieldNetwork(t).startMesh(5)
	isolated, others := splitLeader(t, devices)
	isolated.setInputRules("udp dport 7420 ip saddr != " + others[0].getHost() + " drop")
	for _, d := range others[1:] {
		d.setInputRules("ip saddr " + isolated.getHost() + " drop")
	}
	if cause := isolated.waitForError("peers_unreachable").Cause; !strings.Contains(cause, "3 of 4") || !strings.Contains(cause, others[1].getHost()) {
		t.Errorf("cause is %q; expected the three unreachable devices", cause)
	}
	if status := isolated.getStatus(); status.HasMajority || status.Leader {
		t.Errorf("the isolated device has HasMajority=%t and Leader=%t", status.HasMajority, status.Leader)
	}
	splitLeader(t, others)
	requireCommits(t, "the cut", others)
	for _, d := range devices {
		d.setInputRules()
	}
	waitForMesh(t, "the repair", devices)
}

func TestLeaderThatLosesLargePacketsResignsAndNamesCause(t *testing.T) {
	limited, others := splitLeader(t, newFieldNetwork(t).startMesh(4))
	limited.setInputRules("meta l4proto udp ip length > 1124 drop")
	limited.waitForError("large_packets_dropped")
	splitLeader(t, others)
	requireCommits(t, "the limit", others)
}

func TestWrongAdvertisedAddressIsNamed(t *testing.T) {
	network := newFieldNetwork(t)
	network.startMesh(2)
	d := network.connectDevice()
	d.startNode(executable, []string{"--advertise", "192.0.2.200:7420"}, nil)
	if remedy := d.waitForError("address_unreachable").Remedy; !strings.Contains(remedy, "192.0.2.3:7420") {
		t.Errorf("remedy is %q; expected the address that the peers see", remedy)
	}
}

func TestUnresolvedPeerNameIsReportedBesideWorkingPeer(t *testing.T) {
	network := newFieldNetwork(t)
	devices := append(network.startMesh(1), network.connectDevice())
	devices[1].startNode(executable, []string{"--no-discovery", "--peer", "founder.invalid:7420", "--peer", "192.0.2.1:7420"}, nil)
	waitForMesh(t, "the start", devices)
	waitUntil(t, "status names the peer", func() bool {
		return slices.ContainsFunc(devices[1].getStatus().Problems, func(problem client.Problem) bool {
			return problem.Code == "peer_unresolved" && strings.Contains(problem.Cause, "founder.invalid")
		})
	})
}
