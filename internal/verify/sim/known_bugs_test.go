package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// checkSavedJobCommits returns an error unless the job of saveStalledJob commits in the time of P4.
// Most devices must run, and only expectedExemption may explain a stall.
func (s *simulation) checkSavedJobCommits(expectedExemption Exemption) error {
	s.linkFaults = nil
	runningCount, deviceCount := len(s.listReachableProcesses()), len(s.listDevices())
	if 2*runningCount <= deviceCount {
		s.fail("set-up", "%d of %d devices run; expected a majority", runningCount, deviceCount)
	}
	if s.runUntil(history.CommitTimeout, func() bool { return s.hasCommittedCopy(s.jobs[len(s.jobs)-1]) }) {
		return nil
	}
	s.verifyProgress()
	if !s.statistics.AppliedExemptions[expectedExemption] {
		s.fail("set-up", "the exemptions are %v; expected %s", s.statistics.AppliedExemptions, expectedExemption)
	}
	return fmt.Errorf("the saved job has not committed after %v with %d of %d devices", history.CommitTimeout, runningCount, deviceCount)
}

func TestSavedJobCommitsWithoutItsGroup(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		group, _ := s.saveStalledJob(15)
		s.crashDevices(group)
		knownbug.Expect(t, s.checkSavedJobCommits(exemptionShardBlocked))
	})
}

func TestSavedJobCommitsOnABareRestartedMajority(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		group, _ := s.saveStalledJob(3)
		s.crashDevices(group)
		s.startDevices(group[:2])
		knownbug.Expect(t, s.checkSavedJobCommits(exemptionBareMajority))
	})
}

func TestSavedJobCommitsWithoutTheLastDeciders(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		const earlyCount, morningCount = 6, 9
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.formMesh(15)
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		others := removeDevices(s.listDevices(), group...)
		devices := slices.Concat(others[:earlyCount], group, others[earlyCount:])
		for index, d := range devices {
			if index == earlyCount {
				s.executor.minRunTime, s.executor.maxRunTime = time.Second, time.Second
				s.dropMessages(allSlots, allSlots, classAcceptDone)
				job := s.createJob()
				if answer := s.requestAnswer(d.process, job, s.createPayload(job, sharedProgram, 8), 0); answer.State != model.StateSaved {
					s.fail("set-up", "the submission has the answer %+v; expected it to be saved", answer)
				}
			}
			s.crashDevice(d)
			s.runFor(40 * time.Second)
		}
		s.startDevices(devices[:morningCount])
		knownbug.Expect(t, s.checkSavedJobCommits(exemptionDecidersStopped))
	})
}

// Nine of 15 running devices move to another site one at a time. The six that stay are a majority of the last view.
func TestMajorityThatHasMovedGraduallyCommits(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		const deviceCount, movedCount = 15, 9
		s.tuning.ShardCount = 8
		s.formMesh(deviceCount)
		devices := s.listDevices()
		for count := 1; count <= movedCount; count++ {
			s.moveDevices(devices[:count], 20*time.Second)
		}
		s.runFor(history.CommitTimeout)
		if s.canCommit(devices[movedCount:]) {
			t.Errorf("the %d devices that have stayed commit", deviceCount-movedCount)
		}
		var err error
		if !s.canCommit(devices[:movedCount]) {
			err = fmt.Errorf("%d of %d devices are connected, and commit nothing", movedCount, deviceCount)
		}
		knownbug.Expect(t, err)
	})
}

// The founders are a tenth of the mesh, and fewer than half of every group once all members vote.
func TestOutputsSurviveTheLossOfTheirHoldersJustAfterGrowth(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 64, 7
		joiners, refs := s.growAfterCommits(100, 27, 0)
		s.runFor(5 * time.Second)
		for _, d := range removeDevices(s.listDevices(), joiners...) {
			s.destroyDevice(d)
		}
		s.runFor(history.CommitTimeout)
		lost := slices.DeleteFunc(refs, func(ref model.BlobRef) bool {
			return slices.ContainsFunc(joiners, func(d *device) bool { return d.hasBlob(ref) })
		})
		var violation error
		if len(lost) > 0 {
			violation = fmt.Errorf("no device has the outputs of %d of %d committed jobs", len(lost), len(s.jobs))
		}
		knownbug.Expect(t, violation)
	})
}

// The leader's site dies once most members have accepted a view change, and so have sealed the epoch (V3).
func TestSiteDeathDuringAViewChangeDelaysFewJobs(t *testing.T) {
	t.Parallel()
	const duration, maxTail = 3 * time.Second, 300 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.formSites(160, 256, duration)
		leader := s.drawProcess(func(p *process) bool { return p.device.isLeader() }).device
		site := slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.slot.site != leader.slot.site })
		isProposed := false
		s.onSend = func(sent sentMessage) {
			if sent.class == classViewAccept && !isProposed {
				isProposed = true
				s.dropMessages(allSlots, s.selectDevices(leader), classViewVote)
			}
		}
		s.restartDevice(removeDevices(s.listDevices(), site...)[0])
		for deadline := s.now + duration; !isProposed && s.now < deadline && s.failure == nil; {
			s.runFor(time.Millisecond)
		}
		if !isProposed {
			s.fail("set-up", "%s has proposed no change", leader.name)
		}
		s.runFor(100 * time.Millisecond)
		crashTime := s.now
		s.crashDevices(site)
		s.runFor(duration + clientWait)
		latencies := s.listLatencies(crashTime, s.now)
		slices.Sort(latencies)
		if tail := getQuantile(latencies, 0.9); tail > maxTail {
			t.Errorf("p90 of %d jobs after the death of the leader's site is %v; expected at most %v", len(latencies), tail, maxTail)
		}
	})
}
