package harness

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Bounds of the address plan. Each site is a /19 of 127.0.0.0/8.
const (
	MaxSiteCount = 8
	MaxNodeCount = blocksPerSite * hostsPerBlock // nodes ever created, dead ones included

	blocksPerSite = 32
	hostsPerBlock = 250
	// Ports stay below the ephemeral range of every supported system.
	minPort = 10000
	maxPort = 32767
)

// addressPlan maps a node's index to its addresses, so that drop filters can name
// nodes that have not started yet.
type addressPlan struct {
	host      string // empty if each node has its own loopback address
	network   int    // second byte of the loopback addresses
	basePort  int
	siteCount int
}

// makeAddressPlan draws the network and base port at random, not from the seed,
// so that clusters on one machine do not collide.
func makeAddressPlan(config *Config) (addressPlan, error) {
	plan := addressPlan{
		host:      cmp.Or(config.Host, sharedLoopbackHost),
		network:   1 + rand.IntN(254),
		basePort:  cmp.Or(config.BasePort, minPort+rand.IntN(maxPort-minPort-MaxNodeCount)),
		siteCount: max(config.SiteCount, 1),
	}
	if plan.siteCount > MaxSiteCount && len(config.Camps) == 0 {
		return plan, fmt.Errorf("site count is %d; expected at most %d", plan.siteCount, MaxSiteCount)
	}
	if plan.siteCount > 1 && plan.host != "" {
		return plan, errors.New("sites need one loopback address per node, which excludes a listen host and requires Linux")
	}
	return plan, nil
}

func (p *addressPlan) getSite(index int) int { return index % p.siteCount }

func (p *addressPlan) getSiteRange(site int) string {
	return fmt.Sprintf("127.%d.%d.0/19", p.network, site*blocksPerSite)
}

func (p *addressPlan) getLoopbackHost(index int) string {
	offset := index / p.siteCount
	return cmp.Or(sharedLoopbackHost, fmt.Sprintf("127.%d.%d.%d", p.network, p.getSite(index)*blocksPerSite+offset/hostsPerBlock, 1+offset%hostsPerBlock))
}

func (p *addressPlan) getMeshAddress(index int) string {
	return net.JoinHostPort(cmp.Or(p.host, p.getLoopbackHost(index)), strconv.Itoa(p.basePort+index))
}
