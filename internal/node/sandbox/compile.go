package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxRunningCompilations is above one so that a slow module does not delay all others.
	maxRunningCompilations = 2
	// maxPendingCompilations bounds the distinct programs that wait; more fail.
	maxPendingCompilations = 256
	// maxRejectedPrograms bounds the remembered rejections; an arbitrary one is dropped.
	maxRejectedPrograms = 1024
	// rejectionLifetime ends a rejection that a passing fault of this device has caused.
	rejectionLifetime  = time.Minute
	maxCompilerThreads = 4
)

// compilation is shared by all callers that need one program. err is set before done is closed.
type compilation struct {
	done chan struct{}
	err  error
}

type rejection struct {
	err       *InvalidModuleError
	expiresAt time.Time
}

// Prepare compiles the program at path into the cache, unless it is there. It
// returns an *InvalidModuleError if no job could run the program. Concurrent
// calls share one compilation, which continues if ctx ends.
func (p *Pool) Prepare(ctx context.Context, program model.BlobRef, path string) error {
	pending, err := p.joinCompilation(program, path)
	if err != nil {
		return err
	}
	select {
	case <-pending.done:
		return pending.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *Pool) joinCompilation(program model.BlobRef, path string) (*compilation, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pending := p.compilations[program]; pending != nil {
		return pending, nil
	}
	switch {
	case p.ctx.Err() != nil:
		return nil, ErrClosed
	case time.Now().Before(p.rejections[program].expiresAt):
		return nil, p.rejections[program].err
	case len(p.compilations) >= maxPendingCompilations:
		return nil, fmt.Errorf("%d programs are already waiting for the compiler", len(p.compilations))
	}
	pending := &compilation{done: make(chan struct{})}
	p.compilations[program] = pending
	p.calls.Go(func() {
		if !p.cache.hasEntry(program.Digest) {
			pending.err = p.compileProgram(program, path)
		}
		p.finishCompilation(program, pending)
	})
	return pending, nil
}

func (p *Pool) finishCompilation(program model.BlobRef, pending *compilation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.compilations, program)
	if invalid, ok := errors.AsType[*InvalidModuleError](pending.err); ok {
		for other := range p.rejections {
			if len(p.rejections) < maxRejectedPrograms {
				break
			}
			delete(p.rejections, other)
		}
		p.rejections[program] = rejection{invalid, time.Now().Add(rejectionLifetime)}
	}
	close(pending.done)
}

func (p *Pool) compileProgram(program model.BlobRef, path string) error {
	p.compilerSlots <- struct{}{}
	defer func() { <-p.compilerSlots }()
	p.compilationCount.Add(1)
	err := os.MkdirAll(p.cache.directory, 0o700) // The cache may be deleted at any time.
	if err != nil {
		return err
	}
	err = p.runCompiler(program, path, min(runtime.GOMAXPROCS(0), maxCompilerThreads))
	if isCrash(err) || errors.Is(err, errExited) {
		// Each thread needs its own stack and heap. The verdict must not depend on the core count.
		err = p.runCompiler(program, path, 1)
	}
	err = p.attributeCrash(err)
	switch {
	case errors.Is(err, errCPUTimeExceeded):
		return &InvalidModuleError{fmt.Sprintf("compiling it takes more than %v of CPU time", p.compileBudget.cpuTime), model.LimitTime}
	case errors.Is(err, errOutOfMemory):
		return &InvalidModuleError{fmt.Sprintf("compiling it takes more than %d MiB of memory", p.executorConfig.memoryCap>>20), model.LimitMemory}
	case errors.Is(err, errRuntimeCrash):
		return &InvalidModuleError{Reason: err.Error()}
	}
	return err
}

// runCompiler uses an executor of its own, so that no worker waits for the
// compiler or keeps its heap.
func (p *Pool) runCompiler(program model.BlobRef, path string, threadCount int) error {
	return p.memory.runWithReservation(p.ctx, compileReservation, func(reservation int64) error {
		process, err := p.startExecutor(executorRole{isCompiler: true, threadCount: threadCount}, reservation)
		if err != nil {
			return err
		}
		defer p.stopExecutor(process)
		header := requestHeader{Operation: operationCompile, Program: program, CacheCapacity: p.config.MaxCacheSize}
		_, err = process.call(p.ctx, &executorRequest{requestHeader: header, path: path}, p.compileBudget)
		return err
	})
}
