package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// The resubmission of a committed job brings its program and input, from which a lost blob output is computed again (O7).
// No record changes. The stages are: ask the group, rerun the job, fetch the output, and offer it to the group.

const (
	// maxRecomputations bounds the resubmitted jobs that a device checks or recomputes at once.
	maxRecomputations = 256
	// recomputationLifetime bounds all stages together.
	recomputationLifetime = 2 * time.Minute
	// A member that has not answered maxOutputQueryRounds queries, at least minOutputQueryInterval apart, counts as lacking the output.
	maxOutputQueryRounds   = 3
	minOutputQueryInterval = 500 * time.Millisecond
	// maxRecomputationRuns allows for other platforms, on which a NaN in the output may have other bits.
	maxRecomputationRuns = 4
)

type recomputationStage uint8

const (
	stageQuerying recomputationStage = iota
	stageRunning
	stageOffering
	stageEnded
)

// recomputation makes sure that the group of one committed job has its output.
type recomputation struct {
	scheduler *Scheduler
	env       *machine.Env
	wire.JobOutput
	job *model.Job
	// platform is preferred for the next run. At first it is that of the outcome's worker, or 0 if the view does not list it.
	platform uint32
	stage    recomputationStage

	// answerClients has one function for each waiting client.
	answerClients []func()
	// holders and lacking hold the group members by their latest reply.
	holders, lacking []model.DeviceID
	roundCount       int
	// workers holds the devices that have finished a run.
	workers []model.DeviceID
	// timeoutCount of those runs have reached the time limit. Only recomputationLifetime bounds them.
	timeoutCount int
	rerun        *rerun

	roundTimer, answerTimer, lifetimeTimer machine.Timer
}

// answerSubmitter calls done with answer. If that is job's earlier outcome with a blob output, it first makes sure
// that the group has the output, for up to timeout.
func (s *Scheduler) answerSubmitter(job *model.Job, answer model.Answer, timeout time.Duration, done func(model.Answer)) {
	if answer.State != model.StateCommitted || answer.Spec != job.Spec || answer.Outcome.OutputRef.IsInline() {
		done(answer)
		return
	}
	output := wire.JobOutput{Key: model.HashJobID(job.ID), Ref: answer.Outcome.OutputRef}
	r := s.recomputations[output]
	if r == nil && len(s.recomputations) == maxRecomputations || s.clientCount >= maxClients {
		done(model.MakeRefusal(model.RefusalMemoryLimit))
		return
	}
	if r == nil {
		r = &recomputation{scheduler: s, env: s.env, JobOutput: output, job: job}
		if _, worker := s.env.View.FindMember(answer.Outcome.Worker); worker != nil {
			r.platform = worker.Platform
		}
		s.recomputations[output] = r
		s.env.StartTimer(&r.lifetimeTimer, recomputationLifetime, r.end)
		r.queryGroup()
	}
	s.clientCount++
	r.answerClients = append(r.answerClients, func() { done(answer) })
	s.env.AdvanceTimer(&r.answerTimer, timeout, r.answer)
	r.checkReplies()
}

func (r *recomputation) answer() {
	answerClients := r.answerClients
	r.answerClients = nil
	r.scheduler.clientCount -= len(answerClients)
	for _, answerClient := range answerClients {
		answerClient()
	}
}

func (r *recomputation) end() {
	r.stage = stageEnded
	r.roundTimer.Stop()
	r.answerTimer.Stop()
	r.lifetimeTimer.Stop()
	r.rerun.stop()
	delete(r.scheduler.recomputations, r.JobOutput)
	r.answer()
}

func (r *recomputation) listGroup() []*model.Member {
	return r.env.View.GetGroup(r.Key.GetShard()).Members
}

// queryGroup sends one round of queries or offers. The first goes to one member, which nearly always has the output.
func (r *recomputation) queryGroup() {
	if r.stage == stageQuerying && r.roundCount > maxOutputQueryRounds {
		r.obtainOutput()
		return
	}
	group := r.listGroup()
	if r.roundCount == 0 {
		index := max(0, r.env.View.GetGroup(r.Key.GetShard()).FindDevice(r.env.Self.Device))
		group = group[index : index+1]
	}
	for _, member := range group {
		if !slices.Contains(r.holders, member.Device) && (r.stage == stageOffering || !slices.Contains(r.lacking, member.Device)) {
			r.env.Send(&member.Peer, &wire.OutputQuery{Key: r.Key, Output: r.Ref, IsOffer: r.stage == stageOffering})
		}
	}
	r.roundCount++
	interval := max(minOutputQueryInterval, r.env.RoundTrip.GetTimeout())
	r.env.StartTimer(&r.roundTimer, interval*time.Duration(max(1, r.roundCount-maxOutputQueryRounds)), r.queryGroup)
}

func (s *Scheduler) handleOutputReply(from *model.Peer, reply *wire.OutputReply) {
	r := s.recomputations[wire.JobOutput{Key: reply.Key, Ref: reply.Output}]
	if r == nil {
		return
	}
	isSender := func(device model.DeviceID) bool { return device == from.Device }
	r.holders, r.lacking = slices.DeleteFunc(r.holders, isSender), slices.DeleteFunc(r.lacking, isSender)
	if reply.HasOutput {
		r.holders = append(r.holders, from.Device)
	} else {
		r.lacking = append(r.lacking, from.Device)
	}
	r.checkReplies()
}

func (r *recomputation) checkReplies() {
	group := r.listGroup()
	countMembers := func(devices []model.DeviceID) (count int) {
		for _, member := range group {
			if slices.Contains(devices, member.Device) {
				count++
			}
		}
		return count
	}
	holderCount, lackingCount := countMembers(r.holders), countMembers(r.lacking)
	switch {
	case holderCount == len(group), holderCount > 0 && r.stage != stageOffering:
		r.end() // The other members restore the output from that holder (C6).
	case r.stage == stageQuerying && lackingCount == len(group):
		r.obtainOutput()
	case r.stage == stageQuerying && lackingCount > 0 && r.roundCount == 1:
		r.queryGroup()
	case r.stage == stageOffering && (2*holderCount > len(group) || lackingCount == 0):
		r.answer()
	}
}

// obtainOutput offers this device's copy if it has one, and otherwise has the job run.
func (r *recomputation) obtainOutput() {
	r.stage = stageRunning
	r.roundTimer.Stop()
	r.env.Host.VerifyBlobs([]model.BlobRef{r.Ref}, r.offerOrRerun)
}

func (r *recomputation) offerOrRerun() {
	target := rerunTarget{excluded: r.workers}
	if samePlatform := (rerunTarget{excluded: r.workers, platform: r.platform}); r.scheduler.workers.hasEligibleWorker(samePlatform) {
		target = samePlatform
	}
	switch {
	case r.stage == stageEnded:
	case r.env.Host.HasBlob(r.Ref):
		r.stage = stageOffering
		r.queryGroup()
		r.checkReplies()
	case len(r.workers)-r.timeoutCount == maxRecomputationRuns || !r.scheduler.workers.hasEligibleWorker(target):
		r.env.Logger.Warn("no worker has reproduced a lost output", "job_id", r.job.ID, "run_count", len(r.workers))
		r.end()
	default:
		r.rerun = r.scheduler.startRerun(wire.RerunRequest{Job: r.job, Purpose: model.RerunRecomputation, KeptOutput: r.Ref}, target, r.handleResult)
	}
}

func (r *recomputation) handleResult(worker *model.Member, result wire.RunResult) {
	r.workers = append(r.workers, worker.Device)
	if result.Output == r.Ref && worker.Device != r.env.Self.Device {
		r.env.Host.FetchBlobs([]model.BlobRef{r.Ref}, []model.Peer{worker.Peer}, func(error) { r.offerOrRerun() })
		return
	}
	if result.Limit == model.LimitTime {
		r.timeoutCount++ // The job has once finished in time, so the result depends on the worker's speed, not on its platform.
	} else {
		r.platform = r.scheduler.workers.findUntriedPlatform(r.workers)
	}
	r.offerOrRerun()
}

// findUntriedPlatform returns the platform of a worker that none of devices has, or 0.
func (w *workerTable) findUntriedPlatform(devices []model.DeviceID) uint32 {
	var tried []uint32
	for _, device := range devices {
		if _, member := w.env.View.FindMember(device); member != nil {
			tried = append(tried, member.Platform)
		}
	}
	for _, member := range w.env.View.Members {
		if !slices.Contains(tried, member.Platform) && w.isEligible(member, rerunTarget{}) {
			return member.Platform
		}
	}
	return 0
}
