package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// The cost of a collection follows the scannable size: stacks and objects with pointers.
// The store's cache and memtables have no pointers, so the heap's growth between two
// collections follows the scannable size too, and not the live size as by default.
const (
	minHeapGrowth = 8 << 20
	// While the node allocates more than busyAllocationRate bytes a second, the heap may
	// grow by busyGrowthFactor times the scannable size, up to maxBusyHeapGrowth.
	busyAllocationRate = 32 << 20
	busyGrowthFactor   = 10
	maxBusyHeapGrowth  = 64 << 20
	sampleInterval     = time.Second
	// An idle process collects only when the runtime forces it, every two minutes.
	minIdleInterval, maxIdleAllocation = time.Minute, 1 << 20
	defaultGCPercent                   = 100
	maxGCPercent                       = 400
	// softMemoryLimit keeps the process, with its binary, below 256 MiB. It is raised to leave
	// minMemoryHeadroom above the live heap and the stacks, so that the collector never runs continuously.
	softMemoryLimit   = 212 << 20
	minMemoryHeadroom = 64 << 20
)

// tuneRuntime applies the process-wide settings of "ceres node". The journal has
// their gains, in cpu-per-job.md, throughput.md and history-memory.md.
func tuneRuntime() {
	if runtime.GOMAXPROCS(0) == 1 {
		raiseTimerSlack()
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		new(heapTuner).watchNextCollection(readHeapSample())
	}
}

type heapSample struct {
	time                                              time.Time
	allocatedSize, liveSize, scannableSize, stackSize uint64
}

func readHeapSample() heapSample {
	values := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(values)
	return heapSample{time.Now(), values[0].Value.Uint64(), values[1].Value.Uint64(), values[2].Value.Uint64(), values[3].Value.Uint64()}
}

// heapTuner sets the collector's percentage and memory limit after each collection.
type heapTuner struct{ isBusy atomic.Bool }

func (t *heapTuner) watchNextCollection(previous heapSample) {
	// A cleanup runs after the first collection that finds its object unreachable.
	runtime.AddCleanup(new(*byte), func(previous heapSample) {
		current := readHeapSample()
		if current.time.Sub(previous.time) >= sampleInterval {
			if isAllocatingFast(previous, current) && !t.isBusy.Swap(true) {
				go t.releaseMemoryAfterBurst(current)
			}
			if current.time.Sub(previous.time) >= minIdleInterval && current.allocatedSize-previous.allocatedSize < maxIdleAllocation {
				defer releaseExecutablePages()
			}
			previous = current
		}
		t.watchNextCollection(previous)
		debug.SetGCPercent(chooseGCPercent(current, t.isBusy.Load()))
		debug.SetMemoryLimit(int64(max(softMemoryLimit, current.liveSize+current.stackSize+minMemoryHeadroom)))
	}, previous)
}

// releaseMemoryAfterBurst samples by the clock, because the first collection after a burst can be minutes away.
func (t *heapTuner) releaseMemoryAfterBurst(current heapSample) {
	for isBusy := true; isBusy; {
		time.Sleep(2 * sampleInterval)
		previous := current
		current = readHeapSample()
		isBusy = isAllocatingFast(previous, current)
	}
	t.isBusy.Store(false)
	debug.FreeOSMemory()
}

func isAllocatingFast(previous, current heapSample) bool {
	return float64(current.allocatedSize-previous.allocatedSize) >= busyAllocationRate*current.time.Sub(previous.time).Seconds()
}

func chooseGCPercent(sample heapSample, isBusy bool) int {
	growth, maxPercent := max(minHeapGrowth, sample.scannableSize), uint64(defaultGCPercent)
	if isBusy {
		growth, maxPercent = max(growth, min(busyGrowthFactor*sample.scannableSize, maxBusyHeapGrowth)), maxGCPercent
	}
	return int(min(maxPercent, 100*growth/max(sample.liveSize, 1)))
}
