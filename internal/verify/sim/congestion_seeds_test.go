package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// A change of the protocol moves the failures to other seeds, so a case searches on from one that has failed.
// About one seed in 100 fails behind the satellite, and every one with the deep queue.
func TestOverloadEndsCleanlyOnEverySeed(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 100
	for name, testCase := range map[string]struct {
		firstSeed   uint64
		burstFactor float64
		configure   func(*simulation)
	}{
		"a site behind a satellite": {105, 4, func(s *simulation) { s.link.siteDelays = []time.Duration{0, 0, 300 * time.Millisecond} }},
		"delay without loss":        {1, 16, func(s *simulation) { s.link.backhaul.queueTime = 5 * time.Second }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := Scenario{run: func(s *simulation) {
				s.useBackhauls()
				testCase.configure(s)
				s.formMesh(s.options.DeviceCount)
				s.runBackhaulLoad("warm-up", 20, 10*time.Second)
				s.runBackhaulBurst(testCase.burstFactor)
				s.finishBackhaulScenario()
			}}
			var violation error
			for seed := testCase.firstSeed; violation == nil && seed < testCase.firstSeed+maxSeedCount; seed++ {
				result := scenario.simulate(makeBackhaulOptions(seed))
				if result.Failure != nil {
					t.Fatal(result.Failure)
				}
				before, after := result.BackhaulPhases[1].MedianLatency, result.BackhaulPhases[5].MedianLatency
				if result.HealthyEvictionCount > 0 || after > 2*before {
					violation = fmt.Errorf("seed %d: %d healthy devices were evicted, and p50 is %v; expected none, and about %v", seed, result.HealthyEvictionCount, after, before)
				}
			}
			knownbug.Expect(t, violation)
		})
	}
}

// About one seed in eight fails, and each change of the protocol selects others.
func TestSaturatedProcessorsKeepTheGoodputOnEverySeed(t *testing.T) {
	t.Parallel()
	const firstSeed, maxSeedCount = 13, 100
	var violation error
	for seed := uint64(firstSeed); violation == nil && seed < firstSeed+maxSeedCount; seed++ {
		if before, burst, _ := runOnStarvedProcessors(t, seed, 10_000); burst.Goodput < before.Goodput {
			violation = fmt.Errorf("seed %d: the burst commits %.1f jobs/s; expected at least %.1f", seed, burst.Goodput, before.Goodput)
		}
	}
	knownbug.Expect(t, violation)
}

// One queue models processors that all devices share. A seed counts only if that queue carries the load before the joins and after them.
func TestKnownBugDiscoveryStormOnSharedProcessorsRefusesJobs(t *testing.T) {
	t.Parallel()
	const deviceCount, messageRate, maxRefusedShare, maxSeedCount = 100, 13_000, 0.01, 20
	var before, storm, after float64
	scenario := Scenario{run: func(s *simulation) {
		s.formMesh(deviceCount)
		s.link.sharedMessageTime = time.Second / messageRate
		before = s.measureRefusedShare(5 * time.Second)
		s.startJoinStorm(deviceCount, 6*time.Second)
		storm = s.measureRefusedShare(20 * time.Second)
		after = s.measureRefusedShare(10 * time.Second)
	}}
	var violation error
	for seed := uint64(1); violation == nil && seed <= maxSeedCount; seed++ {
		if failure := scenario.simulate(Options{Seed: seed, JobRate: 100, TuningOverrides: map[string]string{"ShardCount": "1024"}}).Failure; failure != nil {
			t.Fatal(failure)
		}
		t.Logf("seed %d: the refused share is %.3f before, %.3f in and %.3f after the storm", seed, before, storm, after)
		if storm > maxRefusedShare && max(before, after) <= maxRefusedShare {
			violation = fmt.Errorf("seed %d: %.1f%% of the jobs in the storm were refused; expected at most %g%%", seed, 100*storm, 100*maxRefusedShare)
		}
	}
	knownbug.Expect(t, violation)
}

// measureRefusedShare offers the headline load for duration, and returns the share of its jobs that were refused meanwhile.
func (s *simulation) measureRefusedShare(duration time.Duration) float64 {
	firstIndex, refusedCount := len(s.statistics.samples), 0
	s.startLoad(s.getHeadlineLoad(), duration)
	s.runFor(duration)
	samples := s.statistics.samples[firstIndex:]
	for _, measured := range samples {
		if measured.isRefused {
			refusedCount++
		}
	}
	return float64(refusedCount) / float64(len(samples))
}
