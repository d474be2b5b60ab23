package node

import (
	"testing"
	"time"
)

func TestRepairStopsBeforeJobsAreRefused(t *testing.T) {
	for _, reserve := range []int64{4 << 20, 16 << 20, maxDiskReserve} {
		// A measurement in the future is never repeated.
		monitor := &diskMonitor{measuredAt: time.Now().Add(time.Hour), freeSize: 2 * reserve, reserve: reserve}
		h := host{&driver{disk: monitor}}
		const pageSize = 64 << 10
		for !h.IsDiskLow(0) {
			if !h.ClaimRepairSpace(pageSize, false) {
				t.Fatalf("with a reserve of %d bytes, records are refused before outputs", reserve)
			}
		}
		for h.ClaimRepairSpace(pageSize, false) {
		}
		if minSize := min(reserve/2, maxUnflushedSize) - 2*pageSize; monitor.freeSize < minSize {
			t.Errorf("repair has left %d bytes to jobs; expected at least %d", monitor.freeSize, minSize)
		}
		for h.ClaimRepairSpace(pageSize, true) {
		}
		if monitor.freeSize != -reserve/2 {
			t.Errorf("urgent repair has used %d bytes of a reserve of %d; expected half", -monitor.freeSize, reserve)
		}
	}
}
