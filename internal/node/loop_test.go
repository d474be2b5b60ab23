package node

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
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
			for loop.tryPost(test.eventSize, event{run: func() {}}) {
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
