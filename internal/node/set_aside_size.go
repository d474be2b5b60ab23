package node

import (
	"io/fs"
	"os"
	"sync/atomic"
	"time"
)

// setAsideScanDivisor bounds the share of the time that measuring takes.
const setAsideScanDivisor = 100

// setAsideSize caches the size of the directories that only the operator deletes. They can
// have as many files as the blob store, so only the first measurement blocks its caller.
type setAsideSize struct {
	size       atomic.Int64
	isMeasured bool
	// nextScanTime is nil during a measurement.
	nextScanTime atomic.Pointer[time.Time]
}

// getSize must not be called concurrently.
func (s *setAsideSize) getSize(directory *dataDirectory) int64 {
	if !s.isMeasured {
		s.isMeasured = true
		s.measureSize(directory)
	} else if next := s.nextScanTime.Load(); next != nil && time.Now().After(*next) {
		s.nextScanTime.Store(nil)
		go s.measureSize(directory)
	}
	return s.size.Load()
}

func (s *setAsideSize) measureSize(directory *dataDirectory) {
	startTime, size := time.Now(), sumFileSizes(directory.getPath(supersededName))
	for _, path := range directory.listSetAsidePaths() {
		size += sumFileSizes(path)
	}
	s.size.Store(size)
	s.nextScanTime.Store(new(startTime.Add(setAsideScanDivisor * time.Since(startTime))))
}

// listSetAsidePaths returns the former replicas that have lost a fork or failed a check.
func (d *dataDirectory) listSetAsidePaths() (paths []string) {
	for _, prefix := range []string{forkedPrefix, damagedPrefix} {
		names, _ := fs.Glob(os.DirFS(d.path), prefix+"*") // fails only on a bad pattern
		for _, name := range names {
			paths = append(paths, d.getPath(name))
		}
	}
	return paths
}
