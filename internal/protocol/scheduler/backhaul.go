package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// A site's devices share one backhaul, so a large input stays at its site unless its job needs otherwise.
// journal/photos-on-backhauls.md has the measurements.

const (
	// maxBackhaulDelay lets any job that starts at once on a fast worker finish before its input is saved.
	maxBackhaulDelay = model.MaxCPUTime + time.Second
	// backhaulCostFactor is how many times more the transfer of a large input counts if its worker is at another site.
	backhaulCostFactor = 4
)

// computeBackhaulDelay returns how long a large input is held back because its group has members at other
// sites: as long as the copies would occupy their backhauls in all, at the rate of a field link.
func (t *task) computeBackhaulDelay() time.Duration {
	size := t.scheduler.getUploadSize(t.job)
	if size == 0 {
		return 0
	}
	sites := []model.SiteID{t.env.Self.GetSiteID()}
	for _, member := range t.env.View.GetGroup(t.key.GetShard()).Members {
		if site := member.GetSiteID(); !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	return min(maxBackhaulDelay, time.Duration(len(sites)-1)*time.Duration(size)*machine.ByteTransferTime)
}

// findPreferredSite returns this device's site if job has a large input and the mesh has other sites, or nil.
func (w *workerTable) findPreferredSite(job *model.Job) *placement.Site {
	if int(job.Spec.Input.Size) < w.env.Tuning.MinUploadSize || len(w.env.View.ListSites()) < 2 {
		return nil
	}
	return w.env.View.FindSite(w.env.Self.GetSiteID())
}
