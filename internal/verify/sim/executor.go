package sim

import (
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// executorProfile describes the sandbox of every device.
type executorProfile struct {
	workerCount            int
	minRunTime, maxRunTime time.Duration
	isLogUniform           bool    // otherwise run times are uniform
	longRunProbability     float64 // of a run of up to model.MaxCPUTime instead
	failureProbability     float64
	// blobOutputThreshold is the share of specs, out of 255, whose output is a blob.
	blobOutputThreshold byte
	// hasInlineProbeOutputs exempts the new jobs of verifyService from it.
	hasInlineProbeOutputs bool
	// blobSize is the size of an input or output that is a blob.
	blobSize uint32
	// hasTwoArchitectures makes blob outputs differ between even and odd slots, as the bits of a NaN can.
	hasTwoArchitectures bool
	// speeds repeats over the slots, and 0 is a device without workers. By default all have model.ReferenceSpeed.
	speeds []uint32
	// workerCounts, if set, replaces workerCount and repeats over the slots.
	workerCounts []int
	// kinds holds the equally likely kinds of a spec. By default all are kindPlain.
	kinds []jobKind
	// sharedCores, if set, runs the jobs of all devices, as on one test machine.
	sharedCores *sharedCores
	// damageProbability is that of a crash of the runtime on damagedDevice.
	damageProbability float64
	damagedDevice     model.DeviceID
	faulty            faultyWorker
	// hasAttachedWorkers lets the attached devices run jobs.
	hasAttachedWorkers bool
	// verificationProbability is the share of the jobs of a random run that ask for verification.
	verificationProbability float64
}

var (
	errExecutorFailed = errors.New("simulated executor failure")
	errRunCancelled   = errors.New("simulated run was cancelled")
)

// getCapacity returns the Workers and Speed of the devices in target.
func (e *executorProfile) getCapacity(target *slot) (workerCount, speed uint32) {
	speed = model.ReferenceSpeed
	if len(e.speeds) > 0 {
		speed = e.speeds[target.index%len(e.speeds)]
	}
	if len(e.workerCounts) > 0 {
		return uint32(e.workerCounts[target.index%len(e.workerCounts)]), speed
	}
	return uint32(e.workerCount) * min(speed, 1), speed
}

// varyOutput returns what d computes in place of the blob output ref.
func (e *executorProfile) varyOutput(ref model.BlobRef, d *device) model.BlobRef {
	if e.hasTwoArchitectures {
		ref.Digest[31] = byte(d.slot.index % 2)
	}
	return ref
}

// getPlatform returns the model.Member.Platform of the devices in target.
func (e *executorProfile) getPlatform(target *slot) uint32 {
	if e.hasTwoArchitectures {
		return 1 + uint32(target.index%2)
	}
	return 1
}

func (p *process) occupyWorker() {
	p.checkMayRun()
	p.executionCount++
	if workerCount, _ := p.simulation.executor.getCapacity(p.device.slot); p.executionCount > int(workerCount) {
		p.fail("too-many-workers", "%s runs %d executions with %d workers", p.device.name, p.executionCount, workerCount)
	}
}

func (p *process) Rerun(job *model.Job, purpose model.RerunPurpose, keptOutput model.BlobRef, done func(*model.Outcome, error)) func() {
	p.occupyWorker()
	return p.runJob(job, &purpose, func(outcome *model.Outcome, err error) {
		p.executionCount--
		if err == nil && outcome.OutputRef == keptOutput {
			p.storeBlob(keptOutput)
		}
		done(outcome, err)
	})
}

func (p *process) Execute(jobs []*model.Job, done func(index int, outcome *model.Outcome, err error)) func() {
	p.occupyWorker()
	var cancelRun func()
	var runFrom func(index int)
	runFrom = func(index int) {
		cancelRun = p.runJob(jobs[index], nil, func(outcome *model.Outcome, err error) {
			if err == nil && !outcome.OutputRef.IsInline() {
				p.storeBlob(outcome.OutputRef)
			}
			if index+1 < len(jobs) && err == nil && outcome.CPUMillis <= maxBatchedRunMillis {
				runFrom(index + 1)
			} else {
				p.executionCount--
				for deferredIndex := index + 1; deferredIndex < len(jobs); deferredIndex++ {
					done(deferredIndex, nil, machine.ErrDeferred)
				}
			}
			done(index, outcome, err)
		})
	}
	runFrom(0)
	return func() { cancelRun() }
}

// PreloadProgram has no effect, because a simulated executor loads a program at once.
func (*process) PreloadProgram(model.BlobRef) {}

// maxBatchedRunMillis is the longest run after which a batch goes on.
const maxBatchedRunMillis = 20

// runJob runs job under a lease if purpose is nil.
func (p *process) runJob(job *model.Job, purpose *model.RerunPurpose, done func(*model.Outcome, error)) (cancel func()) {
	s := p.simulation
	isInputMissing := job.Spec.Input.IsInline() && len(job.Input) != int(job.Spec.Input.Size)
	missing := slices.DeleteFunc(job.ListBlobs(), p.openBlob)
	if isInputMissing || slices.ContainsFunc(missing, func(ref model.BlobRef) bool { return !s.wasDamaged(ref) }) {
		p.fail("missing-payload", "%s executes %s without its program or input", p.device.name, job.ID)
	}
	if len(missing) > 0 {
		p.scheduleCallback(0, func() { done(nil, errBlobDamaged) })
		return func() {}
	}
	r := p.drawRun(job.Spec)
	if purpose == nil {
		p.runExclusively(func() { s.history.ExecutionCount++ })
		p.tracef("%s executes %s for %v", p.device.name, job.ID, r.duration)
	} else {
		p.runExclusively(func() { s.countRerun(*purpose) })
		p.tracef("%s reruns %s for %v, as a %v", p.device.name, job.ID, r.duration, *purpose)
	}
	isCancelled, isFinished := false, false
	var finish func()
	finish = func() {
		if remaining := p.executorPausedUntil - p.now; remaining > 0 && !isCancelled {
			p.scheduleCallback(remaining, finish)
		} else if !isFinished {
			isFinished = true
			done(p.finishRun(job, &r, isCancelled))
		}
	}
	if cores := s.executor.sharedCores; cores != nil {
		cores.startRun(r.duration, func() { p.scheduleCallback(0, finish) })
	} else {
		p.scheduleCallback(p.startCompilation(job.Spec.Program)+r.duration, finish)
	}
	if s.onExecution != nil && purpose == nil {
		s.onExecution(p, job)
	}
	return func() {
		isCancelled = true
		p.scheduleCallback(0, finish)
	}
}

func (p *process) finishRun(job *model.Job, r *run, isCancelled bool) (*model.Outcome, error) {
	if isCancelled {
		return nil, errRunCancelled
	}
	if p.random.drawChance(p.simulation.executor.failureProbability) {
		p.tracef("%s fails to execute %s", p.device.name, job.ID)
		return nil, errExecutorFailed
	}
	r.outcome.CPUMillis = uint32(r.duration.Milliseconds())
	p.random.fillBytes(r.outcome.ExecutionID[:])
	if r.unconfirmed != nil {
		r.unconfirmed.Outcome = &r.outcome
		return nil, r.unconfirmed
	}
	if !r.outcome.OutputRef.IsInline() {
		r.outcome.OutputRef = p.simulation.executor.varyOutput(r.outcome.OutputRef, p.device)
	}
	return &r.outcome, nil
}

func (s *simulation) countRerun(purpose model.RerunPurpose) {
	s.rerunCounts[purpose]++
	s.history.SpotCheckCount = s.rerunCounts[model.RerunSpotCheck]
}
