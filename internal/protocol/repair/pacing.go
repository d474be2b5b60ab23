package repair

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

const (
	// A view that loses minMassEvictionCount members, and one in massEvictionDivisor, starts catch-ups on most others at once.
	minMassEvictionCount = 8
	massEvictionDivisor  = 50
	// pacedByteTime limits the pages of one site to 3 Mbit/s at first. It halves after each pacingStep, pacingStepCount times.
	pacedByteTime   = 8 * time.Second / 3_000_000
	pacingStep      = 10 * time.Second
	pacingStepCount = 5
)

// pacer spreads the catch-ups after a mass eviction over time, while the backhauls are busy with jobs.
type pacer struct{ endAt, nextRequestAt time.Duration }

func (r *Repair) startPacing(previous *placement.View) {
	if previous != nil && previous.PresentCount-r.env.View.PresentCount >= max(minMassEvictionCount, previous.PresentCount/massEvictionDivisor) {
		r.pacer.endAt = r.env.Now() + pacingStepCount*pacingStep
		r.pacer.nextRequestAt = r.env.Now() + r.env.DrawDuration(r.getPageInterval())
	}
}

// getPageInterval returns the least time between this device's requests for pages of the minimum size, or 0 without pacing.
func (r *Repair) getPageInterval() time.Duration {
	env, remaining := r.env, r.pacer.endAt-r.env.Now()
	if remaining <= 0 || !env.Congestion.HasSites || !env.Congestion.IsBusy {
		return 0
	}
	siteSize := env.View.PresentCount / len(env.View.ListSites())
	return time.Duration(r.getMinPageSize()*siteSize) * pacedByteTime >> ((pacingStepCount*pacingStep - remaining) / pacingStep)
}

// lacksSpareVoter reports whether the shard's group has at most a bare majority of voters without t and the transfers that follow it.
func (r *Repair) lacksSpareVoter(t *transfer) bool {
	return t.urgency%(model.MaxGroupSize+1) >= r.env.View.GroupSize/2
}

// selectLink returns the index of the waiting link that may send now, or -1.
func (r *Repair) selectLink() int {
	delay := r.pacer.nextRequestAt - r.env.Now()
	if delay <= 0 || r.getPageInterval() == 0 {
		return 0
	}
	r.env.AdvanceTimer(&r.sendTimer, delay, r.sendRequests)
	return slices.IndexFunc(r.waitingLinks, func(l *link) bool { return slices.ContainsFunc(l.queue, r.lacksSpareVoter) })
}
