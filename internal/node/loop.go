package node

import (
	"slices"
	"sync"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// Messages and client requests are refused while their queue has
	// maxQueuedEvents entries or maxQueuedSize bytes. Completions are always
	// queued; the core bounds how many it waits for.
	maxQueuedEvents = 8192
	maxQueuedSize   = 16 << 20
	// maxBatchSize bounds the steps whose output waits for one flush.
	maxBatchSize = 1024
	// A batch takes groupRequestBatchSize group requests, or groupRequestsPerEvent for each other event if that is more.
	// In a small mesh a device receives three for every two replies, and its own jobs would otherwise starve them.
	groupRequestBatchSize = maxQueuedEvents / wire.GroupRequestBatchCount
	groupRequestsPerEvent = 2
	// pacingInterval is the least time between the starts of two batches of a paced loop.
	pacingInterval = 500 * time.Microsecond
)

// event is the input of one step: a function, or else a received envelope.
type event struct {
	run      func()
	from     *model.Peer
	envelope wire.Envelope
	size     int // in bytes
}

type eventQueue struct {
	events []event
	size   int
}

func (q *eventQueue) tryPush(next event) bool {
	if len(q.events) >= maxQueuedEvents || q.size >= maxQueuedSize {
		return false
	}
	q.events, q.size = append(q.events, next), q.size+next.size
	return true
}

// moveEvents removes the first maxCount events and appends them to batch.
func (q *eventQueue) moveEvents(batch []event, maxCount int) []event {
	count := min(maxCount, len(q.events))
	for index := range count {
		q.size -= q.events[index].size
	}
	batch = append(batch, q.events[:count]...)
	q.events = slices.Delete(q.events, 0, count)
	return batch
}

// eventLoop runs batches of events one at a time. A goroutine that posts to an
// idle loop may run the batch itself, which saves the wake-up of another thread.
// Events that arrive meanwhile are left to the loop's own goroutine, so a busy
// device batches and no poster is held up. journal/event-loop.md has the figures.
type eventLoop struct {
	// runBatch returns false to stop the loop.
	runBatch func(events []event) bool
	// runsInline is false with a single thread, where a hand-off wakes nobody and makes batches larger.
	runsInline bool
	wakeups    signal
	// isPaced belongs to the running batch, which sets it to space out the later ones.
	// Larger batches need fewer datagrams and wake-ups; see journal/throughput.md.
	isPaced bool

	mutex sync.Mutex
	queue eventQueue
	// groupRequests wait behind queue, so that a device that cannot keep up with its groups still
	// serves its own clients and answers heartbeats. journal/deadline-admission.md has the figures.
	groupRequests eventQueue
	spareEvents   []event
	isRunning     bool // some goroutine has the duty to run the queue
	isStopped     bool
	// resumeTime is the earliest start of the next batch, or zero.
	resumeTime time.Time
	idleSignal chan struct{} // closed when a batch ends after stop
}

func startEventLoop(runBatch func(events []event) bool, runsInline bool) *eventLoop {
	l := &eventLoop{runBatch: runBatch, runsInline: runsInline, wakeups: newSignal()}
	go func() {
		for range l.wakeups {
			for hasMore := true; hasMore; {
				l.mutex.Lock()
				if delay := l.getPacingDelayLocked(); delay > 0 {
					l.mutex.Unlock()
					time.Sleep(delay)
					l.mutex.Lock()
				}
				hasMore = l.runQueueAndUnlock()
			}
		}
	}()
	return l
}

func (l *eventLoop) getPacingDelayLocked() time.Duration {
	if l.resumeTime.IsZero() {
		return 0
	}
	return time.Until(l.resumeTime)
}

// post queues a function regardless of the queue's bounds.
func (l *eventLoop) post(run func()) {
	l.mutex.Lock()
	l.queue.events = append(l.queue.events, event{run: run})
	l.startAndUnlock()
}

// tryPost queues events, and returns the number of those that a full queue has refused.
func (l *eventLoop) tryPost(events ...event) (refusedCount int) {
	l.mutex.Lock()
	for _, next := range events {
		queue := &l.queue
		if wire.IsGroupRequest(next.envelope.Message) {
			queue = &l.groupRequests
		}
		if !queue.tryPush(next) {
			refusedCount++
		}
	}
	l.startAndUnlock()
	return refusedCount
}

// startAndUnlock makes sure that some goroutine runs the queued events.
func (l *eventLoop) startAndUnlock() {
	if l.isStopped {
		l.queue, l.groupRequests = eventQueue{}, eventQueue{}
		l.mutex.Unlock()
		return
	}
	wasRunning := l.isRunning
	l.isRunning = true
	if wasRunning || !l.runsInline || l.getPacingDelayLocked() > 0 {
		l.mutex.Unlock()
		if !wasRunning {
			l.wakeups.notify()
		}
		return
	}
	// The mutex stays locked, so the poster runs its own events only. The store's
	// commit goroutine relies on that: a later batch might wait for it.
	if l.runQueueAndUnlock() {
		l.wakeups.notify()
	}
}

// runQueueAndUnlock runs the queued events. If more have arrived, the caller must have it called again.
func (l *eventLoop) runQueueAndUnlock() (hasMore bool) {
	requestCount := max(groupRequestBatchSize, groupRequestsPerEvent*len(l.queue.events))
	events, isHealthy := l.groupRequests.moveEvents(l.queue.events, requestCount), !l.isStopped
	l.queue = eventQueue{events: l.spareEvents}
	l.mutex.Unlock()

	var resumeTime time.Time
	if l.isPaced {
		resumeTime = time.Now().Add(pacingInterval)
	}
	for start := 0; start < len(events) && isHealthy; start += maxBatchSize {
		isHealthy = l.runBatch(events[start:min(start+maxBatchSize, len(events))])
	}
	clear(events)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spareEvents, l.resumeTime = events[:0], resumeTime
	l.isStopped = l.isStopped || !isHealthy
	l.isRunning = len(l.queue.events)+len(l.groupRequests.events) > 0 && !l.isStopped
	if l.idleSignal != nil {
		close(l.idleSignal)
	}
	return l.isRunning
}

// stop discards all later events and waits for the running batch. It is called once, outside any batch.
func (l *eventLoop) stop() {
	l.mutex.Lock()
	l.isStopped, l.idleSignal = true, make(chan struct{})
	wasRunning := l.isRunning
	l.mutex.Unlock()
	if wasRunning {
		<-l.idleSignal
	}
	close(l.wakeups)
}
