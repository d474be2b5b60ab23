package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// A job that has failed here runs here again after minFailureBackoff, which doubles up to maxJobBackoff.
	minFailureBackoff = 250 * time.Millisecond
	maxJobBackoff     = 16 * time.Second
	// After an attempt that has stalled, the backoff is stallBackoff for each failure, up to maxStallBackoff: other devices need seconds to take over.
	stallBackoff    = 8 * time.Second
	maxStallBackoff = 24 * time.Second
	// A device on which maxFailureStreak different jobs fail in a row takes none for minFailureBackoff, which doubles up to maxDeviceBackoff.
	maxFailureStreak = 3
	maxDeviceBackoff = 8 * time.Second
	// maxFailedJobs bounds a failureTable; it is cleared when full.
	maxFailedJobs = 4096
)

// jobFailure is what a device knows of the runs of one job that gave no outcome.
type jobFailure struct {
	count   int // of runs on this device
	retryAt time.Duration
	witness *wire.Witness // of a fast worker, if any
	// slowSpec is the spec, if any, that has failed on a slow worker.
	slowSpec *model.Spec
	// missingBlobs, if set, are what the latest attempt failed to fetch. Their arrival ends the backoff.
	missingBlobs []model.BlobRef
}

func (f *jobFailure) isRetryDue(now time.Duration) bool { return f.count == 0 || now >= f.retryAt }

func (f *jobFailure) addWitness(witness *wire.Witness) {
	if witness.IsSlow {
		f.slowSpec = &witness.Spec
	}
	if !witness.IsSlow || f.witness == nil || f.witness.Spec != witness.Spec {
		f.witness = witness
	}
}

// failureTable outlives tasks, because a job that fails everywhere returns as a new task.
type failureTable struct {
	env  *machine.Env
	jobs map[model.JobKey]jobFailure
	// streak counts the jobs that this device has failed since its last outcome.
	streak         int
	suspendedUntil time.Duration
}

func computeBackoff(doublingCount int, limit time.Duration) time.Duration {
	return min(limit, minFailureBackoff<<min(doublingCount, 16))
}

func (f *failureTable) getFailure(job *model.Job) jobFailure {
	if len(f.jobs) == 0 {
		return jobFailure{}
	}
	return f.jobs[model.HashJobID(job.ID)]
}

func (f *failureTable) setFailure(key model.JobKey, failure jobFailure) {
	if f.jobs == nil || len(f.jobs) >= maxFailedJobs {
		f.jobs = make(map[model.JobKey]jobFailure)
	}
	f.jobs[key] = failure
}

// recordFailure notes a run without an outcome. If witness is nil, the device itself has failed.
func (f *failureTable) recordFailure(key model.JobKey, witness *wire.Witness) {
	now, failure := f.env.Now(), f.jobs[key]
	if witness != nil {
		failure.addWitness(witness)
	} else if failure.count == 0 {
		// Repetitions do not count, so one job that kills executors does not keep others out.
		f.streak++
		if f.streak >= maxFailureStreak {
			f.suspendedUntil = now + computeBackoff(f.streak-maxFailureStreak, maxDeviceBackoff)
		}
	}
	failure.retryAt, failure.missingBlobs = now+computeBackoff(failure.count, maxJobBackoff), nil
	failure.count++
	f.setFailure(key, failure)
}

// recordStall notes an attempt that made no progress, for lack of missingBlobs unless that is nil.
func (f *failureTable) recordStall(key model.JobKey, missingBlobs []model.BlobRef) {
	failure := f.jobs[key]
	failure.count++
	failure.retryAt, failure.missingBlobs = f.env.Now()+min(maxStallBackoff, stallBackoff*time.Duration(failure.count)), missingBlobs
	f.setFailure(key, failure)
}

// avoidJob keeps a job off this device until retryAt, without counting a further failure.
func (f *failureTable) avoidJob(key model.JobKey, retryAt time.Duration) {
	failure := f.jobs[key]
	failure.count, failure.retryAt, failure.missingBlobs = max(1, failure.count), max(failure.retryAt, retryAt), nil
	f.setFailure(key, failure)
}

// recordWitness stores the report of another device. witness may be nil.
func (f *failureTable) recordWitness(key model.JobKey, witness *wire.Witness) {
	if witness != nil && witness.Device != f.env.Self.Device {
		failure := f.jobs[key]
		failure.addWitness(witness)
		f.setFailure(key, failure)
	}
}

func (f *failureTable) isSuspended() bool {
	return f.streak >= maxFailureStreak && f.env.Now() < f.suspendedUntil
}

// needsFastWorker reports whether the job has failed in a way that says nothing if the worker is slow (O3).
func (f *failureTable) needsFastWorker(job *model.Job) bool {
	spec := f.getFailure(job).slowSpec
	return spec != nil && *spec == job.Spec
}

// canRetry reports whether earlier failures allow a run of job on this device now.
func (f *failureTable) canRetry(job *model.Job) bool {
	failure := f.getFailure(job)
	hasBlobs := failure.missingBlobs != nil && !slices.ContainsFunc(failure.missingBlobs, func(ref model.BlobRef) bool { return !f.env.Host.HasBlob(ref) })
	return (hasBlobs || failure.isRetryDue(f.env.Now())) && (!isSlow(f.env.Self) || !f.needsFastWorker(job))
}

// classifyFailure returns the outcome of unconfirmed if it is the job's own, and otherwise records it and returns nil.
func (f *failureTable) classifyFailure(key model.JobKey, spec model.Spec, unconfirmed *machine.UnconfirmedFailureError) *model.Outcome {
	// The interpreter can cause a crash or a stack overflow, but no failed self-check.
	isEngineSuspect := isSlow(f.env.Self) && unconfirmed.Outcome.ExitCode != model.ExitCodeSelfCheck
	own := wire.Witness{
		Device: f.env.Self.Device, Spec: spec, Limit: unconfirmed.Outcome.Limit, ExitCode: unconfirmed.Outcome.ExitCode,
		IsSlow: isEngineSuspect && !mutation.IsRemoved(mutation.SlowWorkerDefers),
	}
	isConfirmed := !unconfirmed.NeedsWitness || mutation.IsRemoved(mutation.CrashNeedsWitness)
	if known := f.jobs[key].witness; known != nil && (known.Device != own.Device || mutation.IsRemoved(mutation.WitnessIsOtherDevice)) {
		other := *known
		other.Device = own.Device
		isConfirmed = isConfirmed || other == own
	}
	if isConfirmed && !own.IsSlow {
		return unconfirmed.Outcome
	}
	f.recordFailure(key, &own)
	return nil
}
