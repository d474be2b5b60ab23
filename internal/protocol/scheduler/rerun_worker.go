package scheduler

import (
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxServedReruns bounds the reruns that a worker remembers, most of them for a result that may have been lost.
	maxServedReruns = 4096
	// Beyond one unfinished rerun per worker, a device takes further ones only while they are expected
	// to need less than maxRerunBacklog per worker, and up to maxUnfinishedReruns.
	maxRerunBacklog     = 250 * time.Millisecond
	maxUnfinishedReruns = 128
	// It also takes maxUrgentRerunsPerWorker for saved jobs, which new jobs could otherwise keep out beyond the 60 s of P4.
	maxUrgentRerunsPerWorker = 2
)

type rerunKey struct {
	requester model.DeviceID
	id        uint64
}

// servedRerun is a rerun that this device has accepted.
type servedRerun struct {
	key       rerunKey
	requester *model.Peer
	// request is nil once the rerun has finished or failed, and result is then set unless it has failed.
	request      *wire.RerunRequest
	result       *wire.RunResult
	expectedTime time.Duration
	isUrgent     bool
	// cancel stops the fetch of the blobs, or the run. It is nil while the rerun is queued.
	cancel func()
	// expiryTimer runs from the requester's latest message.
	expiryTimer machine.Timer
}

// rerunQueue holds the reruns of a worker. Each unfinished one counts in executor.slotCount and executor.backlog.
type rerunQueue struct {
	served map[rerunKey]*servedRerun
	// queued holds those that have their blobs, oldest first.
	queued          []*servedRerun
	unfinishedCount int
	backlog         time.Duration
	// wasServedLast lets reruns and batches of jobs take turns, so that neither starves the other.
	wasServedLast bool
}

func (s *Scheduler) handleRerunRequest(from *model.Peer, request *wire.RerunRequest) {
	e, key := &s.executor, rerunKey{from.Device, request.ID}
	if e.reruns.served[key] == nil && e.canAcceptRerun(request) {
		r := &servedRerun{key: key, requester: from, request: request, isUrgent: request.IsUrgent, expectedTime: e.estimateRunTime(request.Job)}
		e.reruns.served[key] = r
		e.countRerun(r, 1)
		s.fetchRerunBlobs(r)
	}
	e.handleRerunPoll(from, &wire.RerunPoll{ID: request.ID, IsUrgent: request.IsUrgent})
}

func (e *executor) canAcceptRerun(request *wire.RerunRequest) bool {
	q, workerCount := &e.reruns, int(e.env.Self.Workers)
	if request.Purpose == model.RerunSpotCheck && !e.hasTimeForSpotCheck(request.Job) {
		return false
	}
	hasRoom := q.unfinishedCount < workerCount || q.unfinishedCount < maxUnfinishedReruns && q.backlog < time.Duration(workerCount)*maxRerunBacklog
	if request.IsUrgent && !hasRoom {
		urgentCount := 0
		for _, r := range q.served {
			if r.isUrgent && r.request != nil {
				urgentCount++
			}
		}
		hasRoom = urgentCount < maxUrgentRerunsPerWorker*workerCount
	}
	return hasRoom && len(q.served) < maxServedReruns && e.isAccepting() && e.env.Host.HasDiskSpace() && request.Job.IsComplete()
}

// hasTimeForSpotCheck keeps spot checks from delaying jobs: a long one takes the last free worker only in a lull of its own length.
func (e *executor) hasTimeForSpotCheck(job *model.Job) bool {
	runTime := e.estimateRunTime(job)
	isIdle := e.slotCount+1 < int(e.env.Self.Workers) || e.hasFreeSlot() && e.env.Now()-e.contention.runEndedAt >= runTime
	return !e.isOverloaded() && (isIdle || e.estimateWait()+runTime <= maxRerunBacklog)
}

// countRerun adds r to the totals if sign is 1, and removes it if sign is -1.
func (e *executor) countRerun(r *servedRerun, sign int) {
	expectedTime := time.Duration(sign) * r.expectedTime
	e.slotCount, e.backlog = e.slotCount+sign, e.backlog+expectedTime
	e.reruns.unfinishedCount, e.reruns.backlog = e.reruns.unfinishedCount+sign, e.reruns.backlog+expectedTime
}

func (s *Scheduler) fetchRerunBlobs(r *servedRerun) {
	e, job := &s.executor, r.request.Job
	enqueue := func(err error) {
		if r.cancel = nil; err != nil || e.reruns.served[r.key] != r {
			e.finishRerun(r, nil)
			return
		}
		e.reruns.queued = append(e.reruns.queued, r)
		e.startRuns()
	}
	missing := s.register.ListMissingBlobs(job.ListBlobs())
	if len(missing) == 0 {
		enqueue(nil)
		return
	}
	sources := slices.Insert(s.register.ListSources(model.HashJobID(job.ID), nil), 0, *r.requester)
	if r.request.Purpose == model.RerunSpotCheck {
		r.cancel = s.env.Host.FetchBlobsInBackground(missing, sources, machine.MaxFetchRank, enqueue)
	} else {
		r.cancel = s.env.Host.FetchBlobs(missing, sources, enqueue)
	}
}

func (e *executor) handleRerunPoll(from *model.Peer, poll *wire.RerunPoll) {
	r := e.reruns.served[rerunKey{from.Device, poll.ID}]
	if r == nil {
		e.env.Send(from, &wire.RerunStatus{ID: poll.ID, IsDeclined: true})
		return
	}
	r.isUrgent = r.isUrgent || poll.IsUrgent
	e.env.StartTimer(&r.expiryTimer, dispatcherTimeout, func() { e.dropRerun(r) })
	if !e.isAvailable() && e.dequeueRerun(r) {
		e.finishRerun(r, nil)
		return
	}
	e.sendRerunStatus(r)
}

func (e *executor) sendRerunStatus(r *servedRerun) {
	e.env.Send(r.requester, &wire.RerunStatus{ID: r.key.id, IsDeclined: r.request == nil && r.result == nil, Result: r.result})
}

// dequeueRerun removes r from the queue, and reports whether it was there.
func (e *executor) dequeueRerun(r *servedRerun) bool {
	index := slices.Index(e.reruns.queued, r)
	if index >= 0 {
		e.reruns.queued = slices.Delete(e.reruns.queued, index, index+1)
	}
	return index >= 0
}

// dropRerun forgets a rerun that its requester no longer polls.
func (e *executor) dropRerun(r *servedRerun) {
	delete(e.reruns.served, r.key)
	if e.dequeueRerun(r) {
		e.finishRerun(r, nil)
	} else if r.cancel != nil {
		r.cancel()
	}
}

// finishRerun reports result, or declines the rerun if that is nil.
func (e *executor) finishRerun(r *servedRerun, result *wire.RunResult) {
	e.countRerun(r, -1)
	r.request, r.result, r.cancel = nil, result, nil
	if e.reruns.served[r.key] == r {
		e.sendRerunStatus(r)
	}
}

// startNextRerun starts the oldest urgent rerun, or else the oldest, on a free worker if reruns have their turn, and reports whether it did.
func (e *executor) startNextRerun(hasQueuedJobs bool) bool {
	q := &e.reruns
	q.wasServedLast = len(q.queued) > 0 && e.isAvailable() && (!q.wasServedLast || !hasQueuedJobs)
	if !q.wasServedLast {
		return false
	}
	r := q.queued[max(0, slices.IndexFunc(q.queued, func(r *servedRerun) bool { return r.isUrgent }))]
	e.dequeueRerun(r)
	b, request := &batch{startedAt: e.env.Now(), expectedTime: r.expectedTime}, r.request
	e.running = append(e.running, b)
	r.cancel = e.env.Host.Rerun(request.Job, request.Purpose, request.KeptOutput, func(outcome *model.Outcome, err error) {
		e.removeBatch(b)
		if err == nil {
			e.compiledPrograms.add(request.Job.Spec.Program)
		}
		result := makeRunResult(outcome, err)
		if result != nil && result.IsInconclusive && result.Limit != model.LimitTime && isSlow(e.env.Self) {
			result = nil // It confirms nothing (O3).
		}
		e.finishRerun(r, result)
		e.startRuns()
	})
	return true
}

// makeRunResult converts the result of an execution. It returns nil after an error that is certainly the device's.
func makeRunResult(outcome *model.Outcome, err error) *wire.RunResult {
	unconfirmed, isUnconfirmed := errors.AsType[*machine.UnconfirmedFailureError](err)
	if isUnconfirmed {
		outcome = unconfirmed.Outcome
	} else if err != nil {
		return nil
	}
	isCrash := isUnconfirmed && outcome.ExitCode != model.ExitCodeSelfCheck
	return &wire.RunResult{Limit: outcome.Limit, ExitCode: outcome.ExitCode, Output: outcome.OutputRef, IsInconclusive: isCrash || outcome.Limit == model.LimitTime}
}
