package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// testBackhaulCapacity is about the jobs per second that 8 backhauls of testBackhaulRate carry.
	testBackhaulRate     = 1e6
	testBackhaulCapacity = 270.0
	testPhaseDuration    = 20 * time.Second
)

// runOnBackhauls forms a mesh on backhauls that configure may change, and returns the phases that run measures.
func runOnBackhauls(t *testing.T, seed uint64, configure, run func(*simulation)) []BackhaulPhase {
	t.Helper()
	return simulateBackhauls(t, seed, func(s *simulation) {
		s.useBackhauls()
		configure(s)
		s.formMesh(s.options.DeviceCount)
		s.runBackhaulLoad("warm-up", 20, 10*time.Second)
		run(s)
	})[1:]
}

// simulateBackhauls returns the phases that run measures, and fails if a healthy device is evicted.
func simulateBackhauls(t *testing.T, seed uint64, run func(*simulation)) []BackhaulPhase {
	t.Helper()
	scenario := Scenario{run: func(s *simulation) {
		run(s)
		s.finishBackhaulScenario()
	}}
	result := scenario.simulate(makeBackhaulOptions(seed))
	if result.Failure != nil {
		t.Fatal(result.Failure)
	}
	if result.HealthyEvictionCount > 0 {
		t.Errorf("%d healthy devices were evicted", result.HealthyEvictionCount)
	}
	for _, phase := range result.BackhaulPhases {
		t.Logf("%s: offered %.0f, goodput %.0f, p50 %v, p99 %v, %.1f%% dropped", phase.Name, phase.OfferedRate, phase.Goodput, phase.MedianLatency, phase.P99Latency, 100*phase.DropShare)
	}
	return result.BackhaulPhases
}

func makeBackhaulOptions(seed uint64) Options {
	return Options{Seed: seed, DeviceCount: 64, BackhaulRate: testBackhaulRate, TuningOverrides: map[string]string{"ShardCount": "128"}}
}

// runBackhaulBurst measures five phases around a load of factor times the capacity.
func (s *simulation) runBackhaulBurst(factor float64) {
	s.runBackhaulLoad("before", 20, testPhaseDuration)
	s.runBackhaulLoad("onset", factor*testBackhaulCapacity, testPhaseDuration/2)
	s.runBackhaulLoad("burst", factor*testBackhaulCapacity, testPhaseDuration)
	s.runBackhaulLoad("settling", 20, settlingTime)
	s.runBackhaulLoad("afterwards", 20, testPhaseDuration)
}

func checkGoodput(phase BackhaulPhase, minimum float64) error {
	if phase.Goodput < minimum {
		return fmt.Errorf("%s: goodput is %.1f of %.1f jobs/s; expected at least %.1f", phase.Name, phase.Goodput, phase.OfferedRate, minimum)
	}
	return nil
}

func requireGoodput(t *testing.T, phase BackhaulPhase, minimum float64) {
	t.Helper()
	if err := checkGoodput(phase, minimum); err != nil {
		t.Error(err)
	}
}

// The bounds detect a collapse.
func TestOverloadedBackhaulsKeepTheirGoodputAndRecover(t *testing.T) {
	for name, testCase := range map[string]struct {
		configure func(*simulation)
		factor    float64 // of the capacity is offered
		minShare  float64 // of the capacity must commit after the onset
	}{
		"ten times the capacity":    {func(*simulation) {}, 10, 0.6},
		"loss without delay":        {func(s *simulation) { s.link.backhaul.queueTime = 15 * time.Millisecond }, 4, 0.35},
		"delay without loss":        {useDeepQueues, 4, 0.3}, // TestDeepQueuesKeepTheGoodputOnMostSeeds requires more.
		"random loss of 10%":        {func(s *simulation) { s.link.backhaul.lossProbability = 0.1 }, 4, 0.35},
		"bursty loss":               {func(s *simulation) { s.link.lossBurstShare, s.link.lossBurstLength = 0.03, 100*time.Millisecond }, 4, 0.55},
		"a site behind a satellite": {func(s *simulation) { s.link.siteDelays = []time.Duration{0, 0, 300 * time.Millisecond} }, 4, 0.45},
	} {
		t.Run(name, func(t *testing.T) {
			runSeedSubtests(t, func(t *testing.T, seed uint64) {
				phases := runOnBackhauls(t, seed, testCase.configure, func(s *simulation) {
					s.runBackhaulBurst(testCase.factor)
				})
				before, after := phases[0], phases[4]
				requireGoodput(t, phases[2], testCase.minShare*testBackhaulCapacity)
				requireGoodput(t, after, 0.75*after.OfferedRate)
				if after.MedianLatency > 2*before.MedianLatency {
					t.Errorf("p50 is %v from 5 s after the burst; expected about %v", after.MedianLatency, before.MedianLatency)
				}
			})
		})
	}
}

// T21 at a fifth of its size.
func TestClientsThatRetryAndReadKeepTheGoodput(t *testing.T) {
	runSeedSubtests(t, func(t *testing.T, seed uint64) {
		phases := runOnBackhauls(t, seed, func(s *simulation) { s.options.DeviceCount, s.link.backhaul.bitsPerSecond = 200, 2e6 }, func(s *simulation) {
			s.startChurn(testPhaseDuration, 0.5)
			s.runRetryingLoad("burst", 400, testPhaseDuration/2)
			s.runRetryingLoad("settling", fieldJobRate, settlingTime)
			s.runRetryingLoad("afterwards", fieldJobRate, settlingTime)
		})
		requireGoodput(t, phases[0], 240)
		requireGoodput(t, phases[2], 0.99*phases[2].OfferedRate)
	})
}

// The load is a quarter of the capacity throughout. A change that looks like congestion may refuse jobs only briefly.
func TestDistanceAndRandomLossAreNoCongestion(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(*simulation)
		minShare float64 // of the jobs in the first phase must commit
	}{
		"random loss rises to 15%": {func(s *simulation) { s.link.backhaul.lossProbability = 0.15 }, 0.9},
		"loss becomes bursty":      {func(s *simulation) { s.link.lossBurstShare, s.link.lossBurstLength = 0.03, 200*time.Millisecond }, 0.95},
		"all routes get longer":    {func(s *simulation) { s.link.siteRoundTripTime = 400 * time.Millisecond }, 0.7},
		"a site goes down": {func(s *simulation) {
			for _, d := range s.listDevices() {
				if d.slot.site == 3 {
					s.crashDevice(d)
				}
			}
		}, 0.99},
	} {
		t.Run(name, func(t *testing.T) {
			runSeedSubtests(t, func(t *testing.T, seed uint64) {
				phases := runOnBackhauls(t, seed, func(*simulation) {}, func(s *simulation) {
					testCase.change(s)
					s.runBackhaulLoad("first", testBackhaulCapacity/4, testPhaseDuration)
					s.runBackhaulLoad("second", testBackhaulCapacity/4, testPhaseDuration)
				})
				requireGoodput(t, phases[0], testCase.minShare*phases[0].OfferedRate)
				requireGoodput(t, phases[1], 0.95*phases[1].OfferedRate)
			})
		})
	}
}

func TestTwoSitesOnASatelliteLinkRefuseNothing(t *testing.T) {
	runSeedSubtests(t, func(t *testing.T, seed uint64) {
		phases := runOnBackhauls(t, seed, func(s *simulation) {
			s.options.DeviceCount = 14
			s.link.siteCount, s.link.siteRoundTripTime, s.link.backhaul.lossProbability, s.link.backhaul.bitsPerSecond = 2, 600*time.Millisecond, 0, 20e6
		}, func(s *simulation) { s.runBackhaulLoad("ordinary load", fieldJobRate, testPhaseDuration) })
		requireGoodput(t, phases[0], phases[0].OfferedRate)
	})
}

// runFlood calls sendRequest at four times the capacity, and measures a load of rate in the second half of that.
func runFlood(t *testing.T, seed uint64, rate, maxDropShare float64, sendRequest func(*simulation)) BackhaulPhase {
	t.Helper()
	flood := runOnBackhauls(t, seed, func(*simulation) {}, func(s *simulation) {
		s.scheduleRepeatedly(4*testBackhaulCapacity, 2*testPhaseDuration, func() { sendRequest(s) })
		s.runFor(testPhaseDuration)
		s.runBackhaulLoad("flood", rate, testPhaseDuration)
	})[0]
	if flood.DropShare > maxDropShare {
		t.Errorf("the backhauls drop %.2f of the datagrams; expected at most %.2f", flood.DropShare, maxDropShare)
	}
	return flood
}

func TestFloodThroughOneDeviceLeavesRoomForOthers(t *testing.T) {
	runSeedSubtests(t, func(t *testing.T, seed uint64) {
		flood := runFlood(t, seed, 10, 0.3, func(s *simulation) {
			job := s.createJob()
			s.sendRequest(s.slots[9].device.process, job, s.createPayload(job, sharedProgram, 64), clientWait, func(model.Answer) {})
		})
		requireGoodput(t, flood, 0.75*flood.OfferedRate)
	})
}

func TestFloodOfReadsIsLimited(t *testing.T) {
	runSeedSubtests(t, func(t *testing.T, seed uint64) {
		flood := runFlood(t, seed, 0, 0.1, func(s *simulation) {
			s.sendRequest(s.drawProcess(isAnyProcess), s.jobs[s.random.IntN(100)], nil, 0, func(model.Answer) {})
		})
		if flood.BitsPerSecond < testBackhaulRate/2 {
			t.Errorf("the reads use %.0f bit/s of a backhaul; expected at least half of %.0f", flood.BitsPerSecond, testBackhaulRate)
		}
	})
}

// Neither overload begins with a step in the load.
func TestGradualOverloadIsLimited(t *testing.T) {
	for name, startOverload := range map[string]func(*simulation){
		"the load grows slowly": func(s *simulation) {
			for rate := testBackhaulCapacity / 2; rate < 2*testBackhaulCapacity; rate *= 1.1 {
				s.runBackhaulLoad("growth", rate, 2*time.Second)
			}
		},
		"the capacity falls": func(s *simulation) {
			s.link.backhaul.bitsPerSecond = 4 * testBackhaulRate
			s.runBackhaulLoad("before", 2*testBackhaulCapacity, testPhaseDuration/2)
			s.link.backhaul.bitsPerSecond = testBackhaulRate
			s.runBackhaulLoad("onset", 2*testBackhaulCapacity, testPhaseDuration/2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeedSubtests(t, func(t *testing.T, seed uint64) {
				phases := runOnBackhauls(t, seed, func(*simulation) {}, func(s *simulation) {
					startOverload(s)
					s.runBackhaulLoad("overload", 2*testBackhaulCapacity, testPhaseDuration)
					observer := s.drawProcess(isAnyProcess).core
					limit := observer.GetStatus().RateLimit
					s.runFor(testPhaseDuration)
					if idleLimit := observer.GetStatus().RateLimit; limit == 0 || idleLimit != 0 {
						t.Errorf("RateLimit is %g in the overload and %g after it; expected a limit only in the overload", limit, idleLimit)
					}
				})
				requireGoodput(t, phases[len(phases)-1], 0.6*testBackhaulCapacity)
			})
		})
	}
}

// The load is the first that the mesh sees, so the leader has no baseline.
func TestIdleLinksRefuseNothing(t *testing.T) {
	addJitterAndLoss := func(s *simulation) { s.link.jitter, s.link.lossProbability = 200*time.Millisecond, 0.05 }
	for name, testCase := range map[string]struct {
		deviceCount int
		rate        float64
		impair      func(*simulation)
	}{
		"jitter and loss":                      {9, fieldJobRate, addJitterAndLoss},
		"jitter and loss at 5 jobs a second":   {3, 5, addJitterAndLoss},
		"jitter and loss at 300 jobs a second": {30, 300, addJitterAndLoss},
		"jitter and loss begin later":          {9, fieldJobRate, func(s *simulation) { s.schedule(testPhaseDuration, func() { addJitterAndLoss(s) }) }},
		"more jitter and loss":                 {9, fieldJobRate, func(s *simulation) { s.link.jitter, s.link.lossProbability = 600*time.Millisecond, 0.1 }},
		"bursty loss":                          {9, fieldJobRate, func(s *simulation) { s.link.lossBurstShare, s.link.lossBurstLength = 0.05, 300*time.Millisecond }},
		"slow disks": {9, fieldJobRate, func(s *simulation) {
			addJitterAndLoss(s)
			s.syncTime = 300 * time.Millisecond
		}},
		"devices stall": {9, fieldJobRate, func(s *simulation) {
			s.schedule(10*time.Second, func() {
				s.scheduleRepeatedly(1, testPhaseDuration, func() {
					s.pauseProcess(s.drawProcess(func(p *process) bool { return !p.isPaused() }), 700*time.Millisecond, false)
				})
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runSeedSubtests(t, func(t *testing.T, seed uint64) {
				phase := simulateBackhauls(t, seed, func(s *simulation) {
					s.link = fieldLink
					testCase.impair(s)
					s.formMesh(testCase.deviceCount)
					s.runBackhaulLoad("load", testCase.rate, 3*testPhaseDuration/2)
					if count := s.statistics.RefusalCounts[model.CauseOverloaded]; count > 0 {
						t.Errorf("%d jobs are refused with CauseOverloaded; expected none", count)
					}
				})[0]
				requireGoodput(t, phase, 0.99*phase.OfferedRate)
			})
		})
	}
}

// The queue carries 600 messages a second and holds 8 s of them, so the leader gets few samples, and gets them late.
func TestDeepSharedQueueDrains(t *testing.T) {
	t.Parallel()
	options := Options{Seed: 1, DeviceCount: 24, JobRate: 10, Duration: testPhaseDuration, TuningOverrides: map[string]string{"ShardCount": "16"}}
	runScenarioOnSeeds(t, &Scenario{run: runSaturation}, options, 3)
}

// runOnStarvedProcessors returns the phases before, in and after a burst. One queue of messageRate stands for processors that all devices share.
func runOnStarvedProcessors(t *testing.T, seed uint64, messageRate int) (before, burst, after BackhaulPhase) {
	t.Helper()
	phases := runOnBackhauls(t, seed, func(s *simulation) { s.options.DeviceCount, s.link.backhaul.bitsPerSecond = 200, 2e6 }, func(s *simulation) {
		s.link.sharedMessageTime = time.Second / time.Duration(messageRate)
		s.runRetryingLoad("before", fieldJobRate, settlingTime)
		s.runRetryingLoad("burst", 400, testPhaseDuration)
		s.runRetryingLoad("settling", fieldJobRate, settlingTime)
		s.runRetryingLoad("afterwards", fieldJobRate, testPhaseDuration/2)
		s.link.sharedMessageTime = 0
	})
	return phases[0], phases[1], phases[3]
}

func TestStarvedProcessorsKeepTheGoodputAndRecover(t *testing.T) {
	runSeedSubtests(t, func(t *testing.T, seed uint64) {
		before, burst, after := runOnStarvedProcessors(t, seed, 12_000)
		requireGoodput(t, burst, before.Goodput)
		requireGoodput(t, after, 0.95*after.OfferedRate)
		if after.MedianLatency > 2*before.MedianLatency {
			t.Errorf("p50 is %v from 5 s after the burst; expected about %v", after.MedianLatency, before.MedianLatency)
		}
	})
}

// The ordinary load and its polls nearly fill the queue. The burst may then commit less than that load (docs/congestion.md).
func TestSaturatedProcessorsRecover(t *testing.T) {
	const maxMedian = 500 * time.Millisecond
	runSeedSubtests(t, func(t *testing.T, seed uint64) {
		_, _, after := runOnStarvedProcessors(t, seed, 10_000)
		requireGoodput(t, after, 0.95*after.OfferedRate)
		if after.MedianLatency > maxMedian {
			t.Errorf("p50 is %v from 5 s after the burst; expected at most %v", after.MedianLatency, maxMedian)
		}
	})
}
