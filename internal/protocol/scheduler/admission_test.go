package scheduler

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestOnlyAMarkedRequestBypassesTheLoadLimits(t *testing.T) {
	s := makeScript(t, 1)
	env := s.scheduler.env
	env.Congestion.RateLimit, env.Congestion.Backoff = 1, 1
	s.submitJob("a", time.Minute)
	s.expect("a", "none", "rate_limit")
	env.BypassesLoadLimits = true
	s.submitJob("a", time.Minute)
	env.BypassesLoadLimits = false
	s.advanceTime(5 * time.Second)
	s.expect("a", "submitter proposing reserved", "Prepare")
}

func TestMarkedShortJobJoinsAQueueOfLongJobs(t *testing.T) {
	s := makeScript(t, 1)
	s.startLongRun(3 * time.Second)
	s.submitJob("second", time.Minute)
	s.grantLease("second")
	job := &model.Job{ID: "short", Spec: model.Spec{Program: model.MakeBlobRef([]byte("short"))}}
	s.scheduler.recordRunTime(job, time.Millisecond)
	for _, expected := range []model.RefusalReason{model.RefusalQueueWait, model.RefusalNone} {
		if _, reason := s.scheduler.admitJob(job, s.now+time.Minute, false); reason != expected {
			t.Errorf("the reason is %v with BypassesLoadLimits=%t; expected %v", reason, s.scheduler.env.BypassesLoadLimits, expected)
		}
		s.scheduler.env.BypassesLoadLimits = true
	}
}
