package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/register"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Scheduler is one device's state machine for jobs.
type Scheduler struct {
	// ListFaultyWorker adds worker to the policy, and calls done once.
	ListFaultyWorker func(worker model.FaultyWorker, done func(error))

	env      *machine.Env
	register *register.Register

	waiters       map[model.JobKey]*waiterSet
	clientCount   int
	tasks         map[model.JobKey]*task
	recoveryCount int
	taskInputSize int
	// stableAt is minStableTime after memberIncarnation became a member.
	stableAt          time.Duration
	memberIncarnation model.Incarnation

	// dispatchDebtUntil is when the budget of dispatch_budget.go is full again.
	dispatchDebtUntil time.Duration
	dispatchTransfers dispatchTransfers

	// reruns holds the reruns that wait for a worker's answer, by the ID of their request.
	reruns         map[uint64]*rerun
	spotChecks     []*spotCheck
	samplers       map[model.DeviceID]*runSampler // of this device and its attached ones
	recomputations map[wire.JobOutput]*recomputation

	attachedWorkers []*attachedWorker

	compilations []*compilation
	timings      []timing // oldest first

	executor     executor
	workers      workerTable
	admission    admission
	concurrency  concurrencyLimiter
	uplink       uplink
	uploads      largeUploads
	smallUploads smallUploads
}

// New returns an idle scheduler.
func New(env *machine.Env, jobs *register.Register) *Scheduler {
	s := &Scheduler{
		env: env, register: jobs, waiters: make(map[model.JobKey]*waiterSet), tasks: make(map[model.JobKey]*task),
		reruns: make(map[uint64]*rerun), recomputations: make(map[wire.JobOutput]*recomputation),
		executor: executor{
			env: env, failures: failureTable{env: env}, contention: makeContention(env.Now()),
			runTimes: make(map[model.Digest]time.Duration), outputSizes: make(map[model.Digest]uint32),
			maxOutputSizes: make(map[model.Digest]uint32), reruns: rerunQueue{served: make(map[rerunKey]*servedRerun)},
		},
		concurrency: makeConcurrencyLimiter(env, jobs),
		uploads:     largeUploads{outputDeadlines: make(map[model.JobKey]time.Duration)},
		uplink:      makeUplink(),
	}
	s.dispatchTransfers.uploads = &s.smallUploads
	s.uploads.uploadQueue = uploadQueue{env: env, uplink: &s.uplink, limiter: &s.uploads}
	s.smallUploads.uploadQueue = uploadQueue{env: env, uplink: &s.uplink, limiter: &s.smallUploads}
	s.workers = workerTable{env: env, executor: &s.executor, pausedUntil: make(map[model.DeviceID]time.Duration)}
	return s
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
		s.workers.recordAvailability(from.Device, message.Load.IsAccepting)
		// An announcement names any worker of the mesh, so it must not displace a nearby one.
		if message.SentAt != 0 || len(s.workers.candidates) < maxCandidates || s.workers.findCandidate(from.Device) != nil {
			s.workers.recordLoad(from.Device, message.Load, roundTrip)
		}
		s.notifyUploaders(message.Load.CompiledPrograms)
	case *wire.CompileRequest:
		s.handleCompileRequest(from, message)
	case *wire.RerunRequest:
		s.handleRerunRequest(from, message)
	case *wire.RerunPoll:
		s.executor.handleRerunPoll(from, message)
	case *wire.RerunStatus:
		s.handleRerunStatus(message)
	case *wire.OutputQuery:
		s.register.Restorer.HandleOutputQuery(from, message)
	case *wire.OutputReply:
		s.handleOutputReply(from, message)
	}
}

// OnViewInstalled forgets the workers that have left.
func (s *Scheduler) OnViewInstalled() {
	s.workers.onViewInstalled()
	s.recordMembership()
	s.CheckAvailability()
}

// GetTaskCount returns the number of jobs that this device drives.
func (s *Scheduler) GetTaskCount() int { return len(s.tasks) }

// VisitBlobs calls visit for every blob that a task or a rerun needs.
func (s *Scheduler) VisitBlobs(visit func(model.BlobRef)) {
	visitJob := func(job *model.Job) {
		for _, ref := range job.ListBlobs() {
			visit(ref)
		}
	}
	for _, t := range s.tasks {
		visitJob(t.job)
		if t.outcome != nil {
			visit(t.outcome.OutputRef)
		}
	}
	for _, check := range s.spotChecks {
		visitJob(check.job)
	}
	for _, r := range s.recomputations {
		visitJob(r.job)
		visit(r.Ref)
	}
	for _, r := range s.executor.reruns.served {
		if r.request != nil {
			visitJob(r.request.Job)
		}
	}
}

// GetActivity returns what this device is doing for a job.
func (s *Scheduler) GetActivity(key model.JobKey) model.Activity {
	switch t := s.tasks[key]; {
	case t == nil:
		return model.ActivityNone
	case t.slot.state == slotRunning:
		return model.ActivityRunning
	case t.phase == phaseDispatched:
		return model.ActivityDispatched
	case t.phase == phaseProposing && t.proposal.IsWritingOutcome():
		return model.ActivityCommitting
	case t.phase != phaseProposing || !t.proposal.HoldsLease():
		return model.ActivityWaiting
	case t.isFetching():
		return model.ActivityFetching
	case t.slot.state == slotNone:
		return model.ActivityUnplaced
	}
	return model.ActivityQueued
}
