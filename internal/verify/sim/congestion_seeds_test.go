package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// At four times the capacity only rare seeds fail, and each change of the protocol moves them. This burst is larger.
func TestOverloadEndsCleanlyOnEverySeed(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 10
	for name, configure := range map[string]func(*simulation){
		"a site behind a satellite": func(s *simulation) { s.link.siteDelays = []time.Duration{0, 0, 300 * time.Millisecond} },
		"delay without loss":        func(s *simulation) { s.link.backhaul.queueTime = 5 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := Scenario{run: func(s *simulation) {
				s.useBackhauls()
				configure(s)
				s.formMesh(s.options.DeviceCount)
				s.runBackhaulLoad("warm-up", 20, 10*time.Second)
				s.runBackhaulBurst(16)
				s.finishBackhaulScenario()
			}}
			var violation error
			for seed := uint64(1); violation == nil && seed <= maxSeedCount; seed++ {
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
