package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// runDepartures takes the steps of `ceres leave` on all devices at once, and destroys each as soon as it has succeeded.
// It returns those that have not after timeout.
func (s *simulation) runDepartures(timeout time.Duration, devices ...*device) []*device {
	devices = slices.Clone(devices)
	s.runUntil(timeout, func() bool {
		devices = slices.DeleteFunc(devices, func(d *device) bool {
			p, status := d.process, d.process.core.GetStatus()
			if status.HasLeft && status.DepartingShards == 0 {
				s.destroyDevice(d)
				return true
			}
			p.scheduleExclusiveCallback(0, func() {
				if !p.isLeaving && p.core.PrepareDeparture() == 0 {
					s.recordPermanentLeave(p)
					p.core.LeavePermanently(func(err error) { p.isLeaving = err == nil })
				}
			})
			return false
		})
		return len(devices) == 0
	})
	return devices
}

// listOutputs returns the output of each job, which d must hold.
func (s *simulation) listOutputs(d *device) (refs []model.BlobRef) {
	for _, job := range s.jobs {
		refs = append(refs, d.readRecord(job.key).Outcome.OutputRef)
	}
	return refs
}

func (s *simulation) requireOutputsOnMajority(refs []model.BlobRef) {
	for index, ref := range refs {
		job := s.jobs[index]
		group := s.listGroupDevices(s.latestView.GetGroup(job.key.GetShard()))
		holders := slices.DeleteFunc(slices.Clone(group), func(d *device) bool { return !d.hasIntactBlob(ref) })
		if 2*len(holders) <= len(group) {
			s.fail("lost-output", "%d of %d members have the output of %s", len(holders), len(group), job.id)
		}
	}
}

func (s *simulation) addMembers(count, diskCapacity int) {
	expectedCount := s.latestView.PresentCount + count
	for range count {
		s.startNewDevice(s.addSlot()).diskCapacity = diskCapacity
	}
	if !s.runUntil(history.CommitTimeout, func() bool { return s.latestView.PresentCount == expectedCount }) {
		s.fail("no-progress", "the view has %d members; expected %d", s.latestView.PresentCount, expectedCount)
	}
}

func TestConcurrentDeparturesLoseNoOutput(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.commitJobsWithOutputs(3, 40)
		founders := s.listDevices()
		refs := s.listOutputs(founders[0])
		s.addMembers(4, 0)
		if remaining := s.runDepartures(5*time.Minute, founders...); len(remaining) > 0 {
			s.fail("no-progress", "%d devices have not left", len(remaining))
		}
		s.requireOutputsOnMajority(refs)
	})
}

// The founders count each other's copies while they are members, so all may leave the view. None may finish before others have space.
func TestConcurrentDeparturesOfAllHoldersWaitForOtherCopies(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.blobGracePeriod = 30 * time.Second
		smallDevices, refs := s.growWithSmallDisks()
		founders := removeDevices(s.listDevices(), smallDevices...)
		if remaining := s.runDepartures(3*time.Minute, founders...); len(remaining) < 2 {
			s.fail("lost-output", "%d holders remain; expected at least 2", len(remaining))
		} else {
			s.addMembers(2, 0)
			if remaining = s.runDepartures(5*time.Minute, remaining...); len(remaining) > 0 {
				s.fail("no-progress", "%d founders have not left", len(remaining))
			}
		}
		s.requireMajorityOfCopies(refs)
		s.requireReadableOutputs(smallDevices[0].process, refs)
	})
}

func TestDepartureHandsOverGroupsOfOne(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 16, 1
		s.formMesh(4)
		for range 8 {
			s.commitNewJob(clientWait)
		}
		if len(s.runDepartures(time.Minute, s.listGroupDevices(s.latestView.GetGroup(0))...)) > 0 {
			s.fail("no-progress", "the device has not left")
		}
		if reason := s.findUnreadyDevice(func(model.Shard) bool { return false }); reason != "" {
			s.fail("no-progress", "%s", reason)
		}
	})
}

func TestDepartureFromASettledMeshTakesSeconds(t *testing.T) {
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount = 1024
		s.formMesh(50)
		s.runFor(30 * time.Second)
		if len(s.runDepartures(10*time.Second, s.listDevices()[0])) > 0 {
			s.fail("no-progress", "the device has not left")
		}
	})
}

func TestDeviceStaysIfTheOthersCannotStoreItsOutputs(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.commitJobsWithOutputs(1, 20)
		founder := s.listDevices()[0]
		s.addMembers(2, 4<<20)
		if len(s.runDepartures(2*time.Minute, founder)) == 0 || !founder.process.isMember() {
			s.fail("lost-output", "the only holder of the outputs has left")
		}
		for _, d := range removeDevices(s.listDevices(), founder) {
			if status := d.process.core.GetStatus(); status.OutputsAwaitingSpace < 15 || status.MissingOutputs != status.OutputsAwaitingSpace {
				s.fail("wrong-status", "%s reports %d missing outputs, %d of them for lack of space; expected at least 15", d.name, status.MissingOutputs, status.OutputsAwaitingSpace)
			}
		}
	})
}

func TestDeviceStaysJustAfterAnotherHasCrashed(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(3)
		s.runFor(5 * time.Second)
		followers := slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.process.core.GetStatus().IsLeader })
		s.crashDevice(followers[0])
		if len(s.runDepartures(30*time.Second, followers[1])) == 0 || !followers[1].process.isMember() {
			s.fail("no-progress", "the mesh has one running member")
		}
	})
}

func TestJobWithLostInputKeepsNoDeviceFromLeaving(t *testing.T) {
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.formMesh(6)
		job := s.createJob()
		payload := s.createPayload(job, sharedProgram, 64<<10)
		for _, d := range s.listDevices() {
			d.process.executorPausedUntil = never // No run finishes before the power cut.
		}
		s.requestAnswer(s.drawProcess(isReachable), job, payload, 0)
		s.crashDevices(s.listDevices())
		s.destroyBlob(payload.Spec.Input)
		s.startStoppedDevices()
		s.awaitReadiness("the restart", history.CommitTimeout)
		s.requireDepartures(s.listGroupDevices(s.latestView.GetGroup(0))[0])
		s.runFor(time.Minute)
		if answer := s.requestAnswer(s.drawProcess(isReachable), job, nil, 0); answer.Cause != model.CausePayloadLost {
			s.fail("lost-job", "a read has state %d and cause %d; expected CausePayloadLost", answer.State, answer.Cause)
		}
		if answer := s.requestAnswer(s.drawProcess(isReachable), job, payload, 20*time.Second); answer.State != model.StateCommitted {
			s.fail("no-progress", "the repeated submission has state %d; expected it to commit", answer.State)
		}
	})
}

func TestEvictionIsNoPermanentLeave(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(4)
		d := s.listDevices()[3]
		p := d.process
		s.startPartition(s.selectDevices(d), false, 10*time.Second)
		s.recordPermanentLeave(p)
		s.callCore(p, func(done func()) {
			p.core.LeavePermanently(func(err error) {
				p.isLeaving = err == nil
				done()
			})
			// A request of a client tells the process of the later views.
			p.scheduleCallback(11*time.Second, func() { p.core.FindFormerHolders(0, func([]model.Peer) {}) })
		})
		s.runFor(30 * time.Second)
		if expectedSize := map[bool]int{true: 3, false: 4}[p.isLeaving]; s.latestView.FieldSize != expectedSize || s.latestView.PresentCount != expectedSize {
			s.fail("wrong-status", "the field size is %d with %d members; expected %d", s.latestView.FieldSize, s.latestView.PresentCount, expectedSize)
		}
	})
}

// displaceHolderOfOutput commits one job, and adds members until one of its holders has handed it over.
func (s *simulation) displaceHolderOfOutput() (holder *device, group []*device, ref model.BlobRef) {
	s.commitJobsWithOutputs(3, 1)
	founders := s.listDevices()
	for {
		s.addMembers(1, 0)
		s.runFor(30 * time.Second)
		group = s.listGroupDevices(s.latestView.GetGroup(0))
		if displaced := removeDevices(slices.Clone(founders), group...); len(displaced) > 0 || s.failure != nil {
			return append(displaced, founders...)[0], group, s.listOutputs(founders[0])[0]
		}
	}
}

func TestKeptCopyReplacesOutputThatAnUnchangedGroupHasLost(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		_, group, ref := s.displaceHolderOfOutput()
		for _, d := range group {
			delete(d.blobs, ref.Digest) // No member notices.
		}
		s.runFor(11 * time.Minute)
		s.requireOutputsOnMajority([]model.BlobRef{ref})
	})
}

func TestLowDiskKeepsTheOnlyIntactCopy(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		holder, group, ref := s.displaceHolderOfOutput()
		for _, d := range group {
			s.damageBlob(d, ref.Digest, corruptFile)
		}
		holder.diskFullUntil = s.now + 2*time.Minute
		if !s.runUntil(2*time.Minute, func() bool { return holder.readRecord(s.jobs[0].key) == nil }) {
			s.fail("no-progress", "the full disk still has its former shard")
		}
		s.requireOutputsOnMajority([]model.BlobRef{ref})
	})
}

func TestRepeatedLeaveLowersTheFieldSizeOnce(t *testing.T) {
	t.Parallel()
	const deviceCount = 7
	for _, stoppedCount := range []int{0, 1, 2} {
		runOnSeedCount(t, 3, func(s *simulation) {
			s.tuning.ShardCount = 1
			s.formMesh(deviceCount)
			devices := slices.Clone(s.listDevices())
			for _, d := range devices[deviceCount-stoppedCount:] {
				s.crashDevice(d)
				s.runFor(15 * time.Second)
			}
			for range 3 {
				s.leavePermanently(devices[0])
				s.runFor(10 * time.Second)
				if _, listed := s.latestView.FindMember(devices[0].id); listed != nil || devices[0].process != nil {
					s.fail("no-progress", "the departure has not succeeded")
				}
				s.requireFieldSize(deviceCount-1, true)
				s.startDevice(devices[0])
				s.runFor(15 * time.Second)
			}
			if count := s.latestView.Missing.CountDevices(); count > stoppedCount {
				s.fail("wrong-status", "%d devices are missing; expected at most %d", count, stoppedCount)
			}
		})
	}
}

func TestRevocationAfterLeaveLowersTheFieldSizeOnce(t *testing.T) {
	t.Parallel()
	const deviceCount = 7
	for _, stoppedCount := range []int{0, 1, 2} {
		runOnSeedCount(t, 3, func(s *simulation) {
			s.tuning.ShardCount = 1
			s.formMesh(deviceCount)
			devices := slices.Clone(s.listDevices())
			for _, d := range devices[deviceCount-stoppedCount:] {
				s.crashDevice(d)
				s.runFor(15 * time.Second)
			}
			s.leavePermanently(devices[0])
			s.runFor(10 * time.Second)
			s.requireFieldSize(deviceCount-1, true)
			s.startDevice(devices[0])
			s.runFor(15 * time.Second)
			if s.latestView.FindPresentMember(devices[0].id) == nil {
				s.fail("no-progress", "the device has not rejoined")
			}
			devices[0].isRevoked = true
			s.applyAmendment(devices[1], membership.Amendment{Revoked: []model.DeviceID{devices[0].id}})
			s.runFor(10 * time.Second)
			s.requireExcluded(devices[0])
			s.requireFieldSize(deviceCount-1, true)
		})
	}
}
