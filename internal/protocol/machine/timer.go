package machine

import (
	"container/heap"
	"time"
)

// Timer calls a function once its deadline has passed. The zero value is stopped.
// It must not be copied while it is running.
type Timer struct {
	queue    *timerQueue // nil while stopped
	index    int
	deadline time.Duration
	order    uint64 // breaks ties deterministically
	fire     func()
}

// IsRunning reports whether the timer will fire.
func (t *Timer) IsRunning() bool { return t.queue != nil }

// Stop cancels the timer, if it is running.
func (t *Timer) Stop() {
	if t.queue != nil {
		heap.Remove(t.queue, t.index)
	}
}

// StartTimer sets timer to call fire after delay, replacing its earlier setting.
func (e *Env) StartTimer(timer *Timer, delay time.Duration, fire func()) {
	e.timerCount++
	timer.deadline, timer.order, timer.fire = e.Now()+delay, e.timerCount, fire
	if timer.queue != nil {
		heap.Fix(timer.queue, timer.index)
	} else {
		heap.Push(&e.timers, timer)
	}
}

// AdvanceTimer is StartTimer, unless timer is already set to fire sooner.
func (e *Env) AdvanceTimer(timer *Timer, delay time.Duration, fire func()) {
	if !timer.IsRunning() || e.Now()+delay < timer.deadline {
		e.StartTimer(timer, delay, fire)
	}
}

type timerQueue []*Timer

func (q *timerQueue) Len() int { return len(*q) }

func (q *timerQueue) Less(i, j int) bool {
	left, right := (*q)[i], (*q)[j]
	return left.deadline < right.deadline || left.deadline == right.deadline && left.order < right.order
}

func (q *timerQueue) Swap(i, j int) {
	timers := *q
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].index, timers[j].index = i, j
}

func (q *timerQueue) Push(value any) {
	timer, _ := value.(*Timer)
	timer.queue, timer.index = q, len(*q)
	*q = append(*q, timer)
}

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	timer := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	timer.queue = nil
	return timer
}
