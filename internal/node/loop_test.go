package node

import (
	"sync"
	"testing"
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
