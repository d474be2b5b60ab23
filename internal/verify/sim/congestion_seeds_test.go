package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/knownbug"
)

func useDeepQueues(s *simulation) { s.link.backhaul.queueTime = 5 * time.Second }

// simulateBurst returns a result whose BackhaulPhases are the warm-up and the five phases of runBackhaulBurst.
func simulateBurst(t *testing.T, seed uint64, configure func(*simulation), burstFactor float64) *Result {
	t.Helper()
	scenario := Scenario{run: func(s *simulation) {
		s.useBackhauls()
		configure(s)
		s.formMesh(s.options.DeviceCount)
		s.runBackhaulLoad("warm-up", 20, 10*time.Second)
		s.runBackhaulBurst(burstFactor)
		s.finishBackhaulScenario()
	}}
	result := scenario.simulate(makeBackhaulOptions(seed))
	if result.Failure != nil {
		t.Fatal(result.Failure)
	}
	return result
}

// About one seed in 36 misses the bound, and each change of the protocol selects others.
func TestDeepQueuesKeepTheGoodputOnMostSeeds(t *testing.T) {
	t.Parallel()
	const seedCount, maxMissCount, minGoodput = 12, 2, 0.5 * testBackhaulCapacity
	misses := make([]error, seedCount)
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(seedCount) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				misses[seed] = checkGoodput(simulateBurst(t, seed, useDeepQueues, 4).BackhaulPhases[3], minGoodput)
			})
		}
	})
	misses = slices.DeleteFunc(misses, func(err error) bool { return err == nil })
	if len(misses) > maxMissCount {
		t.Errorf("%d of %d seeds miss the bound; expected at most %d:\n%v", len(misses), seedCount, maxMissCount, errors.Join(misses...))
	}
}

// checkOverloadEnd returns an error unless the mesh is as before once a burst has ended.
func checkOverloadEnd(t *testing.T, seed uint64, configure func(*simulation), burstFactor float64) error {
	t.Helper()
	const maxSlowdown = 1.25
	result := simulateBurst(t, seed, configure, burstFactor)
	before, after := result.BackhaulPhases[1].MedianLatency, result.BackhaulPhases[5].MedianLatency
	if result.HealthyEvictionCount > 0 || float64(after) > maxSlowdown*float64(before) {
		return fmt.Errorf("seed %d: %d healthy devices were evicted, and p50 is %v; expected none, and about %v", seed, result.HealthyEvictionCount, after, before)
	}
	return nil
}

func TestOverloadBesideASatelliteEndsCleanly(t *testing.T) {
	runSeedSubtests(t, func(t *testing.T, seed uint64) {
		if err := checkOverloadEnd(t, seed, func(s *simulation) { s.link.siteDelays = []time.Duration{0, 0, 300 * time.Millisecond} }, 8); err != nil {
			t.Error(err)
		}
	})
}

func TestKnownBugOverloadBehindDeepQueuesEndsSlowly(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 20
	var violation error
	for seed := uint64(0); violation == nil && seed < maxSeedCount; seed++ {
		violation = checkOverloadEnd(t, seed, useDeepQueues, 16)
	}
	knownbug.Expect(t, violation)
}

// About one seed in eight fails, and each change of the protocol selects others.
func TestSaturatedProcessorsKeepTheGoodputOnEverySeed(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 100
	var violation error
	for seed := uint64(0); violation == nil && seed < maxSeedCount; seed++ {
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
