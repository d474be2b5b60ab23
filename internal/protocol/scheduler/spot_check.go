package scheduler

import (
	"encoding/binary"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// Other devices repeat a random share of this device's runs after their commit, and each run that has failed its self-check (O4).

const (
	// maxSpotChecks bounds the jobs whose inputs a device keeps for spot checks. Further ones are not checked.
	maxSpotChecks = 8
	// spotCheckLifetime ends a spot check for which no worker has had time.
	spotCheckLifetime = 2 * time.Minute
)

type spotCheck struct {
	comparison
	timer machine.Timer
}

// sampleCommittedRun starts a spot check if record has the outcome of t's run, and that is in the sample.
func (t *task) sampleCommittedRun(record *model.Record) {
	outcome := record.Outcome
	isSampled := float64(binary.LittleEndian.Uint32(outcome.ExecutionID[:])) < t.env.Tuning.SpotCheckShare*(1<<32) // The ID is random.
	if isSampled && t.outcome != nil && !t.isOutcomeStored && t.outcome.ExecutionID == outcome.ExecutionID &&
		t.job.Spec == record.Spec && outcome.Verifier == (model.DeviceID{}) && !t.env.IsCongested() {
		t.scheduler.startSpotCheck(t.job, t.scheduler.makeOwnVotes(t.result), outcome)
	}
}

// startSpotCheck adds those of other devices to votes, of which the first is that of this device's outcome.
func (s *Scheduler) startSpotCheck(job *model.Job, votes []vote, outcome *model.Outcome) {
	isChecking := slices.ContainsFunc(s.spotChecks, func(check *spotCheck) bool { return check.job.ID == job.ID })
	// Without another worker, the check would only keep the job's blobs on disk for spotCheckLifetime.
	hasOtherWorker := slices.ContainsFunc(s.env.View.Members, func(member *model.Member) bool {
		return s.workers.isWorker(member) && member.Device != s.env.Self.Device
	})
	if !hasOtherWorker || votes[0].IsInconclusive || isChecking || len(s.spotChecks) == maxSpotChecks {
		return
	}
	check := &spotCheck{comparison: comparison{scheduler: s, job: job, purpose: model.RerunSpotCheck, votes: votes}}
	// A slow worker checks only the runs that it can finish within model.MaxCPUTime.
	cpuTime := min(time.Duration(outcome.CPUMillis)*time.Millisecond, model.MaxCPUTime)
	check.minSpeed = min(minFastSpeed, uint32(time.Duration(s.env.Self.Speed)*cpuTime/model.MaxCPUTime))
	end := func() {
		check.timer.Stop()
		check.rerun.stop()
		s.spotChecks = slices.DeleteFunc(s.spotChecks, func(other *spotCheck) bool { return other == check })
	}
	check.done = func(*model.DeviceID) { end() }
	s.spotChecks = append(s.spotChecks, check)
	s.env.StartTimer(&check.timer, spotCheckLifetime, end)
	check.startRerun(check.makeTarget())
}
