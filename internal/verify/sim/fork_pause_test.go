package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

func TestNoJobIsMissingOrCommitsAnewOnceHistoriesHaveMet(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		others := s.recoverRemnant(12, 4, 8)
		remnant, p := removeDevices(s.listDevices(), others...), others[0].process
		s.runFor(30 * time.Second)
		jobs := s.submitJobsToSecondHistory(remnant[0], 5, 8, clientWait, history.StatusCommitted)
		for _, d := range remnant {
			d.process.executorPausedUntil = never
		}
		jobs = append(jobs, s.submitJobsToSecondHistory(remnant[0], 2, 8, 0, history.StatusSaved)...)
		s.meetSecondHistory(others[0])
		for range 80 {
			for _, job := range jobs {
				s.sendRequest(p, job, s.createPayload(job, sharedProgram, 8), 0, func(model.Answer) {})
				if s.requestAnswer(p, job, nil, 0).State == model.StateNotFound {
					s.fail("fork-lost-job", "job %s reads as not found", job.id)
				}
			}
			s.callCore(p, func(done func()) {
				p.core.ListPage(model.ListFilter{}, model.JobKey{}, 1<<30, func(page model.ListPage) {
					if page.Cause == model.CauseNone && len(page.Failures) == 0 && len(page.Jobs) != len(jobs) {
						s.fail("fork-lost-job", "a complete listing has %d jobs; expected %d", len(page.Jobs), len(jobs))
					}
					done()
				})
			})
			s.runFor(time.Second / 2)
		}
		s.requireWinners(others)
	})
}

// The majority holds the job only as saved, and its run ends just after the meeting. The remnant has reported an outcome.
func TestRunThatEndsAfterHistoriesHaveMetIsNoSecondOutcome(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(5)
		lone, others, job := s.listDevices()[0], s.listDevices()[1:], s.createJob()
		setAccepting := func(isAccepting bool, devices ...*device) {
			for _, d := range devices {
				d.process.scheduleCallback(0, func() { d.process.core.SetAcceptingJobs(isAccepting) })
			}
		}
		setAccepting(false, s.listDevices()...)
		s.runFor(10 * time.Second)
		payload := s.createPayload(job, sharedProgram, 8)
		s.requestAnswer(others[0].process, job, payload, 0)
		s.startFork(s.selectDevices(lone))
		s.abandonDevices(lone, others)
		setAccepting(true, lone)
		s.runFor(20 * time.Second)
		s.submitToSecondHistory(lone.process, payload, 0)
		setAccepting(true, others...)
		for _, d := range others {
			d.process.executorPausedUntil = s.now + 11*time.Second
		}
		s.runFor(8 * time.Second)
		if s.fork.answers[0].Status != history.StatusCommitted {
			s.fail("set-up", "%s has not committed job %s", lone.name, job.id)
		}
		s.meetSecondHistory(others[0])
		s.requireWinners(others)
		if len(s.fork.superseded) > 0 {
			s.fail("second-outcome", "the outcome that %s has reported is superseded", lone.name)
		}
	})
}

// If the loser cannot move, the pause ends only with the operator's command.
func TestMergePausesNewJobsOnlyBriefly(t *testing.T) {
	t.Parallel()
	for snapshotDelay, maxPause := range map[time.Duration]time.Duration{0: 20 * time.Second, 2 * time.Minute: 45 * time.Second} {
		runOnSeeds(t, func(s *simulation) {
			others := s.recoverRemnant(12, 4, 8)
			s.runFor(30 * time.Second)
			s.submitJobsToSecondHistory(s.listDevices()[0], 20, 8, clientWait, history.StatusCommitted)
			s.delaySnapshots(snapshotDelay)
			s.meetSecondHistory(others[0])
			endTime := s.now + maxPause
			if snapshotDelay > 0 {
				s.runFor(25 * time.Second)
				s.applyAmendment(others[1], membership.Amendment{AbandonsForks: true})
			}
			s.runFor(endTime - s.now)
			for range 30 {
				job := s.createJob()
				if answer := s.requestAnswer(others[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait); answer.State != model.StateCommitted {
					s.fail("no-progress", "a new job has cause %d over %v after the meeting; expected a commit", answer.Cause, maxPause)
				}
				s.runFor(time.Second)
			}
		})
	}
}

func TestNoJobIsMissingWhileTheLoserCannotMove(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		others := s.recoverRemnant(12, 4, 8)
		s.runFor(30 * time.Second)
		job := s.submitJobsToSecondHistory(s.listDevices()[0], 1, 8, clientWait, history.StatusCommitted)[0]
		s.delaySnapshots(2 * time.Minute)
		s.meetSecondHistory(others[0])
		s.runFor(time.Minute)
		for range 120 {
			if s.requestAnswer(others[0].process, job, nil, 0).State == model.StateNotFound {
				s.fail("fork-lost-job", "job %s reads as not found over a minute after the meeting", job.id)
			}
			s.runFor(time.Second)
		}
		if state := s.requestAnswer(others[0].process, s.createJob(), nil, 0).State; state != model.StateNotFound {
			s.fail("no-progress", "an unused ID has state %d after the merge; expected not found", state)
		}
	})
}

func TestLoserThatCannotMoveCommitsNothing(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		others := s.recoverRemnant(12, 4, 8)
		remnant := removeDevices(s.listDevices(), others...)
		s.runFor(30 * time.Second)
		s.delaySnapshots(2 * time.Minute)
		s.meetSecondHistory(others[0])
		s.runFor(time.Minute)
		for _, d := range remnant {
			job := s.createJob()
			if answer := s.requestAnswer(d.process, job, s.createPayload(job, sharedProgram, 8), clientWait); answer.Cause != model.CauseMerging {
				s.fail("second-outcome", "%s answers a new job with state %d and cause %d; expected CauseMerging", d.name, answer.State, answer.Cause)
			}
		}
	})
}

// Three of five devices decide a view, fail and are abandoned. The one that returns outranks the survivors, and has no quorum.
func TestAbandonedDeviceThatDoesNotMovePausesJobsOnlyBriefly(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		others := s.recoverRemnant(5, 2, 3)
		remnant := removeDevices(s.listDevices(), others...)
		s.runFor(30 * time.Second)
		s.crashDevices(others)
		s.startDevice(others[0])
		s.meetSecondHistory(remnant[0])
		s.runFor(16 * time.Second)
		for range 30 {
			if stage := remnant[0].process.core.GetMergeStage(); stage != machine.MergeFinished {
				s.fail("no-progress", "the survivors have merge stage %d over 16 s after the meeting; expected none", stage)
			}
			s.runFor(time.Second)
		}
	})
}

// The whole group of a shard is off, and is abandoned. One of its devices returns to the same history.
func TestReturningAbandonedDeviceRestoresItsJobs(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.executor.blobOutputThreshold, s.executor.blobSize = 64, 64<<10
		s.formMesh(9)
		s.runFor(30 * time.Second)
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		others, expected := removeDevices(s.listDevices(), group...), map[*trackedJob]*model.Outcome{}
		for range 4 {
			s.restartDevice(others[1]) // Each job has another epoch.
			s.runFor(15 * time.Second)
			job, outcome := s.commitNewJob(clientWait)
			expected[job] = outcome
		}
		s.syncDisks()
		jobs := slices.Clone(s.jobs)
		s.crashDevices(group)
		s.forgetAnswers(jobs, exemptionGivenUp)
		s.runFor(10 * time.Second)
		s.abandonDevices(others[0], group)
		s.runFor(30 * time.Second)
		s.startDevice(group[0])
		s.runFor(history.CommitTimeout)
		for _, job := range jobs {
			actual := s.requestAnswer(others[0].process, job, nil, 0)
			if actual.State != model.StateCommitted || fingerprintOutcome(actual.Outcome) != fingerprintOutcome(expected[job]) {
				s.fail("lost-job", "job %s has state %d; expected its first outcome", job.id, actual.State)
			}
		}
	})
}

func TestNoJobCommitsAnewWhileTheLoserCannotMove(t *testing.T) {
	t.Parallel()
	runScenarioOnSeeds(t, &Scenario{run: runStalledLoser}, Options{DeviceCount: 12}, 4)
}

// The command ends only the wait: the loser stays stopped, even if the operator runs it there too, and brings its jobs once it can move.
func TestAbandonedForkStaysStoppedAndMergesLater(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		others := s.recoverRemnant(12, 4, 8)
		remnant := removeDevices(s.listDevices(), others...)
		s.runFor(30 * time.Second)
		s.submitJobsToSecondHistory(remnant[0], 5, 8, clientWait, history.StatusCommitted)
		s.delaySnapshots(2 * time.Minute)
		s.meetSecondHistory(others[0])
		endTime := s.now + 2*time.Minute
		s.runFor(40 * time.Second)
		for _, d := range []*device{others[0], remnant[0]} {
			s.applyAmendment(d, membership.Amendment{AbandonsForks: true})
		}
		s.runFor(20 * time.Second)
		if state := s.requestAnswer(others[1].process, s.createJob(), nil, 0).State; state != model.StateNotFound {
			s.fail("no-progress", "an unused ID has state %d after the command; expected not found", state)
		}
		job := s.createJob()
		if answer := s.requestAnswer(remnant[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait); answer.Cause != model.CauseMerging {
			s.fail("second-outcome", "the loser answers a new job with state %d and cause %d; expected CauseMerging", answer.State, answer.Cause)
		}
		s.runFor(endTime + time.Minute - s.now)
		s.requireWinners(others)
	})
}

func TestNoJobCommitsAnewWhileItsOutcomeCannotBeDelivered(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 4, runStalledRecords)
}
