package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// runSevereRecovery destroys most devices permanently, abandons them, and demands
// that every shard answers again with every committed record that a survivor held.
func runSevereRecovery(s *simulation) {
	s.tuning.ShardCount, s.groupSize = 16, drawChoice(s.random, 3, 5, 7)
	s.formMesh(s.groupSize + s.random.IntN(drawChoice(s.random, 20, 20, 20, 200)))
	for range 2 {
		s.startLoad(s.getMixedLoad(), 3*time.Second)
		s.runFor(4 * time.Second)
		s.startNewDevice(s.addSlot()) // leaves copies with former holders
		s.awaitReadiness("a join", history.CommitTimeout)
	}
	s.runFor(clientTimeout)

	devices := s.listDevices()
	shuffleSlice(s.random, devices)
	survivors := devices[:1+s.random.IntN(len(devices)/2)]
	expected := slices.DeleteFunc(slices.Clone(s.jobs), func(job *trackedJob) bool {
		return !slices.ContainsFunc(survivors, func(d *device) bool { return d.readRecord(job.key).GetStage() == model.StageCommitted })
	})
	for _, d := range devices[len(survivors):] {
		s.destroyDevice(d)
	}
	for _, d := range survivors {
		if s.random.drawChance(0.5) {
			s.restartDevice(d)
		}
	}
	s.runFor(10 * time.Second)

	p, listed := survivors[0].process, map[string]bool{}
	p.scheduleCallback(0, func() {
		p.core.SurveyMembers(func(survey membership.Survey) {
			if lostCount := len(devices) - len(survivors); len(survey.Silent) != lostCount || survey.HasQuorum {
				s.fail("bad-survey", "%d members are silent, and HasQuorum is %t; expected %d and false", len(survey.Silent), survey.HasQuorum, lostCount)
			}
			var amendment membership.Amendment
			for _, member := range survey.Silent {
				amendment.Abandoned = append(amendment.Abandoned, member.Device)
			}
			p.scheduleCallback(0, func() {
				p.core.Amend(amendment, func(err error) {
					if err != nil {
						s.fail("no-progress", "the recovery failed: %v", err)
					}
				})
			})
		})
	})
	s.runFor(history.CommitTimeout)
	p.scheduleCallback(0, func() {
		p.core.ListPage(model.ListFilter{}, model.JobKey{}, 1<<30, func(page model.ListPage) {
			if page.Cause != model.CauseNone || len(page.Failures) > 0 {
				s.fail("no-progress", "after the recovery, the listing has cause %d and failures %v", page.Cause, page.Failures)
			}
			for _, job := range page.Jobs {
				listed[job.ID] = job.Outcome != nil
			}
		})
	})
	s.runFor(history.CommitTimeout)
	for _, job := range expected {
		if !listed[job.id] {
			s.fail("lost-job", "job %s of shard %d had a surviving copy, but is not listed as committed", job.id, job.key.GetShard())
		}
	}
}

func TestSevereRecoveryKeepsEverySurvivingRecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		if failure := (&Scenario{JobRate: 10, run: runSevereRecovery}).simulate(Options{Seed: seed}).Failure; failure != nil {
			t.Errorf("seed %d: %v", seed, failure)
		}
	}
}

// After a power cut, an operator runs the mild step on each of eight restarted devices of eleven, over slow links.
func TestConcurrentRecoveriesDecideAView(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(11)
		devices, epoch := s.listDevices(), s.latestView.Epoch
		s.crashDevices(devices)
		s.link.roundTripTime = 200 * time.Millisecond
		s.startDevices(devices[:8])
		s.runFor(time.Second)
		for _, d := range devices[:8] {
			d.process.amend(membership.Amendment{TrustsRestarted: true})
			s.runFor(150 * time.Millisecond)
		}
		if !s.runUntil(18*time.Second, func() bool { return s.latestView.Epoch > epoch }) {
			s.fail("no-progress", "8 concurrent recoveries have decided no successor of view %d before their timeouts", epoch)
		}
	})
}
