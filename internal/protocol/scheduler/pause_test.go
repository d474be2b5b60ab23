package scheduler

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// startPauseBehindLongRun queues the job "saved" with a permit and the job "unsaved" without one, and requests a pause.
func (s *script) startPauseBehindLongRun() {
	s.t.Helper()
	s.startLongRun(time.Second)
	s.submitJob("unsaved", time.Minute)
	s.grantLease("unsaved")
	s.submitJob("saved", 0)
	s.grantLease("saved")
	s.scheduler.Pause(func() { s.recordEvent("paused") })
	s.expect("saved", "submitter proposing queued held", "Prepare", "Saved")
}

func TestPauseCompletesOnceTheSavedJobsHaveStarted(t *testing.T) {
	s := makeScript(t, 1)
	s.startPauseBehindLongRun()
	s.finishRuns["first"](&model.Outcome{}, nil)
	s.advanceTime(drainPollInterval)
	s.expect("saved", "submitter proposing running held", "Done", "run saved", "paused")
	s.finishRuns["saved"](&model.Outcome{}, nil)
	s.expect("saved", "submitter proposing", "Done")
}

func TestPauseCompletesBehindARunThatHangs(t *testing.T) {
	s := makeScript(t, 1)
	s.startPauseBehindLongRun()
	s.advanceTime(maxSavedWorkTime)
	if s.scheduler.executor.pause.isDraining() {
		t.Errorf("the pause has not completed after %v", maxSavedWorkTime)
	}
}

func TestSavedJobDoesNotStartAfterThePauseTimesOut(t *testing.T) {
	s := makeScript(t, 1)
	s.startPauseBehindLongRun()
	s.scheduler.executor.pause.drainDeadline = s.now + drainPollInterval // The leases of the script would not last for maxSavedWorkTime.
	s.advanceTime(drainPollInterval)
	s.expect("saved", "submitter proposing queued held", "paused")
	s.finishRuns["first"](&model.Outcome{}, nil)
	s.expect("saved", "submitter proposing queued held", "Done")
	s.scheduler.SetAcceptingJobs(true)
	s.expect("unsaved", "submitter proposing running postponed", "run unsaved")
}

func TestReportedPauseExpires(t *testing.T) {
	s := makeScript(t, 4)
	workers := &s.scheduler.workers
	s.scheduler.HandleMessage(&s.scheduler.env.View.Members[1].Peer, &wire.LoadReply{})
	if count := workers.getCapacity().workerCount; count != 3 {
		t.Errorf("workerCount is %d after the report; expected 3", count)
	}
	s.advanceTime(pauseLifetimeCycles * announcementInterval)
	if count := workers.getCapacity().workerCount; count != 4 {
		t.Errorf("workerCount is %d without a further report; expected 4", count)
	}
}

func TestBusyWorkersAreNotReportedAsPaused(t *testing.T) {
	for name, test := range map[string]struct {
		load     wire.Load
		expected model.Cause
	}{
		"paused":               {wire.Load{}, model.CauseNoWorker},
		"long runs":            {wire.Load{WaitMillis: uint32(maxBusyTime.Milliseconds())}, model.CauseOverloaded},
		"backlog on an uplink": {wire.Load{IsAccepting: true}, model.CauseOverloaded},
	} {
		t.Run(name, func(t *testing.T) {
			s := makeScript(t, 0)
			var actual model.Cause
			s.scheduler.Submit(&model.Job{ID: "a"}, 0, func(answer model.Answer) { actual = answer.Cause })
			s.scheduler.executor.permits.count = maxUnplacedJobs // No further job is saved without a worker.
			for end := s.now + 3*time.Second; s.now < end && actual == 0; s.now += 10 * time.Millisecond {
				if remote := s.getTask("a").remote; remote != nil {
					s.scheduler.HandleMessage(&remote.worker.Peer, &wire.DispatchStatus{Key: model.HashJobID("a"), ID: remote.message.ID, Load: test.load})
				} else {
					s.grantLease("a")
				}
				s.scheduler.env.RunPending(func(*model.Peer, wire.Envelope) {})
			}
			if actual != test.expected {
				t.Errorf("the cause is %d; expected %d", actual, test.expected)
			}
		})
	}
}
