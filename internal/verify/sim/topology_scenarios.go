package sim

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/verify/history"
)

// drawTopology lets a quarter of the random runs select their paths, most of them on a restricted network.
// It has a generator of its own, so that the other runs do not depend on it.
func (w *swarm) drawTopology() {
	random := newGenerator(mixHash(w.options.Seed, 1))
	if !random.drawChance(0.25) {
		return
	}
	t := &topology{hubCount: drawChoice(random, 1, 2, 2)}
	switch random.IntN(6) {
	case 0:
	case 1:
		t.isolatesClients, w.link.siteCount = true, 1
	case 2:
		t.isChain, w.link.siteCount = true, 3+random.IntN(3)
	default:
		w.link.siteCount, t.kinds = 2+random.IntN(3), []siteKind{siteRouted}
		for len(t.kinds) < w.link.siteCount {
			t.kinds = append(t.kinds, drawChoice(random, sitePreservingNAT, sitePreservingNAT, siteRandomNAT, siteFirewalled))
		}
		t.isolatesClients = random.drawChance(0.2)
		if len(t.kinds) > 2 && t.kinds[1] != siteFirewalled && random.drawChance(0.3) {
			t.sharesNAT, t.kinds[2] = true, t.kinds[1]
		}
	}
	w.topology = t
	if t.isRestricted() {
		w.addressChangeProbability = 0 // A hub's address is the others' only contact.
	}
}

func (s *simulation) hasRestrictedTopology() bool {
	return s.topology != nil && s.topology.isRestricted()
}

// startTopologyFaults adds the failures of hubs and routers. One of those may cut off any device, so all count as impaired.
func (w *swarm) startTopologyFaults(duration time.Duration) {
	w.scheduleRepeatedly(drawChoice(w.random, 0, 0.1, 0.3)/w.tick.Seconds(), duration, func() {
		victim := drawChoice(w.random, w.listDevices()...)
		if w.random.drawChance(0.3) {
			w.rebindSite(victim.slot.site)
		} else if hub := w.slots[victim.slot.site].device; hub != nil {
			drawChoice(w.random, w.crashBriefly, w.restartDevice, w.pauseDevice)(hub)
		}
	})
	for _, impaired := range w.slots {
		w.markImpaired(impaired, w.now+duration)
	}
}

// keepTopologyIfConnected starts all devices, and lifts the restrictions unless every hub can serve as a relay.
func (s *simulation) keepTopologyIfConnected() {
	s.startStoppedDevices()
	for _, impaired := range s.slots {
		s.markImpaired(impaired, s.now)
	}
	if slices.ContainsFunc(s.slots, func(hub *slot) bool {
		return s.isHub(hub) && (hub.device == nil || hub.device.isRevoked || !isReachable(hub.device.process))
	}) {
		s.tracef("the network becomes routed")
		s.topology = &topology{bySecondAddress: s.topology.bySecondAddress}
	}
}

// campKinds repeats over the sites. Three in ten, and the first, are routed.
var campKinds = []siteKind{
	siteRouted, sitePreservingNAT, siteRandomNAT, sitePreservingNAT, siteRouted,
	sitePreservingNAT, siteFirewalled, siteRouted, sitePreservingNAT, sitePreservingNAT,
}

// useCamps selects sites behind routers of all kinds.
func (s *simulation) useCamps() {
	s.useLocalSites(cmp.Or(s.options.SiteCount, 10))
	s.topology = &topology{hubCount: 2}
	for site := range s.link.siteCount {
		s.topology.kinds = append(s.topology.kinds, campKinds[site%len(campKinds)])
	}
}

// useLocalSites has round trips of 4 ms inside a site, and of 50 ms between sites.
func (s *simulation) useLocalSites(siteCount int) {
	s.link.siteCount, s.link.siteRoundTripTime, s.link.siteJitter = siteCount, fieldLink.roundTripTime, fieldLink.jitter
	s.link.roundTripTime, s.link.jitter, s.link.bitsPerSecond = 4*time.Millisecond, time.Millisecond, 100e6
}

func runCamps(s *simulation) {
	s.useCamps()
	s.measureTopology()
}

func runRoutedCamps(s *simulation) {
	s.useCamps()
	s.topology.kinds = nil
	s.measureTopology()
}

func runChain(s *simulation) {
	s.useLocalSites(cmp.Or(s.options.SiteCount, 6))
	s.link.siteRoundTripTime, s.link.siteJitter = s.link.roundTripTime, 0
	s.topology = &topology{hubCount: 2, isChain: true}
	s.measureTopology()
}

// measureTopology runs the headline load without faults, and then through the death of the busiest relay and a new public address.
func (s *simulation) measureTopology() {
	s.formMesh(s.options.DeviceCount)
	s.startLoad(s.getHeadlineLoad(), settlingTime+s.options.Duration+2*(failoverTime+settlingTime))
	s.runFor(settlingTime)
	t, startTime := s.topology, s.now
	t.traffic = map[[2]siteKind]*siteTraffic{}
	s.runMeasured(s.options.Duration)
	maxMappingCount := 0
	for _, router := range t.routers {
		if router != nil {
			maxMappingCount = max(maxMappingCount, router.maxMappingCount)
		}
	}
	s.addNote("a third site carries %.1f%% of the messages' bytes between sites, and %.0f%% where random ports prevent a hole",
		100*t.getTransitShare(true), 100*t.getTransitShare(false))
	s.addNote("the fullest NAT has had %d mappings; %d devices are gateways", maxMappingCount, len(s.listGateways()))
	endTime, relay := s.now, s.findBusiestRelay()
	s.measureFailover("the busiest relay", func(d *device) bool { return d == relay })
	s.rebindSite(1)
	s.measureFailover("a public address", func(*device) bool { return false })
	s.noteLatency("without faults", startTime, endTime)
	if count := s.statistics.HealthyEvictionCount; count > 0 {
		s.fail("no-progress", "%d healthy devices were evicted; expected 0", count)
	}
	s.runUntil(history.CommitTimeout, func() bool { return s.latestView.PresentCount == s.options.DeviceCount-1 })
	s.finishScenario()
}

func (s *simulation) listGateways() []*device {
	return slices.DeleteFunc(s.listDevices(), func(d *device) bool {
		return d.process == nil || !d.process.paths.router.GetReport(d.process.paths.getTime()).IsGateway
	})
}

// findBusiestRelay returns the device, other than the leader, that has forwarded the most messages.
func (s *simulation) findBusiestRelay() *device {
	return slices.MaxFunc(slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.process == nil || d.isLeader() }), func(left, right *device) int {
		return cmp.Compare(left.process.paths.forwardedCount, right.process.paths.forwardedCount)
	})
}
