package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

// growWithLowDisks commits jobs on founderCount devices, and adds joiners that accept new jobs but have no space to copy a shard.
func (s *simulation) growWithLowDisks(founderCount, joinerCount int) (founders, joiners []*device) {
	return s.growGroupsWithLowDisks(7, founderCount, joinerCount)
}

func (s *simulation) growGroupsWithLowDisks(groupSize, founderCount, joinerCount int) (founders, joiners []*device) {
	const capacity = 64 << 20
	s.tuning.ShardCount, s.groupSize = 32, groupSize
	s.formMesh(founderCount)
	for range 160 {
		s.commitNewJob(clientWait)
	}
	s.runFor(10 * time.Second)
	founders = s.listDevices()
	for range joinerCount {
		d := s.startNewDevice(s.addSlot())
		d.diskCapacity = capacity
		d.process.size += capacity * 7 / 10 // 1.2 reserves stay free.
	}
	s.runFor(time.Minute)
	if s.latestView.PresentCount != founderCount+joinerCount {
		s.fail("set-up", "the view has %d members; expected %d", s.latestView.PresentCount, founderCount+joinerCount)
	}
	return founders, removeDevices(s.listDevices(), founders...)
}

func (s *simulation) restartAllDevices() {
	s.crashDevices(s.listDevices())
	s.startDevices(s.listDevices())
	s.runFor(time.Minute)
}

func (s *simulation) requireCompleteListing(reader *process, prefix string) (jobCount int) {
	s.callCore(reader, func(done func()) {
		reader.core.ListPage(model.ListFilter{Prefix: prefix}, model.JobKey{}, 1<<30, func(page model.ListPage) {
			if page.Cause != model.CauseNone || len(page.Failures) > 0 {
				s.fail("no-progress", "the listing of prefix %q has cause %d and failures %v; expected none", prefix, page.Cause, page.Failures)
			}
			jobCount = len(page.Jobs)
			done()
		})
	})
	return jobCount
}

func (s *simulation) requireListedJobCount(reader *process, expectedCount int) {
	if jobCount := s.requireCompleteListing(reader, ""); jobCount != expectedCount {
		s.fail("no-progress", "the listing has %d jobs; expected %d", jobCount, expectedCount)
	}
}

func (s *simulation) requireCommittedReads(reader *process) {
	for _, job := range s.jobs {
		if answer := s.requestAnswer(reader, job, nil, 0); answer.State != model.StateCommitted {
			s.fail("no-progress", "the read of %s has state %d and cause %d; expected it to be committed", job.id, answer.State, answer.Cause)
		}
	}
}

func (s *simulation) requireDepartures(devices ...*device) {
	if remaining := s.runDepartures(2*time.Minute, devices...); len(remaining) > 0 {
		s.fail("no-progress", "%d of %d devices have not left", len(remaining), len(devices))
	}
}

func TestLowDiskLeavesAfterAcceptingJobsOfUncopiedShards(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 1)
		for range 20 {
			s.commitNewJob(clientWait)
		}
		s.restartAllDevices()
		s.requireDepartures(joiners...)
		s.requireListedJobCount(founders[0].process, len(s.jobs))
	})
}

func TestHealthyDeviceLeavesBesideALowDiskAfterAPowerCut(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, _ := s.growWithLowDisks(10, 1)
		s.restartAllDevices()
		s.requireDepartures(founders[1:4]...)
		s.requireListedJobCount(founders[0].process, len(s.jobs))
	})
}

func TestMajorityOfLowDisksAnswersReadsAndListings(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 4)
		s.requireListedJobCount(founders[0].process, len(s.jobs))
		s.requireListedJobCount(joiners[0].process, len(s.jobs))
		s.requireCommittedReads(joiners[0].process)
		if answer := s.requestAnswer(joiners[0].process, s.createJob(), nil, 0); answer.State != model.StateNotFound {
			s.fail("no-progress", "the read of an unknown ID has state %d and cause %d; expected not found", answer.State, answer.Cause)
		}
	})
}

func TestMajorityOfLowDisksIsNamedAtOnce(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 4)
		job, startTime := s.createJob(), s.now
		answer := s.requestAnswer(founders[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
		if answer.Cause != model.CauseGroupFull || len(answer.AwaitedDevices) != len(joiners) || s.now-startTime > 2*time.Second {
			s.fail("wrong-status", "a new job has cause %d and %d awaited devices after %v; expected the %d low disks", answer.Cause, len(answer.AwaitedDevices), s.now-startTime, len(joiners))
		}
		if device := founders[0].process.core.GetStatus().LowDiskDevice; device == (model.DeviceID{}) {
			s.fail("wrong-status", "%s names no device with a low disk", founders[0].name)
		}
	})
}

// The refusals of the low disks can arrive before the committed record does.
func TestMajorityOfLowDisksRefusesNoCommittedJob(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		_, joiners := s.growWithLowDisks(3, 4)
		for index, job := range s.jobs {
			answer := s.requestAnswer(joiners[index%len(joiners)].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
			if answer.State != model.StateCommitted {
				s.fail("no-progress", "the resubmission of %s has cause %d; expected its outcome", job.id, answer.Cause)
			}
		}
	})
}

func TestMajorityOfLowDisksAwaitsALateCommittedRecord(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 4)
		for _, job := range s.jobs[:8] {
			for _, d := range founders {
				s.pauseProcess(d.process, time.Second, false)
			}
			answer := s.requestAnswer(joiners[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
			if answer.State != model.StateCommitted {
				s.fail("no-progress", "the resubmission of %s has cause %d; expected its outcome", job.id, answer.Cause)
			}
			s.runFor(5 * time.Second)
		}
	})
}

func TestMajorityOfLowDisksIsNamedBesideASilentMember(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, _ := s.growWithLowDisks(3, 4)
		s.crashDevice(founders[1])
		job := s.createJob()
		if answer := s.requestAnswer(founders[0].process, job, s.createPayload(job, sharedProgram, 8), 5*time.Second); answer.Cause != model.CauseGroupFull {
			s.fail("wrong-status", "a new job has cause %d; expected CauseGroupFull", answer.Cause)
		}
	})
}

func TestMajorityOfLowDisksLeavesOneAfterAnother(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 4)
		if len(s.runDepartures(time.Minute, founders[0])) == 0 || !founders[0].process.isMember() {
			s.fail("lost-job", "%s has left a group without a majority of voters", founders[0].name)
		}
		for _, d := range joiners {
			s.requireDepartures(d)
		}
		s.commitNewJob(clientWait)
		s.requireListedJobCount(founders[0].process, len(s.jobs))
	})
}

func TestDepartureNamesTheLowDisksThatItWaitsFor(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 2)
		if len(s.runDepartures(10*time.Second, founders[0])) == 0 {
			s.fail("lost-job", "%s has left, although half of the other members have no copy", founders[0].name)
		}
		devices := founders[0].process.core.GetStatus().DepartureLowDiskDevices
		if len(devices) != len(joiners) || slices.ContainsFunc(joiners, func(d *device) bool { return !slices.Contains(devices, d.id) }) {
			s.fail("wrong-status", "DepartureLowDiskDevices is %v; expected the %d low disks", devices, len(joiners))
		}
		s.requireDepartures(joiners...)
		s.requireDepartures(founders[0])
	})
}

func TestGroupsOfOnlyLowDisksReadFromFormerHoldersAndLeave(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 16)
		s.requireCommittedReads(joiners[0].process)
		s.requireDepartures(joiners...)
		s.requireListedJobCount(founders[0].process, len(s.jobs))
	})
}

func TestMajorityOfLowDisksLeavesAfterAPowerCut(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 4)
		// A member stores the records that it reads.
		for index, job := range s.jobs {
			s.requestAnswer(joiners[index%len(joiners)].process, job, nil, 0)
		}
		s.restartAllDevices()
		for _, d := range joiners {
			s.requireDepartures(d)
		}
		s.requireListedJobCount(founders[0].process, len(s.jobs))
	})
}

func TestJobsOfFullGroupsOutlastTheirFirstHolders(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		s.executor.blobOutputThreshold, s.executor.blobSize = 128, 40<<10
		founders, joiners := s.growWithLowDisks(3, 16)
		var refs []model.BlobRef
		for _, job := range s.jobs {
			refs = append(refs, founders[0].readRecord(job.key).ListBlobs()...)
		}
		s.addMembers(3, 0)
		replacements := removeDevices(removeDevices(s.listDevices(), founders...), joiners...)
		for _, d := range founders {
			s.runFor(30 * time.Second)
			s.destroyDevice(d)
		}
		s.runFor(30 * time.Second)
		for _, job := range s.jobs {
			if slices.ContainsFunc(replacements, func(d *device) bool { return d.readRecord(job.key) == nil }) {
				s.fail("lost-job", "a device with space lacks the record of %s", job.id)
			}
		}
		if len(refs) == 0 || slices.ContainsFunc(refs, func(ref model.BlobRef) bool { return s.countIntactCopies(ref) < len(replacements) }) {
			s.fail("lost-output", "one of %d outputs has fewer than %d copies", len(refs), len(replacements))
		}
		s.requireCommittedReads(joiners[0].process)
		s.requireDepartures(joiners[1:]...) // The founders still count in the field size, so one joiner is needed for the majority.
		s.requireListedJobCount(replacements[0].process, len(s.jobs))
	})
}

func TestListingSucceedsBesideLowDisksAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, joinerCount := range []int{4, 16} {
		runOnSeedCount(t, 3, func(s *simulation) {
			founders, joiners := s.growWithLowDisks(3, joinerCount)
			s.requireListedJobCount(joiners[0].process, len(s.jobs))
			s.restartAllDevices()
			s.requireListedJobCount(founders[0].process, len(s.jobs))
		})
	}
}

// findFullGroupRefusal returns an error if requestAnswer refuses any committed job with CauseGroupFull. Any other cause fails the simulation.
func (s *simulation) findFullGroupRefusal(requestAnswer func(*trackedJob) model.Answer) (violation error) {
	for _, job := range s.jobs {
		if answer := requestAnswer(job); answer.Cause == model.CauseGroupFull {
			violation = fmt.Errorf("the committed job %s has CauseGroupFull; expected its outcome", job.id)
		} else if answer.State != model.StateCommitted {
			s.fail("wrong-status", "%s has state %d and cause %d; expected its outcome or CauseGroupFull", job.id, answer.State, answer.Cause)
		}
	}
	return violation
}

func TestGroupOfOnlyLowDisksAnswersAResubmission(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		_, joiners := s.growWithLowDisks(3, 16)
		violation := s.findFullGroupRefusal(func(job *trackedJob) model.Answer {
			return s.requestAnswer(joiners[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
		})
		if violation != nil {
			s.fail("no-progress", "%v", violation)
		}
	})
}

// The read before the refusal gets no answer if a member of a group without voters is silent.
func TestFullGroupWithoutAVoterIsNamedBesideASilentMember(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 4)
		s.restartAllDevices()
		s.crashDevice(founders[1])
		job, startTime := s.createJob(), s.now
		answer := s.requestAnswer(joiners[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
		if duration := s.now - startTime; answer.Cause != model.CauseGroupFull || len(answer.AwaitedDevices) != len(joiners) || duration > 5*time.Second {
			s.fail("wrong-status", "a new job has cause %d and %d awaited devices after %v; expected the %d low disks within 5s", answer.Cause, len(answer.AwaitedDevices), duration, len(joiners))
		}
	})
}

func TestCommittedJobsAreReadBesideLowDisksAfterTheMildStep(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		founders, joiners := s.growWithLowDisks(3, 4)
		s.crashDevices(s.listDevices())
		s.startDevices(append(slices.Clone(founders), joiners[0]))
		s.runFor(10 * time.Second)
		s.applyAmendment(founders[0], membership.Amendment{TrustsRestarted: true})
		s.startDevices(joiners[1:])
		s.runFor(time.Minute)
		s.requireCommittedReads(founders[0].process)
	})
}
