package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/knownbug"
)

func TestImageDoesNotReplaceAMajorityThatHasAbandonedADevice(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.keepsFirstImages = 2, true
		s.formMesh(9)
		s.commitNewJob(clientWait)
		founder, lost, others := s.listDevices()[0], s.listDevices()[1], s.listDevices()[2:]
		s.destroyDevice(lost)
		s.runFor(10 * time.Second)
		s.applyAmendment(others[0], membership.Amendment{Abandoned: []model.DeviceID{lost.id}})
		s.runFor(20 * time.Second)
		s.startFork(s.selectDevices(founder))
		s.restoreImage(founder, founder.firstImage, false)
		s.runFor(30 * time.Second)
		s.submitJobsToSecondHistory(founder, 1, 8, clientWait, history.StatusCommitted)
		s.healFork()
		s.requireWinners(others)
	})
}

func TestIdleMajorityWinsAlthoughBothSidesTakeTheSevereStep(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(5)
		s.runFor(10 * time.Second)
		lone, others := s.listDevices()[0], s.listDevices()[1:]
		s.startFork(s.selectDevices(lone))
		s.abandonDevices(lone, others)
		s.runFor(30 * time.Second)
		s.applyAmendment(others[0], membership.Amendment{Abandoned: []model.DeviceID{lone.id}})
		s.submitJobsToSecondHistory(lone, 1, 8, clientWait, history.StatusCommitted)
		s.runFor(10 * time.Second)
		s.healFork()
		s.requireWinners(others)
	})
}

// A recovery that running processes decide starts a branch, as images do.
func TestImagesDoNotReplaceARunningMajorityThatTakesTheMildStep(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		originals := s.formImagedMesh()
		s.applyAmendment(originals[0], membership.Amendment{TrustsRestarted: true})
		s.submitJobsToSecondHistory(s.startImages(originals)[0], 1, 8, clientWait, history.StatusCommitted)
		s.healFork()
		s.requireWinners(originals)
	})
}

// The originals commit jobs in the epoch of the images, and then restart like them. The images win by a later write, and lack those jobs.
func TestImagesThatWinGainTheJobsFromBeforeTheFork(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.executor.blobOutputThreshold, s.executor.blobSize = 64, 64<<10
		originals := s.formImagedMesh()
		for range 20 {
			s.commitNewJob(clientWait)
		}
		s.syncDisks()
		s.crashDevices(originals)
		s.startDevices(originals)
		s.runFor(10 * time.Second)
		images := s.startImages(originals)
		s.submitJobsToSecondHistory(images[0], 1, 8, clientWait, history.StatusCommitted)
		s.healFork()
		s.requireWinners(images)
	})
}

// formImagedMesh forms a mesh of five, and backs each device up. No write marks a member afterwards, which would end the epoch.
func (s *simulation) formImagedMesh() (originals []*device) {
	s.tuning.ShardCount, s.link = 2, linkProfile{roundTripTime: 2 * time.Millisecond}
	s.formMesh(5)
	s.runFor(30 * time.Second)
	for _, d := range s.listDevices() {
		s.backUpDevice(d)
	}
	return s.listDevices()
}

// startImages starts the backups of originals out of their range.
func (s *simulation) startImages(originals []*device) (images []*device) {
	s.startFork(s.selectDevices(originals...).invert())
	for _, d := range originals {
		s.cloneImage(d, d.backup)
	}
	s.runFor(30 * time.Second)
	return s.listDevices()[len(originals):]
}

// checkResubmission submits job through d, of the second history, and returns an error unless the answer is expected.
func (s *simulation) checkResubmission(d *device, job *trackedJob, expected *model.Outcome) error {
	s.submitToSecondHistory(d.process, s.createPayload(job, sharedProgram, 8), clientWait)
	if !s.runUntil(history.CommitTimeout, func() bool { return len(s.fork.answers) > 0 }) {
		s.fail("set-up", "%s has not answered", d.name)
		return nil
	}
	if answer := s.fork.answers[0]; answer.Status == history.StatusCommitted && answer.Outcome != fingerprintOutcome(expected) {
		return fmt.Errorf("%s commits a second outcome of job %s", d.name, job.id)
	}
	return nil
}

// The disks and messages of the images equal those of a mesh after a power cut, which must go on.
func TestImagesOutOfRangeCommitNoSecondOutcome(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		originals := s.formImagedMesh()
		job, first := s.commitNewJob(clientWait)
		knownbug.Expect(t, s.checkResubmission(s.startImages(originals)[0], job, first))
	})
}

// Destroyed devices and cut-off ones are equally silent.
func TestSevereStepBesideAWorkingMajorityCommitsNoSecondOutcome(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		others := s.recoverRemnant(5, 2, 3)
		s.runFor(30 * time.Second)
		job, first := s.commitNewJob(clientWait)
		knownbug.Expect(t, s.checkResubmission(removeDevices(s.listDevices(), others...)[0], job, first))
	})
}

// Both sides start from restarted disks, have the same field size and commit. The images lack two devices, and some shards.
func TestRestartedOriginalsOutrankFewerImages(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.link = 2, linkProfile{roundTripTime: 2 * time.Millisecond}
		s.formMesh(7)
		s.runFor(30 * time.Second)
		originals := s.listDevices()
		for _, d := range originals {
			s.backUpDevice(d)
		}
		s.syncDisks()
		s.crashDevices(originals)
		s.startDevices(originals)
		s.runFor(10 * time.Second)
		s.commitNewJob(clientWait)
		s.startFork(s.selectDevices(originals...).invert())
		for _, d := range originals[:5] {
			s.cloneImage(d, d.backup)
		}
		s.runFor(30 * time.Second)
		s.submitJobsToSecondHistory(s.listDevices()[len(originals)], 1, 8, clientWait, history.StatusCommitted)
		s.healFork()
		s.requireWinners(originals)
	})
}
