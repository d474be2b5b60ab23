package harness

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func TestAddressesAreDistinctAndInsideTheirSite(t *testing.T) {
	if sharedLoopbackHost != "" {
		t.Skip("sites require Linux")
	}
	plan, err := makeAddressPlan(&Config{SiteCount: MaxSiteCount})
	if err != nil {
		t.Fatal(err)
	}
	isUsed := map[netip.Addr]bool{}
	for index := range MaxNodeCount {
		address := netip.MustParseAddrPort(plan.getMeshAddress(index))
		siteRange := netip.MustParsePrefix(plan.getSiteRange(plan.getSite(index)))
		if isUsed[address.Addr()] || !address.Addr().IsLoopback() || !siteRange.Contains(address.Addr()) || address.Port() > maxPort {
			t.Fatalf("node %d has address %v; its site is %v", index, address, siteRange)
		}
		isUsed[address.Addr()] = true
	}
}

func TestPartitionFiltersNameFutureNodes(t *testing.T) {
	cluster := &Cluster{addresses: addressPlan{host: "127.0.0.1", basePort: minPort, siteCount: 1}}
	nodes, _ := cluster.CreateNodes(10)
	for _, node := range nodes {
		node.process.Store(&process{})
	}
	partitions := map[Direction]*Partition{}
	for _, direction := range []Direction{DropBothWays, DropToMajority, DropToMinority} {
		partitions[direction] = cluster.PlanPartition(nodes[:3], direction, 10)
	}
	futureNodes, _ := cluster.CreateNodes(10)
	nodes = append(nodes, futureNodes...)
	for direction, partition := range partitions {
		if minority, majority := partition.ListIndexes(); len(minority) != 6 || len(majority) != 14 {
			t.Fatalf("the sides are %v and %v; expected 6 and 14 nodes", minority, majority)
		}
		for _, source := range nodes {
			for _, destination := range nodes {
				isFromMinority, isToMinority := partition.IsMinority(source), partition.IsMinority(destination)
				expected := isFromMinority && !isToMinority && direction != DropToMinority || !isFromMinority && isToMinority && direction != DropToMajority
				if slices.Contains(partition.getDestinations(source), destination.Address) != expected {
					t.Fatalf("dropping %v: expected the drop from %v to %v to be %v", direction, source, destination, expected)
				}
			}
		}
	}
}

func TestEndpointRemovalKeepsOtherRanks(t *testing.T) {
	set, err := ReadEndpoints(strings.NewReader("# comment\n127.0.0.1:1 a\n\n127.0.0.1:2 b\nhttp://127.0.0.1:3 c\n127.0.0.1:4 d"))
	if err != nil {
		t.Fatal(err)
	}
	before := set.List()
	set.Remove(before[1])
	if expected := []*Endpoint{before[0], before[3], before[2]}; !slices.Equal(set.List(), expected) || before[1].NodeIndex != 1 {
		t.Errorf("the set is %v, and the earlier list %v; expected %v", set.List(), before, expected)
	}
}

func FuzzReadEndpoints(f *testing.F) {
	f.Add("127.0.0.1:1 token\n# comment\n")
	f.Add("127.0.0.1:1\n")
	f.Add("")
	f.Fuzz(func(t *testing.T, text string) {
		set, err := ReadEndpoints(strings.NewReader(text))
		if err == nil && (len(set.List()) == 0 || 2*len(set.List()) > len(strings.Fields(text))) {
			t.Errorf("%q gave %d endpoints", text, len(set.List()))
		}
	})
}

func TestEachSiteHasItsShareOfMembers(t *testing.T) {
	cluster := &Cluster{config: Config{NodeCount: 100, AttachedShare: 0.8}, addresses: addressPlan{siteCount: 5}, random: rand.New(rand.NewPCG(1, 0))}
	nodes, _ := cluster.CreateNodes(100)
	memberCounts := make([]int, 5)
	for _, node := range nodes {
		node.process.Store(&process{})
		if !node.IsAttached {
			memberCounts[node.Site]++
		}
	}
	if !slices.Equal(memberCounts, []int{4, 4, 4, 4, 4}) || nodes[0].IsAttached || cluster.config.CountMembers() != 20 {
		t.Errorf("the sites have %v members; expected 4 each, the founder among them", memberCounts)
	}
	victims := cluster.PickShare(0.4)
	replacements, _ := cluster.CreateReplacements(victims)
	if len(victims) != 40 || len(FilterMembers(victims)) != 8 || len(FilterMembers(replacements)) != 8 {
		t.Errorf("picked %d nodes; expected 40, of which 8 are members, and replacements with the same roles", len(victims))
	}
}
