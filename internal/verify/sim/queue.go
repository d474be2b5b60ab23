package sim

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

type eventKind uint8

const (
	eventAction   eventKind = iota // action runs outside every process
	eventCallback                  // action runs as a step of process
	eventTimer                     // a deadline of process may be due
	eventArrival                   // a message reaches the link of receiver
	eventMessage                   // a message is handed to the process of receiver
)

type event struct {
	kind     eventKind
	process  *process
	action   func()
	sender   *model.Peer
	receiver *device
	envelope wire.Envelope
	size     int // bytes on the link
	// isDelivered is shared by the copies of a redundant message, and stands for the transport's replay window.
	isDelivered *bool
	hop         *hop // nil unless the message is relayed
}

type queueEntry struct {
	time  time.Duration
	event *event
}

// heapArity is 4 so that the children of an entry fill one cache line.
const heapArity = 4

// eventQueue is a min-heap by time that recycles its events. Events with equal
// times leave it in an order that depends only on the sequence of operations.
type eventQueue struct {
	entries    []queueEntry
	freeEvents []*event
}

func (q *eventQueue) push(at time.Duration, value event) {
	var pooled *event
	if last := len(q.freeEvents) - 1; last >= 0 {
		pooled, q.freeEvents = q.freeEvents[last], q.freeEvents[:last]
	} else {
		pooled = new(event)
	}
	*pooled = value
	q.entries = append(q.entries, queueEntry{})
	index := len(q.entries) - 1
	for index > 0 {
		parent := (index - 1) / heapArity
		if q.entries[parent].time <= at {
			break
		}
		q.entries[index], index = q.entries[parent], parent
	}
	q.entries[index] = queueEntry{at, pooled}
}

// getNextTime returns the time of the earliest event, or never.
func (q *eventQueue) getNextTime() time.Duration {
	if len(q.entries) == 0 {
		return never
	}
	return q.entries[0].time
}

// pop removes the earliest event. The queue must not be empty.
func (q *eventQueue) pop() (time.Duration, event) {
	first, count := q.entries[0], len(q.entries)-1
	moved := q.entries[count]
	index := 0
	for firstChild := 1; firstChild < count; firstChild = index*heapArity + 1 {
		earliest := firstChild
		for child := firstChild + 1; child < min(firstChild+heapArity, count); child++ {
			if q.entries[child].time < q.entries[earliest].time {
				earliest = child
			}
		}
		if q.entries[earliest].time >= moved.time {
			break
		}
		q.entries[index], index = q.entries[earliest], earliest
	}
	q.entries[index] = moved
	q.entries = q.entries[:count]
	value := *first.event
	*first.event = event{}
	q.freeEvents = append(q.freeEvents, first.event)
	return first.time, value
}
