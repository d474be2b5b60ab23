package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// A joiner fails after a request that the leader can accept, and its replacement has another address.
func TestFailedJoinerAndItsReplacementCountOnce(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 100, func(s *simulation) {
		const deviceCount = 60
		s.tuning.ShardCount = 1
		s.formMesh(deviceCount)
		s.runFor(5*time.Second + s.random.drawDuration(0, time.Second))
		s.startNewDevice(s.addSlot())
		joiner, hasRequested := s.listDevices()[deviceCount], false
		s.onSend = func(sent sentMessage) {
			hasRequested = hasRequested || sent.sender == joiner && sent.class == classJoin && isJoined(joiner.process)
		}
		for deadline := s.now + 10*time.Second; !hasRequested && s.now < deadline; {
			s.runFor(time.Millisecond)
		}
		s.onSend = nil
		s.destroyDevice(joiner)
		s.startNewDevice(s.addSlot())
		s.runFor(15 * time.Second)
		if s.latestView.FieldSize != deviceCount+1 {
			s.fail("field-size", "FieldSize is %d; expected %d", s.latestView.FieldSize, deviceCount+1)
		}
	})
}

func TestJoinersInACrashLoopCountOnce(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 200, func(s *simulation) {
		s.tuning.ShardCount = 1
		deviceCount, lifetime := drawChoice(s.random, 2, 3, 4, 5), s.random.drawDuration(200*time.Millisecond, 4*time.Second)
		s.formMesh(deviceCount)
		for range 12 {
			joiner := s.startNewDevice(s.addSlot())
			s.runFor(lifetime)
			s.destroyDevice(joiner)
		}
		s.runFor(10 * time.Second)
		if s.latestView.FieldSize > deviceCount+1 {
			s.fail("field-size", "FieldSize is %d with a lifetime of %v; expected at most %d", s.latestView.FieldSize, lifetime, deviceCount+1)
		}
		s.commitNewJob(time.Minute)
	})
}

func TestDevicesThatRestartInTurnCountOnce(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 200, func(s *simulation) {
		const deviceCount = 3
		s.tuning.ShardCount = 1
		s.formMesh(deviceCount)
		var restarting [3]*device
		maxLifetime := drawChoice(s.random, 2500*time.Millisecond, 7*time.Second)
		for range 50 {
			index := s.random.IntN(len(restarting))
			if restarting[index] == nil {
				restarting[index] = s.startNewDevice(s.addSlot())
			} else {
				s.startDevice(restarting[index])
			}
			s.runFor(s.random.drawDuration(300*time.Millisecond, maxLifetime))
			s.crashDevice(restarting[index])
		}
		s.runFor(20 * time.Second)
		s.commitNewJob(time.Minute)
		if s.latestView.FieldSize > deviceCount+1 {
			s.fail("field-size", "FieldSize is %d; expected at most %d", s.latestView.FieldSize, deviceCount+1)
		}
	})
}

func TestDevicesThatConnectInTurnCountOnce(t *testing.T) {
	t.Parallel()
	var violation error
	runOnSeedCount(t, 20, func(s *simulation) {
		const deviceCount = 5
		s.tuning.ShardCount = 1
		s.formMesh(deviceCount)
		var intermittent []*device
		for range 4 {
			intermittent = append(intermittent, s.startNewDevice(s.addSlot()))
		}
		connectOnly := func(duration time.Duration, connected ...*device) {
			cutOff := s.selectDevices(removeDevices(slices.Clone(intermittent), connected...)...)
			s.linkFaults = nil
			s.dropMessages(cutOff, allSlots, classAll)
			s.dropMessages(allSlots, cutOff, classAll)
			s.runFor(duration)
		}
		for range 60 {
			connectOnly(200 * time.Millisecond)
			connectOnly(s.random.drawDuration(300*time.Millisecond, 2500*time.Millisecond), drawChoice(s.random, intermittent...))
		}
		if s.latestView.FieldSize > deviceCount+1 {
			violation = fmt.Errorf("FieldSize is %d; expected at most %d", s.latestView.FieldSize, deviceCount+1)
		}
	})
	knownbug.Expect(t, violation)
}
