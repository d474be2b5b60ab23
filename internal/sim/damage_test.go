package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/history"
	"cepheid.example/ceres/internal/model"
)

func TestSavedJobRunsAgainIfItsOnlyOutputIsDamaged(t *testing.T) {
	for _, test := range []struct{ isWorkerInGroup, isTakenOver bool }{{false, false}, {true, false}, {true, true}} {
		runOnSeeds(t, func(s *simulation) {
			s.tuning.ShardCount, s.groupSize = 1, 3
			s.executor = executorProfile{workerCount: 1, minRunTime: time.Second, maxRunTime: time.Second, blobOutputThreshold: 255, blobSize: 64 << 10}
			s.formMesh(6)
			members := s.listGroupDevices(s.latestView.GetGroup(0))
			worker := s.drawProcess(func(p *process) bool { return slices.Contains(members, p.device) == test.isWorkerInGroup })
			s.onSend = func(sent sentMessage) {
				if sent.class == classAcceptDone {
					s.damageBlob(sent.sender, sent.record.Outcome.OutputRef.Digest)
					s.onSend = nil
					if test.isTakenOver {
						// Another member then learns the outcome from the worker's promise, before anyone has opened the file.
						endTime, silenced := s.now+5*time.Second, s.selectDevices(sent.sender)
						s.addLinkFault(&linkFault{senders: silenced, receivers: allSlots, classes: classAccept | classPrepare, endTime: endTime})
						s.schedule(10*time.Millisecond, func() { s.restartDevice(sent.sender) })
					}
				}
			}
			job := s.createJob()
			answer := s.requestAnswer(worker, job, s.createPayload(job, sharedProgram, 8), 0)
			if answer.State != model.StateSaved || !s.runUntil(history.CommitTimeout, func() bool { return s.hasCommittedCopy(job) }) {
				s.fail("no-progress", "job %s with state %d has not committed (%+v)", job.id, answer.State, test)
			}
			if s.history.ExecutionCount != 2 {
				s.fail("no-progress", "job %s ran %d times; expected 2", job.id, s.history.ExecutionCount)
			}
			s.verifyProgress()
		})
	}
}
