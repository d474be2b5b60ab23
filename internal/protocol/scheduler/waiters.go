package scheduler

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/register"
)

const (
	// rereadDelay is the pause before a submission that read "not found" reads again.
	rereadDelay = 100 * time.Millisecond
	// pollInterval is how often a waiting reader asks again, in case the notice of the commit is lost.
	pollInterval = time.Second
	// refusalReadTimeout bounds the delay that refuseSubmittersAfterRead adds to a refusal.
	refusalReadTimeout = 2 * time.Second
)

// client is one waiting request.
//
// "Saved" is an answer only with evidence gathered after the client arrived: older
// evidence may predate a commit or a partition. The client that started the task gets
// it from the task's own write. Every other one needs a read, unless the commit comes first.
type client struct {
	spec *model.Spec // nil for a read
	done func(model.Answer)

	// lacksInput marks a client of SubmitToOrigin.
	lacksInput bool
	// readsHint marks a client of ReadHint.
	readsHint bool
	isOwner   bool
	needsRead bool
	isInRead  bool // the read in progress began after this client arrived
	isDue     bool // its wait is over
	// precedesCommit means that the job has just committed, so that its group has the output.
	precedesCommit bool
	evidence       *model.Answer
	// timeoutCause, if set, replaces the most likely cause when the request times out.
	timeoutCause model.Cause
	// refusal, if set, replaces every answer but the committed one.
	refusal *model.Answer
	timer   machine.Timer
}

// waiterSet holds the clients of one job ID, which share their reads.
type waiterSet struct {
	scheduler *Scheduler
	env       *machine.Env
	key       model.JobKey
	clients   []*client
	read      *register.Read
	readTimer machine.Timer
}

func (s *Scheduler) addClient(key model.JobKey, c *client, wait, timeout time.Duration) {
	w := s.waiters[key]
	if w == nil {
		w = &waiterSet{scheduler: s, env: s.env, key: key}
		s.waiters[key] = w
	}
	w.clients = append(w.clients, c)
	s.clientCount++
	s.env.StartTimer(&c.timer, wait, func() { w.endWait(c, max(0, timeout-wait)) })
	if t := s.tasks[key]; c.spec == nil || !c.isOwner && (t == nil || t.job.Spec != *c.spec) {
		c.needsRead = true
		w.startRead()
	}
}

func (w *waiterSet) endWait(c *client, remaining time.Duration) {
	c.isDue = true
	if c.evidence != nil {
		w.answer(c, *c.evidence)
		return
	}
	if !c.isOwner && !c.needsRead {
		// The wait was spent on the commit, so the read gets time of its own.
		remaining = max(remaining, w.env.Tuning.RequestTimeout/4)
		c.needsRead = true
		w.startRead()
	}
	w.env.StartTimer(&c.timer, remaining, func() {
		cause := cmp.Or(c.timeoutCause, w.scheduler.getUnavailableCause())
		if t := w.scheduler.tasks[w.key]; cause == model.CauseTimeout && t != nil {
			w.answer(c, t.explainTimeout())
			return
		}
		w.answer(c, model.Answer{Cause: cause})
	})
}

func (w *waiterSet) answer(c *client, answer model.Answer) {
	c.timer.Stop()
	if c.refusal != nil && answer.State != model.StateCommitted {
		answer = *c.refusal
	}
	if !c.isOwner {
		answer.Phases = nil
	}
	c.isOwner = false
	w.scheduler.clientCount--
	w.clients = slices.DeleteFunc(w.clients, func(other *client) bool { return other == c })
	if len(w.clients) == 0 {
		w.read.Cancel()
		w.readTimer.Stop()
		delete(w.scheduler.waiters, w.key)
	}
	c.done(answer)
}

func (w *waiterSet) answerAll(answer model.Answer) {
	for len(w.clients) > 0 {
		w.answer(w.clients[len(w.clients)-1], answer)
	}
}

// refuseSubmitters answers the submissions that have no evidence of a saved job.
func (w *waiterSet) refuseSubmitters(answer model.Answer) {
	for _, c := range slices.Clone(w.clients) {
		if c.spec != nil && c.evidence == nil {
			w.answer(c, answer)
		}
	}
}

// refuseSubmittersAfterRead turns the submissions that have no evidence of a saved job into reads, which end with
// the committed job or else with refusal. Only a read asks the former holders of a group without a copy (P3).
func (w *waiterSet) refuseSubmittersAfterRead(refusal model.Answer) {
	for _, c := range w.clients {
		if c.spec != nil && c.evidence == nil {
			c.spec, c.refusal, c.isOwner, c.isDue, c.needsRead = nil, &refusal, false, true, true
			w.env.StartTimer(&c.timer, refusalReadTimeout, func() { w.answer(c, refusal) })
			w.startRead()
		}
	}
}

// addEvidence records that the job is saved, and answers c if that is all it waits for.
func (w *waiterSet) addEvidence(c *client, answer model.Answer) {
	c.evidence = &answer
	if c.isDue || c.spec != nil && *c.spec != answer.Spec {
		w.answer(c, answer)
	}
}

// demoteOwner makes c rely on reads, because the job turned out to be driven by someone else.
func (w *waiterSet) demoteOwner(c *client) {
	c.isOwner = false
	if c.evidence == nil {
		c.needsRead = true
		w.startRead()
	}
}

func (w *waiterSet) hasClient(c *client) bool { return w != nil && slices.Contains(w.clients, c) }

func (w *waiterSet) hasSubmitter() bool {
	return w != nil && slices.ContainsFunc(w.clients, func(c *client) bool { return c.spec != nil })
}

func (w *waiterSet) startRead() {
	if w.read != nil {
		return
	}
	w.readTimer.Stop()
	for _, c := range w.clients {
		c.isInRead = true
	}
	w.read = w.scheduler.register.StartRead(w.key, w.handleReadResult)
	w.read.OnAbsent = w.answerHintReaders
}

func (w *waiterSet) answerHintReaders() {
	for _, c := range slices.Clone(w.clients) {
		if c.readsHint && c.isInRead && c.evidence == nil {
			w.answer(c, model.Answer{State: model.StateNotFound})
		}
	}
}

func (w *waiterSet) handleReadResult(answer model.Answer) {
	w.read = nil
	for _, c := range slices.Clone(w.clients) {
		switch {
		case !c.isInRead:
		case answer.State == model.StateSaved:
			w.addEvidence(c, answer)
		case answer.Cause == model.CausePayloadLost && c.spec != nil:
			c.timeoutCause = answer.Cause // The submission may bring the blobs back.
		case c.evidence == nil && (answer.State == model.StateUnavailable || c.spec == nil):
			w.answer(c, answer)
		}
	}
	if len(w.clients) == 0 {
		return
	}
	delay := pollInterval
	for _, c := range w.clients {
		if c.needsRead && !c.isInRead {
			delay = 0
		} else if c.needsRead && c.evidence == nil {
			delay = min(delay, rereadDelay)
		}
		c.isInRead = false
	}
	w.env.StartTimer(&w.readTimer, delay, w.startRead)
}

// explainTimeout returns the answer for a client that has heard nothing of the task's job.
func (t *task) explainTimeout() model.Answer {
	switch {
	case t.saving.isConfirmed:
	case t.loan != nil && t.loan.cancel != nil, t.slot.state == slotRunning && isSlow(t.env.Self), t.phase == phaseDispatched && t.remote.isAccepted && isSlow(t.remote.worker):
		return model.Answer{Cause: model.CauseSlowWorker}
	case t.verification != nil:
		return model.MakeRefusal(model.RefusalJobInProgress)
	case t.inputUpload.isWaiting(), t.outputUpload.size != 0 && t.phase == phaseProposing && t.proposal.HoldsLease():
		return model.MakeRefusal(model.RefusalUploadBacklog)
	case t.phase == phaseDispatched && t.remote.isAccepted && t.inputUpload.isActive && t.scheduler.getUploadSize(t.job) > 0:
		return model.MakeRefusal(model.RefusalUploadBacklog) // The worker saves a large input as it arrives, or returns the job.
	case t.saving.isDeferred():
		return model.MakeRefusal(model.RefusalSavePermits)
	case t.phase == phaseDispatched && t.remote.isAccepted && t.isAdmitted:
		return model.MakeRefusal(model.RefusalQueueWait) // The worker would have returned a job whose group does not answer.
	case t.phase == phaseDispatched && t.remote.isAccepted, t.env.Now() < t.foreignLeaseUntil:
		return model.MakeRefusal(model.RefusalJobInProgress)
	}
	return model.Answer{Cause: model.CauseTimeout}
}
