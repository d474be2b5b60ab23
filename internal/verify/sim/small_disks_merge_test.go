package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// forkWithSmallDisks commits jobCount jobs on the losing side of a fork. It then replaces their holders by five small and two large disks.
// The large ones start largeDiskDelay after the small ones.
func (s *simulation) forkWithSmallDisks(jobCount int, largeDiskDelay time.Duration) (winners []*device, jobs []*trackedJob, refs []model.BlobRef) {
	s.tuning.ShardCount, s.groupSize, s.blobGracePeriod = 64, 3, 30*time.Second
	s.executor.blobOutputThreshold, s.executor.blobSize = 255, 512<<10
	s.formMesh(21)
	s.releaseAllHistories()
	losers, winners := s.listDevices()[:9], s.listDevices()[9:]
	founders, replaced := losers[:2], losers[2:]
	for _, d := range replaced {
		s.destroyDevice(d)
	}
	s.splitHistory(losers, winners, replaced...)
	s.runFor(time.Minute)
	jobs = s.submitJobsToSecondHistory(founders[0], jobCount, 8, clientWait, history.StatusCommitted)
	for _, job := range jobs {
		refs = append(refs, founders[0].readRecord(job.key).Outcome.OutputRef)
	}
	s.onlyContact = founders[0].address
	for index, d := range replaced {
		if index < 2 && largeDiskDelay > 0 {
			s.schedule(largeDiskDelay, func() { s.startNewDevice(d.slot).isForked = true })
			continue
		}
		joiner := s.startNewDevice(d.slot)
		joiner.isForked = true
		if index >= 2 {
			joiner.diskCapacity = 4 << 20
		}
	}
	s.runFor(2 * time.Minute)
	s.onlyContact = ""
	for _, d := range founders {
		s.destroyDevice(d)
		s.runFor(2 * time.Minute)
	}
	lacksOutput := func(d *device) bool {
		return d.diskCapacity > 0 && d.process.core.GetStatus().OutputsAwaitingSpace > 0
	}
	if !slices.ContainsFunc(s.listDevices(), lacksOutput) {
		s.fail("set-up", "no small disk has a record without its output")
	}
	return winners, jobs, refs
}

// commitCompetingJobs submits another input under the ID of each job through d.
func (s *simulation) commitCompetingJobs(d *device, jobs []*trackedJob) {
	const maxAttempts = 3 // Admission may refuse a part of the burst.
	var remaining []*model.Job
	for _, job := range jobs {
		remaining = append(remaining, s.createPayload(job, sharedProgram, 9))
	}
	for attempt := 0; len(remaining) > 0; attempt++ {
		if attempt == maxAttempts {
			s.fail("set-up", "%d competing jobs have not committed in %d attempts", len(remaining), maxAttempts)
			return
		}
		for _, payload := range remaining {
			s.submitToSecondHistory(d.process, payload, clientWait)
		}
		s.runFor(time.Minute)
		remaining = slices.DeleteFunc(remaining, func(payload *model.Job) bool {
			return slices.ContainsFunc(s.listDevices(), func(holder *device) bool {
				record := holder.readRecord(model.HashJobID(payload.ID))
				return record.GetStage() == model.StageCommitted && record.Spec == payload.Spec
			})
		})
	}
}

// awaitEndOfDisputes requires that after two minutes all devices are in one view, and have no disputed record.
func (s *simulation) awaitEndOfDisputes() {
	s.runFor(2 * time.Minute)
	for _, d := range s.listDevices() {
		status, count := d.process.core.GetStatus(), d.process.core.GetView().PresentCount
		if count != len(s.listDevices()) || status.HasDisputes || status.HasLostPayload {
			s.fail("no-progress", "%s has a view of %d members, HasDisputes %v and HasLostPayload %v", d.name, count, status.HasDisputes, status.HasLostPayload)
		}
	}
}

func TestMergeKeepsJobsWhoseOutputsAreOnlyOnLargeDisks(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 5, func(s *simulation) {
		_, jobs, refs := s.forkWithSmallDisks(40, 0)
		s.linkFaults = nil
		s.scheduleRepeatedly(120, time.Second/2, func() {
			for _, d := range s.listDevices() {
				if d.process != nil && d.process.core.GetStatus().HasLostPayload {
					s.fail("lost-job", "%s reports a lost payload, although every output has a copy", d.name)
				}
			}
		})
		s.runFor(2 * time.Minute)
		view := s.listDevices()[0].process.core.GetView()
		for index, job := range jobs {
			members := s.listGroupDevices(view.GetGroup(job.key.GetShard()))
			isMerged := func(d *device) bool {
				record := d.readRecord(job.key)
				return record.GetStage() == model.StageCommitted && fingerprintOutcome(record.Outcome) == s.fork.answers[index].Outcome
			}
			// No job commits while most members are full. Such a job must commit below.
			withSpace := slices.DeleteFunc(slices.Clone(members), func(d *device) bool { return !d.process.HasDiskSpace() })
			if !slices.ContainsFunc(members, isMerged) && 2*len(withSpace) > len(members) {
				s.fail("lost-job", "no member has committed job %s, and %d of %d have space", job.id, len(withSpace), len(members))
			}
		}
		s.requireMajorityOfCopies(refs)
		for _, d := range s.listDevices() {
			d.diskCapacity = 0
		}
		s.requireMergedJobs()
		s.awaitEndOfDisputes()
	})
}

func TestSupersededOutputsOfSmallDisksAreSaved(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 5, func(s *simulation) {
		winners, jobs, refs := s.forkWithSmallDisks(40, 0)
		s.commitCompetingJobs(winners[0], jobs)
		s.linkFaults = nil
		s.runFor(10 * time.Minute) // A small disk takes a few outputs in each blobGracePeriod.
		s.awaitEndOfDisputes()
		for index, ref := range refs {
			if !slices.Contains(s.fork.supersededOutputs, ref) {
				s.fail("lost-output", "no device has kept the superseded output of %s", jobs[index].id)
			}
		}
	})
}

// A member whose disk has filled up since it accepted a Done has lost the output, and misses the confirmation.
func TestFullMemberReplacesItsUncommittedRecord(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.executor.blobOutputThreshold, s.executor.blobSize = 255, 64<<10
		s.formMesh(3)
		submitter, full := s.listDevices()[0], s.listDevices()[2]
		full.process.executorPausedUntil = never
		s.dropMessages(allSlots, s.selectDevices(full), classConfirmDone|classSyncReply)
		job := s.createJob()
		answer := s.requestAnswer(submitter.process, job, s.createPayload(job, sharedProgram, 8), clientWait)
		s.runFor(100 * time.Millisecond)
		if record := full.readRecord(job.key); !record.HasBlobOutput() || record.IsCommitted {
			s.fail("set-up", "%s has no uncommitted Done with a blob output", full.name)
		}
		delete(full.blobs, answer.Outcome.OutputRef.Digest)
		full.diskFullUntil, s.linkFaults = never, nil
		s.runFor(time.Minute)
		if full.readRecord(job.key).GetStage() != model.StageCommitted {
			s.fail("no-progress", "%s still holds an uncommitted record of job %s", full.name, job.id)
		}
	})
}
