package sim

import (
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// listing is a client that pages through the mesh's jobs, each page through a random device.
type listing struct {
	*simulation
	filter   model.ListFilter
	pageSize int
	onEnd    func(isComplete bool)
	// hasFailover repeats a page through another device if its process stops or has never been a member.
	hasFailover bool
}

// startListings runs listings for duration, in most runs.
func (w *swarm) startListings(duration time.Duration) {
	w.scheduleRepeatedly(drawChoice(w.random, 0, 0.3, 2)/w.tick.Seconds(), duration, func() {
		filter := model.ListFilter{Prefix: drawChoice(w.random, "", "", "j1"), IncludesOutputs: true}
		l := &listing{simulation: w.simulation, filter: filter, pageSize: drawChoice(w.random, 1, 500, 1<<20, 1<<20), onEnd: func(bool) {}}
		l.requestPage(model.JobKey{}, true)
	})
}

func (l *listing) requestPage(from model.JobKey, isComplete bool) {
	p := l.drawProcess(isAnyProcess)
	if p == nil {
		l.onEnd(false)
		return
	}
	startTime, isAnswered := l.now, false
	var watchProcess func()
	watchProcess = func() {
		switch {
		case isAnswered || !l.hasFailover:
		case p.isStopped:
			l.requestPage(from, isComplete)
		default:
			l.schedule(time.Second, watchProcess)
		}
	}
	watchProcess()
	p.scheduleCallback(time.Microsecond, func() {
		l.tracef("%s gets a listing of %+v from key %x", p.device.name, l.filter, from)
		p.core.ListPage(l.filter, from, l.pageSize, func(page model.ListPage) {
			l.tracef("%s LISTS %d jobs up to key %x, cause %d, failures %v", p.device.name, len(page.Jobs), page.Next, page.Cause, page.Failures)
			isAnswered = true
			if l.hasFailover && page.Cause == model.CauseNotMember && p.firstEpoch == 0 {
				l.schedule(time.Microsecond, func() { l.requestPage(from, isComplete) })
				return
			}
			isComplete = isComplete && page.Cause == model.CauseNone && len(page.Failures) == 0
			if page.Cause == model.CauseNone && !p.device.isForked {
				l.recordPage(p, from, startTime, &page)
			}
			if page.Next == (model.JobKey{}) {
				l.onEnd(isComplete)
			} else {
				l.schedule(time.Microsecond, func() { l.requestPage(page.Next, isComplete) })
			}
		})
	})
}

// recordPage enters a page into the history as one read of every job in its range, where
// an omitted job is "not found". The history checker then holds listings to every promise of a read.
func (l *listing) recordPage(p *process, from model.JobKey, startTime time.Duration, page *model.ListPage) {
	// A shard that is reported as merging lists some of its jobs, and claims nothing about the others.
	failedShards, partialShards := map[model.Shard]bool{}, map[model.Shard]bool{}
	for _, failure := range page.Failures {
		failedShards[failure.Shard], partialShards[failure.Shard] = failure.Cause != model.CauseMerging, failure.Cause == model.CauseMerging
	}
	isInPage := func(id string) bool {
		key := model.HashJobID(id)
		return strings.HasPrefix(id, l.filter.Prefix) && !failedShards[key.GetShard()] &&
			key.Compare(from) >= 0 && (page.Next == model.JobKey{} || key.Compare(page.Next) < 0)
	}
	if page.Next != (model.JobKey{}) && page.Next.Compare(from) <= 0 {
		l.fail("bad-listing", "%s ends the page from key %x at key %x", p.device.name, from, page.Next)
	}
	listed := map[string]*model.ListedJob{}
	for index, job := range page.Jobs {
		if listed[job.ID] != nil || !isInPage(job.ID) {
			l.fail("bad-listing", "%s lists job %s twice, or outside the page from key %x to %x", p.device.name, job.ID, from, page.Next)
		}
		listed[job.ID] = &page.Jobs[index]
	}
	for _, job := range l.jobs {
		if !isInPage(job.id) || partialShards[job.key.GetShard()] && listed[job.id] == nil {
			continue
		}
		operation := history.Operation{JobID: job.id, Kind: history.KindRead, Node: p.device.slot.index, Start: startTime, End: l.now, Status: history.StatusNotFound}
		if entry := listed[job.id]; entry != nil {
			operation.Status, operation.ReportedSpec = history.StatusSaved, fingerprintSpec(entry.Spec)
			l.markSaved(job)
			if entry.Outcome != nil {
				// A listing can omit stderr, which the fingerprint covers.
				outcome := *entry.Outcome
				outcome.Stderr = l.computeResult(entry.Spec).Stderr
				operation.Status, operation.Outcome = history.StatusCommitted, fingerprintOutcome(&outcome)
			}
		}
		l.history.Operations = append(l.history.Operations, operation)
	}
}
