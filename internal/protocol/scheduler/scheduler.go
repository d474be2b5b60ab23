// Package scheduler takes clients' requests, admits jobs, chooses where they
// run, and recovers those that nobody drives. It makes no safety decision: it
// reports only what package register has proven.
//
// For each job ID a device has at most one inquiry, which holds the waiting
// clients, and at most one task, which drives the job to its commit.
//
// A task has a role and a phase (task.go), a slot in the run queue (executor.go) and
// a save state (permit.go). Normally it is admitted, proposes, gets the lease, is
// queued, runs and commits. It may be dropped until it is saved or starts to run
// (deadline.go). Names such as J6 and P4 are defined in docs/protocol.md and docs/guarantees.md.
package scheduler

import (
	"cmp"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/register"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxClients bounds the requests that wait on one device.
	maxClients = 1 << 15
	// maxTasks bounds the jobs that one device drives, and maxRecoveryTasks those of them that it took over.
	maxTasks         = 8192
	maxRecoveryTasks = 256
	// maxTaskInputSize is the total of the tasks' inline inputs, in bytes, from which no new job is accepted.
	maxTaskInputSize = 24 << 20
	// minorityTimeout is how long a device without a majority looks for a committed record before it refuses.
	minorityTimeout = 500 * time.Millisecond
	// minUploadRate, in bytes a second, extends the request timeout for large payloads.
	minUploadRate = 256 << 10
)

// Scheduler is one device's state machine for jobs.
type Scheduler struct {
	env      *machine.Env
	register *register.Register

	inquiries     map[model.JobKey]*inquiry
	clientCount   int
	tasks         map[model.JobKey]*task
	recoveryCount int
	taskInputSize int
	// stableAt is minStableTime after memberIncarnation became a member.
	stableAt          time.Duration
	memberIncarnation model.Incarnation

	compilations []*compilation
	timings      []timing // oldest first

	executor   executor
	workers    workerTable
	admission  admission
	congestion congestionGate
	uploads    uploadQueue
}

// New returns an idle scheduler.
func New(env *machine.Env, jobs *register.Register) *Scheduler {
	s := &Scheduler{
		env: env, register: jobs, inquiries: make(map[model.JobKey]*inquiry), tasks: make(map[model.JobKey]*task),
		executor:   executor{env: env, failures: failureTable{env: env}, contention: makeContention(env.Now()), runTimes: make(map[model.Digest]time.Duration), outputSizes: make(map[model.Digest]uint32)},
		congestion: makeCongestionGate(env, jobs),
		uploads:    uploadQueue{env: env, byteTime: machine.ByteTransferTime, outputDeadlines: make(map[model.JobKey]time.Duration)},
	}
	s.workers = workerTable{env: env, executor: &s.executor}
	return s
}

// Submit calls done once: when the job is committed, when it is saved and wait has
// passed, when its ID proves to belong to another spec, or when nothing can be proven.
// A call of cancel, as a step of its own, says that the client has gone.
func (s *Scheduler) Submit(job *model.Job, wait time.Duration, done func(model.Answer)) (cancel func()) {
	key, c := model.HashJobID(job.ID), &client{spec: &job.Spec, done: done}
	timeout := s.env.Tuning.RequestTimeout + time.Duration(job.Spec.ComputePayloadSize())*time.Second/minUploadRate
	switch {
	case s.answerLocally(key, c):
	case !s.env.HasMajority():
		s.refuseClient(c, s.getUnavailableCause())
	case s.tasks[key] != nil:
		s.addClient(key, c, wait, timeout)
	case !s.env.Host.HasDiskSpace():
		s.refuseClient(c, model.CauseDiskFull)
	default:
		deadline := s.makeDeadline(job, wait)
		choice, reason := s.admitJob(job, deadline)
		if reason != model.RefusalNone {
			c.done(model.MakeRefusal(reason))
			break
		}
		c.isOwner = true
		s.addClient(key, c, wait, timeout)
		t := s.addTask(key, job, roleSubmitter)
		t.owner, t.isAdmitted, t.deadline = c, true, deadline
		s.congestion.startJob()
		t.admittedSize = s.getUploadSize(job)
		s.admission.unsavedSize += int64(t.admittedSize)
		t.assign(choice)
	}
	return func() { s.cancelClient(key, c) }
}

// Read calls done once: when the job is committed or not found, when it is saved and wait has passed, or when nothing can be proven.
// cancel is as in Submit.
func (s *Scheduler) Read(id string, wait time.Duration, done func(model.Answer)) (cancel func()) {
	key, c := model.HashJobID(id), &client{done: done}
	switch {
	case s.answerLocally(key, c):
	case !s.env.HasMajority():
		s.lookUpWithoutMajority(key, c)
	default:
		reason := s.admitRead(key)
		if reason != model.RefusalNone {
			c.done(model.MakeRefusal(reason))
			break
		}
		s.addClient(key, c, wait, s.env.Tuning.RequestTimeout)
	}
	return func() { s.cancelClient(key, c) }
}

// lookUpWithoutMajority briefly looks for a committed record, which is the only answer that needs no majority.
func (s *Scheduler) lookUpWithoutMajority(key model.JobKey, c *client) {
	if !s.congestion.startLookup() {
		s.refuseClient(c, s.getUnavailableCause())
		return
	}
	done := c.done
	c.done = func(answer model.Answer) {
		if answer.State != model.StateUnavailable {
			s.congestion.refundLookup()
		}
		done(answer)
	}
	s.addClient(key, c, 0, minorityTimeout)
}

// getUnavailableCause returns the most likely reason why nothing can be proven.
func (s *Scheduler) getUnavailableCause() model.Cause {
	return cmp.Or(s.env.FindMeshFailure(), model.CauseTimeout)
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

func (s *Scheduler) refuseClient(c *client, cause model.Cause) {
	c.done(model.Answer{Cause: cause})
}

func (s *Scheduler) makeCommittedAnswer(key model.JobKey, record *model.Record, source *model.Peer) model.Answer {
	answer := model.Answer{State: model.StateCommitted, Spec: record.Spec, Origin: record.Origin, Outcome: record.Outcome}
	if !record.Outcome.OutputRef.IsInline() {
		answer.Holders = s.register.ListSources(key, source)
	}
	return answer
}

// OnCommitted ends the job's task and answers its clients.
func (s *Scheduler) OnCommitted(key model.JobKey, record *model.Record, source *model.Peer) {
	delete(s.executor.failures.jobs, key)
	var phases *model.PhaseTimes
	if t := s.tasks[key]; t != nil {
		phases = s.recordTiming(t)
		s.workers.recordCommit(record)
		for _, dispatcher := range t.dispatchers {
			// A loss would cost dispatchPollInterval.
			if s.env.ClaimRedundancy(1) {
				s.env.SendRedundantly(dispatcher.peer, &wire.Committed{Record: record})
			} else {
				s.env.Send(dispatcher.peer, &wire.Committed{Record: record})
			}
		}
		s.uploads.finish(&t.outputUpload)
		t.end()
	}
	if q := s.inquiries[key]; q != nil {
		answer := s.makeCommittedAnswer(key, record, source)
		answer.Phases = phases
		q.answerAll(answer)
	}
}

// OnLeaseLapsed takes over a job whose record this device holds.
func (s *Scheduler) OnLeaseLapsed(key model.JobKey, record *model.Record) {
	if s.tasks[key] != nil || s.recoveryCount >= maxRecoveryTasks || s.congestion.isAtLimit(s.recoveryCount) || !s.env.HasMajority() {
		return
	}
	t := s.addTask(key, &record.Job, roleTakeover)
	t.saving.isConfirmed = record.Receipt != nil
	// A Done record has no input, so if the lease shows no record, its outcome is all that can be proposed.
	t.outcome, t.outcomeSpec, t.isOutcomeStored = record.Outcome, record.Spec, true
	// Take the lease before choosing a worker: most often the job turns out to be committed.
	t.propose()
}

// SetAcceptingJobs stops or resumes starting jobs on this device.
func (s *Scheduler) SetAcceptingJobs(isAccepting bool) { s.executor.isPaused = !isAccepting }

// GetTaskCount returns the number of jobs that this device drives.
func (s *Scheduler) GetTaskCount() int { return len(s.tasks) }

// VisitBlobs calls visit for every blob that a task needs.
func (s *Scheduler) VisitBlobs(visit func(model.BlobRef)) {
	for _, t := range s.tasks {
		refs := t.job.ListBlobs()
		if t.outcome != nil {
			refs = append(refs, t.outcome.OutputRef)
		}
		for _, ref := range refs {
			visit(ref)
		}
	}
}

// OnViewInstalled forgets the workers that have left.
func (s *Scheduler) OnViewInstalled() {
	s.workers.onViewInstalled()
	s.recordMembership()
}

// HandleMessage processes a scheduler message whose view is installed.
func (s *Scheduler) HandleMessage(from *model.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.Dispatch:
		s.handleDispatch(from, message)
	case *wire.DispatchPoll:
		s.handleDispatchPoll(from, message)
	case *wire.DispatchStatus:
		// A takeover ends its task once a worker has the job, and needs the witness for the next one.
		s.executor.failures.recordWitness(message.Key, message.Witness)
		if t := s.tasks[message.Key]; t != nil && t.phase == phaseDispatched && t.remote.message.ID == message.ID {
			t.handleDispatchStatus(message)
		}
	case *wire.LoadQuery:
		s.env.Send(from, &wire.LoadReply{SentAt: message.SentAt, Load: s.executor.getLoad()})
	case *wire.LoadReply:
		roundTrip := time.Duration(0)
		if message.SentAt != 0 {
			roundTrip = s.env.Now() - time.Duration(message.SentAt)
		}
		s.workers.recordLoad(from.Device, message.Load, roundTrip)
		s.notifyUploaders(message.Load.CompiledPrograms)
	case *wire.CompileRequest:
		s.handleCompileRequest(from, message)
	}
}
