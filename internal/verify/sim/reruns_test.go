package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// Six of seven workers reach the time limit of a job that the seventh has committed.
func TestResubmissionRestoresALostOutputThatMostWorkersAreTooSlowFor(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		const deviceCount = 16
		s.tuning.ShardCount, s.groupSize = 1, 5
		s.executor = executorProfile{workerCounts: make([]int, deviceCount), maxRunTime: time.Second, blobOutputThreshold: 255, blobSize: 1 << 20}
		for index := range deviceCount {
			if index%3 == 0 || index == 1 {
				s.executor.workerCounts[index] = 1
			}
		}
		s.formMesh(deviceCount)
		s.commitNewJob(clientWait)
		s.runFor(10 * time.Second)
		s.executor.kinds = []jobKind{kindNearTimeLimit}
		s.loseOutput(s.committedOutputs[0])
		s.verifyRecomputation()
	})
}

// The verification starts while the only other worker is an interpreter, whose stack the job overflows.
// The two fast workers that then return have another architecture, so the job must move to them.
func TestVerifiedJobMovesIfOnlyAnInterpreterHasItsArchitecture(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.executor = executorProfile{
			workerCount: 1, speeds: []uint32{model.ReferenceSpeed, model.ReferenceSpeed, speedInterpreter, model.ReferenceSpeed, 0, 0, 0},
			minRunTime: 40 * time.Millisecond, maxRunTime: 40 * time.Millisecond, kinds: []jobKind{kindDeepRecursion},
			hasTwoArchitectures: true, blobOutputThreshold: 255, blobSize: 1 << 16,
		}
		s.formMesh(7)
		stopped := []*device{s.slots[1].device, s.slots[3].device}
		s.crashDevices(stopped)
		s.runFor(10 * time.Second)
		s.schedule(2*time.Second, func() { s.startDevices(stopped) })
		if answer := s.runJobThrough(s.slots[0].device, verificationParameters, history.CommitTimeout); answer.State != model.StateCommitted {
			s.fail("no-progress", "the submission has state %d and cause %d; expected it to be committed", answer.State, answer.Cause)
		}
	})
}

// Three of 15 devices stop in turn, each shortly before the verification of its run would have ended.
func TestKnownBugSavedEndlessJobMissesItsDeadlineIfThreeWorkersStop(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		const maxStopCount = 3
		stopDelay := 2*model.ComputeCPUTimeLimit(model.MaxCPUTime, model.ReferenceSpeed) - 3*time.Second
		s.tuning.ShardCount = 1
		s.executor = executorProfile{workerCount: 1, kinds: []jobKind{kindEndlessLoop}}
		s.formMesh(15)
		stopCount := 0
		s.onExecution = func(p *process, _ *model.Job) {
			stopCount++
			if stopCount <= maxStopCount {
				s.schedule(stopDelay, func() { s.crashDevice(p.device) })
			}
		}
		if answer := s.runJobThrough(s.slots[0].device, verificationParameters, 0); answer.State != model.StateSaved {
			s.fail("set-up", "the submission has the answer %+v; expected it to be saved", answer)
		}
		job := s.jobs[len(s.jobs)-1]
		s.deadlines = nil // This test checks the deadline itself.
		s.exemptForever(job)
		var err error
		if !s.runUntil(history.CommitTimeout, func() bool { return s.hasCommittedCopy(job) }) {
			err = fmt.Errorf("the saved job has not committed after %v and %d executions", history.CommitTimeout, stopCount)
		}
		knownbug.Expect(t, err)
		if !s.runUntil(history.CommitTimeout, func() bool { return s.hasCommittedCopy(job) }) {
			s.fail("no-progress", "the saved job has not committed after %v", 2*history.CommitTimeout)
		}
	})
}
