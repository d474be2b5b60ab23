package sim

import (
	"slices"
	"testing"
	"time"
)

func TestNamesOfTwoHistoriesAreMerged(t *testing.T) {
	t.Parallel()
	for _, scenario := range []string{"forked-names", "undecided-name", "polled-name"} {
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

func TestLookupTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	const duration = 20 * time.Second
	for _, hasSites := range []bool{false, true} {
		maxMedian := 75 * time.Millisecond // A round trip takes 50 to 60 ms.
		requireNoFailure(t, func(s *simulation) {
			c := s.startCatalogChecker()
			if s.tuning.ShardCount = 16; hasSites {
				s.useBackhauls()
				maxMedian += s.tuning.LocalPollInterval / 2 // Each site shares its local polls.
			}
			s.formMesh(64)
			s.startLoad(loadProfile{rate: 20, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, settlingTime+duration)
			s.runFor(settlingTime)
			c.startClients(0.3, 20, duration, isAnyProcess, func() string { return "name" })
			s.runFor(duration + clientWait)
			slices.Sort(c.readTimes)
			t.Logf("sites: %t; lookups: %s", hasSites, formatPercentiles(c.readTimes))
			if median := getQuantile(c.readTimes, 0.5); median > maxMedian || len(c.writeTimes) == 0 {
				t.Errorf("sites: %t; the median lookup takes %v beside %d publications; expected at most %v", hasSites, median, len(c.writeTimes), maxMedian)
			}
		})
	}
}
