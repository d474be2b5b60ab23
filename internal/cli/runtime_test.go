package cli

import (
	"testing"
	"time"
)

func TestIsAllocatingFast(t *testing.T) {
	previous := heapSample{time: time.Now(), allocatedSize: 1 << 30}
	for allocatedMiB, expected := range map[uint64]bool{60: false, 200: true} {
		current := heapSample{time: previous.time.Add(2 * time.Second), allocatedSize: previous.allocatedSize + allocatedMiB<<20}
		if isFast := isAllocatingFast(previous, current); isFast != expected {
			t.Errorf("%d MiB in 2 s: isAllocatingFast = %t; expected %t", allocatedMiB, isFast, expected)
		}
	}
}

func TestChooseGCPercent(t *testing.T) {
	for _, test := range []struct {
		name                        string
		liveMiB, scannableMiB       uint64
		expectedQuiet, expectedBusy int
	}{
		{"small heap", 1, 1, 100, 400},
		{"full block cache", 32, 2, 25, 62},
		{"saturated", 32, 8, 25, 200},
		{"many jobs in progress", 160, 80, 50, 50},
	} {
		sample := heapSample{liveSize: test.liveMiB << 20, scannableSize: test.scannableMiB << 20}
		if quiet, busy := chooseGCPercent(sample, false), chooseGCPercent(sample, true); quiet != test.expectedQuiet || busy != test.expectedBusy {
			t.Errorf("%s: percent is %d when quiet and %d when busy; expected %d and %d", test.name, quiet, busy, test.expectedQuiet, test.expectedBusy)
		}
	}
}
