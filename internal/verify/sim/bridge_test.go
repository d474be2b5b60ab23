package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/reachability"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// The test sets the flag that the driver's probes set on a real node.
func TestIsolatedMembersLeaveTheirGroups(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		const deviceCount, isolatedCount = 15, 6
		s.tuning.ShardCount = 16
		s.formMesh(deviceCount)
		s.runFor(5 * time.Second)
		var followers []*device
		for _, d := range s.listDevices() {
			if !d.process.core.GetStatus().IsLeader {
				followers = append(followers, d)
			}
		}
		isolated, others := s.selectDevices(followers[:isolatedCount]...), s.selectDevices(followers[isolatedCount:]...)
		requirePresentCount := func(isIsolated bool, expectedCount int) {
			for _, d := range followers[:isolatedCount] {
				d.process.scheduleCallback(0, func() { d.process.core.SetIsolated(isIsolated) })
			}
			s.runFor(20 * time.Second)
			if s.runUntil(time.Minute, func() bool { return s.latestView.PresentCount != expectedCount }) {
				s.fail("no-progress", "PresentCount is %d; expected %d", s.latestView.PresentCount, expectedCount)
			}
		}
		s.dropMessages(isolated, others, classAll)
		s.dropMessages(others, isolated, classAll)
		requirePresentCount(true, deviceCount-isolatedCount)
		for _, d := range followers[:isolatedCount] {
			if quorumUntil, _ := d.process.core.GetQuorumUntil(); d.process.Now()-quorumUntil > 30*time.Second {
				s.fail("no-progress", "%s has no evidence of the majority, so its driver would end the isolation", d.name)
			}
		}
		s.linkFaults = nil
		requirePresentCount(false, deviceCount)
	})
}

func TestMembersThatCannotVerifyLeaveTheirGroups(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.formMesh(9)
		s.commitNewJob(clientWait)
		s.syncDisks()
		devices, impaired := s.listDevices(), s.listGroupDevices(s.latestView.GetGroup(0))[:2]
		s.crashDevices(devices)
		s.dropMessages(s.selectDevices(devices...), s.selectDevices(impaired...), classOther|classPromise|classAccepted)
		s.startDevices(devices)
		s.runFor(45 * time.Second)
		job := s.createJob()
		answer := s.requestAnswer(removeDevices(devices, impaired...)[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
		if answer.State != model.StateCommitted {
			s.fail("no-progress", "job %s has state %d and cause %d", job.id, answer.State, answer.Cause)
		}
	})
}

// The leader's barriers let the isolated majority of a group mark its other members, before it leaves.
// It leaves here before any relay is found, and returns as a real device does, once its probes are answered.
func TestIsolatedMembersSupplyTheShardsThatTheyWrote(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]isolationCase{
		"majority of the group":   {isolatedCount: 3, inputSize: 8},
		"whole group":             {isolatedCount: 5, inputSize: 8},
		"whole group of a branch": {isolatedCount: 5, inputSize: 8, hasBranch: true},
		"blobs":                   {isolatedCount: 3, inputSize: 100_000},
		"blobs of a saved job":    {isolatedCount: 3, inputSize: 100_000, staysUncommitted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkedCount := 0
			scenario := Scenario{run: func(s *simulation) {
				if test.checkShard(s) {
					checkedCount++
				}
			}}
			// Only some seeds reach the set-up, and any change to the protocol draws them anew.
			for seed := uint64(1); seed <= 20 || checkedCount < 5 && seed <= 400; seed++ {
				if result := scenario.simulate(Options{Seed: seed}); result.Failure != nil {
					t.Fatalf("seed %d: %v", seed, result.Failure)
				}
			}
			if checkedCount < 5 {
				t.Errorf("the isolated members confirmed a write on %d seeds; expected at least 5", checkedCount)
			}
		})
	}
}

type isolationCase struct {
	isolatedCount, inputSize    int
	hasBranch, staysUncommitted bool
}

// checkShard reports whether the isolated members have confirmed a write, which is the premise of its checks.
func (c isolationCase) checkShard(s *simulation) (isChecked bool) {
	s.tuning.ShardCount, s.groupSize, s.topology = 1, 5, &topology{}
	s.formMesh(15)
	if c.hasBranch {
		s.commitNewJob(clientWait)
		s.syncDisks()
		devices := s.listDevices()
		s.crashDevices(devices)
		s.startDevices(devices)
		s.runFor(time.Minute)
	}
	s.runFor(5 * time.Second)
	isLeader := func(d *device) bool { return d.process.core.GetStatus().IsLeader }
	group := s.listGroupDevices(s.latestView.GetGroup(0))
	if slices.ContainsFunc(group, isLeader) {
		return false
	}
	isolated := group[:c.isolatedCount]
	others := slices.DeleteFunc(removeDevices(s.listDevices(), isolated...), isLeader)
	s.dropMessages(s.selectDevices(isolated...), s.selectDevices(others...), classAll)
	s.dropMessages(s.selectDevices(others...), s.selectDevices(isolated...), classAll)
	job := s.createJob()
	payload := s.createPayload(job, sharedProgram, c.inputSize)
	if !payload.Spec.Input.IsInline() {
		s.executor.blobOutputThreshold, s.executor.blobSize = 255, 100_000
	}
	wait := clientWait
	if c.staysUncommitted {
		wait = 0
		s.dropMessages(allSlots, s.selectDevices(isolated...), classAcceptDone)
	}
	if state := s.requestAnswer(isolated[0].process, job, payload, wait).State; state != model.StateCommitted && state != model.StateSaved {
		return false
	}
	for _, d := range isolated {
		d.process.scheduleCallback(0, func() { d.process.core.SetIsolated(true) })
	}
	const isolationTime = 10 * time.Second
	s.runFor(isolationTime)
	s.linkFaults = slices.DeleteFunc(s.linkFaults, func(fault *linkFault) bool { return fault.classes == classAcceptDone })
	for deadline := s.now + history.CommitTimeout - isolationTime; s.now < deadline; s.runFor(reachability.TickInterval) {
		for _, d := range isolated {
			if p, other := d.process, others[0].process; p.paths.passesDatagram(other) && other.paths.passesDatagram(p) {
				p.scheduleCallback(0, func() { p.core.SetIsolated(false) })
			}
		}
	}
	answer := s.requestAnswer(others[0].process, job, nil, 0)
	if answer.State != model.StateCommitted {
		s.fail("no-progress", "job %s has state %d and cause %d, although the leader reaches the %d devices that know it", job.id, answer.State, answer.Cause, len(isolated))
		return true
	}
	for _, d := range s.listGroupDevices(s.latestView.GetGroup(0)) {
		if output := answer.Outcome.OutputRef; !output.IsInline() && !d.process.HasBlob(output) {
			s.fail("no-progress", "%s lacks the output of job %s", d.name, job.id)
		}
	}
	job = s.createJob()
	if answer = s.requestAnswer(others[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait); answer.State != model.StateCommitted {
		s.fail("no-progress", "new job %s has state %d and cause %d", job.id, answer.State, answer.Cause)
	}
	return true
}

// Each half reaches exactly half of its peers directly, and the leader hears every member.
func TestHalvesThatShareOnlyTheLeaderCommitAllJobs(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		const halfSize, jobCount = 7, 20
		s.tuning.ShardCount, s.groupSize, s.topology = 64, 7, &topology{}
		s.formMesh(2*halfSize + 1)
		s.runFor(5 * time.Second)
		followers := slices.DeleteFunc(s.listDevices(), (*device).isLeader)
		first, second := s.selectDevices(followers[:halfSize]...), s.selectDevices(followers[halfSize:]...)
		s.dropMessages(first, second, classAll)
		s.dropMessages(second, first, classAll)
		s.runFor(history.CommitTimeout)
		var failureCounts [2]int
		for index := range 2 * jobCount {
			job := s.createJob()
			if s.requestAnswer(followers[index%2*halfSize].process, job, s.createPayload(job, sharedProgram, 8), clientWait).State != model.StateCommitted {
				failureCounts[index%2]++
			}
		}
		if failureCounts != [2]int{} {
			t.Errorf("%v of each half's %d jobs have not committed; expected none", failureCounts, jobCount)
		}
	})
}
