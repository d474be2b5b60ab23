package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// A change of the protocol moves the failures to other seeds, so each case searches on from one that has failed.
func TestOverloadEndsCleanlyOnEverySeed(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 100
	for name, testCase := range map[string]struct {
		firstSeed uint64
		configure func(*simulation)
	}{
		"a site behind a satellite": {8, func(s *simulation) { s.link.siteDelays = []time.Duration{0, 0, 300 * time.Millisecond} }},
		"delay without loss":        {32, func(s *simulation) { s.link.backhaul.queueTime = 5 * time.Second }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := Scenario{run: func(s *simulation) {
				s.useBackhauls()
				testCase.configure(s)
				s.formMesh(s.options.DeviceCount)
				s.runBackhaulLoad("warm-up", 20, 10*time.Second)
				s.runBackhaulBurst(4)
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
