package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/membership"
	"cepheid.example/ceres/internal/model"
)

const countDeviceCount = 60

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

func (s *simulation) formCountMesh() []*device {
	s.tuning.ShardCount = 8
	s.formMesh(countDeviceCount)
	return s.listDevices()
}

// measureAttrition switches off a tenth of the devices each minute, and returns the share that is left at the last commit.
func (s *simulation) measureAttrition() float64 {
	running := s.formCountMesh()
	for startTime, dueTime := s.now, time.Duration(0); ; running = running[1:] {
		dueTime += time.Duration(float64(time.Minute) / 0.105 / float64(len(running)))
		s.runFor(max(0, startTime+dueTime-s.now))
		s.crashDevice(running[0])
		if !s.canCommit(running[1:]) {
			return float64(len(running)) / countDeviceCount
		}
	}
}

// hasMinorityCommitted moves three fifths of the devices to another site within duration.
func (s *simulation) hasMinorityCommitted(duration time.Duration) bool {
	const movedCount = countDeviceCount * 3 / 5
	devices := s.formCountMesh()
	for count := 1; count <= movedCount; count++ {
		s.linkFaults = nil
		moved := s.selectDevices(devices[:count]...)
		s.dropMessages(moved, moved.invert(), classAll)
		s.dropMessages(moved.invert(), moved, classAll)
		s.runFor(duration / movedCount)
	}
	return s.canCommit(devices[movedCount:])
}

// measureCutUnderChurn holds a 60/40 cut for 12 minutes, and returns the share of the checks, 30 s apart, at which the larger side commits.
func (s *simulation) measureCutUnderChurn() float64 {
	const checkCount = 24
	devices := s.formCountMesh()
	s.startPartition(s.selectDevices(devices[:countDeviceCount*2/5]...), false, time.Hour)
	s.scheduleRepeatedly(0.1*countDeviceCount*3/5/60, time.Hour, func() { s.startNewDevice(s.drawProcess(isReachable).device.slot) })
	commitCount := 0
	for range checkCount {
		s.runFor(30 * time.Second)
		if s.canCommit(slices.DeleteFunc(s.listDevices(), func(d *device) bool { return s.isCutOff(d.slot) })) {
			commitCount++
		}
	}
	return float64(commitCount) / checkCount
}

// switchOffSlowly stops the devices over 40 minutes, which is slow enough for the count to follow, and returns them in that order.
func (s *simulation) switchOffSlowly() []*device {
	devices := s.formCountMesh()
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
		if index >= countDeviceCount/2 && s.runUntil(40*time.Second, d.process.isMember) {
			return float64(index+1) / countDeviceCount
		}
	}
	return 1
}

func TestCountFollowsAttritionToAThirdOfThePeak(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		if share := s.measureAttrition(); share < 1.0/3 || share > 0.37 {
			t.Errorf("the last commit was with %.0f%% of the devices; expected just over a third", 100*share)
		}
	})
}

func TestPartitionThatOpensOverMinutesHasNoMinorityCommit(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{time.Minute, 5 * time.Minute} {
		requireNoFailure(t, func(s *simulation) {
			if s.hasMinorityCommitted(duration) {
				t.Errorf("two fifths of the devices commit after the others have left within %v", duration)
			}
			if !s.canCommit(s.listDevices()[:countDeviceCount*3/5]) {
				t.Errorf("three fifths of the devices commit nothing after they have moved within %v", duration)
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

func TestNewcomersDoNotDisplaceADepartedSideAtOnce(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		devices := s.formCountMesh()
		s.startPartition(s.selectDevices(devices[:27]...), false, time.Hour)
		s.runFor(10 * time.Second)
		s.startJoinStorm(27, 5*time.Second)
		s.runFor(20 * time.Second)
		if view := s.latestView; view.PresentCount != 60 || len(view.Members) < 78 {
			t.Errorf("%d of %d members are present; expected 60, and at least 78 of the 87 devices counted", view.PresentCount, len(view.Members))
		}
	})
}

func TestThreeQuartersResumeAfterASlowEvening(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		if share := s.measureMorning(); share > 0.75 {
			t.Errorf("the mesh resumed with %.0f%% of its devices; expected at most 75%%", 100*share)
		}
	})
}

func TestRecoveryFromADeviceThatIsNoLongerListed(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		morning := s.switchOffSlowly()[:countDeviceCount*2/3]
		for _, d := range morning {
			s.startDevice(d)
		}
		s.runFor(time.Minute)
		p := morning[0].process
		if _, listed := p.core.GetView().FindMember(p.device.id); listed != nil || len(p.core.GetStatus().AwaitedDevices) != countDeviceCount/3 {
			t.Fatalf("the device has entry %v and awaits %d devices; expected no entry and %d", listed, len(p.core.GetStatus().AwaitedDevices), countDeviceCount/3)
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

// BenchmarkCountSettings produces the table in journal/majority.md. Run it with -benchtime 1x.
func BenchmarkCountSettings(b *testing.B) {
	for _, setting := range [][2]string{{"30s", "0.6667"}, {"1s", "0.05"}, {"12s", "0.6667"}, {"60s", "0.6667"}, {"30s", "0.05"}, {"30s", "0.5"}, {"30s", "1"}} {
		b.Run(fmt.Sprintf("step=%s,floor=%s", setting[0], setting[1]), func(b *testing.B) {
			reportMeasurement := func(unit string, measure func(*simulation) float64) {
				options := Options{Seed: 1, TuningOverrides: map[string]string{"CensusInterval": setting[0], "MinCountShare": setting[1]}}
				(&Scenario{run: func(s *simulation) { b.ReportMetric(measure(s), unit) }}).simulate(options)
			}
			reportMeasurement("attrition-share", (*simulation).measureAttrition)
			reportMeasurement("cut-commit-share", (*simulation).measureCutUnderChurn)
			reportMeasurement("morning-share", (*simulation).measureMorning)
			for _, minutes := range []time.Duration{1, 3, 5, 8, 15} {
				reportMeasurement(fmt.Sprintf("minority-commits-%02dmin", minutes), func(s *simulation) float64 {
					return map[bool]float64{true: 1}[s.hasMinorityCommitted(minutes*time.Minute)]
				})
			}
		})
	}
}
