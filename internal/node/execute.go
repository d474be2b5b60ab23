package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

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

// executeJobs implements machine.Host.Execute, and returns when the worker is free.
func (d *driver) executeJobs(ctx context.Context, jobs []*model.Job, done func(index int, outcome *model.Outcome, err error)) {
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
	d.node.counters.executions.Add(1)
	d.sandbox.RunBatch(ctx, requests, func(index int, result sandbox.Result, err error) {
		if errors.Is(err, sandbox.ErrDeferred) {
			done(index, nil, machine.ErrDeferred)
			return
		}
		if index > 0 {
			d.node.counters.executions.Add(1)
		}
		if err == nil && !result.OutputRef.IsInline() {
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
