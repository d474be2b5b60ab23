package cli

import (
	"testing"
	"time"
)

func TestChooseGCPercent(t *testing.T) {
	previous := heapSample{time: time.Now(), allocatedSize: 1 << 30}
	for _, test := range []struct {
		name                  string
		allocatedMiB, liveMiB uint64
		expectedPercent       int
	}{
		{"below the allocation rate", 60, 32, 100},
		{"busy", 200, 32, 200},
		{"busy with a small heap", 200, 1, 400},
		{"busy with a large heap", 200, 120, 100},
	} {
		current := heapSample{previous.time.Add(2 * time.Second), previous.allocatedSize + test.allocatedMiB<<20, test.liveMiB << 20}
		if percent := chooseGCPercent(previous, current); percent != test.expectedPercent {
			t.Errorf("%s: percent is %d; expected %d", test.name, percent, test.expectedPercent)
		}
	}
}
