package node

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// The reserve is the space that new jobs leave to saved jobs, logs and
	// compactions: maxDiskReserve, or a quarter of a smaller disk.
	maxDiskReserve  = 256 << 20
	maxDiskUsageAge = time.Second
	// maxUnflushedSize is the size of the records that the store can hold in reused logs, where no measurement shows them yet.
	maxUnflushedSize       = 8 << 20
	executionRetryInterval = 10 * time.Millisecond
)

// diskMonitor caches the space that is left above the reserve and below the budget.
type diskMonitor struct {
	directory  *datadir.Directory
	blobs      *blob.Store
	budget     int64
	onPressure func()

	mutex      sync.Mutex
	measuredAt time.Time
	freeSize   int64 // negative once the reserve is in use
	reserve    int64
	// physicalFreeSize is freeSize without regard to the budget.
	physicalFreeSize int64
	// pendingBlobs counts the claims of each blob that is being written. unwrittenSize was their size at measuredAt.
	pendingBlobs  map[model.BlobRef]int
	unwrittenSize int64
	// executionCount is the number of executions that may be writing an output.
	executionCount int64
	// damagedSizes has the size of each damaged replica by name, as of measuredAt.
	damagedSizes map[string]damagedSize
}

type damagedSize struct {
	size    int64
	isFinal bool
}

// getFreeSize measures only when asked, so an idle device makes no system call.
func (m *diskMonitor) getFreeSize() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refresh()
	return m.freeSize
}

// getRepairMargin returns the space that repair leaves to new jobs.
func (m *diskMonitor) getRepairMargin() int64 {
	return max(m.reserve/4, min(m.reserve/2, maxUnflushedSize))
}

// getLowMargin is above the repair margin, so that outputs leave room for the records that a vote needs.
func (m *diskMonitor) getLowMargin() int64 { return m.getRepairMargin() + m.reserve/4 }

// isLow reports whether, after pendingSize further bytes, caches and former shards must go, and no further output may be copied.
func (m *diskMonitor) isLow(pendingSize int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refresh()
	return m.freeSize-pendingSize <= m.getLowMargin()
}

// claim accounts for size bytes that are about to be written, or fails with
// ErrDiskFull. The blobs of jobs under way may use half of the reserve.
func (m *diskMonitor) claim(size int64, canUseReserve bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.claimLocked(size, canUseReserve)
}

func (m *diskMonitor) claimLocked(size int64, canUseReserve bool) error {
	m.refresh()
	availableSize := m.freeSize - m.unwrittenSize
	if canUseReserve {
		availableSize += m.reserve / 2
	}
	if size > max(availableSize, 0) {
		m.onPressure()
		return fmt.Errorf("%w in %s: %d bytes are needed and %d are available", ErrDiskFull, m.directory.Path, size, max(availableSize, 0))
	}
	m.freeSize, m.physicalFreeSize = m.freeSize-size, m.physicalFreeSize-size
	return nil
}

// claimBlobs is claim for the blobs of jobs under way. It lasts until release, because a transfer may outlast many measurements.
func (m *diskMonitor) claimBlobs(refs []model.BlobRef) (release func(), err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var size int64
	for _, ref := range refs {
		if m.pendingBlobs[ref] == 0 {
			size += int64(ref.Size)
		}
	}
	if err := m.claimLocked(size, true); err != nil {
		return nil, err
	}
	if m.pendingBlobs == nil {
		m.pendingBlobs = map[model.BlobRef]int{}
	}
	for _, ref := range refs {
		m.pendingBlobs[ref]++
	}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for _, ref := range refs {
			m.pendingBlobs[ref]--
			if m.pendingBlobs[ref] == 0 {
				delete(m.pendingBlobs, ref)
			}
		}
	}, nil
}

// claimExecution waits while the temporary outputs of the executions could exceed half of the reserve.
// It fails with ErrDiskFull if that half is used up without any.
func (m *diskMonitor) claimExecution(ctx context.Context) (release func(), err error) {
	for {
		m.mutex.Lock()
		m.refresh()
		runningCount := m.executionCount
		hasSpace := m.physicalFreeSize+m.reserve/2 > runningCount*model.MaxOutputSize
		if hasSpace {
			m.executionCount++
		}
		m.mutex.Unlock()
		switch {
		case hasSpace:
			return m.releaseExecution, nil
		case runningCount == 0:
			return nil, fmt.Errorf("%w in %s: a job may write an output of %d bytes", ErrDiskFull, m.directory.Path, model.MaxOutputSize)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(executionRetryInterval):
		}
	}
}

func (m *diskMonitor) releaseExecution() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.executionCount--
}

func (h host) ClaimRepairSpace(size int, canUseReserve bool) bool {
	m := h.disk
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refresh()
	minFreeSize := m.getRepairMargin()
	if canUseReserve {
		minFreeSize = -m.reserve / 2
	}
	if m.freeSize <= minFreeSize {
		return false
	}
	m.freeSize -= 2 * int64(size) // in the log and in a table, until the next measurement
	return true
}

func (h host) GetDiskHeadroom() float64 {
	m := h.disk
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refresh()
	return float64(m.freeSize-m.getLowMargin()) / float64(m.reserve)
}

// expire makes the next call measure again.
func (m *diskMonitor) expire() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.measuredAt = time.Time{}
}

func (m *diskMonitor) refresh() {
	if time.Since(m.measuredAt) < maxDiskUsageAge {
		return
	}
	m.measuredAt, m.freeSize, m.reserve = time.Now(), math.MaxInt64-maxDiskReserve, maxDiskReserve
	// A file system that reports no size is limited by the budget alone.
	if usage, err := vfs.Default.GetDiskUsage(m.directory.Path); err == nil && usage.TotalBytes > 0 {
		m.reserve = int64(min(maxDiskReserve, usage.TotalBytes/4))
		m.freeSize = int64(usage.AvailBytes) - m.reserve
	}
	m.physicalFreeSize, m.unwrittenSize = m.freeSize, 0
	for ref := range m.pendingBlobs {
		m.unwrittenSize += int64(ref.Size)
	}
	if m.blobs.GetWriteError() != nil {
		m.freeSize = min(m.freeSize, 0)
	}
	if m.budget > 0 {
		m.reserve = min(m.reserve, m.budget/4)
		usedSize := m.blobs.GetTotalSize() + m.sumDamagedSizes()
		for _, name := range []string{datadir.StoreName, datadir.CompiledName, OutboxPath} {
			usedSize += sumFileSizes(m.directory.GetPath(name))
		}
		m.freeSize = min(m.freeSize, m.budget-m.reserve-usedSize)
	}
	if m.freeSize <= m.getLowMargin() {
		m.onPressure()
	}
}

// sumDamagedSizes stops walking a damaged replica once two walks agree, because it may have many blobs and does not change.
func (m *diskMonitor) sumDamagedSizes() (totalSize int64) {
	entries, _ := os.ReadDir(m.directory.Path)
	sizes := make(map[string]damagedSize)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, datadir.DamagedPrefix) {
			known := m.damagedSizes[name]
			if !known.isFinal {
				size := sumFileSizes(m.directory.GetPath(name))
				known = damagedSize{size, size > 0 && size == known.size}
			}
			sizes[name], totalSize = known, totalSize+known.size
		}
	}
	m.damagedSizes = sizes
	return totalSize
}

func sumFileSizes(directory string) (totalSize int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() { // Files disappear during the walk.
			if info, err := entry.Info(); err == nil {
				totalSize += info.Size()
			}
		}
		return nil
	})
	return totalSize
}
