package node

import (
	"testing"
	"time"
)

func TestSuspendClock(t *testing.T) {
	var clock suspendClock
	var wallTime, monotonicTime time.Duration
	for _, step := range []struct {
		name                   string
		wallStep, expectedGain time.Duration
	}{
		{"drift", time.Millisecond, 0},
		{"short suspend", 300 * time.Millisecond, 300 * time.Millisecond},
		{"preempted between the two readings", -time.Second, 0},
		{"after the preemption", time.Second, 0},
		{"wall clock set back", -time.Hour, 0},
		{"running", 0, 0},
		{"long suspend", 10 * time.Minute, maxSuspendTime},
		{"awake", 0, 0},
	} {
		wallTime, monotonicTime = wallTime+time.Second+step.wallStep, monotonicTime+time.Second
		before := clock.total.Load()
		hasGrown := clock.update(wallTime, monotonicTime)
		if gain := time.Duration(clock.total.Load() - before); gain != step.expectedGain || hasGrown != (gain > 0) {
			t.Errorf("%s: gain is %v and hasGrown is %t; expected a gain of %v", step.name, gain, hasGrown, step.expectedGain)
		}
	}
}
