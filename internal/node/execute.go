package node

import (
	"crypto/rand"
	"fmt"
	"sync"

	"cepheid.example/ceres/internal/blob"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/sandbox"
)

const maxCachedProgramPaths = 256

// programPathCache spares each job the hashing of its program by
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

func (d *driver) executeJob(job *model.Job) (*model.Outcome, error) {
	d.runningCount.Add(1)
	defer d.runningCount.Add(-1)
	result, err := d.runSandbox(job)
	if err != nil {
		if d.context.Err() == nil {
			d.node.counters.executionFailures.Add(1)
			d.node.logger.Warn("execution failed on this device", "job", job.ID, "error", err)
			// This deletes a corrupt program, so that the next attempt fetches it again.
			_, _ = d.blobs.GetPath(job.Spec.Program)
		}
		return nil, err
	}
	outcome := &model.Outcome{
		Limit: result.Limit, ExitCode: result.ExitCode, OutputRef: result.OutputRef, Output: result.Output,
		Stderr: result.Stderr, CPUMillis: uint32(result.CPUTime.Milliseconds()),
	}
	_, _ = rand.Read(outcome.ExecutionID[:]) // never fails
	return outcome, nil
}

func (d *driver) runSandbox(job *model.Job) (result sandbox.Result, err error) {
	request := sandbox.Request{Program: job.Spec.Program, Input: job.Input, InputRef: job.Spec.Input}
	if request.ProgramPath, err = d.programPaths.getPath(d.blobs, job.Spec.Program); err != nil {
		return result, err
	}
	if !job.Spec.Input.IsInline() {
		if request.InputPath, err = d.blobs.GetPath(job.Spec.Input); err != nil {
			return result, err
		}
	}
	d.node.counters.executions.Add(1)
	if result, err = d.sandbox.Run(d.context, request); err != nil || result.OutputRef.IsInline() {
		return result, err
	}
	stored, err := d.blobs.Adopt(result.OutputPath)
	d.blobAdded.notify()
	if err == nil && stored != result.OutputRef {
		err = fmt.Errorf("output file has digest %s; the sandbox reported %s", stored.Digest, result.OutputRef.Digest)
	}
	return result, err
}
