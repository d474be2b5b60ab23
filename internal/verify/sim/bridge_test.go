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
func TestKnownBugIsolatedMembersBlockTheShardsThatTheyWrote(t *testing.T) {
	t.Parallel()
	const maxSeed = 20
	var violation error
	scenario := Scenario{run: func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 5
		s.formMesh(15)
		s.runFor(5 * time.Second)
		isLeader := func(d *device) bool { return d.process.core.GetStatus().IsLeader }
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		if slices.ContainsFunc(group, isLeader) {
			return
		}
		isolated := group[:3]
		others := slices.DeleteFunc(removeDevices(s.listDevices(), isolated...), isLeader)
		s.dropMessages(s.selectDevices(isolated...), s.selectDevices(others...), classAll)
		s.dropMessages(s.selectDevices(others...), s.selectDevices(isolated...), classAll)
		job := s.createJob()
		payload := s.createPayload(job, sharedProgram, 8)
		if s.requestAnswer(isolated[0].process, job, payload, clientWait).State != model.StateCommitted {
			return
		}
		for _, d := range isolated {
			d.process.scheduleCallback(0, func() { d.process.core.SetIsolated(true) })
		}
		s.runFor(history.CommitTimeout)
		if answer := s.requestAnswer(others[0].process, job, payload, clientWait); answer.Cause == model.CauseShardBlocked {
			violation = fmt.Errorf("the shard is blocked although the leader reaches the %d devices that know it", len(isolated))
		}
	}}
	for seed := uint64(1); violation == nil && seed <= maxSeed; seed++ {
		if result := scenario.simulate(Options{Seed: seed}); result.Failure != nil {
			t.Fatal(result.Failure)
		}
	}
	knownbug.Expect(t, violation)
}
