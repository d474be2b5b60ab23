package scheduler

import (
	"testing"
	"time"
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
