package sim

import (
	"cmp"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// laneCount is fixed, so that a run does not depend on the number of cores.
const laneCount = 32

// lane is an event loop with its own clock and generator. The main lane runs the
// scenario and, by default, all devices. After useParallelLanes, the devices are
// spread over further lanes, which advance concurrently through one window of
// simulated time after another.
//
// During a window, a lane may modify only itself and its own slots, and may read
// only those and what the main lane modifies. All else goes through runExclusively.
type lane struct {
	simulation   *simulation
	index        int
	now          time.Duration
	random       generator
	queue        eventQueue
	traceHash    uint64
	eventCount   int64
	traffic      map[reflect.Type]*Traffic
	encodeBuffer []byte
	// The livelock check compares the event count with that at the start of each second.
	secondStart           time.Duration
	secondStartEventCount int64

	isInWindow    bool
	deferredCalls []timedEvent
	// outboxes holds the messages for other lanes, by lane index. Each window
	// swaps it with postedOutboxes, which those lanes then empty.
	outboxes, postedOutboxes [][]timedEvent
}

type timedEvent struct {
	time time.Duration
	event
}

func (s *simulation) newLane(seed uint64) *lane {
	return &lane{simulation: s, random: newGenerator(seed), traffic: map[reflect.Type]*Traffic{}}
}

// useParallelLanes must precede the first slot. The scenario must not use
// onSend, onExecution, listings, backhauls or a shared queue, which need a single lane.
func (s *simulation) useParallelLanes() {
	for index := range laneCount {
		added := s.newLane(s.random.Uint64())
		added.index, added.outboxes, added.postedOutboxes = index, make([][]timedEvent, laneCount), make([][]timedEvent, laneCount)
		s.parallelLanes = append(s.parallelLanes, added)
	}
}

func (s *simulation) listLanes() []*lane { return append([]*lane{s.lane}, s.parallelLanes...) }

// runExclusively calls action while no other lane runs: at once, or after the
// current window with the main lane's clock set to the time of this call.
func (l *lane) runExclusively(action func()) {
	if l.isInWindow {
		l.deferredCalls = append(l.deferredCalls, timedEvent{l.now, event{action: action}})
	} else {
		action()
	}
}

// postMessage queues an arrival, which must be no earlier than the end of the current window.
func (l *lane) postMessage(at time.Duration, arrival event) {
	if target := arrival.receiver.slot.lane; target == l {
		l.queue.push(at, arrival)
	} else {
		l.outboxes[target.index] = append(l.outboxes[target.index], timedEvent{at, arrival})
	}
}

// runEvents handles the events of l that are due by endTime, until one fails.
func (l *lane) runEvents(endTime time.Duration) {
	var e event
	for l.simulation.failure == nil && l.queue.getNextTime() <= endTime {
		l.now, e = l.queue.pop()
		l.traceHash = mixHash(l.traceHash, uint64(l.now)<<3|uint64(e.kind))
		l.eventCount++
		if l.eventCount&0xffff == 0 && l.detectLivelock() {
			return
		}
		switch {
		case e.kind == eventAction:
			e.action()
		case e.receiver != nil:
			e.receiver.slot.receiveMessage(&e)
		case !e.process.isStopped:
			e.process.handleEvent(&e)
		}
	}
}

func (l *lane) detectLivelock() bool {
	if l.now-l.secondStart > time.Second {
		l.secondStart, l.secondStartEventCount = l.now, l.eventCount
	} else if count := l.eventCount - l.secondStartEventCount; count > maxEventsPerSlot*int64(len(l.simulation.slots)) {
		l.fail("livelock", "%d events in one simulated second", count)
		return true
	}
	return false
}

// runWindow advances the parallel lanes and returns the time that they have reached.
// The window ends at endTime, at the main lane's next event, or when a message sent
// in it could arrive, so no lane can affect another inside it.
func (s *simulation) runWindow(endTime time.Duration) time.Duration {
	endTime = min(endTime, s.queue.getNextTime(), s.now+s.link.getMinDelay())
	for _, l := range s.parallelLanes {
		l.outboxes, l.postedOutboxes = l.postedOutboxes, l.outboxes
	}
	var startedCount atomic.Int32
	runLanes := func() {
		for index := startedCount.Add(1) - 1; index < laneCount; index = startedCount.Add(1) - 1 {
			s.parallelLanes[index].advanceTo(endTime)
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), laneCount) - 1 {
		workers.Go(runLanes)
	}
	runLanes()
	workers.Wait()

	var calls []timedEvent
	for _, l := range s.parallelLanes {
		calls, l.deferredCalls = append(calls, l.deferredCalls...), nil
	}
	slices.SortStableFunc(calls, func(a, b timedEvent) int { return cmp.Compare(a.time, b.time) })
	for _, call := range calls {
		s.now = call.time
		call.action()
	}
	return endTime
}

// advanceTo runs the part of l in a window.
func (l *lane) advanceTo(endTime time.Duration) {
	l.isInWindow = true
	l.runGuarded(func() {
		for _, source := range l.simulation.parallelLanes {
			posted := source.postedOutboxes[l.index]
			for _, arrival := range posted {
				if arrival.time < l.now {
					panic("a message arrives before the start of its window")
				}
				l.queue.push(arrival.time, arrival.event)
			}
			if len(posted) > 0 {
				clear(posted)
				source.postedOutboxes[l.index] = posted[:0]
			}
		}
		l.runEvents(endTime)
	})
	l.now, l.isInWindow = endTime, false
}
