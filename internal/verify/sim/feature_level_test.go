package sim

import "testing"

func TestV8MergedHistoryHasTheHigherFeatureLevel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		if result, err := Run(Options{Scenario: "level-rise", Seed: seed}); err != nil || result.Failure != nil {
			t.Errorf("seed %d: error %v, result %+v; expected no failure", seed, err, result)
		}
	}
}
