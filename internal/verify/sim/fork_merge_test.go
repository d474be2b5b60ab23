package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// recoverSurvivors switches off 12 of 20 devices behind a cut, and lets the other 8 abandon them.
func (s *simulation) recoverSurvivors() (survivors, lost []*device) {
	const deviceCount, survivorCount = 20, 8
	s.tuning.ShardCount = 4
	s.executor.blobOutputThreshold, s.executor.blobSize = 64, 64<<10
	s.formMesh(deviceCount)
	for range 10 {
		s.commitNewJob(clientWait)
	}
	s.syncDisks()
	survivors, lost = s.listDevices()[:survivorCount], s.listDevices()[survivorCount:]
	s.crashDevices(lost)
	s.startFork(s.selectDevices(survivors...))
	s.abandonDevices(survivors[0], lost)
	s.runFor(30 * time.Second)
	return survivors, lost
}

// The lost devices are found later, start out of range, and get no request.
func TestAbandonedMajorityGainsTheJobsAndRevocationsOfTheSurvivors(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 5, func(s *simulation) {
		survivors, lost := s.recoverSurvivors()
		revoked := survivors[len(survivors)-1]
		s.applyAmendment(survivors[0], membership.Amendment{Revoked: []model.DeviceID{revoked.id}})
		revoked.isRevoked = true
		s.runFor(30 * time.Second)
		s.submitJobsToSecondHistory(survivors[0], 50, 8, clientWait, history.StatusCommitted)

		s.startDevices(lost)
		s.runFor(15 * time.Second)
		s.healFork()
		s.requireWinners(lost)
		s.requireExcluded(revoked)
	})
}

func (s *simulation) requireExcluded(revoked *device) {
	if slices.ContainsFunc(s.latestView.Members, func(member *model.Member) bool { return member.Key == revoked.key }) || !s.latestView.Policy.IsRevoked(revoked.id) {
		s.fail("revocation-lost", "view %d lists the key of %s, or has not revoked it", s.latestView.Epoch, revoked.name)
	}
}

// Each side revokes one of its own devices. The smaller one also replaces the invite, and has saved jobs that cannot finish before the sides meet.
func TestLargerHistoryGainsTheJobsAndExclusionsOfTheSmaller(t *testing.T) {
	t.Parallel()
	const inviteGeneration = 2
	runOnSeedCount(t, 5, func(s *simulation) {
		survivors, lost := s.recoverSurvivors()
		s.startDevices(lost)
		s.runFor(30 * time.Second)
		for _, side := range [][]*device{survivors, lost} {
			side[1].isRevoked = true
			s.applyAmendment(side[0], membership.Amendment{Revoked: []model.DeviceID{side[1].id}})
		}
		s.applyAmendment(survivors[0], membership.Amendment{InviteGeneration: inviteGeneration})
		s.applyAmendment(lost[0], membership.Amendment{TrustsRestarted: true})
		s.runFor(30 * time.Second)
		jobs := s.submitJobsToSecondHistory(survivors[0], 30, 8, clientWait, history.StatusCommitted)
		for _, d := range survivors {
			d.process.executorPausedUntil = s.now + time.Hour
		}
		saved := s.submitJobsToSecondHistory(survivors[0], 3, model.MaxInlineSize+1, 0, history.StatusSaved)
		var contestedIDs []string
		for _, job := range []*trackedJob{jobs[0], jobs[1], saved[0]} {
			s.fork.contestedIDs[job.id] = true
			if s.requestAnswer(lost[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait).State == model.StateCommitted {
				contestedIDs = append(contestedIDs, job.id)
			}
		}
		s.runFor(3 * time.Second)

		s.healFork()
		s.requireWinners(removeDevices(slices.Clone(lost), lost[1]))
		s.requireExcluded(survivors[1])
		s.requireExcluded(lost[1])
		if policy := &s.latestView.Policy; policy.InviteGeneration != inviteGeneration ||
			!slices.Contains(policy.RetainedKeys, survivors[0].key) || !slices.Contains(policy.RetainedKeys, lost[0].key) {
			s.fail("invite-lost", "the policy has invite generation %d and %d retained keys; expected %d, with the keys of both sides", policy.InviteGeneration, len(policy.RetainedKeys), inviteGeneration)
		}
		var listedIDs []string
		for _, record := range s.fork.superseded {
			listedIDs = append(listedIDs, record.ID)
		}
		slices.Sort(listedIDs)
		slices.Sort(contestedIDs)
		listedIDs = slices.Compact(listedIDs)
		if !slices.Equal(listedIDs, contestedIDs) {
			s.fail("unreported-conflict", "the devices list jobs %q as superseded; expected %q", listedIDs, contestedIDs)
		}
	})
}

// The mesh shrinks from 20 devices to 8. The other 12 start out of range from backups that the driver does not detect, and get no request.
func TestRestoredDevicesDoNotReplaceTheRunningMesh(t *testing.T) {
	t.Parallel()
	const deviceCount, restoredCount = 20, 12
	runOnSeedCount(t, 5, func(s *simulation) {
		s.tuning.ShardCount = 4
		s.formMesh(deviceCount)
		restored, running := s.listDevices()[:restoredCount], s.listDevices()[restoredCount:]
		for _, d := range restored {
			s.backUpDevice(d)
		}
		for _, d := range restored {
			s.leavePermanently(d)
			s.runFor(2 * time.Minute)
		}
		s.commitNewJob(clientWait)
		s.startFork(s.selectDevices(restored...))
		for _, d := range restored {
			s.rollBackDevice(d)
		}
		s.runFor(15 * time.Second)
		s.healFork()
		s.requireWinners(running)
	})
}

// The originals commit jobs in the very epoch of the images, and nothing after the views have diverged.
func TestImagesWithWritesDoNotReplaceAnIdleRunningMesh(t *testing.T) {
	t.Parallel()
	const deviceCount = 5
	for _, hasLaterView := range []bool{true, false} {
		runOnSeedCount(t, 5, func(s *simulation) {
			s.tuning.ShardCount = 2
			s.executor.blobOutputThreshold, s.executor.blobSize = 64, 64<<10
			s.link = linkProfile{roundTripTime: 2 * time.Millisecond} // No write marks a member, which would end the epoch.
			s.formMesh(deviceCount)
			s.runFor(30 * time.Second)
			imageEpoch := s.latestView.Epoch
			originals := s.listDevices()
			for _, d := range originals {
				s.backUpDevice(d)
			}
			for range 20 {
				s.commitNewJob(clientWait)
			}
			s.syncDisks()
			if hasLaterView {
				s.restartDevice(originals[0])
			}
			s.runFor(10 * time.Second)
			s.startFork(s.selectDevices(originals...).invert())
			for _, d := range originals {
				s.cloneImage(d, d.backup)
			}
			s.runFor(30 * time.Second)
			images := s.listDevices()[deviceCount:]
			s.submitJobsToSecondHistory(images[0], 1, 8, clientWait, history.StatusCommitted)
			if s.latestView.Epoch > imageEpoch != hasLaterView {
				s.fail("set-up", "the originals have view %d, and the images were made in view %d", s.latestView.Epoch, imageEpoch)
			}
			s.healFork()
			s.requireWinners(originals)
		})
	}
}

// The whole group of a shard is on the side that loses, so the other history waits for device IDs that no longer exist.
func TestShardThatOnlyTheLosingSideHeldNeedsNoRecovery(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 4
		s.executor.blobOutputThreshold, s.executor.blobSize = 64, 64<<10
		s.formMesh(20)
		for range 20 {
			s.commitNewJob(clientWait)
		}
		remnant := s.listGroupDevices(s.latestView.GetGroup(0))
		others := removeDevices(s.listDevices(), remnant...)
		for range drawChoice(s.random, 0, 3, forgottenViewCount) {
			s.restartDevice(others[0])
			s.runFor(5 * time.Second)
		}
		s.startFork(s.selectDevices(remnant...))
		s.abandonDevices(remnant[0], others)
		s.runFor(30 * time.Second)
		s.submitJobsToSecondHistory(remnant[0], 20, 8, clientWait, history.StatusCommitted)
		for range 20 {
			job := s.createJob()
			s.requestAnswer(others[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
		}
		s.runFor(3 * time.Second)
		if s.countBlockedShards() == 0 {
			s.fail("set-up", "no shard is blocked in the first history")
		}

		s.healFork()
		s.hasRecovered = true // No blocked shard is exempt.
		s.requireWinners(others)
	})
}

// The remnant gives up a shard whose group is switched off. The other history must go on waiting for that group.
func TestRecoveryOfTheLosingSideGivesUpNothingInTheOther(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 5, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 4, 3
		s.formMesh(20)
		s.runFor(30 * time.Second)
		job, _ := s.commitNewJob(clientWait)
		group := s.listGroupDevices(s.latestView.GetGroup(job.key.GetShard()))
		running := removeDevices(s.listDevices(), group...)
		remnant, others := running[:3], running[3:]
		for range 3 {
			s.restartDevice(others[0])
			s.runFor(5 * time.Second)
		}
		s.crashDevices(group)
		s.startFork(s.selectDevices(remnant...))
		s.abandonDevices(remnant[0], slices.Concat(group, others))
		s.runFor(time.Minute)
		s.healFork()
		s.runFor(time.Minute)
		if answer := s.requestAnswer(others[0].process, job, nil, 0); s.hasSecondHistory() || answer.Cause != model.CauseShardBlocked {
			s.fail("false-coverage", "job %s has state %d and cause %d; expected one history with a blocked shard", job.id, answer.State, answer.Cause)
		}
		s.startStoppedDevices()
		s.verifyProgress()
	})
}

// The remnant holds only the saved record of a job that the others commit, so its recovery must run the job again.
func TestJobThatBothHistoriesCommitIsListedAsAConflict(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 5, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(5)
		s.runFor(10 * time.Second)
		remnant, others, job := s.listDevices()[0], s.listDevices()[1:], s.createJob()
		for _, d := range s.listDevices() {
			d.process.executorPausedUntil = s.now + 10*time.Second
		}
		payload := s.createPayload(job, sharedProgram, 8)
		s.requestAnswer(others[0].process, job, payload, 0)
		s.runFor(time.Second)
		s.startFork(s.selectDevices(remnant))
		s.runFor(time.Minute)
		first := s.requestAnswer(others[0].process, job, nil, clientWait)
		s.abandonDevices(remnant, others)
		s.runFor(time.Minute)
		s.submitToSecondHistory(remnant.process, payload, 0)
		s.runFor(time.Second)
		second := s.fork.answers[0]
		if first.State != model.StateCommitted || second.Status != history.StatusCommitted || second.Outcome == fingerprintOutcome(first.Outcome) {
			s.fail("set-up", "the histories have not reported two outcomes of job %s", job.id)
		}
		s.healFork()
		s.requireWinners(others)
		if listed := s.fork.superseded; len(listed) != 1 || fingerprintOutcome(listed[0].Outcome) != second.Outcome {
			s.fail("unreported-conflict", "%d records are listed as superseded; expected only the remnant's outcome", len(listed))
		}
	})
}

// A lone device holds a job as saved, abandons the others, runs the job again, and outranks them with a new job.
func TestResultFromBeforeAForkSurvivesASecondRun(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.FirstRunSaveDelay = s.tuning.SaveDelay // The set-up needs a Saved record within a second.
		s.tuning.ShardCount = 1
		s.formMesh(5)
		s.runFor(10 * time.Second)
		devices := s.listDevices()
		lone, others := devices[0], devices[1:]
		lone.process.scheduleCallback(0, func() { lone.process.core.SetAcceptingJobs(false) })
		s.runFor(5 * time.Second)
		for _, d := range others {
			d.process.executorPausedUntil = s.now + time.Second
		}
		job := s.createJob()
		s.requestAnswer(others[0].process, job, s.createPayload(job, sharedProgram, 8), 0)
		s.runUntil(time.Second/2, func() bool { return lone.readRecord(job.key) != nil })
		s.startFork(s.selectDevices(lone))
		first := s.requestAnswer(others[0].process, job, nil, clientWait)
		if record := lone.readRecord(job.key); first.State != model.StateCommitted || record == nil || record.IsDone() {
			s.fail("set-up", "the job has state %d, and %s holds %v; expected a commit and a Saved", first.State, lone.name, record)
		}
		s.syncDisks()
		s.abandonDevices(lone, others)
		lone.process.scheduleCallback(0, func() { lone.process.core.SetAcceptingJobs(true) })
		s.runFor(30 * time.Second)
		s.submitJobsToSecondHistory(lone, 1, 8, clientWait, history.StatusCommitted)

		s.healFork()
		s.requireWinners(others)
		if actual := others[0].readRecord(job.key).Outcome; fingerprintOutcome(actual) != fingerprintOutcome(first.Outcome) {
			s.fail("second-outcome", "the merged mesh has the result %v; expected %v", actual, first.Outcome)
		}
		if !slices.ContainsFunc(s.fork.superseded, func(record *model.Record) bool {
			return record.IsDone() && record.ID == job.id && record.Outcome.ExecutionID != first.Outcome.ExecutionID
		}) {
			s.fail("unreported-conflict", "no device lists the second execution of job %s", job.id)
		}
	})
}

// The losing side holds a job whose input no device has. It cannot commit, so it must not keep that side merging.
func TestMergeEndsDespiteAJobWithALostPayload(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 5, func(s *simulation) {
		survivors, lost := s.recoverSurvivors()
		s.startDevices(lost)
		s.runFor(30 * time.Second)
		s.applyAmendment(lost[0], membership.Amendment{TrustsRestarted: true})
		s.runFor(30 * time.Second)
		other := s.createJob()
		s.requestAnswer(lost[0].process, other, s.createPayload(other, sharedProgram, 8), clientWait)
		for _, d := range survivors {
			d.process.executorPausedUntil = never
		}
		jobs := s.submitJobsToSecondHistory(survivors[0], 2, model.MaxInlineSize+1, 0, history.StatusSaved)
		s.runFor(time.Second)
		var damaged *model.Record
		for _, d := range survivors {
			damaged = cmp.Or(damaged, d.readRecord(jobs[0].key))
		}
		s.destroyBlob(damaged.Spec.Input)
		s.fork.answers = slices.DeleteFunc(s.fork.answers, func(answer history.Operation) bool { return answer.JobID == damaged.ID })

		s.healFork()
		s.requireWinners(lost)
		for _, d := range s.listReachableDevices() {
			if d.process.core.GetStatus().HasDisputes {
				s.fail("no-progress", "%s still reports that it is merging", d.name)
			}
		}
		hasLostPayload := func(d *device) bool { return d.process.core.GetStatus().HasLostPayload }
		if !s.isDisputed(damaged.ID) || !slices.ContainsFunc(s.listReachableDevices(), hasLostPayload) {
			s.fail("lost-job", "no device keeps and reports the record of job %s", damaged.ID)
		}
	})
}
