package scheduler

import (
	"math"
	"slices"
	"time"
)

// survivorLoadFactor is how many times its own permits a worker may have to run after other devices have gone.
// That takes twice maxSavedWorkTime, and leaves 20 s of P4 for their eviction and the takeovers.
const survivorLoadFactor = 2

// meshCapacity holds the limits on saving jobs that follow from one view and the pauses that workers have reported.
type meshCapacity struct {
	// validUntil is when the first of those reports expires, or 0 after a change.
	validUntil time.Duration
	// maxSavedCount is this device's share, at least 1, of the saved jobs that the weakest majority of the members can run in time.
	maxSavedCount int
	workerCount   int
	// siteWorkerCount is the number of workers at this device's site, or 0 in a mesh without backhauls.
	siteWorkerCount int
}

// countWorkersPerLink returns the number of devices whose outputs may share a link with this device's: the members of
// a group, which forward each other's, or all behind its backhaul. Those that last reported a pause do not count.
func (w *workerTable) countWorkersPerLink() int64 {
	capacity := w.getCapacity()
	return int64(max(1, min(w.env.View.GroupSize, capacity.workerCount), capacity.siteWorkerCount))
}

func (w *workerTable) getCapacity() *meshCapacity {
	if w.env.Now() < w.capacity.validUntil {
		return &w.capacity
	}
	view, self := w.env.View, w.env.Self
	hasSites := len(view.ListSites()) > 1
	permitCounts := make([]int, 0, len(view.Members))
	workerCount, siteWorkerCount, validUntil := 0, 0, time.Duration(math.MaxInt64)
	for _, member := range view.Members {
		if member.IsAbsent() {
			continue
		}
		if w.executor.isFaulty(member.Device) {
			permitCounts = append(permitCounts, 0)
			continue
		}
		if w.isKnownPaused(member.Device) {
			permitCounts, validUntil = append(permitCounts, 0), min(validUntil, w.pausedUntil[member.Device])
			continue
		}
		permitCounts = append(permitCounts, getSavePermitsPerWorker(member)*int(member.Workers))
		if w.isWorker(member) {
			workerCount++
			if hasSites && member.GetSiteID() == self.GetSiteID() {
				siteWorkerCount++
			}
		}
	}
	w.capacity = meshCapacity{
		validUntil:      validUntil,
		maxSavedCount:   computeMaxSavedCount(getSavePermitsPerWorker(self)*int(self.Workers), permitCounts),
		workerCount:     workerCount,
		siteWorkerCount: siteWorkerCount,
	}
	return &w.capacity
}

// computeMaxSavedCount returns meshCapacity.maxSavedCount for a device with ownCount permits. It sorts permitCounts, those
// of all members. P4 presupposes a fast worker, so a majority without permits counts as having the smallest one.
func computeMaxSavedCount(ownCount int, permitCounts []int) int {
	slices.Sort(permitCounts)
	totalCount, survivingCount := 0, 0
	for index, count := range permitCounts {
		totalCount += count
		if index <= len(permitCounts)/2 || survivingCount == 0 {
			survivingCount += count
		}
	}
	return max(1, min(ownCount, ownCount*survivorLoadFactor*survivingCount/max(1, totalCount)))
}
