package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

func (s *simulation) destroyBlob(ref model.BlobRef) {
	for _, d := range s.listDevices() {
		s.damagedCopies[ref.Digest] = append(s.damagedCopies[ref.Digest], d.id)
		delete(d.blobs, ref.Digest)
		if p := d.process; p != nil {
			p.scheduleCallback(0, p.core.RestoreBlobs)
		}
	}
}

// replaceGroup replaces the members of shard 0 one by one, each once all devices are voters.
func (s *simulation) replaceGroup() {
	for _, d := range s.listGroupDevices(s.latestView.GetGroup(0)) {
		s.startNewDevice(d.slot)
		s.awaitReadiness("a replacement", history.CommitTimeout)
	}
	// The last view may be decided, and not yet installed on the device that it admits.
	s.runUntil(history.CommitTimeout, func() bool {
		return !slices.ContainsFunc(s.listReachableProcesses(), func(p *process) bool { return !p.core.GetStatus().IsMember })
	})
}

func TestShardTakesJobsWhileItsOutputsAreCopied(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.commitJobsWithOutputs(7, 60)
		// Two new members now need 63 s each of the last holder's uplink.
		for _, d := range s.listGroupDevices(s.latestView.GetGroup(0))[:2] {
			s.destroyDevice(d)
		}
		s.executor.blobOutputThreshold = 0
		s.runFor(10 * time.Second)
		s.commitNewJob(5 * time.Second)
		s.runFor(3 * time.Minute)
		if index := slices.IndexFunc(s.jobs, func(job *trackedJob) bool { return !s.isReplicated(job) }); index >= 0 {
			s.fail("no-progress", "job %d is missing on a member of its group", index)
		}
	})
}

func TestLostOutputAffectsOnlyItsJob(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.executor.blobOutputThreshold, s.executor.blobSize = 255, 64<<10
		s.formMesh(6)
		job, outcome := s.commitNewJob(history.CommitTimeout)
		s.runFor(time.Second)
		s.destroyBlob(outcome.OutputRef)
		s.replaceGroup()
		s.commitNewJob(5 * time.Second)
		answer := s.requestAnswer(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, 8), time.Second)
		if answer.State != model.StateCommitted || answer.Outcome.ExecutionID != outcome.ExecutionID {
			s.fail("lost-job", "another submission of %s has the answer %+v; expected the first outcome", job.id, answer)
		}
	})
}

func TestJobWithLostInputReportsItUntilItIsSubmittedAgain(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.formMesh(6)
		job := s.createJob()
		payload := s.createPayload(job, sharedProgram, 64<<10)
		for _, d := range s.listDevices() {
			d.process.executorPausedUntil = never // No run finishes before the power cut.
		}
		if answer := s.requestAnswer(s.drawProcess(isReachable), job, payload, 0); answer.State != model.StateSaved {
			s.fail("no-progress", "the submission has the answer %+v; expected it to be saved", answer)
		}
		for _, d := range s.listDevices() {
			s.crashDevice(d)
		}
		s.destroyBlob(payload.Spec.Input)
		s.startStoppedDevices()
		s.awaitReadiness("the restart", history.CommitTimeout)
		s.replaceGroup()
		s.commitNewJob(5 * time.Second)
		s.runFor(10 * time.Minute)
		if answer := s.requestAnswer(s.drawProcess(isReachable), job, nil, 0); answer.Cause != model.CausePayloadLost {
			s.fail("no-progress", "a read has the answer %+v; expected CausePayloadLost", answer)
		}
		if answer := s.requestAnswer(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, 8), 0); answer.State == model.StateSaved && answer.Spec != payload.Spec || answer.State == model.StateCommitted {
			s.fail("lost-job", "a submission with another input has the answer %+v", answer)
		}
		if answer := s.requestAnswer(s.drawProcess(isReachable), job, payload, 20*time.Second); answer.State != model.StateCommitted || answer.Spec != payload.Spec {
			s.fail("no-progress", "the repeated submission has the answer %+v; expected it to commit", answer)
		}
	})
}

func TestFullGroupRefusesWithinASecond(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 5
		s.formMesh(12)
		full := s.listGroupDevices(s.latestView.GetGroup(0))[:3]
		for _, d := range full {
			d.diskFullUntil = s.now + time.Hour
		}
		for index, d := range removeDevices(s.listDevices(), full...) {
			p, job, startTime := d.process, s.createJob(), s.now
			p.scheduleCallback(0, func() { p.core.SetAcceptingJobs(index%2 == 0) }) // The others dispatch the job.
			answer := s.requestAnswer(p, job, s.createPayload(job, sharedProgram, 8), time.Minute)
			if answer.Cause != model.CauseGroupFull || len(answer.AwaitedDevices) != len(full) || s.now-startTime > time.Second {
				s.fail("no-progress", "%s answered %+v after %v; expected CauseGroupFull with %d devices", d.name, answer, s.now-startTime, len(full))
			}
		}
		full[0].diskFullUntil = 0
		if answer := s.requestAnswer(full[0].process, s.jobs[0], s.createPayload(s.jobs[0], sharedProgram, 8), time.Second); answer.State != model.StateCommitted {
			s.fail("no-progress", "with a majority that has space, the answer is %+v", answer)
		}
	})
}

// commitJobsWithOutputs commits jobCount jobs with outputs of 512 KiB, in one shard with a group of three, on 4 Mbit/s links.
func (s *simulation) commitJobsWithOutputs(deviceCount, jobCount int) {
	s.tuning.ShardCount, s.groupSize, s.link.bitsPerSecond = 1, 3, 4e6
	s.executor.blobOutputThreshold, s.executor.blobSize = 255, 512<<10
	s.formMesh(deviceCount)
	for range jobCount {
		s.commitNewJob(history.CommitTimeout)
	}
	s.runFor(10 * time.Second)
}

func TestWriteOvertakesQueuedRestores(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.commitJobsWithOutputs(7, 60)
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		for _, d := range group[:2] {
			s.destroyDevice(d)
		}
		s.runFor(10 * time.Second)
		// The last holder has six restores of 1 s queued, and a majority needs the new output from it.
		job := s.createJob()
		if answer := s.requestAnswer(group[2].process, job, s.createPayload(job, sharedProgram, 8), 5*time.Second); answer.State != model.StateCommitted {
			s.fail("no-progress", "job %s has state %d after 5 s; expected it to be committed", job.id, answer.State)
		}
	})
}

func TestKeptShardSuppliesOutputToChangedGroup(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.commitJobsWithOutputs(3, 1)
		job, founders := s.jobs[0], s.listDevices()
		ref := founders[0].readRecord(job.key).Outcome.OutputRef
		listGroup := func() []*device { return s.listGroupDevices(s.latestView.GetGroup(0)) }
		for len(removeDevices(slices.Clone(founders), listGroup()...)) == 0 && s.failure == nil {
			s.startNewDevice(s.addSlot())
			s.runFor(5 * time.Second)
		}
		s.runFor(30 * time.Second) // The handover completes.
		for _, d := range listGroup() {
			delete(d.blobs, ref.Digest)
			d.process.scheduleCallback(0, d.process.core.RestoreBlobs)
		}
		// Only a founder outside the group has the output now. A restart starts an interval that it stays out of.
		s.restartDevice(listGroup()[0])
		s.runFor(30 * time.Second)
		for _, d := range listGroup() {
			if !d.hasBlob(ref) {
				s.fail("no-progress", "%s lacks the output of %s 30 s after the group changed", d.name, job.id)
			}
		}
	})
}
