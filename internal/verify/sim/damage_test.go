package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// formMeshWithBlobOutputs forms a mesh of 6 devices with one shard, and returns the shard's group of 3.
func (s *simulation) formMeshWithBlobOutputs() []*device {
	s.tuning.ShardCount, s.groupSize = 1, 3
	s.executor = executorProfile{workerCount: 1, minRunTime: time.Second, maxRunTime: time.Second, blobOutputThreshold: 255, blobSize: 64 << 10}
	s.formMesh(6)
	return s.listGroupDevices(s.latestView.GetGroup(0))
}

// storeLostOutcome runs a new job outside the group, and returns once holder alone has stored its Done, the worker has crashed and the output is gone.
func (s *simulation) storeLostOutcome(holder *device, members []*device) (*trackedJob, *model.Job) {
	job := s.createJob()
	payload := s.createPayload(job, sharedProgram, 8)
	worker := s.drawProcess(func(p *process) bool { return !slices.Contains(members, p.device) })
	s.dropMessages(allSlots, s.selectDevices(holder).invert(), classAcceptDone)
	s.sendRequest(worker, job, payload, 0, func(model.Answer) {})
	if !s.runUntil(history.CommitTimeout, func() bool { return holder.readRecord(job.key).IsDone() }) {
		s.fail("no-progress", "%s has stored no Done for job %s", holder.name, job.id)
		return job, payload
	}
	s.crashDevice(worker.device)
	s.destroyBlob(holder.readRecord(job.key).Outcome.OutputRef)
	s.linkFaults = nil
	return job, payload
}

func TestSavedJobRunsAgainIfItsOnlyOutputIsDamaged(t *testing.T) {
	for _, test := range []struct {
		isWorkerInGroup, isTakenOver bool
		kind                         damage
	}{{false, false, corruptFile}, {true, false, corruptFile}, {true, true, corruptFile}, {false, false, unreadableFile}, {true, true, unreadableFile}} {
		runOnSeeds(t, func(s *simulation) {
			members := s.formMeshWithBlobOutputs()
			worker := s.drawProcess(func(p *process) bool { return slices.Contains(members, p.device) == test.isWorkerInGroup })
			s.onSend = func(sent sentMessage) {
				if sent.class == classAcceptDone {
					s.damageBlob(sent.sender, sent.record.Outcome.OutputRef.Digest, test.kind)
					s.onSend = nil
					if test.isTakenOver {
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

// startJobWithDamagedOutput saves a job in a group of 7, cuts the power once its worker and one other member have stored the Done, and damages every copy of the output.
func (s *simulation) startJobWithDamagedOutput(kind damage) (*trackedJob, *model.Outcome) {
	s.tuning.ShardCount = 1
	s.executor.workerCount, s.executor.minRunTime, s.executor.maxRunTime = 1, time.Second, time.Second
	s.executor.blobOutputThreshold, s.executor.blobSize = 255, 4<<20
	s.formMesh(20)
	members, job := s.listGroupDevices(s.latestView.GetGroup(0)), s.createJob()
	worker := members[0]
	s.dropMessages(allSlots, s.selectDevices(members[2:]...), classAcceptDone)
	answer := s.requestAnswer(worker.process, job, s.createPayload(job, sharedProgram, 8), 0)
	if answer.State != model.StateSaved || !s.runUntil(time.Minute, func() bool { return worker.readRecord(job.key).IsDone() }) {
		s.fail("no-progress", "job %s has state %d and no Done", job.id, answer.State)
		return job, &model.Outcome{}
	}
	s.runFor(50 * time.Millisecond)
	for _, d := range s.listDevices() {
		s.crashDevice(d)
	}
	outcome := worker.readRecord(job.key).Outcome
	for _, holder := range members[:2] {
		s.damageBlob(holder, outcome.OutputRef.Digest, kind)
	}
	s.linkFaults = nil
	s.startStoppedDevices()
	return job, outcome
}

// Catch-up copies the Done to the whole group, and nobody can tell that it was never confirmed.
func TestOutputDamagedInPowerLossIsComputedAgain(t *testing.T) {
	for _, kind := range []damage{corruptFile, unreadableFile} {
		for _, hasTwoArchitectures := range []bool{false, true} {
			runOnSeeds(t, func(s *simulation) {
				s.executor.hasTwoArchitectures = hasTwoArchitectures
				job, first := s.startJobWithDamagedOutput(kind)
				if !s.runUntil(history.CommitTimeout, func() bool { return s.hasCommittedCopy(job) }) {
					s.fail("no-progress", "job %s has not committed (%+v, hasTwoArchitectures %t)", job.id, kind, hasTwoArchitectures)
					return
				}
				reader := s.drawProcess(isReachable)
				answer := s.requestAnswer(reader, job, nil, 0)
				if answer.State != model.StateCommitted || !s.isOutputAvailable(reader.device, answer) || !hasTwoArchitectures && answer.Outcome.OutputRef != first.OutputRef {
					s.fail("lost-output", "a read has the answer %+v; expected the output %v", answer, first.OutputRef)
				}
				s.verifyProgress()
			})
		}
	}
}

func TestConfirmedOutcomeSurvivesTheLossOfEveryCopyOfItsOutput(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		members := s.formMeshWithBlobOutputs()
		s.dropMessages(allSlots, allSlots, classConfirmDone)
		worker, job := s.drawProcess(func(p *process) bool { return !slices.Contains(members, p.device) }), s.createJob()
		first := s.requestAnswer(worker, job, s.createPayload(job, sharedProgram, 8), time.Minute).Outcome
		s.destroyBlob(first.OutputRef)
		s.linkFaults = nil
		s.runFor(history.CommitTimeout)
		answer := s.requestAnswer(members[0].process, job, nil, 0)
		if answer.State != model.StateCommitted || answer.Outcome.ExecutionID != first.ExecutionID || !s.isOutputAvailable(members[0], answer) {
			s.fail("lost-output", "a read has the answer %+v; expected the first outcome with its output", answer)
		}
	})
}

func TestIrreproducibleOutputOnOneMemberIsReplaced(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		members := s.formMeshWithBlobOutputs()
		s.executor.hasTwoArchitectures = true
		job, _ := s.storeLostOutcome(members[0], members)
		architecture := int(members[0].readRecord(job.key).Outcome.OutputRef.Digest[31])
		for _, d := range s.listDevices() {
			if d.slot.index%2 == architecture {
				s.pauseWorkers(d, time.Hour)
			}
		}
		s.requireCommits("no worker of the same architecture", history.CommitTimeout, job)
	})
}

func TestStatusCountsLostOutputsUntilTheyAreComputedAgain(t *testing.T) {
	runOnSeedCount(t, 3, func(s *simulation) {
		members := s.formMeshWithBlobOutputs()
		s.storeLostOutcome(members[0], members)
		s.executor.failureProbability = 1
		s.restartDevice(members[0])
		requireCount := func(expected int) {
			if !s.runUntil(20*time.Second, func() bool { return members[0].process.core.GetStatus().LostOutputs == expected }) {
				s.fail("status", "LostOutputs is %d; expected %d", members[0].process.core.GetStatus().LostOutputs, expected)
			}
		}
		requireCount(1)
		s.finishScenario()
		requireCount(0)
	})
}

// No fetch of an output succeeds, although its file seems to be there.
func TestUnobtainableOutputDoesNotBlockItsShard(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.startJobWithDamagedOutput(damage{})
		s.blobOutageUntil = never
		s.awaitReadiness("the power loss", 30*time.Second)
		if answer := s.requestAnswer(s.drawProcess(isReachable), s.createJob(), nil, 0); answer.State != model.StateNotFound {
			s.fail("no-progress", "a read of an unused ID has the answer %+v; expected not found", answer)
		}
		s.stopFaults()
		s.verifyProgress()
	})
}

func TestNoDoneIsStoredWhileItsOutputExistsOnce(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		worker, job := s.formMeshWithBlobOutputs()[0], s.createJob()
		s.blobOutageUntil = s.now + 5*time.Second
		s.requestAnswer(worker.process, job, s.createPayload(job, sharedProgram, 8), 0)
		if s.runUntil(4*time.Second, func() bool { return worker.readRecord(job.key).IsDone() }) {
			s.fail("lost-output", "%s stores a Done whose output no other device has", worker.name)
		}
		s.requireCommits("the end of the outage", 10*time.Second, job)
	})
}

func TestLostPayloadExemptsOnlyWhatP1Does(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		members := s.formMeshWithBlobOutputs()
		job, payload := s.storeLostOutcome(members[0], members)
		program := payload.Spec.Program.Digest
		checkExemption := func(state string, expected Exemption) {
			if actual := s.findPayloadExemption(job); actual != expected {
				s.fail("no-progress", "the exemption is %q with %s; expected %q", actual, state, expected)
			}
		}
		checkExemption("a lost output and an intact input", "")
		for _, d := range members {
			delete(d.blobs, program)
		}
		s.damagedCopies[program] = []model.DeviceID{members[0].id}
		checkExemption("no program left after one of three members has failed", "")
		s.damagedCopies[program] = append(s.damagedCopies[program], members[1].id)
		checkExemption("no program left after two of three members have failed", exemptionInputLost)
	})
}
