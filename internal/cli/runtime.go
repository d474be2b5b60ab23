package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// While the node allocates more than busyAllocationRate bytes a second, the heap may grow
	// by busyHeapGrowth between two collections. Any other node keeps the runtime's small heap.
	busyAllocationRate = 32 << 20
	busyHeapGrowth     = 64 << 20
	minSampleInterval  = time.Second
	defaultGCPercent   = 100
)

// tuneRuntime applies the process-wide settings of "ceres node". The journal has
// their gains, in cpu-per-job.md and throughput.md.
func tuneRuntime() {
	if runtime.GOMAXPROCS(0) == 1 {
		raiseTimerSlack()
	}
	if os.Getenv("GOGC") == "" {
		watchNextCollection(heapSample{time: time.Now()})
	}
}

type heapSample struct {
	time                    time.Time
	allocatedSize, liveSize uint64
}

func watchNextCollection(previous heapSample) {
	// A cleanup runs after the first collection that finds its object unreachable.
	runtime.AddCleanup(new(*byte), func(previous heapSample) {
		if time.Since(previous.time) >= minSampleInterval {
			values := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
			metrics.Read(values)
			current := heapSample{time.Now(), values[0].Value.Uint64(), values[1].Value.Uint64()}
			debug.SetGCPercent(chooseGCPercent(previous, current))
			previous = current
		}
		watchNextCollection(previous)
	}, previous)
}

func chooseGCPercent(previous, current heapSample) int {
	if float64(current.allocatedSize-previous.allocatedSize) < busyAllocationRate*current.time.Sub(previous.time).Seconds() {
		return defaultGCPercent
	}
	// The lower bound on the live size limits the growth if that rises before the next sample.
	return max(defaultGCPercent, int(100*busyHeapGrowth/max(current.liveSize, busyHeapGrowth/4)))
}
