package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const limitTestOutputSize = 64 << 10

// formMeshWithOutputs commits jobCount jobs with blob outputs in 64 shards.
func (s *simulation) formMeshWithOutputs(deviceCount, groupSize, jobCount int) (refs []model.BlobRef) {
	s.tuning.ShardCount, s.groupSize, s.blobGracePeriod = 64, groupSize, 4*time.Second
	s.executor.blobOutputThreshold, s.executor.blobSize = 255, limitTestOutputSize
	s.formMesh(deviceCount)
	for range jobCount {
		job := s.createJob()
		answer := s.requestAnswer(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, 8), clientTimeout)
		if answer.State != model.StateCommitted {
			s.fail("set-up", "%s has state %d and cause %d; expected it to commit", job.id, answer.State, answer.Cause)
			return nil
		}
		refs = append(refs, answer.Outcome.OutputRef)
	}
	s.runFor(20 * time.Second)
	return refs
}

// fitDisk sets the capacity of d so that share of its present data makes the disk low.
func fitDisk(d *device, share float64) {
	d.diskCapacity = int(share * float64(d.process.size+len(d.blobs)*limitTestOutputSize) * 8 / 5)
}

// runWithCopyCheck requires each second that every output has minCount copies.
func (s *simulation) runWithCopyCheck(duration time.Duration, refs []model.BlobRef, minCount int) {
	for endTime := s.now + duration; s.now < endTime && s.failure == nil; s.runFor(time.Second) {
		for index, ref := range refs {
			if count := s.countIntactCopies(ref); count < minCount {
				s.fail("lost-output", "the output of %s has %d copies; expected at least %d", s.jobs[index].id, count, minCount)
			}
		}
	}
}

func TestLowDiskShedsOnlyWhatItMustAndThenStaysQuiet(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		refs := s.formMeshWithOutputs(9, 3, 300)
		d := s.listDevices()[4]
		initialCount := d.process.core.GetStatus().HeldShards
		fitDisk(d, 0.7)
		s.runWithCopyCheck(5*time.Minute, refs, 2)
		if count := d.process.core.GetStatus().HeldShards; d.process.IsDiskLow(0) || 4*count < initialCount || count >= initialCount {
			s.fail("no-progress", "%s holds %d of its %d shards, and IsDiskLow is %t", d.name, count, initialCount, d.process.IsDiskLow(0))
		}
		s.runFor(5 * time.Minute)
		epoch := s.latestView.Epoch
		s.runWithCopyCheck(15*time.Minute, refs, 3)
		if count := s.latestView.Epoch - epoch; count > 1 {
			s.fail("no-progress", "a settled mesh has decided %d views; expected at most 1", count)
		}
		d.diskCapacity = 0
		s.runFor(time.Minute)
		s.requireNoShardLimit()
		s.requireOutputsOnMajority(refs)
	})
}

func TestDisksThatFillTogetherMoveNoShardUntilADeviceHasSpace(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		refs := s.formMeshWithOutputs(9, 3, 300)
		view, devices := s.latestView, s.listDevices()
		for _, d := range devices {
			fitDisk(d, 0.7)
		}
		s.runWithCopyCheck(5*time.Minute, refs, 3)
		for shard := range model.Shard(s.tuning.ShardCount) {
			if s.latestView.GetGroup(shard).IntervalStart > view.Epoch {
				s.fail("no-progress", "shard %d has a new group, although no device has space", shard)
			}
		}
		job := s.createJob()
		if answer := s.requestAnswer(devices[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait); answer.Cause != model.CauseDiskFull {
			s.fail("wrong-status", "a new job has state %d and cause %d; expected CauseDiskFull", answer.State, answer.Cause)
		}
		s.restartAllDevices()
		s.requireListedJobCount(devices[0].process, len(refs))
		s.addMembers(3, 0)
		s.runWithCopyCheck(10*time.Minute, refs, 2)
		if count := s.countFullDevices(); count > 0 {
			s.fail("no-progress", "%d devices are still full; expected 0", count)
		}
		s.commitNewJob(clientWait)
	})
}

// Disks shrink and grow under load, while devices restart, are replaced and lose power together.
func TestChangingDisksLoseNoJob(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 6, func(s *simulation) {
		refs := s.formMeshWithOutputs(5+s.random.IntN(10), drawChoice(s.random, 3, 5, 7), 100)
		for range 40 {
			d := drawChoice(s.random, s.listDevices()...)
			switch s.random.IntN(10) {
			case 0:
				s.crashDevices(s.listDevices())
				s.startDevices(s.listDevices())
			case 1:
				s.crashDevice(d)
				s.runFor(s.random.drawDuration(time.Second, 30*time.Second))
				s.startDevice(d)
			case 2:
				s.startNewDevice(s.addSlot()).diskCapacity = drawChoice(s.random, 0, 1<<20, 4<<20)
			case 3:
				d.diskCapacity = 0
			case 4:
				if len(s.listDevices()) > 5 && len(s.runDepartures(time.Minute, d)) > 0 {
					s.restartDevice(d)
				}
			default:
				fitDisk(d, drawChoice(s.random, 0.1, 0.5, 0.9, 1.2))
			}
			for range 5 {
				if p, job := s.drawProcess(isReachable), s.createJob(); p != nil {
					s.sendRequest(p, job, s.createPayload(job, sharedProgram, 8), clientWait, func(model.Answer) {})
				}
				s.runWithCopyCheck(s.random.drawDuration(time.Second, 8*time.Second), refs, 2)
			}
		}
		for _, d := range s.listDevices() {
			d.diskCapacity = 0
		}
		s.runFor(2 * time.Minute)
		s.requireNoShardLimit()
		s.hasRecovered = true // No exemption applies.
		s.verifyProgress()
		if slices.ContainsFunc(refs, func(ref model.BlobRef) bool { return 2*s.countIntactCopies(ref) <= s.latestView.GetFullGroupSize() }) {
			s.fail("lost-output", "an output is not on a majority of its group")
		}
	})
}
