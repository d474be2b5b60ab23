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
