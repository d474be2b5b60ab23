package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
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

// BenchmarkOutputsLostToChurn runs one seed per iteration. Keeping seven copies would need 0.9 to 3.4 times these links.
func BenchmarkOutputsLostToChurn(b *testing.B) {
	for _, bitsPerSecond := range []int64{20e6, 10e6, 5e6} {
		b.Run(fmt.Sprint(bitsPerSecond/1e6, "mbit"), func(b *testing.B) {
			lostCount, seed := 0, uint64(100)
			for ; b.Loop(); seed++ {
				scenario := Scenario{run: func(s *simulation) { lostCount += s.countOutputsLostToChurn(bitsPerSecond, 5*time.Second) }}
				if failure := scenario.simulate(Options{Seed: seed}).Failure; failure != nil {
					b.Fatalf("seed %d: %v", seed, failure)
				}
			}
			b.ReportMetric(float64(lostCount)/float64(b.N), "lost/op")
		})
	}
}

// The joiners have a minute of copying before them when two of the six founders are destroyed.
// Without the ranks, half of the outputs that are left with one copy still have one after 25 s; with them, about 6%.
func TestOutputsWithOneCopyLeftAreCopiedFirst(t *testing.T) {
	t.Parallel()
	initialCount, remainingCount := 0, 0
	runOnSeedCount(t, 6, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 256, 3
		s.link.bitsPerSecond, s.executor.blobOutputThreshold, s.executor.blobSize = 4e6, 255, 512<<10
		s.formMesh(6)
		var refs []model.BlobRef
		for range 200 {
			_, outcome := s.commitNewJob(clientWait)
			refs = append(refs, outcome.OutputRef)
		}
		s.runFor(time.Minute)
		founders := s.listDevices()
		s.addMembers(6, 0)
		s.destroyDevice(founders[0])
		s.destroyDevice(founders[1])
		countSingleCopies := func() (count int) {
			for _, ref := range refs {
				if len(slices.DeleteFunc(s.listDevices(), func(d *device) bool { return !d.hasBlob(ref) })) == 1 {
					count++
				}
			}
			return count
		}
		initialCount += countSingleCopies()
		s.runFor(25 * time.Second)
		remainingCount += countSingleCopies()
	})
	if initialCount < 60 || remainingCount*4 > initialCount {
		t.Errorf("%d of %d outputs with one copy have no second one; expected at most a quarter of at least 60", remainingCount, initialCount)
	}
}
