package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// These tests show that a check fails where a promise is broken, and applies the right exemption where it is not.

// saveStalledJob forms a mesh with one group of 5, and saves a job whose outcome reaches no member. The checks do not know of that fault.
func (s *simulation) saveStalledJob(deviceCount int) (group, others []*device) {
	s.tuning.ShardCount, s.groupSize = 1, 5
	s.formMesh(deviceCount)
	s.executor.minRunTime, s.executor.maxRunTime = time.Second, time.Second
	s.linkFaults = append(s.linkFaults, &linkFault{senders: allSlots, receivers: allSlots, classes: classAcceptDone})
	job := s.createJob()
	if answer := s.requestAnswer(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, 8), 0); answer.State != model.StateSaved {
		s.fail("set-up", "the submission has the answer %+v; expected it to be saved", answer)
	}
	group = s.listGroupDevices(s.latestView.GetGroup(0))
	return group, removeDevices(s.listDevices(), group...)
}

func TestDeadlineRunsDuringFaultsWhileAMajorityIsStable(t *testing.T) {
	const deviceCount, duration = 11, 2 * history.CommitTimeout
	for restartedCount, isFailureExpected := range map[int]bool{5: true, 6: false} {
		result := (&Scenario{run: func(s *simulation) {
			_, others := s.saveStalledJob(deviceCount)
			for index := range int(duration / (4 * time.Second)) {
				s.runFor(4 * time.Second)
				s.restartDevice(others[index%restartedCount])
			}
			s.linkFaults = nil
			s.verifyProgress()
		}}).simulate(Options{Seed: 1})
		if hasFailed := result.Failure != nil; hasFailed != isFailureExpected || hasFailed && result.Failure.Kind != "no-progress" {
			t.Errorf("%d of %d devices keep restarting: failure is %v; expected no-progress: %t", restartedCount, deviceCount, result.Failure, isFailureExpected)
		}
	}
}

func TestShardIsExemptOnlyAsFarAsItsGroupHasFailed(t *testing.T) {
	for destroyedCount, expected := range map[int]Exemption{1: "", 2: exemptionBareGroupMajority, 3: exemptionShardBlocked} {
		requireNoFailure(t, func(s *simulation) {
			group, _ := s.saveStalledJob(20)
			epoch := s.latestView.Epoch
			for index, d := range group {
				s.restartDevice(d)
				if index < destroyedCount {
					s.destroyDevice(d)
				}
			}
			if actual := s.getReachableRegion().findEpochExemption(0, epoch); actual != expected {
				t.Errorf("%d of 5 members destroyed: exemption is %q; expected %q", destroyedCount, actual, expected)
			}
			s.linkFaults = nil
			s.verifyProgress()
			s.verifyRecovery()
		})
	}
}

func TestLostWriteIsExemptOnlyIfHalfOfItsGroupHasFailed(t *testing.T) {
	for destroyedCount, isFailureExpected := range map[int]bool{2: true, 3: false} {
		result := (&Scenario{run: func(s *simulation) {
			group, _ := s.saveStalledJob(12)
			for index, d := range group {
				// The survivors lose the record without a fault that the simulator knows of, as by a wrong drop.
				s.crashDevice(d)
				d.image = newImage()
				if index < destroyedCount {
					s.destroyDevice(d)
				}
			}
			s.checkDisks()
			s.exemptForever(s.jobs[0])
		}}).simulate(Options{Seed: 1})
		if hasFailed := result.Failure != nil; hasFailed != isFailureExpected || hasFailed && result.Failure.Kind != "lost-write" ||
			result.AppliedExemptions[exemptionGroupFailed] == hasFailed {
			t.Errorf("%d of 5 members destroyed: failure is %v, exemptions are %v; expected lost-write: %t", destroyedCount, result.Failure, result.AppliedExemptions, isFailureExpected)
		}
	}
}

// Twenty devices stop one after another, and some of the first start again.
func TestLostQuorumIsClassifiedByTheField(t *testing.T) {
	for _, test := range []struct {
		stoppedCount, startedCount int
		expected                   Exemption
	}{{9, 0, ""}, {11, 0, exemptionNoFieldMajority}, {20, 10, exemptionNoMajority}, {20, 12, exemptionDecidersStopped}, {20, 14, ""}} {
		requireNoFailure(t, func(s *simulation) {
			s.tuning.ShardCount = 1
			s.formMesh(20)
			for _, d := range s.listDevices()[:test.stoppedCount] {
				s.crashDevice(d)
				s.runFor(10 * time.Second)
			}
			s.startDevices(s.listDevices()[:test.startedCount])
			s.runFor(30 * time.Second)
			if actual := s.getReachableRegion().findMeshExemption(); actual != test.expected {
				t.Errorf("%d stopped and %d started: exemption is %q; expected %q", test.stoppedCount, test.startedCount, actual, test.expected)
			}
		})
	}
}

// The operator's pause ends while `ceres leave` waits for a view, which no quorum decides.
func TestWorkersResumeAfterAFailedPermanentLeave(t *testing.T) {
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(3)
		devices := s.listDevices()
		for _, d := range devices[1:] {
			s.pauseWorkers(d, time.Hour)
		}
		s.pauseWorkers(devices[0], time.Second)
		s.leavePermanently(devices[0])
		s.startPartition(s.selectDevices(devices[0]), false, 30*time.Second)
		s.runFor(time.Minute)
		s.commitNewJob(clientWait)
	})
}
