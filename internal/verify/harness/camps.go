package harness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"cepheid.example/ceres/client"
)

// CampKind is how a site is connected to the others.
type CampKind string

// The values of CampKind. All but CampRouted and CampSatellite are behind a NAT, on the subnet 192.168.1.0/24.
const (
	CampRouted    CampKind = "routed"
	CampSatellite CampKind = "satellite" // routed, with a round trip of 600 ms and 1 Mbit/s
	CampNAT       CampKind = "nat"       // preserves ports
	CampRandomNAT CampKind = "random-nat"
	CampForwarded CampKind = "forwarded" // the first node gets the mesh port
	CampHotspots  CampKind = "hotspots"  // every fourth node is a second NAT for the next three
	CampIsolated  CampKind = "isolated"  // only the first two nodes reach the others
	CampNoUDP     CampKind = "no-udp"
)

// mixedCamps has every kind that keeps its devices from reaching the others directly.
var mixedCamps = []CampKind{
	CampRouted, CampNAT, CampRandomNAT, CampForwarded, CampHotspots, CampNAT, CampIsolated, CampNoUDP, CampRouted, CampNAT,
}

// CampKinds is written as "mixed", or as a list of kinds with commas.
type CampKinds []CampKind

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *CampKinds) UnmarshalText(text []byte) error {
	for name := range strings.SplitSeq(string(text), ",") {
		switch kind := CampKind(name); {
		case name == "mixed":
			*k = append(*k, mixedCamps...)
		case kind == CampSatellite || slices.Contains(mixedCamps, kind):
			*k = append(*k, kind)
		default:
			return fmt.Errorf("camp is %q; expected mixed, %s or one of %v", name, CampSatellite, slices.Compact(slices.Sorted(slices.Values(mixedCamps))))
		}
	}
	return nil
}

const (
	maxCampCount = 250
	// maxCampSize counts the nodes ever created, dead ones included.
	maxCampSize    = 240
	hotspotSize    = 4
	wiredNodeCount = 2
	meshPort       = ":7420"
	providerHost   = "198.18.255.254"
	// satelliteLink delays only what the camp sends, which gives the same round trip as half of that each way.
	satelliteLink  = ",remote-delay=575ms"
	satelliteQueue = "root tbf rate 1mbit burst 8kb latency 500ms"
)

var remoteDelayPattern = regexp.MustCompile(`(^|,)remote-delay=[^,]*`)

const natRuleset = `table ip camp {
	chain prerouting { type nat hook prerouting priority -100; %s }
	chain postrouting { type nat hook postrouting priority 100; oifname eth0 masquerade %s; }
	chain input { type filter hook input priority 0; %s }
	chain forward { type filter hook forward priority 0; %s ct status dnat accept; iifname eth0 ct state new drop; }
}
`

// campNetwork gives each node and each site's router a network namespace. The bridges are in that of RunIsolated.
type campNetwork struct {
	kinds   []CampKind // by site
	routers []*namespace

	mutex sync.Mutex // guards the fields below
	// hosts, by node index, outlive the nodes' processes, as a hotspot outlives its node.
	hosts     map[int]*namespace
	portCount int
}

func createCampNetwork(ctx context.Context, pattern []CampKind, siteCount int) (*campNetwork, error) {
	switch {
	case !isIsolated:
		return nil, errors.New("camps need a network namespace of their own")
	case siteCount > maxCampCount:
		return nil, fmt.Errorf("site count is %d; expected at most %d camps", siteCount, maxCampCount)
	case pattern[0] != CampRouted && pattern[0] != CampForwarded:
		return nil, fmt.Errorf("the first camp is %s; expected %s or %s, so that the others can contact it", pattern[0], CampRouted, CampForwarded)
	}
	n := &campNetwork{hosts: map[int]*namespace{}}
	// Packets for routed camps pass the provider, which is this namespace. It has no route to a private address.
	if err := runIP(ctx, nil, "link add wan up type bridge", "address add "+providerHost+"/16 dev wan", "route add blackhole default"); err != nil {
		return nil, err
	}
	for site := range siteCount {
		n.kinds = append(n.kinds, pattern[site%len(pattern)])
		if err := n.createRouter(ctx, site); err != nil {
			return nil, fmt.Errorf("create the router of camp %d (%s): %w", site, n.kinds[site], err)
		}
	}
	return n, enableForwarding(nil)
}

func runIP(ctx context.Context, target *namespace, commands ...string) error {
	return runToolInside(ctx, target, strings.Join(commands, "\n"), "ip", "-batch", "-")
}

func runToolInside(ctx context.Context, target *namespace, input, program string, arguments ...string) error {
	return target.runInside(func() error {
		_, err := runNetworkTool(ctx, input, program, arguments...)
		return err
	})
}

func enableForwarding(target *namespace) error {
	return target.runInside(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) })
}

func getPublicHost(site int) string { return fmt.Sprintf("198.18.%d.1", site) }

func (n *campNetwork) isRouted(site int) bool {
	return n.kinds[site] == CampRouted || n.kinds[site] == CampSatellite
}

func (n *campNetwork) getSubnet(site int) string {
	if n.isRouted(site) {
		return fmt.Sprint("198.19.", site)
	}
	return "192.168.1"
}

// attachInterface gives target an interface on bridge. gateway may be empty.
func (n *campNetwork) attachInterface(ctx context.Context, target *namespace, name, bridge, address, gateway string) (port string, err error) {
	n.portCount++
	port = fmt.Sprint("port", n.portCount)
	commands := []string{"link set lo up", "link set " + name + " addrgenmode none", "link set " + name + " up", "address add " + address + " dev " + name}
	if gateway != "" {
		commands = append(commands, "route add default via "+gateway)
	}
	if err := runIP(ctx, nil, fmt.Sprintf("link add %s up master %s type veth peer name %s netns %s", port, bridge, name, target.getPath())); err != nil {
		return "", err
	}
	return port, runIP(ctx, target, commands...)
}

// serveSubnet makes router the gateway of a new bridge, with ruleset unless that is empty.
func (n *campNetwork) serveSubnet(ctx context.Context, router *namespace, bridge, subnet, ruleset string) error {
	if err := runIP(ctx, nil, "link add "+bridge+" up type bridge mcast_snooping 0"); err != nil {
		return err
	}
	_, err := n.attachInterface(ctx, router, "lan", bridge, subnet+".1/24", "")
	if err == nil && ruleset != "" {
		err = runToolInside(ctx, router, ruleset, "nft", "-f", "-")
	}
	return errors.Join(err, enableForwarding(router))
}

func (n *campNetwork) createRouter(ctx context.Context, site int) error {
	router, err := createNamespace()
	if err != nil {
		return err
	}
	n.routers = append(n.routers, router)
	if _, err := n.attachInterface(ctx, router, "eth0", "wan", getPublicHost(site)+"/16", providerHost); err != nil {
		return err
	}
	kind, subnet := n.kinds[site], n.getSubnet(site)
	ruleset := fmt.Sprintf(natRuleset,
		map[CampKind]string{CampForwarded: "iifname eth0 udp dport " + meshPort[1:] + " dnat to " + subnet + ".10;"}[kind],
		map[CampKind]string{CampRandomNAT: "random"}[kind], "iifname eth0 ct state new drop;",
		map[CampKind]string{CampNoUDP: "ip protocol udp drop;"}[kind])
	if n.isRouted(site) {
		ruleset, err = "", runIP(ctx, nil, "route add "+subnet+".0/24 via "+getPublicHost(site))
	}
	err = errors.Join(err, n.serveSubnet(ctx, router, fmt.Sprint("camp", site), subnet, ruleset))
	if err == nil && kind == CampSatellite {
		err = runToolInside(ctx, router, "qdisc add dev eth0 "+satelliteQueue+"\nqdisc add dev lan "+satelliteQueue, "tc", "-batch", "-")
	}
	return err
}

// connectNode returns the namespace of the node with index, and creates it on the first call.
func (n *campNetwork) connectNode(ctx context.Context, index int) (*namespace, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.connectNodeLocked(ctx, index)
}

func (n *campNetwork) connectNodeLocked(ctx context.Context, index int) (*namespace, error) {
	site, offset := index%len(n.kinds), index/len(n.kinds)
	if host := n.hosts[index]; host != nil {
		return host, nil
	} else if offset >= maxCampSize {
		return nil, fmt.Errorf("a camp has addresses for %d nodes, dead ones included", maxCampSize)
	}
	const hotspotSubnet = "192.168.43"
	kind, bridge, subnet := n.kinds[site], fmt.Sprint("camp", site), n.getSubnet(site)
	hotspotIndex := index - offset%hotspotSize*len(n.kinds)
	if kind == CampHotspots && hotspotIndex != index {
		if _, err := n.connectNodeLocked(ctx, hotspotIndex); err != nil {
			return nil, err
		}
		bridge, subnet = fmt.Sprint("hotspot", hotspotIndex), hotspotSubnet
	}
	host, err := createNamespace()
	if err != nil {
		return nil, err
	}
	n.hosts[index] = host
	port, err := n.attachInterface(ctx, host, "eth0", bridge, fmt.Sprint(subnet, ".", 10+offset, "/24"), subnet+".1")
	switch {
	case err != nil:
	case kind == CampHotspots && hotspotIndex == index:
		err = n.serveSubnet(ctx, host, fmt.Sprint("hotspot", index), hotspotSubnet, fmt.Sprintf(natRuleset, "", "", "", ""))
	case kind == CampIsolated && offset >= wiredNodeCount:
		err = runIP(ctx, nil, "link set "+port+" type bridge_slave isolated on")
	}
	return host, err
}

// getPublicAddress returns where all camps can contact node, or "".
func (n *campNetwork) getPublicAddress(node *Node) string {
	switch offset := node.Index / len(n.kinds); {
	case n.kinds[node.Site] == CampRouted:
		return fmt.Sprint(n.getSubnet(node.Site), ".", 10+offset, meshPort)
	case n.kinds[node.Site] == CampForwarded && offset == 0:
		return getPublicHost(node.Site) + meshPort
	}
	return ""
}

// listNetworkArguments returns what an operator passes: one --peer, and --advertise for a forwarded port.
// The contact is the oldest of running that all camps can reach, with UDP or without.
func (n *campNetwork) listNetworkArguments(node *Node, running []*Node) []string {
	arguments := []string{"--api", "127.0.0.1:0"}
	if address := n.getPublicAddress(node); address != "" && !n.isRouted(node.Site) {
		arguments = append(arguments, "--advertise", address)
	}
	hasRoutedCamp := slices.Contains(n.kinds, CampRouted)
	for _, contact := range running {
		if address := n.getPublicAddress(contact); address != "" && !contact.IsAttached && n.isRouted(contact.Site) == hasRoutedCamp {
			return append(arguments, "--peer", address)
		}
	}
	return arguments
}

// adaptLink returns the value of --emulate-link for a node of site.
func (n *campNetwork) adaptLink(link string, site int) string {
	if n.kinds[site] == CampSatellite {
		link = remoteDelayPattern.ReplaceAllString(link, "") + satelliteLink
	}
	if n.isRouted(site) {
		return link + ",local=" + n.getSubnet(site) + ".0/24"
	}
	return link + ",local=192.168.0.0/16"
}

// withConnectionPoolInside is withConnectionPool for an API in target.
func withConnectionPoolInside(target *namespace) client.Option {
	return client.WithRoundTripper(func(base *http.Transport) http.RoundTripper {
		dial := base.DialContext
		base.DialContext = func(ctx context.Context, network, address string) (connection net.Conn, err error) {
			err = target.runInside(func() (err error) {
				connection, err = dial(ctx, network, address)
				return err
			})
			return connection, err
		}
		return &connectionPool{base: base}
	})
}
