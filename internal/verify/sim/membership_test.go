package sim

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestRevocationKeepsTwoMembers(t *testing.T) {
	for deviceCount, expected := range map[int]error{2: membership.ErrAmendmentRefused, 3: nil} {
		requireNoFailure(t, func(s *simulation) {
			s.tuning.ShardCount = 2
			s.formMesh(deviceCount)
			devices, actual := s.listDevices(), membership.ErrAmendmentTimeout
			p := devices[0].process
			p.scheduleCallback(0, func() {
				p.core.Amend(membership.Amendment{Revoked: []model.DeviceID{devices[1].id}}, func(err error) { actual = err })
			})
			s.runFor(5 * time.Second)
			if !errors.Is(actual, expected) || s.latestView.PresentCount != 2 || len(s.latestView.Members) != 2 {
				t.Errorf("%d devices: error %v and %d of %d members present; expected %v and 2 of 2",
					deviceCount, actual, s.latestView.PresentCount, len(s.latestView.Members), expected)
			}
		})
	}
}

const rejoinDeviceCount, rejoinEvictedCount, rejoinPartitionDuration = 100, 45, 20 * time.Second

// evictMinority forms a mesh, partitions it until rejoinEvictedCount devices are evicted, and returns when it heals.
func (s *simulation) evictMinority() {
	s.tuning.ShardCount = 16
	s.formMesh(rejoinDeviceCount)
	s.startPartition(s.selectDevices(s.listDevices()[:rejoinEvictedCount]...), false, rejoinPartitionDuration)
	s.runFor(rejoinPartitionDuration)
	if expected := rejoinDeviceCount - rejoinEvictedCount; s.latestView.PresentCount != expected {
		s.fail("no-progress", "%d members at the end of the partition; expected %d", s.latestView.PresentCount, expected)
	}
}

func (s *simulation) requireFullView(timeout time.Duration) {
	if !s.runUntil(timeout, func() bool { return s.latestView.PresentCount == rejoinDeviceCount }) {
		s.fail("no-progress", "%d members after %v; expected %d", s.latestView.PresentCount, timeout, rejoinDeviceCount)
	}
}

// The join requests arrive together, so that the number of views depends only on how fast a view may grow.
func TestEvictedSideReturnsWithinTwoViews(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.evictMinority()
		s.addLinkFault(&linkFault{senders: allSlots, receivers: allSlots, classes: classJoin, isDelay: true, endTime: s.now + 2*time.Second})
		healEpoch := s.latestView.Epoch
		s.requireFullView(rejoinPartitionDuration)
		if viewCount := s.latestView.Epoch - healEpoch; viewCount > 2 {
			s.fail("no-progress", "all devices are members after %d views; expected at most 2", viewCount)
		}
	})
}

func TestEvictedSideReturnsWithinTimeout(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		// One poll interval of 2 s, one view interval of 1 s, and 0.5 s for round trips.
		const timeout = 3500 * time.Millisecond
		s.evictMinority()
		s.requireFullView(timeout)
	})
}

func TestEvictedDevicesRepeatJoinRequestsEverySecond(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		const maxInterval = 1100 * time.Millisecond
		s.evictMinority()
		s.dropMessages(allSlots, allSlots, classJoin)
		s.runFor(3 * time.Second)
		senders := make(map[*device]bool)
		s.onSend = func(sent sentMessage) {
			if sent.class == classJoin {
				senders[sent.sender] = true
			}
		}
		s.runFor(maxInterval)
		if len(senders) != rejoinEvictedCount {
			s.fail("no-progress", "%d devices sent a join request in %v; expected %d", len(senders), maxInterval, rejoinEvictedCount)
		}
	})
}

func TestShortRoundTripsShortenTheBarrier(t *testing.T) {
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount, s.syncTime, s.link = 16, time.Millisecond, linkProfile{roundTripTime: 400 * time.Microsecond}
		s.formMesh(24)
		s.startLoad(loadProfile{rate: 500, minInputSize: 64, maxInputSize: 64}, time.Second)
		s.runFor(2 * time.Second)
		for _, measured := range s.statistics.samples {
			if limit := s.tuning.BarrierInterval / 2; measured.latency > limit {
				s.fail("no-progress", "a job took %v of simulated time; expected at most %v", measured.latency, limit)
			}
		}
	})
}

// Devices that send but receive nothing become candidates one after another, and never step down for a better one.
func TestMajorityElectsLeaderAmongCandidatesThatCannotReceive(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		const deviceCount, minorityCount, timeout = 200, 80, 30 * time.Second
		s.tuning.ShardCount = 4
		s.formMesh(deviceCount)
		var minority []*device
		s.onSend = func(sent sentMessage) {
			if sent.class == classHeartbeat && !sent.isRelayed {
				minority, s.onSend = []*device{sent.sender}, nil
			}
		}
		s.runFor(2 * time.Second)
		minority = append(minority, s.listDevices()[deviceCount-minorityCount:]...)
		s.dropMessages(allSlots, s.selectDevices(minority...), classAll)
		if !s.runUntil(timeout, func() bool { return s.latestView.PresentCount <= deviceCount-minorityCount }) {
			s.fail("no-progress", "the view has %d members after %v; expected at most %d", s.latestView.PresentCount, timeout, deviceCount-minorityCount)
		}
	})
}
