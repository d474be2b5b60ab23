package node

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

func runFunctions(events []event) bool {
	for _, next := range events {
		next.run()
	}
	return true
}

func TestLoopRunsEveryEventOnceInOrder(t *testing.T) {
	checkEventOrder(t, startEventLoop(runFunctions, true))
	checkEventOrder(t, startEventLoop(runFunctions, false))
}

func checkEventOrder(t *testing.T, loop *eventLoop) {
	const posterCount, eventCount = 8, 5000
	var nextIndexes [posterCount]int // unsynchronized, for the race detector
	var pending sync.WaitGroup
	pending.Add(posterCount * eventCount)
	for poster := range posterCount {
		go func() {
			for index := range eventCount {
				loop.post(func() {
					if nextIndexes[poster] != index {
						t.Errorf("event %d of poster %d ran at position %d", index, poster, nextIndexes[poster])
					}
					nextIndexes[poster]++
					pending.Done()
				})
			}
		}()
	}
	pending.Wait()
	loop.stop()
	loop.post(func() { t.Error("an event ran after stop") })
}

func TestFullLoopRefusesRequestsButNotCompletions(t *testing.T) {
	for name, test := range map[string]struct{ eventSize, expectedCount int }{
		"count": {0, maxQueuedEvents},
		"size":  {maxQueuedSize / 4, 4},
	} {
		loop := startEventLoop(runFunctions, true)
		acceptedCount, completed := 0, make(chan struct{})
		loop.post(func() {
			for loop.tryPost(event{size: test.eventSize, run: func() {}}) == 0 {
				acceptedCount++
			}
			loop.post(func() { close(completed) })
		})
		<-completed
		loop.stop()
		if acceptedCount != test.expectedCount {
			t.Errorf("%s: accepted %d events; expected %d", name, acceptedCount, test.expectedCount)
		}
	}
}

func TestPacedLoopBatchesEventsUntilPacingEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batchSizes []int
		loop := startEventLoop(func(events []event) bool {
			batchSizes = append(batchSizes, len(events))
			return runFunctions(events)
		}, true)
		defer loop.stop()
		postEvents := func(isPaced bool, count int) {
			for range count {
				loop.post(func() { loop.isPaced = isPaced })
			}
			time.Sleep(pacingInterval * 3 / 2)
		}
		postEvents(true, 5) // The second batch is the first that delays its successor.
		postEvents(false, 4)
		time.Sleep(pacingInterval)
		postEvents(false, 3)
		if expected := []int{1, 1, 3, 4, 1, 1, 1}; !slices.Equal(batchSizes, expected) {
			t.Errorf("batch sizes are %v; expected %v", batchSizes, expected)
		}
	})
}

func TestRepliesOvertakeAFullQueueOfGroupRequests(t *testing.T) {
	var order []wire.Message
	finished := make(chan struct{})
	loop := startEventLoop(func(events []event) bool {
		for _, next := range events {
			if next.run != nil {
				next.run()
			} else {
				order = append(order, next.envelope.Message)
			}
		}
		if len(order) == maxQueuedEvents+1 {
			close(finished)
		}
		return true
	}, true)
	defer loop.stop()
	reply := &wire.Promise{}
	loop.post(func() {
		events := slices.Repeat([]event{{envelope: wire.Envelope{Message: &wire.Prepare{}}}}, maxQueuedEvents+1)
		if refusedCount := loop.tryPost(append(events, event{envelope: wire.Envelope{Message: reply}})...); refusedCount != 1 {
			t.Errorf("refusedCount is %d; expected 1", refusedCount)
		}
	})
	<-finished
	if order[0] != reply {
		t.Errorf("the reply ran at index %d; expected 0", slices.Index(order, wire.Message(reply)))
	}
}

func TestManyRepliesDoNotStarveGroupRequests(t *testing.T) {
	const replyCount = 1000
	synctest.Test(t, func(t *testing.T) {
		var loop *eventLoop
		var requestCount, requestCountAtNextBatch int
		loop = startEventLoop(func(events []event) bool {
			for _, next := range events {
				if next.run != nil {
					next.run()
				} else if wire.IsGroupRequest(next.envelope.Message) {
					requestCount++
				}
			}
			return true
		}, true)
		defer loop.stop()
		loop.post(func() {
			loop.tryPost(slices.Repeat([]event{{envelope: wire.Envelope{Message: &wire.Prepare{}}}}, maxQueuedEvents)...)
			loop.tryPost(slices.Repeat([]event{{envelope: wire.Envelope{Message: &wire.Promise{}}}}, replyCount-1)...)
			loop.post(func() { loop.post(func() { requestCountAtNextBatch = requestCount }) })
		})
		synctest.Wait()
		if requestCountAtNextBatch != 2*replyCount {
			t.Errorf("%d group requests ran with %d other events; expected %d", requestCountAtNextBatch, replyCount, 2*replyCount)
		}
	})
}
