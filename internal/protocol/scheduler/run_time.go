package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// unknownRunTime is assumed for a program that neither this device nor a dispatcher has run.
	unknownRunTime = 20 * time.Millisecond
	// maxKnownPrograms bounds the table of run times; it is cleared when full.
	maxKnownPrograms = 1024
)

func (e *executor) estimateRunTime(job *model.Job) time.Duration {
	if runTime, isKnown := e.runTimes[job.Spec.Program.Digest]; isKnown {
		return runTime
	}
	return unknownRunTime
}

// hasRunProgram reports whether a run of the program of job has finished on this device.
func (e *executor) hasRunProgram(job *model.Job) bool {
	_, hasOutput := e.outputSizes[job.Spec.Program.Digest]
	return hasOutput
}

// predictRunTime returns the run time of job on worker, or 0 if this device's runs say nothing about it.
func (e *executor) predictRunTime(job *model.Job, worker *model.Member) time.Duration {
	if !e.hasRunProgram(job) || isSlow(e.env.Self) || isSlow(worker) {
		return 0
	}
	return e.estimateRunTime(job)
}

// adoptRunTime takes the dispatcher's estimate for a program without one.
func (s *Scheduler) adoptRunTime(message *wire.Dispatch) {
	if _, isKnown := s.executor.runTimes[message.Job.Spec.Program.Digest]; !isKnown && message.RunTimeMicros > 0 {
		s.recordRunTime(message.Job, time.Duration(message.RunTimeMicros)*time.Microsecond)
	}
}

// recordRunTime adds a sample. The first one of a program also replaces unknownRunTime in the slots that wait for it.
func (s *Scheduler) recordRunTime(job *model.Job, runTime time.Duration) {
	e, program := &s.executor, job.Spec.Program.Digest
	if previous, isKnown := e.runTimes[program]; isKnown {
		e.runTimes[program] = previous + (runTime-previous)/4
		return
	}
	if len(e.runTimes) == maxKnownPrograms {
		clear(e.runTimes)
		clear(e.outputSizes)
		clear(e.maxOutputSizes)
	}
	e.runTimes[program] = runTime
	for _, t := range s.tasks {
		if (t.slot.state == slotReserved || t.slot.state == slotQueued) && t.job.Spec.Program.Digest == program {
			e.backlog += runTime - t.slot.expectedTime
			if t.slot.isInOwnBacklog {
				e.ownBacklog += runTime - t.slot.expectedTime
			}
			t.slot.expectedTime = runTime
		}
	}
}

// recordOutputSize expects the program's next output to be like this one. The size only decays,
// so that one small output among larger ones does not lift the limits on saving.
func (e *executor) recordOutputSize(job *model.Job, size uint32) {
	program := job.Spec.Program.Digest
	e.outputSizes[program] = max(size, e.outputSizes[program]/4*3)
	e.maxOutputSizes[program] = max(size, e.maxOutputSizes[program])
}
