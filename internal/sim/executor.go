package sim

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
)

// executorProfile describes the sandbox of every device.
type executorProfile struct {
	workerCount            int
	minRunTime, maxRunTime time.Duration
	longRunProbability     float64 // of a run of up to model.MaxCPUTime instead
	failureProbability     float64
	// blobOutputThreshold is the share of specs, out of 256, whose output is a blob.
	blobOutputThreshold byte
	// blobSize is the size of an input or output that is a blob.
	blobSize uint32
	// hasUnequalDevices makes every fourth slot slow, and leaves another fourth without workers.
	hasUnequalDevices bool
}

var errExecutorFailed = errors.New("simulated executor failure")

// getCapacity returns the Workers and Speed of the devices in target.
func (e *executorProfile) getCapacity(target *slot) (workerCount, speed uint32) {
	switch {
	case e.hasUnequalDevices && target.index%4 == 2:
		return uint32(e.workerCount), 10
	case e.hasUnequalDevices && target.index%4 == 3:
		return 0, 0
	}
	return uint32(e.workerCount), 100
}

// computeResult returns the fields of an outcome that spec determines.
func (s *simulation) computeResult(spec model.Spec) model.Outcome {
	output := sha256.Sum256(slices.Concat(spec.Program.Digest[:], spec.Input.Digest[:]))
	if output[0] < s.executor.blobOutputThreshold {
		return model.Outcome{OutputRef: model.BlobRef{Digest: output, Size: s.executor.blobSize}}
	}
	return model.Outcome{OutputRef: model.MakeBlobRef(output[:]), Output: output[:]}
}

func (p *process) Execute(jobs []*model.Job, done func(index int, outcome *model.Outcome, err error)) {
	s := p.simulation
	p.executionCount++
	if workerCount, _ := s.executor.getCapacity(p.device.slot); p.executionCount > int(workerCount) {
		p.fail("too-many-workers", "%s runs %d executions with %d workers", p.device.name, p.executionCount, workerCount)
	}
	var runFrom func(index int)
	runFrom = func(index int) {
		p.runJob(jobs[index], func(outcome *model.Outcome, err error) {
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
}

// maxBatchedRunMillis is the longest run after which a batch goes on.
const maxBatchedRunMillis = 20

func (p *process) runJob(job *model.Job, done func(*model.Outcome, error)) {
	s := p.simulation
	isInputMissing := job.Spec.Input.IsInline() && len(job.Input) != int(job.Spec.Input.Size)
	missing := slices.DeleteFunc(job.ListBlobs(), p.openBlob)
	if isInputMissing || slices.ContainsFunc(missing, func(ref model.BlobRef) bool { return s.damageCounts[ref.Digest] == 0 }) {
		p.fail("missing-payload", "%s executes %s without its program or input", p.device.name, job.ID)
	}
	if len(missing) > 0 {
		p.scheduleCallback(0, func() { done(nil, errBlobDamaged) })
		return
	}
	p.runExclusively(func() { s.history.ExecutionCount++ })
	runTime := p.random.drawDuration(s.executor.minRunTime, s.executor.maxRunTime)
	if p.random.drawChance(s.executor.longRunProbability) {
		runTime = p.random.drawDuration(0, model.MaxCPUTime)
	}
	p.tracef("%s executes %s for %v", p.device.name, job.ID, runTime)
	var finish func()
	finish = func() {
		if remaining := p.executorPausedUntil - p.now; remaining > 0 {
			p.scheduleCallback(remaining, finish)
			return
		}
		if p.random.drawChance(s.executor.failureProbability) {
			p.tracef("%s fails to execute %s", p.device.name, job.ID)
			done(nil, errExecutorFailed)
			return
		}
		outcome := s.computeResult(job.Spec)
		outcome.CPUMillis = uint32(runTime.Milliseconds())
		p.random.fillBytes(outcome.ExecutionID[:])
		if !outcome.OutputRef.IsInline() {
			p.storeBlob(outcome.OutputRef)
		}
		done(&outcome, nil)
	}
	p.scheduleCallback(runTime, finish)
	if s.onExecution != nil {
		s.onExecution(p, job)
	}
}
