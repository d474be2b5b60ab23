package scheduler

import (
	"cmp"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Step 1: a client's request is answered at once, joins the job's waiterSet, or starts a task.

const (
	// maxClients bounds the requests that wait on one device.
	maxClients = 1 << 15
	// minorityTimeout is how long a device without a majority looks for a committed record before it refuses.
	minorityTimeout = 500 * time.Millisecond
	// minUploadRate, in bytes a second, extends the request timeout for large payloads.
	minUploadRate = 256 << 10
)

// Submit calls done once: when the job is committed, when it is saved and wait has
// passed, when its ID proves to belong to another spec, or when nothing can be proven.
// A call of cancel, as a step of its own, says that the client has gone.
func (s *Scheduler) Submit(job *model.Job, wait time.Duration, done func(model.Answer)) (cancel func()) {
	return s.submitJob(job, nil, wait, done)
}

// submitJob takes the origin of SubmitToOrigin, or nil.
func (s *Scheduler) submitJob(job *model.Job, origin *attachedWorker, wait time.Duration, done func(model.Answer)) (cancel func()) {
	key, c := model.HashJobID(job.ID), &client{spec: &job.Spec, lacksInput: origin != nil}
	timeout := s.env.Tuning.RequestTimeout + time.Duration(job.Spec.ComputePayloadSize())*time.Second/minUploadRate
	c.done = func(answer model.Answer) {
		switch {
		case c.precedesCommit:
			done(answer)
		case c.lacksInput && answer.Outcome != nil && !answer.Outcome.OutputRef.IsInline():
			done(model.Answer{Cause: model.CausePayloadLost}) // The output may have to be computed again (O7).
		default:
			s.answerSubmitter(job, answer, timeout, done)
		}
	}
	switch {
	case s.answerLocally(key, c):
	case !s.env.HasMajority():
		s.refuseClient(c, s.getUnavailableCause())
	case s.tasks[key] != nil:
		s.addClient(key, c, wait, timeout)
	case s.env.AwaitsMergeOf(job.ID, key.GetShard()):
		s.lookUpJob(key, c, wait)
	case !s.env.Host.HasDiskSpace():
		s.refuseClient(c, model.CauseDiskFull)
	default:
		deadline := s.makeDeadline(job, wait)
		choice, reason := s.admitJob(job, deadline, origin != nil)
		if reason != model.RefusalNone {
			c.done(model.MakeRefusal(reason))
			break
		}
		c.isOwner = true
		s.addClient(key, c, wait, timeout)
		t := s.addTask(key, job, roleSubmitter)
		t.owner, t.isAdmitted, t.deadline, t.bypassesLoadLimits = c, true, deadline, s.env.BypassesLoadLimits
		s.concurrency.startJob()
		if origin != nil {
			t.lacksInput = true
			t.beginLoan(origin)
			t.propose()
			break
		}
		t.admittedSize = s.getUploadSize(job)
		s.admission.unsavedSize += int64(t.admittedSize)
		t.assignWorker(choice)
	}
	return func() { s.cancelClient(key, c) }
}

// Read calls done once: when the job is committed or not found, when it is saved and wait has passed, or when nothing can be proven.
// cancel is as in Submit.
func (s *Scheduler) Read(id string, wait time.Duration, done func(model.Answer)) (cancel func()) {
	return s.startReader(id, wait, false, done)
}

// ReadHint is Read without the barrier of "not found", which takes one round trip instead of four. That answer
// may miss a job that was saved in a view that this device has not installed, so no promise may depend on it.
func (s *Scheduler) ReadHint(id string, wait time.Duration, done func(model.Answer)) (cancel func()) {
	return s.startReader(id, wait, true, done)
}

func (s *Scheduler) startReader(id string, wait time.Duration, readsHint bool, done func(model.Answer)) (cancel func()) {
	key, c := model.HashJobID(id), &client{done: done}
	switch {
	case s.answerLocally(key, c):
	case !s.env.HasMajority():
		s.lookUpWithoutMajority(key, c)
	default:
		c.readsHint = readsHint
		s.lookUpJob(key, c, wait)
	}
	return func() { s.cancelClient(key, c) }
}

// lookUpJob answers c by reads alone.
func (s *Scheduler) lookUpJob(key model.JobKey, c *client, wait time.Duration) {
	if reason := s.admitRead(key); reason != model.RefusalNone {
		c.done(model.MakeRefusal(reason))
		return
	}
	s.addClient(key, c, wait, s.env.Tuning.RequestTimeout)
}

// answerLocally answers a client for which no other device has to be asked, and reports whether it did.
func (s *Scheduler) answerLocally(key model.JobKey, c *client) bool {
	if s.env.View == nil {
		s.refuseClient(c, model.CauseNotMember)
	} else if record := s.register.GetCommitted(key); record != nil {
		c.done(s.makeCommittedAnswer(key, record, nil))
	} else if s.clientCount >= maxClients {
		c.done(model.MakeRefusal(model.RefusalMemoryLimit))
	} else {
		return false
	}
	return true
}

// lookUpWithoutMajority briefly looks for a committed record, which is the only answer that needs no majority.
func (s *Scheduler) lookUpWithoutMajority(key model.JobKey, c *client) {
	if !s.concurrency.takeLookupToken() {
		s.refuseClient(c, s.getUnavailableCause())
		return
	}
	done := c.done
	c.done = func(answer model.Answer) {
		if answer.State != model.StateUnavailable {
			s.concurrency.returnLookupToken()
		}
		done(answer)
	}
	s.addClient(key, c, 0, minorityTimeout)
}

// getUnavailableCause returns the most likely reason why nothing can be proven.
func (s *Scheduler) getUnavailableCause() model.Cause {
	return cmp.Or(s.env.FindMeshFailure(), model.CauseTimeout)
}

func (s *Scheduler) refuseClient(c *client, cause model.Cause) {
	c.done(model.Answer{Cause: cause})
}

// cancelClient answers a client that has gone, unless it has an answer, and stops the work that only it waited for.
func (s *Scheduler) cancelClient(key model.JobKey, c *client) {
	waiters := s.waiters[key]
	if !waiters.hasClient(c) {
		return
	}
	waiters.answer(c, model.Answer{Cause: model.CauseTimeout})
	switch t := s.tasks[key]; {
	case t == nil || c.spec == nil || t.isAwaited():
	case t.phase == phaseDispatched:
		t.abandonDispatch()
	default:
		t.dropUnneededJob()
	}
}
