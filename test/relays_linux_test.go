package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/bench"
)

// camp is a subnet behind a NAT router on the network's first bridge.
type camp struct {
	network        *fieldNetwork
	router         namespace
	bridge, subnet string
	ruleset        string
	deviceCount    int
}

func (n *fieldNetwork) addBridge() (name string) {
	n.t.Helper()
	n.portCount++
	name = fmt.Sprint("bridge", n.portCount)
	requireNoError(n.t, n.bridge.configure("link add "+name+" up type bridge mcast_snooping 0"))
	return name
}

// addCamp masquerades subnet, such as 192.168.1, as publicHost. The router drops unsolicited packets.
func (n *fieldNetwork) addCamp(subnet, publicHost, masqueradeFlags string, preroutingRules ...string) *camp {
	n.t.Helper()
	c := &camp{network: n, bridge: n.addBridge(), subnet: subnet}
	c.ruleset = fmt.Sprintf(`table ip nat {
		chain prerouting { type nat hook prerouting priority -100;
			%s
		}
		chain postrouting { type nat hook postrouting priority 100; oifname eth0 masquerade %s; }
		chain input { type filter hook input priority 0; iifname eth0 ct state new drop; }
		chain forward { type filter hook forward priority 0; ct status dnat accept; iifname eth0 ct state new drop; }
	}
	`, strings.Join(preroutingRules, "\n"), masqueradeFlags)
	c.restartRouter(publicHost)
	return c
}

// restartRouter replaces the router by one without mappings.
func (c *camp) restartRouter(publicHost string) {
	n := c.network
	n.t.Helper()
	if c.router != "" {
		requireNoError(n.t, c.router.configure("link delete eth0", "link delete eth1"))
	}
	c.router = createNamespace(n.t)
	c.router.loadRuleset(n.t, c.ruleset)
	n.attachInterface(c.router, 0, "bridge0", publicHost)
	n.attachInterface(c.router, 1, c.bridge, c.subnet+".1")
	requireNoError(n.t, c.router.configure("link set eth1 address 02:00:00:00:00:01")) // The devices' ARP entries stay valid.
	requireNoError(n.t, c.router.newCommand("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward").Run())
}

// startDevice starts a node at SUBNET.10, SUBNET.11 and so on.
func (c *camp) startDevice(flags ...string) *fieldDevice {
	c.network.t.Helper()
	d := c.network.connectDeviceTo(c.bridge, fmt.Sprint(c.subnet, ".", 10+c.deviceCount))
	c.deviceCount++
	requireNoError(d.t, d.configure("route add default via "+c.subnet+".1"))
	d.startNode(executable, flags, nil)
	return d
}

func (d *fieldDevice) findPeer(other *fieldDevice) (peer client.Peer) {
	d.t.Helper()
	var view client.View
	requireNoError(d.t, json.Unmarshal(d.runCeres("peers", "--json"), &view))
	id := other.getStatus().DeviceID
	if index := slices.IndexFunc(view.Peers, func(peer client.Peer) bool { return peer.DeviceID == id }); index >= 0 {
		peer = view.Peers[index]
	}
	return peer
}

// waitForRelay runs jobs, whose messages show which paths work, until d sends to each of destinations through relay.
func (d *fieldDevice) waitForRelay(relay *fieldDevice, destinations ...*fieldDevice) {
	d.t.Helper()
	relayID := relay.getStatus().DeviceID
	waitUntil(d.t, "the paths use the relay "+relayID, func() bool {
		d.runCeres("run", "checksum", "--timeout", conditionTimeout.String())
		return !slices.ContainsFunc(destinations, func(other *fieldDevice) bool { return d.findPeer(other).RelayID != relayID })
	})
	requireContains(d.t, string(d.runCeres("peers")), "via "+relayID[:8])
}

// requireLargeJobs commits a job with an input in fragments and one with a blob through each device.
func requireLargeJobs(t *testing.T, devices ...*fieldDevice) {
	t.Helper()
	inputPath := filepath.Join(t.TempDir(), "input")
	for index, d := range devices {
		for _, size := range []int{10_000, 500_000} {
			input := bytes.Repeat([]byte{byte(index)}, size)
			requireNoError(t, os.WriteFile(inputPath, input, 0o600))
			// A job without a waiting client is saved on its group, with its input.
			id := fmt.Sprint("large/", index, "/", size)
			d.runCeres("submit", "checksum", inputPath, "--id", id, "--timeout", conditionTimeout.String())
			output := devices[(index+1)%len(devices)].runCeres("get", id, "--wait", "--timeout", conditionTimeout.String())
			if expected := programs.ComputeChecksumOutput(input); !bytes.Equal(output, expected) {
				t.Errorf("output is %q; expected %q", output, expected)
			}
		}
	}
}

func TestCampsBehindNATFormOneMeshAndOutliveTheirRelay(t *testing.T) {
	network := newFieldNetwork(t)
	devices := network.startMesh(2)
	preserving, random := network.addCamp("192.168.1", "192.0.2.201", ""), network.addCamp("192.168.2", "192.0.2.202", "random")
	for _, c := range []*camp{preserving, preserving, random, random} {
		devices = append(devices, c.startDevice("--peer", "192.0.2.1:7420"))
	}
	waitForMesh(t, "the start", devices)
	requireLargeJobs(t, devices[2], devices[4])

	// No hole passes a NAT with random ports, so one public device relays between the camps.
	first, second := devices[2], devices[4]
	if path := first.findPeer(second).Path; path != client.PathRelayed {
		t.Errorf("the path between the camps is %q; expected %q", path, client.PathRelayed)
	}
	waitUntil(t, "both public devices can relay", func() bool {
		return !slices.ContainsFunc(devices, func(d *fieldDevice) bool { return len(d.getStatus().Problems) > 0 })
	})
	killProcess(devices[0].process) // Its address is the only --peer.
	waitForMesh(t, "the end of the contact", devices[1:])
}

func TestCampsWithOneForwardedPortEachFormOneMesh(t *testing.T) {
	network := newFieldNetwork(t)
	var devices []*fieldDevice
	for index := 1; index <= 2; index++ {
		subnet, publicHost := fmt.Sprint("192.168.", index), fmt.Sprint("192.0.2.20", index)
		c := network.addCamp(subnet, publicHost, "", "iifname eth0 udp dport 7420 dnat to "+subnet+".10")
		devices = append(devices, c.startDevice("--advertise", publicHost+":7420", "--peer", "192.0.2.201:7420"), c.startDevice())
	}
	waitForMesh(t, "the start", devices)
	requireLargeJobs(t, devices[1], devices[3])
}

func TestCampWithoutUDPUsesTCPUntilUDPPasses(t *testing.T) {
	network := newFieldNetwork(t)
	devices := network.startMesh(2)
	c := network.addCamp("192.168.1", "192.0.2.201", "")
	c.router.loadRuleset(t, c.ruleset+"table ip block {\nchain forward {\ntype filter hook forward priority -1; ip protocol udp drop;\n}\n}\n")
	devices = append(devices, c.startDevice("--peer", "192.0.2.1:7420"), c.startDevice())
	waitForMesh(t, "the start", devices)
	requireLargeJobs(t, devices[2], devices[0])
	devices[3].waitForProblem("udp_blocked", client.SeverityWarning)
	killProcess(devices[0].process) // Its address is the only --peer.
	waitForMesh(t, "the end of the contact", devices[1:])

	c.router.loadRuleset(t, c.ruleset)
	waitUntil(t, "the camp uses UDP", func() bool {
		return !slices.ContainsFunc(devices[2:], func(d *fieldDevice) bool {
			return slices.ContainsFunc(d.getStatus().Problems, func(problem client.Problem) bool { return problem.Code == "udp_blocked" })
		})
	})
	waitForMesh(t, "the repair", devices[1:])
}

func TestIsolatedClientsWorkThroughAWiredDevice(t *testing.T) {
	network := newFieldNetwork(t)
	devices := network.startMesh(1)
	for range 3 {
		d := network.connectDevice()
		requireNoError(t, network.bridge.configure("link set "+d.port+" type bridge_slave isolated on"))
		d.startNode(executable, nil, nil)
		devices = append(devices, d)
	}
	waitForMesh(t, "the start", devices)
	requireLargeJobs(t, devices[1], devices[2])
	devices[1].waitForRelay(devices[0], devices[2:]...)
	requireContains(t, devices[1].waitForProblem("single_relay", client.SeverityWarning).Cause, "2 members", "192.0.2.1:7420")
}

// Each subnet has two devices, and nothing routes, so the ends are five hops apart.
func TestChainOfSubnetsFormsOneMesh(t *testing.T) {
	network := newFieldNetwork(t)
	bridge := network.addBridge()
	devices := []*fieldDevice{network.connectDeviceTo(bridge, "10.0.0.1")}
	devices[0].startNode(executable, nil, nil)
	for index := range 5 {
		d := network.connectDeviceTo(bridge, fmt.Sprintf("10.0.%d.2", index))
		bridge = network.addBridge()
		network.attachInterface(d.namespace, 1, bridge, fmt.Sprintf("10.0.%d.1", index+1))
		d.startNode(executable, []string{"--peer", fmt.Sprintf("10.0.%d.1:7420", index)}, nil)
		devices = append(devices, d)
	}
	waitForMesh(t, "the start", devices)
	requireLargeJobs(t, devices[0], devices[5])
	devices[0].waitForRelay(devices[1], devices[2:]...)

	for _, d := range devices {
		killProcess(d.process)
	}
	for _, d := range devices {
		d.startNode(executable, nil, nil)
	}
	waitForMesh(t, "a restart of all", devices)
}

func TestCampsOnOneSubnetAreDifferentSites(t *testing.T) {
	network := newFieldNetwork(t)
	devices := network.startMesh(1)
	for _, publicHost := range []string{"192.0.2.201", "192.0.2.202"} {
		c := network.addCamp("192.168.1", publicHost, "")
		devices = append(devices, c.startDevice("--peer", "192.0.2.1:7420"), c.startDevice())
	}
	waitForMesh(t, "the start", devices)
	waitUntil(t, "each camp is one site", func() bool {
		var sites []string
		for _, d := range devices {
			sites = append(sites, devices[0].findPeer(d).Site)
		}
		return sites[1] == sites[2] && sites[3] == sites[4] && len(slices.Compact(slices.Sorted(slices.Values(sites)))) == 3
	})
	// Both NATs preserve ports, so the camps punch a hole. It outlasts the only device that they can contact.
	waitUntil(t, "the camps have a direct path", func() bool {
		requireCommits(t, fmt.Sprint(time.Now().UnixNano()), devices[1:])
		return !slices.ContainsFunc(devices[1:3], func(d *fieldDevice) bool {
			return d.findPeer(devices[3]).RelayID == devices[0].getStatus().DeviceID
		})
	})
	killProcess(devices[0].process)
	waitForMesh(t, "the end of the public device", devices[1:])
	devices[1].waitForProblem("no_reachable_device", client.SeverityWarning)
}

func TestCampsFindTheirNewPublicAddressesAfterARestart(t *testing.T) {
	network := newFieldNetwork(t)
	var devices []*fieldDevice
	var camps []*camp
	getFlags := func(index int) []string {
		return []string{"--advertise", fmt.Sprintf("192.0.2.20%d:7420", index), "--peer", "192.0.2.200:7420"}
	}
	for index := range 3 {
		subnet := fmt.Sprint("192.168.", index)
		camps = append(camps, network.addCamp(subnet, fmt.Sprint("192.0.2.20", index), "", "iifname eth0 udp dport 7420 dnat to "+subnet+".10"))
		devices = append(devices, camps[index].startDevice(getFlags(index)...))
	}
	waitForMesh(t, "the start", devices)
	for index, c := range camps {
		c.restartRouter(fmt.Sprint("192.0.2.21", index))
		waitUntil(t, "another device remembers the new address", func() bool {
			content, _ := os.ReadFile(filepath.Join(devices[(index+1)%3].dataDirectory, "peers"))
			return bytes.Contains(content, fmt.Appendf(nil, "192.0.2.21%d:7420", index))
		})
	}
	// The second time, two addresses change while all devices are off, and no flag names the third.
	for _, changedCamps := range [][]*camp{nil, camps[:2]} {
		for _, d := range devices {
			killProcess(d.process)
		}
		for index, c := range changedCamps {
			c.restartRouter(fmt.Sprint("192.0.2.22", index))
		}
		for index, d := range devices {
			d.startNode(executable, getFlags(index), nil)
		}
		waitForMesh(t, fmt.Sprintf("a restart of all with %d unknown addresses", len(changedCamps)), devices)
	}
}

func TestBenchRunsOnCampsOfEveryKind(t *testing.T) {
	for name, flags := range map[string][]string{
		"mixed":     {"--camps", "routed,nat,random-nat,forwarded,hotspots,isolated,no-udp", "--sites", "7", "--nodes", "28", "--fault", "relay", "--fault-at", "1s"},
		"satellite": {"--camps", "routed,routed,routed,satellite", "--sites", "4", "--nodes", "12", "--large-share", "0.1", "--large-size", "40KiB"},
	} {
		t.Run(name, func(t *testing.T) {
			newFieldNetwork(t).bridge.loadRuleset(t, "") // It skips the test where namespaces or nftables are missing.
			result := runCeres(t, "", append([]string{"bench", "--rate", "10", "--duration", "6s", "--timeout", "1m", "--json"}, flags...)...)
			report := decodeSuccess[bench.Report](t, result)
			if report.JobCount == 0 || report.TimedOutCount > 0 || (report.Fault != nil) != (name == "mixed") {
				t.Errorf("unexpected report %s", result.stdout)
			}
		})
	}
}
