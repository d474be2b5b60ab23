package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// Devices 0 and 1 of seven run jobs. The flood outlasts the deadline of P4.
func TestSavedJobsCommitDuringAFlood(t *testing.T) {
	t.Parallel()
	const floodTime = history.CommitTimeout + 20*time.Second
	setAccepting := func(s *simulation, isAccepting bool, slots ...*slot) {
		for _, target := range slots {
			p := target.device.process
			p.scheduleCallback(0, func() { p.core.SetAcceptingJobs(isAccepting) })
		}
		s.runFor(time.Millisecond)
	}
	submitJob := func(s *simulation, origin *slot) {
		if p := origin.device.process; p != nil {
			job := s.createJob()
			s.sendRequest(p, job, s.createPayload(job, sharedProgram, 64), 0, func(model.Answer) {})
		}
	}
	startFlood := func(s *simulation, origins ...*slot) {
		for _, origin := range origins {
			s.scheduleRepeatedly(3, floodTime, func() { submitJob(s, origin) })
		}
	}
	for name, start := range map[string]func(*simulation){
		"no fault":               func(s *simulation) { startFlood(s, s.slots...) },
		"through one non-worker": func(s *simulation) { startFlood(s, s.slots[6]) },
		"a burst through one non-worker": func(s *simulation) {
			for range 150 {
				submitJob(s, s.slots[6])
			}
		},
		"a worker crashes": func(s *simulation) {
			startFlood(s, s.slots[:2]...)
			s.runFor(10 * time.Second)
			s.crashDevice(s.slots[1].device)
		},
		"saved while all are paused": func(s *simulation) {
			setAccepting(s, false, s.slots[:2]...)
			for range 6 {
				submitJob(s, s.slots[6])
			}
			s.runFor(5 * time.Second)
			setAccepting(s, true, s.slots[:2]...)
			startFlood(s, s.slots[:2]...)
		},
	} {
		for _, runTime := range []time.Duration{500 * time.Millisecond, 2 * time.Second, model.MaxCPUTime} {
			scenario := &Scenario{run: func(s *simulation) {
				s.tuning.ShardCount, s.executor.workerCount = 16, 1
				s.executor.minRunTime, s.executor.maxRunTime = runTime, runTime
				s.formMesh(7)
				setAccepting(s, false, s.slots[2:]...)
				s.scheduleRepeatedly(1, floodTime, s.checkAccounting)
				start(s)
				s.runFor(floodTime + history.CommitTimeout)
				s.executor.minRunTime, s.executor.maxRunTime = time.Millisecond, time.Millisecond // for the jobs of the verification
				s.verifyProgress()
			}}
			for seed := range uint64(3) {
				if failure := scenario.simulate(Options{Seed: seed}).Failure; failure != nil {
					t.Errorf("%s, jobs of %v, seed %d: %v", name, runTime, seed, failure)
				}
			}
		}
	}
}

func TestBusySubmitterIsRarelyRefusedBelowCapacity(t *testing.T) {
	t.Parallel()
	var jobCount, refusedCount int
	// Refusals come in bursts, so the share of 60 seeds varies from 4% to 5.4% around a mean of 4.6%.
	runOnSeedCount(t, 240, func(s *simulation) {
		const deviceCount, utilization = 5, 0.7
		s.tuning.ShardCount = 4
		s.executor = executorProfile{workerCount: 1, minRunTime: 50 * time.Millisecond, maxRunTime: 3950 * time.Millisecond}
		s.formMesh(deviceCount)
		submitter := s.listDevices()[0].process
		s.scheduleRepeatedly(utilization*deviceCount/2, 2*time.Minute, func() {
			job := s.createJob()
			s.sendRequest(submitter, job, s.createPayload(job, sharedProgram, 8), 0, func(answer model.Answer) {
				jobCount++
				if answer.Cause == model.CauseOverloaded {
					refusedCount++
				}
			})
		})
		s.runFor(2 * time.Minute)
		s.verifyProgress()
	})
	if refusedCount*20 > jobCount {
		t.Errorf("%d of %d jobs were refused; expected at most 5%%", refusedCount, jobCount)
	}
}
