package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/history"
	"cepheid.example/ceres/internal/model"
)

// formMeshWithBlobOutputs forms a mesh of 6 devices with one shard, and returns the shard's group of 3.
func (s *simulation) formMeshWithBlobOutputs() []*device {
	s.tuning.ShardCount, s.groupSize = 1, 3
	s.executor = executorProfile{workerCount: 1, minRunTime: time.Second, maxRunTime: time.Second, blobOutputThreshold: 255, blobSize: 64 << 10}
	s.formMesh(6)
	return s.listGroupDevices(s.latestView.GetGroup(0))
}

// dropMessages drops the messages of classes from senders to receivers, until linkFaults is cleared.
func (s *simulation) dropMessages(senders, receivers slotFilter, classes messageClass) {
	s.addLinkFault(&linkFault{senders: senders, receivers: receivers, classes: classes, endTime: never})
}

// storeLostOutcome runs a new job on worker, and returns once that group member has deleted the damaged output of its Done.
func (s *simulation) storeLostOutcome(worker *device) (*trackedJob, *model.Job) {
	job := s.createJob()
	payload := s.createPayload(job, sharedProgram, 8)
	s.dropMessages(s.selectDevices(worker), allSlots, classAcceptDone)
	s.sendRequest(worker.process, job, payload, 0, func(model.Answer) {})
	if !s.runUntil(history.CommitTimeout, func() bool { return worker.readRecord(job.key).IsDone() }) {
		s.fail("no-progress", "%s has stored no Done for job %s", worker.name, job.id)
	}
	s.destroyBlob(worker.readRecord(job.key).Outcome.OutputRef)
	return job, payload
}

func TestSavedJobRunsAgainIfItsOnlyOutputIsDamaged(t *testing.T) {
	for _, test := range []struct{ isWorkerInGroup, isTakenOver bool }{{false, false}, {true, false}, {true, true}} {
		runOnSeeds(t, func(s *simulation) {
			members := s.formMeshWithBlobOutputs()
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

// Each Prepare restarts the takeover timers of the other members, whose leases may be longer.
func TestMemberWithLostOutputStartsNoBallot(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		members := s.formMeshWithBlobOutputs()
		s.dropMessages(s.selectDevices(members[1:]...), allSlots, classPrepare)
		job, _ := s.storeLostOutcome(members[0])
		s.runFor(20 * time.Second)
		s.onSend = func(sent sentMessage) {
			if sent.class == classPrepare && sent.sender == members[0] {
				s.fail("no-progress", "%s starts a ballot for job %s, whose output it has lost", sent.sender.name, job.id)
			}
		}
		s.runFor(20 * time.Second)
		s.stopFaults()
		s.verifyProgress()
	})
}

func TestMemberWithLostOutputVotesForHigherRecord(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		members := s.formMeshWithBlobOutputs()
		damaged, holder, silent := members[0], members[1], members[2]
		s.dropMessages(s.selectDevices(damaged), allSlots, classAccept)
		job, payload := s.storeLostOutcome(damaged)
		s.dropMessages(s.selectDevices(damaged), allSlots, classPrepare)
		s.runFor(history.CommitTimeout)

		// A second submitter stores Saved under a higher ballot on one member, and crashes.
		submitter := s.drawProcess(func(p *process) bool { return !slices.Contains(members, p.device) })
		s.dropMessages(allSlots, s.selectDevices(damaged, silent), classAccept)
		s.sendRequest(submitter, job, payload, 0, func(model.Answer) {})
		if !s.runUntil(history.CommitTimeout, func() bool { return holder.readRecord(job.key).Supersedes(damaged.readRecord(job.key)) }) {
			s.fail("no-progress", "%s has stored no higher record of job %s", holder.name, job.id)
		}
		s.crashDevice(submitter.device)

		s.linkFaults = nil
		s.dropMessages(s.selectDevices(silent), allSlots, classPrepare|classPromise)
		if s.isPayloadLost(job) || !s.runUntil(history.CommitTimeout, func() bool { return s.hasCommittedCopy(job) }) {
			s.fail("no-progress", "job %s has not committed; isPayloadLost is %t", job.id, s.isPayloadLost(job))
		}
	})
}

func TestLostPayloadExcusesOnlyUnrecoverableJob(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		members := s.formMeshWithBlobOutputs()
		s.dropMessages(s.selectDevices(members[1:]...), allSlots, classPrepare)
		job, payload := s.storeLostOutcome(members[0])
		checkExcuse := func(state string, expected bool) {
			if actual := s.isPayloadLost(job); actual != expected {
				s.fail("no-progress", "isPayloadLost is %t with %s; expected %t", actual, state, expected)
			}
		}
		checkExcuse("a lost output on one member and Saved on two", false)
		s.damageCounts[payload.Spec.Program.Digest]++
		members[1].damagedBlobs[payload.Spec.Program.Digest], members[2].damagedBlobs[payload.Spec.Program.Digest] = true, true
		checkExcuse("an intact program only on the member with the Done", false)
		members[0].damagedBlobs[payload.Spec.Program.Digest] = true
		checkExcuse("no intact program or output", true)
	})
}
