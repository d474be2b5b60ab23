package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// maxTimings is the number of committed jobs whose phases a device remembers for descriptions.
const maxTimings = 1024

// stopwatch attributes a task's lifetime to the values of model.JobPhase.
type stopwatch struct {
	times     model.PhaseTimes
	current   model.JobPhase
	enteredAt time.Duration
}

type timing struct {
	key   model.JobKey
	times *model.PhaseTimes
}

// OnPhase implements register.Driver. The scheduler reports its own phases through it too.
func (t *task) OnPhase(next model.JobPhase) {
	watch, now := &t.stopwatch, t.env.Now()
	watch.times.AddTime(watch.current, now-watch.enteredAt)
	watch.current, watch.enteredAt = next, now
}

func (t *task) readPhaseTimes() *model.PhaseTimes {
	t.OnPhase(t.stopwatch.current)
	return new(t.stopwatch.times)
}

// recordTiming keeps and returns the phases of t, whose job has committed.
func (s *Scheduler) recordTiming(t *task) *model.PhaseTimes {
	times := t.readPhaseTimes()
	s.timings = append(s.timings[max(0, len(s.timings)+1-maxTimings):], timing{t.key, times})
	return times
}

// FindPhaseTimes returns the phases of a job that this device drives or has lately driven, or nil.
func (s *Scheduler) FindPhaseTimes(key model.JobKey) *model.PhaseTimes {
	if t := s.tasks[key]; t != nil {
		return t.readPhaseTimes()
	}
	// A later entry would be that of a resubmission.
	if index := slices.IndexFunc(s.timings, func(entry timing) bool { return entry.key == key }); index >= 0 {
		return s.timings[index].times
	}
	return nil
}
