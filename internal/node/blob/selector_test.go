package blob

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestTrialIsNotJudgedByOneSlowPeriod(t *testing.T) {
	for _, test := range []struct {
		chunkCounts   []int
		expectedIndex int
	}{{[]int{167, 53}, 1}, {[]int{10, 100}, 1}, {[]int{70, 30}, 0}} {
		selector := sourceSelector{bestSlowChunkCount: 32}
		selector.addSources([]model.Peer{{Device: model.DeviceID{1}}, {Device: model.DeviceID{2}}})
		selector.selectSource(selector.sources[1])
		selector.trial = &trial{previous: selector.sources[0]}
		for _, chunkCount := range test.chunkCounts {
			selector.judgeTrial(chunkCount)
		}
		if selector.current != selector.sources[test.expectedIndex] {
			t.Errorf("source %d is not selected after a trial with %v chunks", test.expectedIndex, test.chunkCounts)
		}
	}
}
