package shared

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// logDevice has a log of length entries without the one at lostIndex, and cannot read blockedIndex.
type logDevice struct {
	Device
	length, lostIndex, blockedIndex int
	readCount                       atomic.Int64
}

func (d *logDevice) Get(_ context.Context, id string, _ time.Duration) (model.Answer, error) {
	d.readCount.Add(1)
	switch index, err := strconv.Atoi(strings.TrimPrefix(id, nameLog)); {
	case err != nil || index == d.blockedIndex:
		return model.Answer{Cause: model.CauseShardBlocked}, err
	case index > d.length || index == d.lostIndex:
		return model.Answer{State: model.StateNotFound}, nil
	}
	return model.Answer{State: model.StateSaved}, nil
}

func TestLastEntryIsFoundFromAnyKnownLength(t *testing.T) {
	for _, length := range []int{0, 1, 2, 3, 17, 300} {
		for _, knownLength := range []int{0, 1, length, length + 5} {
			for lostIndex := range max(1, min(length, 20)) {
				device := &logDevice{length: length, lostIndex: lostIndex}
				s := NewService(device)
				s.setKnownLength(nameLog, knownLength)
				last, err := s.findLastEntry(t.Context(), nameLog)
				if err != nil || last.index != length {
					t.Fatalf("with knownLength %d and lostIndex %d, the last index is %d, error %v; expected %d", knownLength, lostIndex, last.index, err, length)
				}
				device.readCount.Store(0)
				last, err = s.findLastEntry(t.Context(), nameLog)
				if count := device.readCount.Load(); err != nil || last.index != length || count > 3 {
					t.Fatalf("a repetition found index %d in %d reads, error %v; expected %d in at most 3", last.index, count, err, length)
				}
			}
		}
	}
}

func TestUnreadableEntryHidesNoVersion(t *testing.T) {
	for blockedIndex := 1; blockedIndex < 12; blockedIndex++ {
		last, err := NewService(&logDevice{length: 6, blockedIndex: blockedIndex}).findLastEntry(t.Context(), nameLog)
		if shouldFail := blockedIndex >= 6 && blockedIndex <= 8; shouldFail != (err != nil) || !shouldFail && last.index != 6 {
			t.Errorf("with blockedIndex %d, the last index is %d, error %v; expected 6, or an error for 6 to 8", blockedIndex, last.index, err)
		}
	}
}
