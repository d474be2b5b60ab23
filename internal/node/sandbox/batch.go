package sandbox

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"
)

// maxBatchCPUTime is the executor's CPU time after which it starts no further
// request of a batch. It is well within cpuTimeMargin, so the whole batch can
// have the budget of one request.
const maxBatchCPUTime = 20 * time.Millisecond

// ErrDeferred reports a request of a batch that was not started.
var ErrDeferred = errors.New("an earlier request of the batch took too long or failed")

// batch is the progress of one RunBatch.
type batch struct {
	requests []Request
	done     func(index int, result Result, err error)

	mutex        sync.Mutex // the watchdog calls deferWaitingRequests
	currentIndex int
	endIndex     int // later requests have been deferred
}

// RunBatch executes requests, which have the same program, one after another on
// one worker, with one write to its executor. It calls done once per request, in
// any order and possibly concurrently, and never defers the first.
func (p *Pool) RunBatch(ctx context.Context, requests []Request, done func(index int, result Result, err error)) {
	b := &batch{requests: requests, done: done, endIndex: len(requests)}
	result, err := p.runUntilLastResult(ctx, b)
	b.deferWaitingRequests()
	b.finishCurrentRequest(result, err)
}

// Run executes request, waiting for a free worker and compiling the program if
// needed. A program that cannot be compiled has a Result too, so a job that
// fails on every device still reaches an outcome.
func (p *Pool) Run(ctx context.Context, request Request) (Result, error) {
	return p.runUntilLastResult(ctx, &batch{requests: []Request{request}, endIndex: 1})
}

// listRemainingRequests returns the current request and those that wait behind it.
func (b *batch) listRemainingRequests() []Request {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.requests[b.currentIndex:max(b.currentIndex+1, b.endIndex)]
}

func (b *batch) finishCurrentRequest(result Result, err error) {
	b.mutex.Lock()
	index, isDeferred := b.currentIndex, b.currentIndex >= b.endIndex
	b.currentIndex++
	b.mutex.Unlock()
	if !isDeferred {
		b.done(index, result, err)
	} else if result.OutputPath != "" {
		// After a freeze of this process the watchdog can run before the responses are read.
		_ = os.Remove(result.OutputPath)
	}
}

func (b *batch) deferWaitingRequests() {
	b.mutex.Lock()
	startIndex, endIndex := b.currentIndex+1, b.endIndex
	b.endIndex = min(startIndex, endIndex)
	b.mutex.Unlock()
	for index := startIndex; index < endIndex; index++ {
		b.done(index, Result{}, ErrDeferred)
	}
}
