package sim

import (
	"slices"
	"testing"
	"time"
)

// countOutputsLostToChurn commits 300 outputs of 1 MB on 14 devices, replaces a random one every interval for
// 3 minutes on links of bitsPerSecond, and returns the number of outputs that no device has afterwards.
func (s *simulation) countOutputsLostToChurn(bitsPerSecond int64, interval time.Duration) (lostCount int) {
	s.tuning.ShardCount, s.groupSize, s.link.bitsPerSecond = 512, 7, 0
	s.executor.blobOutputThreshold, s.executor.blobSize, s.blobGracePeriod = 255, 1e6, 30*time.Second
	s.formMesh(14)
	outputs := make([]committedOutput, 300)
	for index := range outputs {
		job, outcome := s.commitNewJob(clientWait)
		outputs[index] = committedOutput{job: job, ref: outcome.OutputRef}
	}
	s.runFor(time.Minute)
	s.link.bitsPerSecond = bitsPerSecond
	for range 3 * time.Minute / interval {
		s.startNewDevice(drawChoice(s.random, s.slots...))
		s.runFor(interval)
	}
	devices := s.listDevices()
	for _, output := range outputs {
		if !slices.ContainsFunc(devices, func(d *device) bool { return d.hasBlob(output.ref) }) {
			lostCount++
		}
	}
	return lostCount
}

func TestChurnTmp(t *testing.T) {
	for _, c := range []struct {
		rate     int64
		interval time.Duration
	}{{5e6, 5 * time.Second}, {5e6, 8 * time.Second}, {10e6, 5 * time.Second}} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			var counts []int
			runOnSeedCount(t, 20, func(s *simulation) { counts = append(counts, s.countOutputsLostToChurn(c.rate, c.interval)) })
			sum := 0
			for _, n := range counts {
				sum += n
			}
			slices.Sort(counts)
			t.Log(c, sum, counts)
		})
	}
}
