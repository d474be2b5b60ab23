package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sync/semaphore"
)

// A run or a compilation reserves the memory that a Go program of 4 MB needs. One that is killed
// for exceeding the budget is repeated with fullReservation: the cap, linear memory, and the runtime.
const (
	runReservation     = 64 << 20
	compileReservation = 128 << 20
	fullReservation    = maxExecutorMemory + 32<<20
)

const (
	// nodeReservation is the part of the budget that no executor can reserve.
	nodeReservation = 64 << 20
	// Executors get at most memoryPerWorker each, because other applications occupy most of a phone's RAM.
	// Fewer than minBudgetedWorkers count as that many, which leaves room for a fullReservation and a run.
	memoryPerWorker    = 96 << 20
	minBudgetedWorkers = 4
	// Samples are as far apart as the processes need to fill the budget, each at maxGrowthRate bytes per millisecond.
	maxGrowthRate     = 2 << 20
	minSampleInterval = 10 * time.Millisecond
	maxSampleInterval = time.Hour
)

// errMemoryShortage is a failure of the device, unlike errOutOfMemory.
var errMemoryShortage = errors.New("the device is short of memory")

// memoryBudget bounds the private resident memory of the calling process and its executors.
// Reservations keep ordinary work within it, and samples catch the rest; see journal/memory-budget.md.
type memoryBudget struct {
	totalLimit     int64 // of the calling process and the executors
	executorLimit  int64 // of the executors alone
	reservableSize int64
	reservations   *semaphore.Weighted

	sampleMutex    sync.Mutex
	sampleTimer    *time.Timer
	sampleInterval atomic.Int64 // the time.Duration that applies while an executor is busy
}

// readDeviceMemory returns the size of the RAM, or the cgroup's limit if that is lower.
func readDeviceMemory() int64 {
	size := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		limit, err := readLimit()
		if err == nil {
			size = min(size, limit)
		}
	}
	return int64(size)
}

// newMemoryBudget leaves a quarter of deviceMemory to the system, the binary and the growth between two samples.
func newMemoryBudget(deviceMemory int64, workerCount int, takeSample func()) *memoryBudget {
	b := &memoryBudget{
		totalLimit:    deviceMemory / 4 * 3,
		executorLimit: int64(max(workerCount, minBudgetedWorkers)) * memoryPerWorker,
		sampleTimer:   time.AfterFunc(math.MaxInt64, takeSample),
	}
	b.reservableSize = max(runReservation, min(b.executorLimit, b.totalLimit-nodeReservation))
	b.reservations = semaphore.NewWeighted(b.reservableSize)
	return b
}

func computeSampleInterval(freeSize int64, processCount int) time.Duration {
	milliseconds := min(freeSize/int64(processCount)/maxGrowthRate, maxSampleInterval.Milliseconds())
	return max(minSampleInterval, time.Duration(milliseconds)*time.Millisecond)
}

func (b *memoryBudget) getSampleInterval() time.Duration {
	return max(minSampleInterval, time.Duration(b.sampleInterval.Load()))
}

func (b *memoryBudget) requestSample() { b.sampleTimer.Reset(0) }

func (b *memoryBudget) tryReserveMemory(size int64) bool {
	return b.reservations.TryAcquire(min(size, b.reservableSize))
}

func (b *memoryBudget) releaseMemory(size int64) { b.reservations.Release(min(size, b.reservableSize)) }

// runWithReservation calls attempt once size bytes are reserved, and again with fullReservation after errMemoryShortage.
func (b *memoryBudget) runWithReservation(ctx context.Context, size int64, attempt func(reservation int64) error) error {
	err := b.reservations.Acquire(ctx, min(size, b.reservableSize))
	if err != nil {
		return context.Cause(ctx)
	}
	err = attempt(size)
	b.releaseMemory(size)
	if errors.Is(err, errMemoryShortage) && size < fullReservation {
		return b.runWithReservation(ctx, fullReservation, attempt)
	}
	return err
}

// memoryUsage is one sample of an executor.
type memoryUsage struct {
	process *executorProcess
	size    int64
	// excess is size less the reservation, or the largest value if the executor is idle.
	excess int64
}

// sampleExecutors omits those that have been killed, whose memory is about to be free.
func (p *Pool) sampleExecutors() (usages []memoryUsage, totalSize int64, isAnyBusy bool) {
	p.mutex.Lock()
	reservations := maps.Clone(p.executors)
	p.mutex.Unlock()
	for process, reservation := range reservations {
		if process.isKilled() {
			continue
		}
		usage := memoryUsage{process, readPrivateMemory(process.command.Process.Pid), math.MaxInt64}
		if reservation > 0 {
			usage.excess, isAnyBusy = usage.size-reservation, true
		}
		usages, totalSize = append(usages, usage), totalSize+usage.size
	}
	return usages, totalSize, isAnyBusy
}

// enforceMemoryBudget kills executors until the rest fit: idle ones, and then those furthest above their reservations.
func (p *Pool) enforceMemoryBudget() {
	b := p.memory
	b.sampleMutex.Lock()
	defer b.sampleMutex.Unlock()
	usages, usedSize, isAnyBusy := p.sampleExecutors()
	if len(usages) == 0 || isRaceDetectorEnabled { // its shadow memory is far above the budget
		return
	}
	availableSize := max(0, b.totalLimit-readPrivateMemory(os.Getpid()))
	limit := min(b.executorLimit, availableSize)
	slices.SortFunc(usages, func(left, right memoryUsage) int { return cmp.Compare(right.excess, left.excess) })
	for ; usedSize > limit; usages = usages[1:] {
		p.evictExecutor(usages[0].process, fmt.Errorf("%w: its executors need %d MiB, and may use %d MiB", errMemoryShortage, usedSize>>20, limit>>20))
		usedSize -= usages[0].size
	}
	delay := computeSampleInterval(limit-usedSize, max(1, len(usages)))
	b.sampleInterval.Store(int64(delay))
	if !isAnyBusy {
		delay = computeSampleInterval(availableSize-usedSize, 1) // Only the calling process can grow.
	}
	b.sampleTimer.Reset(delay)
}

// evictExecutor stops process if it is idle, and otherwise fails its call with reason.
func (p *Pool) evictExecutor(process *executorProcess, reason error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	process.kill(reason)
	if index := slices.Index(p.idleExecutors, process); index >= 0 && p.ctx.Err() == nil {
		p.idleExecutors = slices.Delete(p.idleExecutors, index, index+1)
		p.calls.Go(func() { p.stopExecutor(process) })
	}
}
