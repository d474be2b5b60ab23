package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// minFastSpeed is the lowest speed at which a worker finishes any job that is within the time limit
	// in maxSavedWorkTime. Compiled code is above it on any current core, and the interpreter far below.
	minFastSpeed = uint32(model.ReferenceSpeed * model.MaxCPUTime / maxSavedWorkTime)
	// maxShortRunTime is the longest run on a slow device for which a program earns credit.
	maxShortRunTime = time.Second
	// creditPerRun is the number of short jobs that pay for one run that a slow device may have to abandon: 4%, within P5.
	creditPerRun = 25
	// maxCreditedRuns bounds the credit, in runs per worker.
	maxCreditedRuns = 8
)

// isSlow reports whether member may need too long for a job to keep P4.
func isSlow(member *model.Member) bool { return member.Speed < minFastSpeed }

// speedIndex is derived from one view.
type speedIndex struct {
	isCurrent   bool
	fastWorkers []*model.Member
	// bestSpeed is that of the fastest worker, up to model.ReferenceSpeed.
	bestSpeed uint32
}

func (w *workerTable) getSpeedIndex() *speedIndex {
	if index := &w.speeds; !index.isCurrent {
		*index = speedIndex{isCurrent: true, fastWorkers: index.fastWorkers[:0], bestSpeed: 1}
		for _, member := range w.env.View.Members {
			if !w.isWorker(member) {
				continue
			}
			index.bestSpeed = min(max(index.bestSpeed, member.Speed), model.ReferenceSpeed)
			if !isSlow(member) && member.Device != w.env.Self.Device {
				index.fastWorkers = append(index.fastWorkers, member)
			}
		}
	}
	return &w.speeds
}

// expectsFastWorker reports whether another device is fast and takes jobs, however busy it is.
// One that has not answered lately is assumed to, until maxExclusions have refused.
func (w *workerTable) expectsFastWorker() bool {
	refusalCount, now := 0, w.env.Now()
	for _, c := range w.candidates {
		switch {
		case isSlow(c.member) || c.member.Device == w.env.Self.Device:
		case now < c.skippedUntil:
			refusalCount++
		case c.isAccepting:
			return true
		}
	}
	return refusalCount < min(maxExclusions, len(w.getSpeedIndex().fastWorkers))
}

// requiresFastRemote reports whether job must not be sent to a slow worker.
func (w *workerTable) requiresFastRemote(job *model.Job) bool {
	e := w.executor
	return e.failures.needsFastWorker(job) || !isSlow(w.env.Self) && e.isAccepting() && e.failures.canRetry(job) || w.expectsFastWorker()
}

// estimateSpeedPenalty returns how much longer job takes on member than on the best worker.
func (w *workerTable) estimateSpeedPenalty(member *model.Member, job *model.Job) time.Duration {
	if member.Speed >= model.ReferenceSpeed {
		return 0
	}
	speed, bestSpeed := float64(max(1, member.Speed)), float64(w.getSpeedIndex().bestSpeed)
	ownSpeed := bestSpeed
	if w.env.Self.Workers > 0 {
		ownSpeed = float64(max(1, w.env.Self.Speed))
	}
	return max(0, time.Duration(float64(w.executor.estimateRunTime(job))*ownSpeed*(1/speed-1/bestSpeed)))
}

// mayStartSlowRun reports whether this slow device may add job to otherSlotCount slots. A run that turns out
// to be long is abandoned for a fast worker, so while there is one, each needs credit from the program's short jobs.
func (w *workerTable) mayStartSlowRun(job *model.Job, otherSlotCount int) bool {
	return w.credits[job.Spec.Program.Digest] >= creditPerRun*(otherSlotCount+1) || !w.expectsFastWorker()
}

// recordCommit updates the credit of a slow device from the run time of one of its jobs, wherever that ran.
func (w *workerTable) recordCommit(record *model.Record) {
	self, program := w.env.Self, record.Spec.Program.Digest
	if self.Workers == 0 || !isSlow(self) {
		return
	}
	_, worker := w.env.View.FindMember(record.Outcome.Worker)
	if worker == nil || time.Duration(record.Outcome.CPUMillis)*time.Millisecond*time.Duration(worker.Speed) > maxShortRunTime*time.Duration(self.Speed) {
		delete(w.credits, program)
		return
	}
	if w.credits == nil || len(w.credits) >= maxKnownPrograms {
		w.credits = make(map[model.Digest]int)
	}
	w.credits[program] = min(w.credits[program]+1, creditPerRun*maxCreditedRuns*int(self.Workers))
}
