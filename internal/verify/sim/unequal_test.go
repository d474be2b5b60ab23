package sim

import (
	"slices"
	"testing"
	"time"
)

func TestJobsAvoidSlowAndStalledMembers(t *testing.T) {
	t.Parallel()
	const duration, maxMedian, maxTail = 15 * time.Second, 140 * time.Millisecond, 200 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount, s.options.HasUnequalDevices, s.options.DeviceCount = 256, true, sampledViewSize
		s.formMesh(sampledViewSize)
		s.startChurn(duration, 0.5)
		s.startLoad(loadProfile{rate: 600, minInputSize: 64, maxInputSize: 64}, duration)
		s.runFor(duration + clientWait)
		var latencies []time.Duration
		for _, measured := range s.statistics.samples[len(s.statistics.samples)/5:] {
			latencies = append(latencies, measured.latency)
		}
		slices.Sort(latencies)
		if median, tail := getQuantile(latencies, 0.5), getQuantile(latencies, 0.98); median > maxMedian || tail > maxTail {
			t.Errorf("p50 is %v and p98 is %v; expected at most %v and %v", median, tail, maxMedian, maxTail)
		}
		for _, member := range s.latestView.ListPresentMembers() {
			if d := s.devicesByID[member.Device][0]; member.IsSlow && !d.slot.isSlow {
				t.Errorf("%s is listed as slow, but has a fast disk", d.name)
			}
		}
	})
}
