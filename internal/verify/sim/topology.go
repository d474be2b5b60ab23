package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// A NAT forgets an idle mapping like Linux does: sooner if nothing has answered.
const (
	unansweredMappingLifetime = 30 * time.Second
	mappingLifetime           = 120 * time.Second
)

// siteKind is how a site is attached to the others.
type siteKind uint8

const (
	siteRouted siteKind = iota
	// sitePreservingNAT keeps a datagram's source port unless another device has used it for the same destination.
	sitePreservingNAT
	siteRandomNAT
	// siteFirewalled has routable addresses, and admits only replies.
	siteFirewalled
)

// topology restricts which devices can exchange datagrams. With one, every process runs a routing.Router.
// It needs a single lane.
type topology struct {
	// kinds is indexed by site. Sites past its end are routed.
	kinds []siteKind
	// The first hubCount slots of each site are its hubs, and the others know only hubs as contacts.
	hubCount int
	// isolatesClients lets only the hubs of a site reach its other devices.
	isolatesClients bool
	// isChain connects the sites only through their hubs, which are also on the subnet of the previous site.
	isChain bool
	// sharesNAT puts sites 1 and 2 behind one public address, as a carrier does.
	sharesNAT bool

	routers         []*siteRouter // by site
	byPublicAddress map[string]*siteRouter
	bySecondAddress map[string]*device
	// traffic counts the delivered messages between two sites, by the kinds of both.
	traffic map[[2]siteKind]*siteTraffic
}

// siteTraffic holds numbers of bytes. transitSize is the part that has crossed a third site.
type siteTraffic struct{ size, transitSize int64 }

func (t *topology) getKind(site int) siteKind {
	if site < len(t.kinds) {
		return t.kinds[site]
	}
	return siteRouted
}

// countDelivery counts a message of size bytes from one site to another.
func (t *topology) countDelivery(from, to, size int, isTransit bool) {
	if from == to || t.traffic == nil {
		return
	}
	key := [2]siteKind{min(t.getKind(from), t.getKind(to)), max(t.getKind(from), t.getKind(to))}
	if t.traffic[key] == nil {
		t.traffic[key] = &siteTraffic{}
	}
	t.traffic[key].size += int64(size)
	if isTransit {
		t.traffic[key].transitSize += int64(size)
	}
}

// getTransitShare returns the share of the bytes that has crossed a third site, between the sites that can or
// cannot have a direct path. A NAT with random ports has one only to routed sites.
func (t *topology) getTransitShare(canBeDirect bool) float64 {
	var total siteTraffic
	for kinds, traffic := range t.traffic {
		if canBeDirect == (kinds[0] == siteRouted || !slices.Contains(kinds[:], siteRandomNAT)) {
			total.size, total.transitSize = total.size+traffic.size, total.transitSize+traffic.transitSize
		}
	}
	return float64(total.transitSize) / float64(max(1, total.size))
}

// siteRouter is the NAT or stateful firewall of a site.
type siteRouter struct {
	kind          siteKind
	publicAddress string
	// outbound is keyed by the inner address, and inbound by the outer one.
	outbound, inbound map[flowKey]*mapping
	maxMappingCount   int
	sweptAt           time.Duration
}

type flowKey struct{ local, remote string }

type mapping struct {
	inner, outer string
	lifetime     time.Duration
	usedAt       time.Duration
}

func (t *topology) isRestricted() bool {
	return t.isolatesClients || t.isChain || slices.ContainsFunc(t.kinds, func(kind siteKind) bool { return kind != siteRouted })
}

// getSiteRouter returns nil for a routed site.
func (s *simulation) getSiteRouter(site int) *siteRouter {
	t := s.topology
	if t.getKind(site) == siteRouted {
		return nil
	}
	if t.routers == nil {
		t.routers, t.byPublicAddress = make([]*siteRouter, len(t.kinds)), map[string]*siteRouter{}
	}
	if site == 2 && t.sharesNAT {
		site = 1
	}
	if t.routers[site] == nil {
		t.routers[site] = &siteRouter{kind: t.kinds[site]}
		s.rebindSite(site)
	}
	return t.routers[site]
}

// rebindSite gives the router of site a new public address, and drops its mappings.
func (s *simulation) rebindSite(site int) {
	if router := s.getSiteRouter(site); router != nil {
		count := len(s.topology.byPublicAddress)
		router.publicAddress = fmt.Sprintf("198.18.%d.%d", count>>8, count&255)
		router.outbound, router.inbound = map[flowKey]*mapping{}, map[flowKey]*mapping{}
		s.topology.byPublicAddress[router.publicAddress] = router
		s.tracef("site %d has the public address %s", site, router.publicAddress)
	}
}

func (s *simulation) isHub(candidate *slot) bool {
	return candidate.host < s.topology.hubCount
}

// sharesSubnet reports whether datagrams pass between two slots without a router.
func (s *simulation) sharesSubnet(left, right *slot) bool {
	if left.site > right.site {
		left, right = right, left
	}
	if left.site == right.site {
		return !s.topology.isolatesClients || s.isHub(left) || s.isHub(right)
	}
	return s.topology.isChain && right.site == left.site+1 && s.isHub(right)
}

// listTopologyContacts returns the addresses that an operator would pass to a device in target: hubs that it can reach.
func (s *simulation) listTopologyContacts(target *slot) (addresses []string) {
	for _, hub := range s.slots {
		isPublic := !s.topology.isChain && hub.site == 0
		if hub != target && hub.device != nil && s.isHub(hub) && (isPublic || s.topology.isChain && s.sharesSubnet(hub, target)) {
			addresses = append(addresses, hub.device.address)
		}
	}
	return addresses
}

// routeDatagram takes a datagram from the address source of sender to address. It returns the address at which
// it arrives, or "", and its source address there.
func (s *simulation) routeDatagram(sender *device, source, address string) (destination, translatedSource string) {
	receiver := s.findOwner(address)
	switch {
	case receiver != nil && s.sharesSubnet(sender.slot, receiver.slot):
		return address, source
	case s.topology.isChain || receiver != nil && receiver.slot.site == sender.slot.site:
		return "", ""
	}
	own := s.getSiteRouter(sender.slot.site)
	if own != nil {
		source = own.translateOutbound(s, source, address)
	}
	host, _ := splitAddress(address)
	other := s.topology.byPublicAddress[host]
	if receiver != nil {
		other = s.getSiteRouter(receiver.slot.site)
	}
	switch other {
	case nil:
		return address, source
	case own: // There is no hairpinning.
		return "", ""
	}
	return other.translateInbound(s.now, address, source), source
}

// findOwner returns the device that has address as its first or second one, or nil.
func (s *simulation) findOwner(address string) *device {
	if d := s.topology.bySecondAddress[address]; d != nil && d.process != nil && d.process.paths.secondAddress == address {
		return d
	}
	return s.devicesByAddress[address]
}

func splitAddress(address string) (host, port string) {
	for index := len(address) - 1; index >= 0; index-- {
		if address[index] == ':' {
			return address[:index], address[index+1:]
		}
	}
	return address, ""
}

func (m *mapping) isExpired(now time.Duration) bool { return m == nil || now-m.usedAt > m.lifetime }

func (r *siteRouter) translateOutbound(s *simulation, inner, remote string) (outer string) {
	if s.now-r.sweptAt > time.Second {
		r.sweptAt = s.now
		for _, table := range [...]map[flowKey]*mapping{r.outbound, r.inbound} {
			maps.DeleteFunc(table, func(_ flowKey, m *mapping) bool { return m.isExpired(s.now) })
		}
	}
	m := r.outbound[flowKey{inner, remote}]
	if m.isExpired(s.now) {
		m = &mapping{inner: inner, outer: inner, lifetime: unansweredMappingLifetime}
		if r.kind != siteFirewalled {
			_, port := splitAddress(inner)
			m.outer = r.publicAddress + ":" + port
			for isTaken := r.kind == siteRandomNAT; isTaken || !r.inbound[flowKey{m.outer, remote}].isExpired(s.now); isTaken = false {
				m.outer = fmt.Sprint(r.publicAddress, ":", 1024+s.random.IntN(64000))
			}
		}
		r.outbound[flowKey{inner, remote}], r.inbound[flowKey{m.outer, remote}] = m, m
		r.maxMappingCount = max(r.maxMappingCount, len(r.outbound))
	}
	m.usedAt = s.now
	return m.outer
}

// translateInbound returns "" unless the datagram is a reply.
func (r *siteRouter) translateInbound(now time.Duration, outer, remote string) (inner string) {
	m := r.inbound[flowKey{outer, remote}]
	if m.isExpired(now) {
		return ""
	}
	m.usedAt, m.lifetime = now, mappingLifetime
	return m.inner
}
