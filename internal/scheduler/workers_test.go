package scheduler

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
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

func TestInterpreterRunsAJobOnlyIfNoFasterWorkerAccepts(t *testing.T) {
	for _, isAccepting := range []bool{true, false} {
		s, _ := makeScheduler(model.Member{Workers: 1, Speed: 100})
		for _, member := range s.env.View.Members {
			if member.Device != s.env.Self.Device {
				member.Speed = 8000
				s.workers.recordLoad(member.Device, wire.Load{IsAccepting: isAccepting, WaitMillis: 4000}, 0)
			}
		}
		if canRun := s.canRunJob(&model.Job{}, nil); canRun == isAccepting {
			t.Errorf("canRunJob is %t while the busy faster workers have IsAccepting %t", canRun, isAccepting)
		}
	}
}
