package node

import (
	"context"
	"errors"
	"math"
	"time"

	"cepheid.example/ceres/internal/node/timer"
	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/wire"
)

const noDeadline = time.Duration(math.MaxInt64)

// minPacedRecords is the number of uncommitted records from which the loop is paced.
// With fewer jobs in progress, the added latency would lower the rate of a closed loop.
const minPacedRecords = 128

// errQueueFull is the refusal of a request by the full event queue.
var errQueueFull = errors.New("event queue is full")

// runBatch runs one step per event, then commits, flushes and sets the timer once for all.
func (d *driver) runBatch(events []event) (isHealthy bool) {
	if d.context.Err() != nil {
		return false
	}
	if err := d.runSteps(events); err != nil {
		d.isStepAborted = true
		d.cancel(err)
		return false
	}
	if d.needsFlush {
		d.needsFlush = false
		d.transport.Flush()
	}
	return true
}

func (d *driver) runSteps(events []event) (err error) {
	defer recoverFailure(&err)
	d.accountForSuspend()
	for index := range events {
		if next := &events[index]; next.run != nil {
			next.run()
		} else {
			d.core.HandleEnvelope(next.from, next.envelope)
		}
	}
	if d.core == nil {
		return nil // see restoreBlobs
	}
	d.checkPaths(d.getTime())
	d.loop.isPaced = d.core.GetPendingCount() >= minPacedRecords
	deadline := noDeadline
	if coreDeadline, hasDeadline := d.core.FinishStep(); hasDeadline {
		deadline = coreDeadline
	}
	now := d.getTime()
	if storeDeadline, hasDeadline := d.storage.FinishStep(now); hasDeadline {
		deadline = min(deadline, storeDeadline)
	}
	d.setTimer(deadline, now)
	d.updateDiscovery(now)
	d.followAddressChange(now)
	return nil
}

func (d *driver) openTimer() (err error) {
	markExpired := func() { d.timerDeadline = noDeadline }
	d.timer, err = timer.New(func() { d.loop.post(markExpired) })
	if err == nil {
		d.closers = append(d.closers, d.timer.Close)
	}
	return err
}

// setTimer also postpones the timer: a reset costs far less than a needless wake-up.
func (d *driver) setTimer(deadline, now time.Duration) {
	if deadline != d.timerDeadline {
		d.timerDeadline = deadline
		d.timer.Reset(deadline - now)
	}
}

// handleMessages decodes on the receive goroutine, in parallel with a running batch.
func (d *driver) handleMessages(messages []transport.Message) {
	counters := &d.node.counters
	events := d.receivedEvents[:0]
	for _, message := range messages {
		envelope, err := wire.DecodeEnvelope(message.From, message.Payload)
		if err != nil {
			counters.malformedMessages.Add(1)
			continue
		}
		if join, isJoin := envelope.Message.(*wire.Join); isJoin {
			d.recordJoin(join.Member)
		}
		events = append(events, event{from: message.From, envelope: envelope, size: len(message.Payload)})
		if wire.IsBulk(envelope.Message) {
			counters.repairBytesReceived.Add(uint64(len(message.Payload)))
		}
	}
	counters.messagesReceived.Add(uint64(len(events)))
	if len(events) > 0 {
		counters.droppedMessages.Add(uint64(d.loop.tryPost(events...)))
	}
	clear(events)
	d.receivedEvents = events
}

// call runs start as a step, and waits until some step calls done, which must happen at most once.
func call[Result any](ctx context.Context, d *driver, start func(done func(Result))) (Result, error) {
	if d.attachment != nil {
		return *new(Result), ErrMemberOnly
	}
	results := make(chan Result, 1)
	d.loop.post(func() { start(func(result Result) { results <- result }) })
	return waitForResult(ctx, d, results)
}

// tryCall is call for a client's request of size bytes, which a full queue refuses with errQueueFull.
func tryCall[Result any](ctx context.Context, d *driver, size int, start func(done func(Result))) (result Result, err error) {
	if d.attachment != nil {
		return result, ErrMemberOnly
	}
	results := make(chan Result, 1)
	refusedCount := d.loop.tryPost(event{size: size, run: func() { start(func(result Result) { results <- result }) }})
	if refusedCount > 0 {
		return result, errQueueFull
	}
	return waitForResult(ctx, d, results)
}

func waitForResult[Result any](ctx context.Context, d *driver, results <-chan Result) (result Result, err error) {
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	case <-d.context.Done():
		return result, ErrClosed
	}
}
