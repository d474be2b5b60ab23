package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// startAttachedWorkers adds trusted attached devices to the first slot's site, and waits for their offers.
func (s *simulation) startAttachedWorkers(count int) (devices []*device) {
	s.executor.hasAttachedWorkers = true
	for len(devices) < count {
		if target := s.addAttachedSlot(s.slots[0]); !target.isGuest() {
			s.startNewDevice(target)
			devices = append(devices, target.device)
		}
	}
	s.runFor(5 * time.Second)
	return devices
}

// submitThroughDevices submits jobs at rate, and returns the counts of those that commit and of all.
func (s *simulation) submitThroughDevices(devices []*device, rate float64, duration time.Duration) (commitCount, jobCount int) {
	s.scheduleRepeatedly(rate, duration, func() {
		if d, job := drawChoice(s.random, devices...), s.createJob(); d.process != nil {
			jobCount++
			s.sendRequest(d.process, job, s.createPayload(job, sharedProgram, 100), 5*time.Second, func(answer model.Answer) {
				if answer.State == model.StateCommitted {
					commitCount++
				}
			})
		}
	})
	s.runFor(duration + history.CommitTimeout)
	return commitCount, jobCount
}

// Five members can run 10 of these jobs a second. The history checker judges P5 without faults, and P4 with them.
func TestAttachedWorkersRaiseTheCapacity(t *testing.T) {
	for _, hasFaults := range []bool{false, true} {
		runOnSeedCount(t, 2, func(s *simulation) {
			s.tuning.ShardCount, s.history.HasFaults = 16, hasFaults
			s.executor = executorProfile{workerCount: 1, minRunTime: 500 * time.Millisecond, maxRunTime: 500 * time.Millisecond}
			s.formMesh(5)
			workers := s.startAttachedWorkers(30)
			if hasFaults {
				s.schedule(10*time.Second, func() {
					for _, d := range workers[:4] {
						d.process.executorPausedUntil = s.now + time.Minute
					}
					for _, d := range workers[4:8] {
						s.crashDevice(d)
					}
				})
			}
			commitCount, jobCount := s.submitThroughDevices(workers[8:], 25, 40*time.Second)
			t.Logf("hasFaults=%t: %d of %d jobs have committed, with %d executions", hasFaults, commitCount, jobCount, s.history.ExecutionCount)
			if commitCount < jobCount*9/10 {
				s.fail("no-progress", "%d of %d jobs have committed; expected 90%%", commitCount, jobCount)
			}
		})
	}
}

func TestSpotChecksFindAFaultyAttachedWorkerOfItsOwnInputs(t *testing.T) {
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount = 16
		s.executor = executorProfile{workerCount: 1, maxRunTime: time.Millisecond}
		s.formMesh(5)
		faulty := s.startAttachedWorkers(1)[0]
		s.executor.faulty = faultyWorker{errorProbability: 1, slot: faulty.slot}
		runJob := func() model.Answer {
			job := s.createJob()
			return s.requestAnswer(faulty.process, job, s.createPayload(job, sharedProgram, 512<<10), clientWait)
		}
		for jobCount := 0; runJob().Outcome.Worker == faulty.id; jobCount++ {
			s.runFor(time.Second)
			if jobCount == 40 {
				s.fail("no-progress", "the faulty worker has committed %d jobs, and still runs further ones", jobCount)
			}
		}
		if !s.latestView.Policy.IsFaultyWorker(faulty.id) {
			s.fail("no-progress", "a job has left its origin, which is not listed as faulty")
		}
	})
}

func TestAttachedDevicesAppearWithoutAViewChange(t *testing.T) {
	const attachedCount, rampTime = 10_000, 30 * time.Second
	requireNoFailure(t, func(s *simulation) {
		s.executor.hasAttachedWorkers = true
		s.formMesh(40)
		s.runFor(time.Minute)
		epoch := s.latestView.Epoch
		for index := range attachedCount {
			s.addAttachedSlot(s.slots[index%len(s.slots)])
		}
		s.startSlots(s.attachedSlots, rampTime)
		s.runFor(rampTime)
		s.awaitProxies("the last start")
		s.switchOff(s.attachedSlots)
		s.runFor(time.Minute)
		if s.latestView.Epoch != epoch {
			t.Errorf("the epoch is %d after %d attached devices came and went; expected %d", s.latestView.Epoch, attachedCount, epoch)
		}
	})
}
