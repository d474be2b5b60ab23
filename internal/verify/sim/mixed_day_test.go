package sim

import (
	"testing"
	"time"
)

// Uploading every photo would take 116 Mbit/s of each backhaul.
func TestPhotosStayOffTheBackhauls(t *testing.T) {
	t.Parallel()
	const maxBlobBitsPerSecond = 1e6
	var figures mixedDayFigures
	scenario := Scenario{run: func(s *simulation) {
		figures = s.measureMixedDay()
		s.finishBackhaulScenario()
	}}
	result := scenario.simulate(Options{Seed: 1, DeviceCount: 200, Duration: 30 * time.Second, JobRate: fieldJobRate, TuningOverrides: map[string]string{"ShardCount": "256"}})
	if result.Failure != nil {
		t.Fatal(result.Failure)
	}
	t.Logf("%+v", figures)
	if figures.jobCount == 0 || 1000*figures.missCount > figures.jobCount || figures.blobBitsPerSecond > maxBlobBitsPerSecond {
		t.Errorf("figures are %+v; expected at most 0.1%% of misses, and %.0f bit/s of blobs per backhaul", figures, maxBlobBitsPerSecond)
	}
}
