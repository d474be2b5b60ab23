package scheduler

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
)

func TestSpeedPenaltyFollowsTheRunTime(t *testing.T) {
	for _, test := range []struct {
		speed                  uint32
		localRunTime, expected time.Duration
	}{
		{500, time.Second, 0},
		{10, time.Millisecond, minSlowWorkerPenalty},
		{250, 500 * time.Millisecond, 2 * time.Second},
		{10, time.Second, model.MaxCPUTime},
	} {
		s, job := New(&machine.Env{Self: &model.Member{Speed: 1000}}, nil), &model.Job{}
		s.workers.medianSpeed, s.workers.hasMedian = 1000, true
		s.executor.recordRunTime(job, test.localRunTime)
		if actual := s.workers.estimateSpeedPenalty(&model.Member{Speed: test.speed}, job); actual != test.expected {
			t.Errorf("speed %d, local run time %v: penalty %v; expected %v", test.speed, test.localRunTime, actual, test.expected)
		}
	}
}
