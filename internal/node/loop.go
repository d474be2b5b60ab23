package node

import (
	"sync"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
)

const (
	// Messages and client requests are refused while the queue has
	// maxQueuedEvents entries or maxQueuedSize bytes. Completions are always
	// queued; the core bounds how many it waits for.
	maxQueuedEvents = 8192
	maxQueuedSize   = 16 << 20
	// maxBatchSize bounds the steps whose output waits for one flush.
	maxBatchSize = 128
)

// event is the input of one step: a function, or else a received envelope.
type event struct {
	run      func()
	from     *model.Peer
	envelope wire.Envelope
}

// eventLoop runs batches of events one at a time, without a goroutine of its
// own. A goroutine that posts to an idle loop runs the batch itself, so a
// lightly loaded device has no hand-off. Events that arrive meanwhile are left
// to a new goroutine, so a busy device batches and no poster is held up.
// journal/event-loop.md compares the alternatives.
type eventLoop struct {
	// runBatch returns false to stop the loop.
	runBatch func(events []event) bool

	mutex      sync.Mutex
	queue      []event
	spareQueue []event
	queuedSize int
	isRunning  bool
	isStopped  bool
	idleSignal chan struct{} // closed when a batch ends after stop
}

// post queues a function regardless of the queue's bounds.
func (l *eventLoop) post(run func()) {
	l.mutex.Lock()
	l.enqueueAndUnlock(event{run: run})
}

// tryPost queues events that hold size bytes, unless the queue is full.
func (l *eventLoop) tryPost(size int, events ...event) bool {
	l.mutex.Lock()
	if len(l.queue) >= maxQueuedEvents || l.queuedSize >= maxQueuedSize {
		l.mutex.Unlock()
		return false
	}
	l.queuedSize += size
	l.enqueueAndUnlock(events...)
	return true
}

func (l *eventLoop) enqueueAndUnlock(events ...event) {
	if l.isStopped {
		l.mutex.Unlock()
		return
	}
	l.queue = append(l.queue, events...)
	wasRunning := l.isRunning
	l.isRunning = true
	l.mutex.Unlock()
	if !wasRunning && l.runQueue() {
		go func() {
			for hasMore := true; hasMore; {
				hasMore = l.runQueue()
			}
		}()
	}
}

// runQueue runs the queued events. If more have arrived, the caller must call it again.
func (l *eventLoop) runQueue() (hasMore bool) {
	l.mutex.Lock()
	events, isHealthy := l.queue, !l.isStopped
	l.queue, l.queuedSize = l.spareQueue, 0
	l.mutex.Unlock()

	for start := 0; start < len(events) && isHealthy; start += maxBatchSize {
		isHealthy = l.runBatch(events[start:min(start+maxBatchSize, len(events))])
	}
	clear(events)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spareQueue = events[:0]
	l.isStopped = l.isStopped || !isHealthy
	l.isRunning = len(l.queue) > 0 && !l.isStopped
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
}
