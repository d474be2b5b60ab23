package sandbox

import (
	"context"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// preload is an executor that loads a program ahead of its job.
type preload struct {
	program model.BlobRef
	done    chan struct{}
}

// Preload starts to load a compiled program into an executor, unless an idle one
// has it or no worker is free. It returns at once, and runs no guest code.
func (p *Pool) Preload(program model.BlobRef) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasProgram := func(process *executorProcess) bool { return slices.Contains(process.programs, program) }
	if p.ctx.Err() != nil || p.preload != nil || slices.ContainsFunc(p.idleExecutors, hasProgram) {
		return
	}
	select {
	case p.workerSlots <- struct{}{}:
	default:
		return
	}
	p.preload = &preload{program, make(chan struct{})}
	p.calls.Go(func() {
		p.loadIntoIdleExecutor(program)
		<-p.workerSlots
		p.mutex.Lock()
		defer p.mutex.Unlock()
		close(p.preload.done)
		p.preload = nil
	})
}

// loadIntoIdleExecutor ignores failures, which the run repeats and reports.
func (p *Pool) loadIntoIdleExecutor(program model.BlobRef) {
	if !p.cache.hasEntry(program.Digest) || !p.memory.tryReserveMemory(runReservation) {
		return
	}
	defer p.memory.releaseMemory(runReservation)
	process := p.takeIdleExecutor(program, runReservation)
	if process == nil {
		var err error
		process, err = p.startExecutor(runnerRole, runReservation)
		if err != nil {
			return
		}
	}
	_ = p.loadProgram(p.ctx, process, &Request{Program: program})
	p.releaseExecutor(process)
}

// waitForPreload keeps a run from loading program into a second executor.
func (p *Pool) waitForPreload(ctx context.Context, program model.BlobRef) {
	p.mutex.Lock()
	pending := p.preload
	p.mutex.Unlock()
	if pending != nil && pending.program == program {
		select {
		case <-pending.done:
		case <-ctx.Done():
		}
	}
}
