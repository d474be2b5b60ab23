package sim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// formCamps starts siteSize devices in a routed site, and as many in one site of each of kinds.
func (s *simulation) formCamps(siteSize int, t topology, kinds ...siteKind) {
	s.tuning.ShardCount = 64
	s.useLocalSites(1 + len(kinds))
	t.hubCount, t.kinds = 2, append([]siteKind{siteRouted}, kinds...)
	s.topology = &t
	s.formMesh(siteSize * s.link.siteCount)
}

// requireTrueSites fails unless two members have the same site in the view exactly if they have in the network.
func (s *simulation) requireTrueSites() {
	listed, actual := map[int]model.SiteID{}, map[model.SiteID]int{}
	for _, member := range s.latestView.ListPresentMembers() {
		site, id := s.devicesByID[member.Device][0].slot.site, member.GetSiteID()
		if _, isKnown := listed[site]; !isKnown {
			listed[site] = id
		}
		if _, isKnown := actual[id]; !isKnown {
			actual[id] = site
		}
		if listed[site] != id || actual[id] != site {
			s.fail("wrong-site", "%s of site %d is listed in site %x", s.getDeviceName(member.Device), site, id)
		}
	}
}

func TestPunchedHolesKeepTrafficAwayFromThirdSites(t *testing.T) {
	runSeedSubtests(t, func(t *testing.T, seed uint64) {
		runScenarioOnSeeds(t, &Scenario{run: func(s *simulation) {
			s.history.HasFaults = false // P5 applies.
			s.formCamps(8, topology{}, sitePreservingNAT, sitePreservingNAT, siteFirewalled, siteRandomNAT)
			s.options.JobRate = 40
			s.startLoad(s.getMixedLoad(), 15*time.Second)
			s.runFor(5 * time.Second)
			s.topology.traffic = map[[2]siteKind]*siteTraffic{}
			s.runFor(10 * time.Second)
			if share, rest := s.topology.getTransitShare(true), s.topology.getTransitShare(false); share > 0.05 || rest < 0.99 {
				t.Errorf("a third site carries %.3f of the bytes, and %.3f behind random ports; expected at most 0.05, and all", share, rest)
			}
			if count := len(s.listGateways()); count != 3*s.link.siteCount {
				t.Errorf("%d devices are gateways; expected %d", count, 3*s.link.siteCount)
			}
			s.requireTrueSites()
			s.finishScenario()
		}}, Options{Seed: seed}, 1)
	})
}

// Every hop loses 1%, and a path through two gateways has three.
func TestPunchedHolesKeepTheTailNearThatOfARoutedNetwork(t *testing.T) {
	t.Parallel()
	var tails []time.Duration
	for _, kind := range []siteKind{siteRouted, sitePreservingNAT} {
		requireNoFailure(t, func(s *simulation) {
			s.formCamps(10, topology{}, slices.Repeat([]siteKind{kind}, 7)...)
			s.options.JobRate = 200
			s.startLoad(s.getHeadlineLoad(), 15*time.Second)
			s.runFor(16 * time.Second)
			tails = append(tails, getQuantile(s.listLatencies(s.now-11*time.Second, s.now), 0.99))
		})
	}
	if 10*tails[1] > 12*tails[0] {
		t.Errorf("p99 is %v behind NAT, and %v on a routed network; expected at most 1.2 times that", tails[1], tails[0])
	}
}

func TestMappingsOfANATDoNotGrowWithItsSite(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		const siteSize, maxMappingCount = 40, 30
		s.formCamps(siteSize, topology{}, sitePreservingNAT, sitePreservingNAT)
		s.options.JobRate = 20
		s.runFor(mappingLifetime) // Those of the joins expire.
		s.startLoad(s.getMixedLoad(), 20*time.Second)
		s.runFor(20 * time.Second)
		if count := len(s.getSiteRouter(1).outbound); count > maxMappingCount {
			t.Errorf("%d devices use %d mappings; expected at most %d", siteSize, count, maxMappingCount)
		}
	})
}

// With an advertisement from each starting device, this site needed 11 mappings for each, and the routers' messages grew with the square of the mesh.
func TestMassStartCostsFewMessagesAndMappings(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 2, func(s *simulation) {
		const siteSize, maxMessagesPerDevice = 80, 600
		requireCost := func(event string, maxMappingCount int) {
			messageCount, router := s.takeTraffic()[reflect.TypeFor[*routingMessage]()].MessageCount, s.getSiteRouter(1)
			if messageCount > maxMessagesPerDevice*2*siteSize || router.maxMappingCount > maxMappingCount {
				t.Errorf("%s takes %d messages of the routers and %d mappings; expected at most %d and %d",
					event, messageCount, router.maxMappingCount, maxMessagesPerDevice*2*siteSize, maxMappingCount)
			}
		}
		s.formCamps(siteSize, topology{}, sitePreservingNAT)
		requireCost("the first start", 4*siteSize) // Each device has two contacts.
		s.crashDevices(s.listDevices())
		s.runFor(mappingLifetime + time.Second)
		s.getSiteRouter(1).maxMappingCount = 0
		s.startStoppedDevices()
		s.awaitReadiness("the restart", history.CommitTimeout)
		s.runFor(5 * time.Second)
		requireCost("a restart", siteSize)
	})
}

// Every pair of devices exchanges datagrams every 20 ms, as at peak load.
func TestEveryPathRecoversWithinASecondOfARelaysDeath(t *testing.T) {
	for name, form := range map[string]func(*simulation){
		"camps":     func(s *simulation) { s.formCamps(5, topology{}, sitePreservingNAT, sitePreservingNAT, siteRandomNAT) },
		"chain":     func(s *simulation) { s.formCamps(5, topology{isChain: true}, siteRouted, siteRouted, siteRouted) },
		"isolation": func(s *simulation) { s.formCamps(10, topology{isolatesClients: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnSeedCount(t, 2, func(s *simulation) {
				form(s)
				s.measureOutage(3 * time.Second)
				s.statistics.HealthyEvictionCount = 0
				relay := s.findBusiestRelay()
				s.crashDevice(relay)
				if outage := s.measureOutage(2 * time.Second); outage >= time.Second {
					s.fail("no-progress", "a path is broken for %v after the death of %s; expected less than 1s", outage, relay.name)
				}
				s.runFor(10 * time.Second)
				if count := s.statistics.HealthyEvictionCount; count > 0 {
					s.fail("no-progress", "%d healthy devices were evicted; expected 0", count)
				}
			})
		})
	}
}

// measureOutage returns the last time within duration at which a datagram between two running devices was lost.
func (s *simulation) measureOutage(duration time.Duration) (outage time.Duration) {
	processes := s.listReachableProcesses()
	for start := s.now; s.now-start < duration; s.runFor(20 * time.Millisecond) {
		for _, sender := range processes {
			for _, receiver := range processes {
				if sender != receiver && !sender.paths.passesDatagram(receiver) {
					outage = s.now - start
				}
			}
		}
	}
	return outage
}

func TestSavedJobsBehindNATOutliveTheirSubmitter(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.executor = executorProfile{workerCount: 4, minRunTime: 3 * time.Second, maxRunTime: 3 * time.Second}
		s.formCamps(2, topology{}, slices.Repeat([]siteKind{sitePreservingNAT}, 9)...)
		submitter, jobs := s.slots[0].device, []*trackedJob{}
		for range 4 {
			jobs = append(jobs, s.saveAwaitedJob(submitter, 8))
		}
		s.runFor(500 * time.Millisecond)
		s.crashDevice(submitter)
		s.requireCommits("the death of one of two public devices", history.CommitTimeout, jobs...)
	})
}

func TestNewPublicAddressChangesNoEntryOfTheView(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.formCamps(5, topology{}, sitePreservingNAT, sitePreservingNAT)
		before := s.latestView.Members
		s.rebindSite(1)
		s.runFor(20 * time.Second)
		if !slices.EqualFunc(before, s.latestView.Members, func(left, right *model.Member) bool { return *left == *right }) {
			s.fail("no-progress", "a member's entry has changed")
		}
		s.startNewDevice(s.addSlot())
		s.startNewDevice(s.addSlot()) // of site 1, whose token no longer follows from its address
		s.runFor(20 * time.Second)
		s.requireTrueSites()
		s.finishScenario()
	})
}

func TestOnlyCampsThatShareAPublicAddressSplitTheirSite(t *testing.T) {
	for name, network := range map[string]topology{"shared address": {sharesNAT: true}, "isolated clients": {isolatesClients: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnSeedCount(t, 3, func(s *simulation) {
				s.formCamps(6, network, sitePreservingNAT, sitePreservingNAT)
				s.runFor(history.CommitTimeout)
				s.requireTrueSites()
				s.finishScenario()
			})
		})
	}
}

func TestCloneBehindAnotherNATBecomesANewDevice(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.formCamps(5, topology{}, siteRandomNAT, siteRandomNAT)
		s.startNewDevice(s.addSlot())
		s.cloneDevice(s.slots[14].device, false) // from site 2 to site 1
		s.awaitReadiness("the start of the clone", history.CommitTimeout)
		s.finishScenario()
	})
}

func TestRoutedNetworkUnderChurnNeedsNoOverlay(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		s.formCamps(12, topology{}, siteRouted, siteRouted, siteRouted)
		s.options.JobRate = 100
		s.startChurn(20*time.Second, 0.5)
		s.startLoad(s.getHeadlineLoad(), 20*time.Second)
		s.takeTraffic()
		s.runFor(10 * time.Second)
		s.crashDevice(s.slots[5].device)
		s.runFor(10 * time.Second)
		var total Traffic
		traffic := s.takeTraffic()
		for _, counts := range traffic {
			total.merge(counts)
		}
		if count := traffic[reflect.TypeFor[*routingMessage]()].MessageCount; 100*count > total.MessageCount || len(s.listGateways()) > 0 {
			t.Errorf("%d of %d messages are the routers', and %d devices are gateways; expected at most 1%%, and none",
				count, total.MessageCount, len(s.listGateways()))
		}
	})
}
