package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

const maxCachedProgramPaths = 256

// programPathCache avoids hashing each job's program in
// blob.Store.GetPath. The sandbox verifies the file whenever it reads it.
type programPathCache struct {
	mutex sync.Mutex
	paths map[model.BlobRef]string
}

func (c *programPathCache) getPath(blobs *blob.Store, program model.BlobRef) (string, error) {
	c.mutex.Lock()
	path, isCached := c.paths[program]
	c.mutex.Unlock()
	if isCached {
		return path, nil
	}
	path, err := blobs.GetPath(program)
	if err != nil {
		return "", err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.paths == nil || len(c.paths) >= maxCachedProgramPaths {
		c.paths = map[model.BlobRef]string{}
	}
	c.paths[program] = path
	return path, nil
}

// execution is one call of machine.Host.Execute or machine.Host.Rerun.
type execution struct {
	jobs    []*model.Job
	counter *atomic.Uint64 // of the runs that have started
	// keptOutput, unless it is nil, is the only blob output that is stored.
	keptOutput *model.BlobRef
}

// startExecution calls done in a step, once for each job.
func (d *driver) startExecution(e execution, done func(index int, outcome *model.Outcome, err error)) (cancel func()) {
	ctx, cancel := context.WithCancel(d.context)
	d.goroutines.Go(func() {
		defer cancel()
		d.executeJobs(ctx, e, func(index int, outcome *model.Outcome, err error) {
			d.loop.post(func() { done(index, outcome, err) })
		})
	})
	return cancel
}

func (h host) Execute(jobs []*model.Job, done func(index int, outcome *model.Outcome, err error)) func() {
	return h.startExecution(execution{jobs: jobs, counter: &h.node.counters.executions}, done)
}

func (h host) Rerun(job *model.Job, purpose model.RerunPurpose, keptOutput model.BlobRef, done func(*model.Outcome, error)) func() {
	rerun := execution{jobs: []*model.Job{job}, counter: &h.node.counters.reruns[purpose], keptOutput: &keptOutput}
	return h.startExecution(rerun, func(_ int, outcome *model.Outcome, err error) { done(outcome, err) })
}

// executeJobs returns when the worker is free.
func (d *driver) executeJobs(ctx context.Context, e execution, done func(index int, outcome *model.Outcome, err error)) {
	jobs := e.jobs
	d.runningCount.Add(1)
	defer d.runningCount.Add(-1)
	var requests []sandbox.Request
	release, err := d.disk.claimExecution(ctx)
	if err == nil {
		defer release()
		requests, err = d.makeRequests(jobs)
	}
	if err != nil {
		d.reportExecutionFailure(ctx, jobs[0], err)
		for index := range jobs {
			done(index, nil, err)
		}
		return
	}
	e.counter.Add(1)
	d.sandbox.RunBatch(ctx, requests, func(index int, result sandbox.Result, err error) {
		if errors.Is(err, sandbox.ErrDeferred) {
			done(index, nil, machine.ErrDeferred)
			return
		}
		if index > 0 {
			e.counter.Add(1)
		}
		switch {
		case err != nil || result.OutputRef.IsInline():
		case e.keptOutput != nil && *e.keptOutput != result.OutputRef:
			err = os.Remove(result.OutputPath)
		default:
			err = d.storeOutput(&result)
		}
		if err != nil {
			d.reportExecutionFailure(ctx, jobs[index], err)
			done(index, nil, err)
			return
		}
		outcome := &model.Outcome{
			Limit: result.Limit, ExitCode: result.ExitCode, OutputRef: result.OutputRef, Output: result.Output,
			Stderr: result.Stderr, CPUMillis: uint32(result.CPUTime.Milliseconds()),
		}
		_, _ = rand.Read(outcome.ExecutionID[:]) // never fails
		if result.FailureSource == sandbox.FailureSourceJob {
			done(index, outcome, nil)
			return
		}
		unconfirmed := &machine.UnconfirmedFailureError{Outcome: outcome, NeedsWitness: result.FailureSource == sandbox.FailureSourceDevice}
		if unconfirmed.NeedsWitness {
			d.reportExecutionFailure(ctx, jobs[index], unconfirmed)
		}
		done(index, nil, unconfirmed)
	})
}

func (d *driver) makeRequests(jobs []*model.Job) ([]sandbox.Request, error) {
	programPath, err := d.programPaths.getPath(d.blobs, jobs[0].Spec.Program)
	if err != nil {
		return nil, err
	}
	requests := make([]sandbox.Request, len(jobs))
	for index, job := range jobs {
		requests[index] = sandbox.Request{Program: job.Spec.Program, ProgramPath: programPath, Input: job.Input, InputRef: job.Spec.Input, Parameters: job.Spec.Parameters}
		if d.node.config.EmulatesFaultyWorker && len(job.Input) > 0 {
			requests[index].Input = slices.Clone(job.Input)
			requests[index].Input[len(job.Input)-1] ^= 1
		}
		for _, ref := range job.Spec.Parameters.Decode().SharedInputs {
			path, err := d.blobs.GetPath(ref)
			if err != nil {
				return nil, err
			}
			d.blobs.MarkReusable(ref)
			requests[index].SharedPaths = append(requests[index].SharedPaths, path)
		}
		if !job.Spec.Input.IsInline() {
			requests[index].InputPath, err = d.blobs.GetPath(job.Spec.Input)
			if err != nil {
				return nil, err
			}
		}
	}
	return requests, nil
}

func (d *driver) storeOutput(result *sandbox.Result) error {
	if !d.blobs.Has(result.OutputRef) {
		release, err := d.disk.claimBlobs([]model.BlobRef{result.OutputRef})
		if err != nil {
			return errors.Join(err, os.Remove(result.OutputPath))
		}
		defer release()
	}
	stored, err := d.blobs.Adopt(result.OutputPath)
	d.blobAdded.notify()
	if err == nil && stored != result.OutputRef {
		err = fmt.Errorf("output file has digest %s; the sandbox reported %s", stored.Digest, result.OutputRef.Digest)
	}
	return err
}

func (d *driver) reportExecutionFailure(ctx context.Context, job *model.Job, err error) {
	if ctx.Err() == nil {
		if !errors.Is(err, ErrDiskFull) { // The status reports that by itself.
			d.executorFailures.addFailure(d.getTime(), err)
		}
		d.node.counters.executionFailures.Add(1)
		d.node.logger.Warn("execution failed on this device", "job", job.ID, "error", err)
		// This deletes a corrupt program, so that the next attempt fetches it again.
		_, _ = d.blobs.GetPath(job.Spec.Program)
	}
}
