package scheduler

import (
	"encoding/binary"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Other devices repeat a random share of this device's runs after their commit, and each run that has failed its self-check (O4).

const (
	// maxSpotChecks bounds the jobs whose inputs a device keeps for spot checks. Further ones are not checked.
	maxSpotChecks = 8
	// spotCheckLifetime ends a spot check for which no worker has had time.
	spotCheckLifetime = 2 * time.Minute
	// maxSamplers bounds Scheduler.samplers, which is cleared when full.
	maxSamplers = 4096
	// See runSampler.
	firstCheckGap, maxGapDoublings = 32, 3
)

// runSampler chooses the runs of one worker that are checked: a random share, and the last of any gap that has reached
// its limit. The limit doubles, so a worker that is always wrong is found within 32 runs, and checks stay at 3.3% or below (P5).
type runSampler struct{ uncheckedCount, checkCount int }

func (s *Scheduler) obtainSampler(worker model.DeviceID) *runSampler {
	if s.samplers[worker] == nil {
		if s.samplers == nil || len(s.samplers) == maxSamplers {
			s.samplers = map[model.DeviceID]*runSampler{}
		}
		s.samplers[worker] = &runSampler{}
	}
	return s.samplers[worker]
}

// isSampled takes the random ID of the worker's next run.
func (r *runSampler) isSampled(share float64, executionID [16]byte) bool {
	r.uncheckedCount++
	isOverdue := share > 0 && r.uncheckedCount >= firstCheckGap<<min(r.checkCount, maxGapDoublings)
	if !isOverdue && float64(binary.LittleEndian.Uint32(executionID[:])) >= share*(1<<32) {
		return false
	}
	r.uncheckedCount, r.checkCount = 0, r.checkCount+1
	return true
}

type spotCheck struct {
	comparison
	timer machine.Timer
}

// sampleCommittedRun starts a spot check if record has the outcome of t's run, and that is in the sample.
func (t *task) sampleCommittedRun(record *model.Record) {
	outcome := record.Outcome
	if t.outcome != nil && !t.isOutcomeStored && t.outcome.ExecutionID == outcome.ExecutionID && t.job.Spec == record.Spec &&
		outcome.Verifier == (model.DeviceID{}) && !t.env.IsCongested() && t.scheduler.obtainSampler(outcome.Worker).isSampled(t.env.Tuning.SpotCheckShare, outcome.ExecutionID) {
		t.scheduler.startSpotCheck(t.job, t.worker, t.result, outcome)
	}
}

// startSpotCheck compares the result of worker, which is this device or one that is attached to it, with otherVotes and further ones.
func (s *Scheduler) startSpotCheck(job *model.Job, worker *model.Member, result wire.RunResult, outcome *model.Outcome, otherVotes ...vote) {
	votes := append([]vote{makeVote(worker, result)}, otherVotes...)
	isChecking := slices.ContainsFunc(s.spotChecks, func(check *spotCheck) bool { return check.job.ID == job.ID })
	// Without another worker, the check would only keep the job's blobs on disk for spotCheckLifetime.
	hasOtherWorker := slices.ContainsFunc(s.env.View.Members, func(member *model.Member) bool {
		return s.workers.isWorker(member) && member.Device != worker.Device
	})
	if !hasOtherWorker || votes[0].IsInconclusive || isChecking || len(s.spotChecks) == maxSpotChecks {
		return
	}
	check := &spotCheck{comparison: comparison{scheduler: s, job: job, purpose: model.RerunSpotCheck, votes: votes}}
	// A slow worker checks only the runs that it can finish within model.MaxCPUTime.
	cpuTime := min(time.Duration(outcome.CPUMillis)*time.Millisecond, model.MaxCPUTime)
	check.minSpeed = min(minFastSpeed, uint32(time.Duration(worker.Speed)*cpuTime/model.MaxCPUTime))
	// A run on another platform that differs would prove nothing, and cost a second one.
	target := check.makeTarget()
	if target.platform = worker.Platform; !s.workers.hasEligibleWorker(target) {
		target.platform = 0
	}
	cancelFetch := func() {}
	end := func() {
		cancelFetch()
		check.timer.Stop()
		check.rerun.stop()
		s.spotChecks = slices.DeleteFunc(s.spotChecks, func(other *spotCheck) bool { return other == check })
	}
	check.done = func(*model.DeviceID) { end() }
	s.spotChecks = append(s.spotChecks, check)
	s.env.StartTimer(&check.timer, spotCheckLifetime, end)
	if worker.Device == s.env.Self.Device || job.Spec.Input.IsInline() {
		check.startRerun(target)
		return
	}
	// An origin keeps its input for at least 20 s after the answer.
	cancelFetch = s.env.Host.FetchBlobsInBackground([]model.BlobRef{job.Spec.Input}, []model.Peer{worker.Peer}, machine.MaxFetchRank, func(err error) {
		if cancelFetch = func() {}; err != nil {
			end()
		} else if check.timer.IsRunning() {
			check.startRerun(target)
		}
	})
}
