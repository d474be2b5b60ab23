package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// interruptViewChange forms a mesh, and returns once its leader alone has accepted a change.
func (s *simulation) interruptViewChange(deviceCount int) (leader *device, followers []*device) {
	s.tuning.ShardCount = 2
	s.formMesh(deviceCount)
	s.commitNewJob(clientWait)
	s.runFor(30 * time.Second)
	leader = s.drawProcess(func(p *process) bool { return p != nil && p.core.GetStatus().IsLeader }).device
	followers = removeDevices(s.listDevices(), leader)
	isProposed := false
	s.dropMessages(s.selectDevices(leader), s.selectDevices(followers...), classViewAccept)
	s.onSend = func(sent sentMessage) { isProposed = isProposed || sent.class == classViewAccept }
	s.restartDevice(followers[0])
	if !s.runUntil(time.Minute, func() bool { return isProposed }) {
		s.fail("set-up", "%s has proposed no change", leader.name)
	}
	s.onSend, s.linkFaults = nil, nil
	return leader, followers
}

// A view without a branch would pass for the majority's view of that epoch.
func TestFirstViewOfARemnantStartsABranch(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 5, func(s *simulation) {
		leader, followers := s.interruptViewChange(9)
		others := followers[2:]
		s.startFork(s.selectDevices(leader, followers[0], followers[1]))
		s.runFor(30 * time.Second)
		s.abandonDevices(leader, others)
		if view := s.fork.views[0]; view.GetBranchHash() == s.latestView.GetBranchHash() {
			s.fail("view-fork", "view %d of the remnant has the branch of the majority", view.Epoch)
		}
		s.healFork()
		s.requireWinners(others)
	})
}

// Images must decide the change that one of them has accepted, which starts no branch. They get no further view.
func TestImagesThatStopBeforeTheirBranchAreMerged(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 5, func(s *simulation) {
		leader, followers := s.interruptViewChange(5)
		originals := s.listDevices()
		for _, d := range originals {
			s.backUpDevice(d)
		}
		s.crashDevice(leader)
		for range 2 {
			s.runFor(20 * time.Second)
			s.restartDevice(followers[0])
		}
		s.startDevice(leader)
		s.runFor(20 * time.Second)
		side := s.selectDevices(originals...).invert()
		s.startFork(side)
		s.onSend = func(sent sentMessage) {
			if sent.sender.isForked {
				s.onSend = nil
				s.dropMessages(side, side, classRound)
			}
		}
		for _, d := range removeDevices(slices.Clone(originals), followers[1]) {
			s.cloneImage(d, d.backup)
		}
		s.runFor(time.Minute)
		if views := s.fork.views; views[len(views)-1].GetBranchHash() != s.latestView.GetBranchHash() {
			s.fail("set-up", "the images have started a branch")
		}
		for _, d := range s.listDevices()[len(originals):][:2] {
			s.destroyDevice(d)
		}
		s.healFork()
		s.linkFaults = nil
		s.releaseAllHistories()
		s.requireMergedJobs()
	})
}

// The largest history has no write since the smallest forked from it, so it loses to that, which loses to the third, which loses to the largest.
func TestThreeHistoriesDoNotLoseInACycle(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(12)
		s.runFor(10 * time.Second)
		s.releaseAllHistories()
		devices := s.listDevices()
		largest, smallest, third := devices[:5], devices[5:8], devices[8:]
		s.splitHistory(third, devices[:8])
		s.submitJobsToSecondHistory(third[0], 3, 8, clientWait, history.StatusCommitted)
		s.submitJobsToSecondHistory(largest[0], 3, 8, clientWait, history.StatusCommitted)
		s.runFor(10 * time.Second)
		s.splitHistory(smallest, largest)
		s.submitJobsToSecondHistory(smallest[0], 3, 8, clientWait, history.StatusCommitted)
		s.runFor(3*time.Second + s.random.drawDuration(0, time.Second))
		s.linkFaults = nil
		s.requireMergedJobs()
	})
}

// Both halves of a mesh recover, and a pair then leaves one half. By its write the pair outranks the other half, which by its size
// outranks the rest, which by its running majority outranks the pair.
func TestThreeHistoriesThatMoveSlowlyDoNotLoseInACycle(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 40, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(12)
		s.runFor(10 * time.Second)
		s.releaseAllHistories()
		devices := s.listDevices()
		s.splitHistory(devices[6:], devices[:6])
		s.splitHistory(devices[:2], devices[2:6])
		s.submitJobsToSecondHistory(devices[0], 3, 8, clientWait, history.StatusCommitted)
		s.runFor(3*time.Second + s.random.drawDuration(0, time.Second))
		s.linkFaults = nil
		s.delaySnapshots(50 * time.Second)
		s.requireMergedJobs()
	})
}

// The rounds of both sides fail from a random instant of the meeting, just after the smaller side's first write.
func TestHistoriesThatLoseTheirQuorumsWhileMeetingAreMerged(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 20, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(7)
		s.runFor(10 * time.Second)
		s.releaseAllHistories()
		devices := s.listDevices()
		s.splitHistory(devices[:3], devices[3:])
		s.submitJobsToSecondHistory(devices[0], 1, 8, clientWait, history.StatusCommitted)
		s.linkFaults = nil
		s.runFor(s.random.drawDuration(0, 2*time.Second))
		if p := devices[3].process; p != nil {
			s.submitToSecondHistory(p, s.createPayload(s.createJob(), sharedProgram, 8), time.Second)
		}
		s.runFor(s.random.drawDuration(0, 2*time.Second))
		s.dropMessages(s.fork.side, s.fork.side, classRound)
		s.runFor(20 * time.Second)
		s.linkFaults = nil
		s.fork.answers = slices.DeleteFunc(s.fork.answers, func(answer history.Operation) bool { return answer.Status != history.StatusCommitted })
		s.requireMergedJobs()
	})
}

// The remnant holds one copy of the job, and completes it with a ballot that means nothing in the other history.
func TestCoverageOfALostHistoryIncludesTheJobsSavedBeforeTheFork(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 5, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.formMesh(9)
		s.runFor(10 * time.Second)
		remnant := s.listGroupDevices(s.latestView.GetGroup(0))[:1]
		remnant = append(remnant, removeDevices(s.listDevices(), s.listGroupDevices(s.latestView.GetGroup(0))...)[0])
		others, job := removeDevices(s.listDevices(), remnant...), s.createJob()
		for _, d := range s.listDevices() {
			d.process.executorPausedUntil = s.now + 30*time.Second
		}
		if s.requestAnswer(others[0].process, job, s.createPayload(job, sharedProgram, 8), 0).State != model.StateSaved {
			s.fail("set-up", "job %s is not saved", job.id)
		}
		for _, d := range []*device{remnant[0], others[1], others[2], others[3]} {
			s.restartDevice(d)
			d.process.executorPausedUntil = s.now + 30*time.Second
			s.runFor(4 * time.Second)
		}
		s.startFork(s.selectDevices(remnant...))
		s.abandonDevices(remnant[0], others)
		s.runFor(time.Minute)
		if remnant[0].readRecord(job.key).GetStage() != model.StageCommitted {
			s.fail("set-up", "the remnant has not committed job %s", job.id)
		}
		s.commitNewJob(clientWait)
		s.runFor(3 * time.Second)
		s.healFork()
		s.runUntil(30*time.Second, func() bool {
			for _, d := range s.listDevices() {
				if d.process != nil && !d.isForked && s.fork.side.matches(d.slot) {
					s.checkCoverage(d.process, job)
				}
			}
			return false
		})
		s.requireWinners(others)
	})
}
