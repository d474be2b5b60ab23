package sim

import "testing"

func TestNamesOfTwoHistoriesAreMerged(t *testing.T) {
	t.Parallel()
	for _, scenario := range []string{"forked-names", "undecided-name"} {
		err := Search(Options{Scenario: scenario, Seed: 1}, 10, 2, func(seed uint64, result *Result) bool {
			if result.Failure != nil {
				t.Errorf("%v\nreplay: go run ./cmd/ceres-sim run %s --seed %d --trace", result.Failure, scenario, seed)
			}
			return result.Failure == nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
