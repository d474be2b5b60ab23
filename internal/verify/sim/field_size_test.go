package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

const fieldDeviceCount = 60

// canCommit reports whether a new job commits through one of devices, in three attempts.
func (s *simulation) canCommit(devices []*device) bool {
	for range 3 {
		p := s.drawProcess(func(p *process) bool { return slices.Contains(devices, p.device) })
		if p == nil {
			return false
		}
		job := s.createJob()
		if s.requestAnswer(p, job, s.createPayload(job, sharedProgram, 8), clientWait).State == model.StateCommitted {
			return true
		}
		s.runFor(4 * time.Second)
	}
	return false
}

func (s *simulation) formFieldMesh() []*device {
	s.tuning.ShardCount = 8
	s.formMesh(fieldDeviceCount)
	return s.listDevices()
}

// measureAttrition switches off a tenth of the devices each minute, and returns the share that is left at the last commit.
func (s *simulation) measureAttrition() float64 {
	running := s.formFieldMesh()
	for startTime, dueTime := s.now, time.Duration(0); ; running = running[1:] {
		dueTime += time.Duration(float64(time.Minute) / 0.105 / float64(len(running)))
		s.runFor(max(0, startTime+dueTime-s.now))
		s.crashDevice(running[0])
		if !s.canCommit(running[1:]) {
			return float64(len(running)) / fieldDeviceCount
		}
	}
}

// hasMinorityCommitted moves three fifths of the devices to another site within duration.
func (s *simulation) hasMinorityCommitted(duration time.Duration) bool {
	const movedCount = fieldDeviceCount * 3 / 5
	devices := s.formFieldMesh()
	for count := 1; count <= movedCount; count++ {
		s.moveDevices(devices[:count], duration/movedCount)
	}
	return s.canCommit(devices[movedCount:])
}

// measureCutUnderChurn holds a 60/40 cut for 12 minutes, and returns the share of the checks, 30 s apart, at which the larger side commits.
func (s *simulation) measureCutUnderChurn() float64 {
	const checkCount = 24
	devices := s.formFieldMesh()
	s.startPartition(s.selectDevices(devices[:fieldDeviceCount*2/5]...), false, time.Hour)
	s.scheduleRepeatedly(0.1*fieldDeviceCount*3/5/60, time.Hour, func() { s.startNewDevice(s.drawProcess(isReachable).device.slot) })
	commitCount := 0
	for range checkCount {
		s.runFor(30 * time.Second)
		if s.canCommit(slices.DeleteFunc(s.listDevices(), func(d *device) bool { return s.isCutOff(d.slot) })) {
			commitCount++
		}
	}
	return float64(commitCount) / checkCount
}

// switchOffSlowly stops the devices over 40 minutes and returns them in that order.
func (s *simulation) switchOffSlowly() []*device {
	devices := s.formFieldMesh()
	for _, d := range devices {
		s.crashDevice(d)
		s.runFor(40 * time.Second)
	}
	return devices
}

// measureMorning returns the share of the devices that must start, those that stopped first going first, until the view changes.
func (s *simulation) measureMorning() float64 {
	devices := s.switchOffSlowly()
	for index, d := range devices {
		s.startDevice(d)
		if index >= fieldDeviceCount/2 && s.runUntil(40*time.Second, d.process.isMember) {
			return float64(index+1) / fieldDeviceCount
		}
	}
	return 1
}

func TestAttritionStopsJobsAtHalfOfTheFieldSize(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		if share := s.measureAttrition(); share <= 0.5 || share > 0.54 {
			t.Errorf("the last commit was with %.0f%% of the devices; expected just over half", 100*share)
		}
	})
}

func TestPartitionThatOpensOverMinutesHasNoMinorityCommit(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{time.Minute, 15 * time.Minute} {
		requireNoFailure(t, func(s *simulation) {
			if s.hasMinorityCommitted(duration) {
				t.Errorf("two fifths of the devices commit after the others have left within %v", duration)
			}
			moved := s.listDevices()[:fieldDeviceCount*5/8+1]
			s.moveDevices(moved, 20*time.Second)
			if !s.canCommit(moved) {
				t.Errorf("more than five eighths of the devices commit nothing after they have moved within %v", duration)
			}
		})
	}
}

func TestLargerSideCommitsThroughoutACutUnderChurn(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		if share := s.measureCutUnderChurn(); share < 1 {
			t.Errorf("the larger side commits at %.0f%% of the checks; expected all", 100*share)
		}
	})
}

func TestLargerSideCommitsThroughoutACutWithFreshDevices(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		values := metrics{}
		s.cutUnderChurn(20, 3, values)
		if values["larger-commits-%"] < 100 || values["smaller-commits-%"] > 0 {
			t.Errorf("the results are %v; expected commits on the larger side throughout, and none on the smaller", values)
		}
	})
}

// All 60 devices keep running. 24 move to a second site, and 15 follow them 10 minutes later.
func TestMinorityCommitsNothingAfterTwoCuts(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		const finalCount = 39
		devices := s.formFieldMesh()
		s.moveDevices(devices[:24], 10*time.Minute)
		s.moveDevices(devices[:finalCount], 2*time.Minute)
		if hasMinorityCommit, hasMajorityCommit := s.canCommit(devices[finalCount:]), s.canCommit(devices[:finalCount]); hasMinorityCommit || !hasMajorityCommit {
			t.Errorf("21 of 60 devices commit: %t, and the connected 39 commit: %t; expected false and true", hasMinorityCommit, hasMajorityCommit)
		}
	})
}

// requireFieldSize requires that the latest view has the expected field size, and that jobs commit only if expectsCommit.
func (s *simulation) requireFieldSize(expected int, expectsCommit bool) {
	if hasCommit := s.canCommit(s.listDevices()); s.latestView.FieldSize != expected || hasCommit != expectsCommit {
		s.fail("field-size", "the field size is %d, and jobs commit: %t; expected %d and %t", s.latestView.FieldSize, hasCommit, expected, expectsCommit)
	}
}

func TestViewChangesWithoutFieldMajority(t *testing.T) {
	t.Parallel()
	const deviceCount, survivorCount = 20, 9
	for name, applyRemedy := range map[string]func(*simulation, *process){
		"newcomers": func(s *simulation, _ *process) {
			s.startJoinStorm(2, time.Second)
			s.runFor(20 * time.Second)
			s.requireFieldSize(deviceCount, true)
		},
		"resize": func(s *simulation, p *process) {
			err := membership.ErrAmendmentTimeout
			s.callCore(p, func(done func()) { p.resizeField(func(result error) { err = result; done() }) })
			if err != nil {
				s.fail("no-progress", "the resize returned %v; expected nil", err)
			}
			s.requireFieldSize(survivorCount, true)
		},
		"time alone": func(s *simulation, _ *process) {
			s.runFor(30 * model.PeakStepsPerHour * s.tuning.PeakStepInterval)
			s.requireFieldSize(deviceCount, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSeedCount(t, 3, func(s *simulation) {
				s.tuning.ShardCount, s.tuning.PeakStepInterval = 8, 100*time.Millisecond
				s.formMesh(deviceCount)
				for _, d := range s.listDevices()[survivorCount:] {
					s.crashDevice(d)
					s.runFor(10 * time.Second)
				}
				p := s.listDevices()[0].process
				if status := p.core.GetStatus(); !status.HasQuorum || status.HasMajority {
					t.Errorf("HasQuorum is %t and HasMajority is %t; expected true and false", status.HasQuorum, status.HasMajority)
				}
				applyRemedy(s, p)
			})
		})
	}
}

func TestFieldSizeExpiresAfter24Hours(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount, s.tuning.PeakStepInterval = 8, time.Second
		hour := model.PeakStepsPerHour * s.tuning.PeakStepInterval
		s.formMesh(9)
		s.crashDevices(s.listDevices()[6:])
		s.runFor(23 * hour)
		s.requireFieldSize(9, true)
		s.runFor(3 * hour)
		s.requireFieldSize(6, true)
	})
}

func TestPermanentLeavesLowerTheFieldSize(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount = 8
		s.formMesh(20)
		for _, d := range s.listDevices()[1:] {
			s.commitNewJob(clientWait)
			s.leavePermanently(d)
			s.runFor(10 * time.Second)
		}
		s.requireFieldSize(2, true)
		s.verifyProgress()
	})
}

func TestTwoThirdsResumeAfterASlowEvening(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		if share := s.measureMorning(); share > 0.67 {
			t.Errorf("the mesh resumed with %.0f%% of its devices; expected at most 67%%", 100*share)
		}
	})
}

func TestRecoveryFromADeviceThatIsNoLongerListed(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		const morningCount = 39 // a majority of the last view, without the extra votes of V5
		morning := s.switchOffSlowly()[:morningCount]
		for _, d := range morning {
			s.startDevice(d)
		}
		s.runFor(time.Minute)
		p := morning[0].process
		if _, listed := p.core.GetView().FindMember(p.device.id); listed != nil || len(p.core.GetStatus().AwaitedDevices) != fieldDeviceCount-morningCount {
			t.Fatalf("the device has entry %v and awaits %d devices; expected no entry and %d", listed, len(p.core.GetStatus().AwaitedDevices), fieldDeviceCount-morningCount)
		}
		err := membership.ErrAmendmentTimeout
		s.callCore(p, func(done func()) {
			p.core.Amend(membership.Amendment{TrustsRestarted: true}, func(result error) { err = result; done() })
		})
		if err != nil || !p.isMember() {
			t.Errorf("the recovery ended with error %v, and membership %t; expected success", err, p.isMember())
		}
	})
}

// The newcomer asks to join before its predecessor has missed a round.
func TestReplacedDeviceCountsOnce(t *testing.T) {
	t.Parallel()
	for _, deviceCount := range []int{3, 5, 20, 60} {
		runOnSeedCount(t, 3, func(s *simulation) {
			s.tuning.ShardCount = 8
			s.formMesh(deviceCount)
			for step := range 6 {
				s.runFor(s.random.drawDuration(0, time.Second))
				for offset := range 1 + deviceCount/10 {
					s.startNewDevice(s.slots[(step+6*offset)%deviceCount])
				}
				s.awaitReadiness("the replacement", time.Minute)
				s.requireFieldSize(deviceCount, true)
			}
			s.crashDevice(s.listDevices()[0])
			s.requireFieldSize(deviceCount, true)
		})
	}
}

// Eight of ten devices are replaced within 12 s. They return beside the other two, out of range of the newcomers.
func TestOnlyOneSideCommitsAfterAFastTurnover(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 8
		s.formMesh(10)
		originals := s.listDevices()
		for _, d := range originals[2:] {
			s.crashDevice(d)
			s.startNewDevice(s.addSlot())
			s.runFor(1500 * time.Millisecond)
		}
		s.runFor(10 * time.Second)
		s.requireFieldSize(len(originals), true)
		newcomers := removeDevices(s.listDevices(), originals...)
		s.startPartition(s.selectDevices(originals...), false, time.Hour)
		s.startDevices(originals)
		s.runFor(time.Minute)
		if hasOriginalCommit, hasNewcomerCommit := s.canCommit(originals), s.canCommit(newcomers); hasOriginalCommit || !hasNewcomerCommit {
			t.Errorf("the original devices commit: %t, and the newcomers commit: %t; expected false and true", hasOriginalCommit, hasNewcomerCommit)
		}
		s.finishScenario()
		s.requireFieldSize(len(s.slots), true)
	})
}

// Nine devices are switched off under load, and the last two stay off. A shard is blocked only if lost messages have marked two of the other three.
func TestEveningUnderLoadBlocksFewShards(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.options.JobRate = 256, fieldJobRate
		s.syncPeriodically()
		s.formMesh(9)
		s.startLoad(s.getMixedLoad(), 45*time.Second)
		for _, d := range s.listDevices() {
			s.runFor(5 * time.Second)
			s.crashDevice(d)
		}
		s.runFor(time.Minute)
		s.startDevices(s.listDevices()[:7])
		s.runFor(time.Minute)
		if share := s.measureUnavailableShare(); share > 0.02 {
			s.fail("blocked-shard", "%.1f%% of the shards are blocked; expected at most 2%%", 100*share)
		}
	})
}

// The replacement waits for a minute in which no view can evict its predecessor.
func TestDeviceThatIsReplacedWithoutQuorumCountsOnce(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 8
		s.formMesh(3)
		devices := s.listDevices()
		s.crashDevices(devices)
		s.startDevices(devices[:2])
		s.startNewDevice(devices[2].slot)
		s.runFor(time.Minute)
		s.startPartition(s.selectDevices(devices[1]), false, 10*time.Second)
		s.applyAmendment(devices[0], membership.Amendment{TrustsRestarted: true})
		s.awaitReadiness("the recovery", time.Minute)
		s.requireFieldSize(3, true)
	})
}

func TestResizeIsNotAnsweredByAnotherView(t *testing.T) {
	t.Parallel()
	const deviceCount = 7
	runOnSeedCount(t, 20, func(s *simulation) {
		s.tuning.ShardCount = 8
		s.formMesh(deviceCount)
		devices := s.listDevices()
		silent := s.latestView.FindPresentMember(devices[0].id)
		s.crashDevice(devices[0])
		devices[1].process.amend(membership.Amendment{InviteGeneration: s.latestView.Policy.InviteGeneration + 1})
		s.field.openResizeCount++
		s.applyAmendment(devices[2], membership.Amendment{ResizesField: true, Silent: []*model.Member{silent}})
		if s.latestView.FieldSize != deviceCount-1 {
			s.fail("field-size", "the resize has succeeded with field size %d; expected %d", s.latestView.FieldSize, deviceCount-1)
		}
	})
}
