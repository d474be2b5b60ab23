package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

func (s *simulation) isListedAsFaulty(d *device) bool {
	return s.latestView.Policy.IsFaultyWorker(d.id)
}

// runJobThrough returns the answer to a new job with a small input.
func (s *simulation) runJobThrough(d *device, parameters model.Parameters, wait time.Duration) model.Answer {
	job := s.createJob()
	payload := s.createPayload(job, sharedProgram, 8)
	payload.Spec.Parameters = parameters
	return s.requestAnswer(d.process, job, payload, wait)
}

// checkMayRun and checkFaultyWorkers judge the runs and the verdicts meanwhile.
func TestSpotChecksFindTheFaultyWorkerAmongTwoArchitectures(t *testing.T) {
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount = 16
		s.executor = executorProfile{workerCount: 1, maxRunTime: time.Millisecond, hasTwoArchitectures: true, blobOutputThreshold: 128, blobSize: 64 << 10}
		s.formMesh(8)
		faulty := s.slots[3].device
		s.executor.faulty = faultyWorker{errorProbability: 1, slot: faulty.slot}
		for jobCount := 0; !s.isListedAsFaulty(faulty); jobCount++ {
			s.runJobThrough(faulty, "", clientWait)
			if jobCount == 2000 {
				s.fail("no-progress", "the faulty worker has committed %d jobs, and is not listed", jobCount)
			}
		}
		s.restartDevice(faulty)
		s.runUntil(history.CommitTimeout, func() bool { return faulty.process.isMember() })
		s.runFor(5 * time.Second)
		if answer := s.runJobThrough(faulty, "", clientWait); answer.State != model.StateCommitted || answer.Outcome.Worker == faulty.id {
			s.fail("no-progress", "a job of the restarted faulty device has the answer %s", s.formatValue(answer))
		}
	})
}

// Every output differs between the architectures, which makes each spot check as costly as it can be without a fault.
func TestSpotChecksKeepP5AndAccuseNobodyForNaNBits(t *testing.T) {
	runScenarioOnSeeds(t, &Scenario{JobRate: 100, run: func(s *simulation) {
		s.tuning.ShardCount, s.history.HasFaults = 16, false
		s.executor = executorProfile{workerCount: 2, maxRunTime: time.Millisecond, hasTwoArchitectures: true, blobOutputThreshold: 255, blobSize: 33 << 10}
		s.formMesh(20)
		s.startLoad(s.getHeadlineLoad(), 30*time.Second)
		s.runFor(time.Minute)
		share := float64(s.history.SpotCheckCount) / float64(len(s.jobs))
		t.Logf("%d spot checks for %d jobs", s.history.SpotCheckCount, len(s.jobs))
		if share < 0.004 || share > 0.03 {
			s.fail("too-many-executions", "%d spot checks for %d jobs; expected 1%% to 2%%", s.history.SpotCheckCount, len(s.jobs))
		}
	}}, Options{}, 1)
}

func TestVerifiedJobIsSavedOnlyIfTwoWorkersCanRunItInTime(t *testing.T) {
	for name, test := range map[string]struct {
		speeds   []uint32
		expected model.Answer
	}{
		"one worker":        {[]uint32{model.ReferenceSpeed, 0, 0}, model.Answer{Cause: model.CauseNoSecondWorker}},
		"two fast workers":  {[]uint32{model.ReferenceSpeed, model.ReferenceSpeed, 0}, model.Answer{State: model.StateSaved}},
		"a weak second one": {[]uint32{model.ReferenceSpeed, speedWeakCore, 0}, model.Answer{State: model.StateCommitted}},
	} {
		runOnSeedCount(t, 3, func(s *simulation) {
			s.tuning.ShardCount = 16
			s.executor = executorProfile{workerCount: 1, speeds: test.speeds, minRunTime: 1500 * time.Millisecond, maxRunTime: 1500 * time.Millisecond}
			s.formMesh(3)
			for _, index := range []int{0, 2} {
				answer := s.runJobThrough(s.slots[index].device, verificationParameters, 0)
				if answer.State != test.expected.State || answer.Cause != test.expected.Cause {
					s.fail("no-progress", "%s: slot %d answers %s; expected %s", name, index, s.formatValue(answer), s.formatValue(test.expected))
				}
				s.runFor(20 * time.Second)
			}
			s.verifyProgress()
		})
	}
}

func TestResubmissionRestoresALostOutputOnItsArchitecture(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 5
		s.executor = executorProfile{workerCount: 1, maxRunTime: time.Second, hasTwoArchitectures: true, blobOutputThreshold: 255, blobSize: 1 << 20}
		s.formMesh(9)
		_, outcome := s.commitNewJob(clientWait)
		s.runFor(10 * time.Second)
		if s.random.drawChance(0.5) { // No view then shows the architecture of the first run.
			s.startNewDevice(s.devicesByID[outcome.Worker][0].slot)
			s.runFor(30 * time.Second)
		}
		output := s.committedOutputs[0]
		s.loseOutput(output)
		s.requestAnswer(s.drawProcess(isReachable), output.job, output.payload, 0)
		if count := s.countOutputHolders(output); count < 3 {
			s.fail("no-progress", "%d of 5 members have the output at the answer; expected a majority", count)
		}
		s.runFor(10 * time.Second)
		if count, runCount := s.countOutputHolders(output), s.rerunCounts[model.RerunRecomputation]; count != 5 || runCount > 2 {
			s.fail("no-progress", "%d of 5 members have the output after %d runs; expected all after at most 2", count, runCount)
		}
	})
}

func TestWinnerOfAForkGainsTheLaterVerdictsOfTheLoser(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		survivors, lost := s.recoverSurvivors()
		s.startDevices(lost)
		s.runFor(30 * time.Second)
		s.applyAmendment(lost[0], membership.Amendment{TrustsRestarted: true})
		faulty := model.FaultyWorker{Device: model.DeviceID{1}, JobID: "of an attached device"}
		s.executor.faulty.devices = append(s.executor.faulty.devices, faulty.Device)
		s.applyAmendment(survivors[0], membership.Amendment{FaultyWorker: &faulty})
		s.healFork()
		s.requireWinners(lost)
		if !s.latestView.Policy.IsFaultyWorker(faulty.Device) {
			s.fail("verdict-lost", "view %d lacks the faulty worker that the other history has found", s.latestView.Epoch)
		}
	})
}
