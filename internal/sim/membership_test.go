package sim

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/membership"
	"cepheid.example/ceres/internal/model"
)

func requireNoFailure(t *testing.T, run func(*simulation)) {
	t.Helper()
	if failure := (&Scenario{run: run}).simulate(Options{Seed: 1}).Failure; failure != nil {
		t.Fatal(failure)
	}
}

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
			if !errors.Is(actual, expected) || len(s.latestView.Members) != 2 {
				t.Errorf("%d devices: error %v and %d members; expected %v and 2", deviceCount, actual, len(s.latestView.Members), expected)
			}
		})
	}
}

// The join requests arrive together, so that the number of views depends only on how fast a view may grow.
func TestEvictedSideReturnsWithinTwoViews(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		const deviceCount, cutTime = 100, 20 * time.Second
		s.tuning.ShardCount = 16
		s.formMesh(deviceCount)
		s.startPartition(s.selectDevices(s.listDevices()[:deviceCount*45/100]...), false, cutTime)
		s.runFor(cutTime)
		s.addLinkFault(&linkFault{senders: allSlots, receivers: allSlots, classes: classJoin, isDelay: true, endTime: s.now + 2*time.Second})
		healEpoch := s.latestView.Epoch
		if !s.runUntil(cutTime, func() bool { return len(s.latestView.Members) == deviceCount }) || s.latestView.Epoch > healEpoch+2 {
			t.Errorf("%d members after %d views; expected %d after at most 2", len(s.latestView.Members), s.latestView.Epoch-healEpoch, deviceCount)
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
		if !s.runUntil(timeout, func() bool { return len(s.latestView.Members) <= deviceCount-minorityCount }) {
			s.fail("no-progress", "the view has %d members after %v; expected at most %d", len(s.latestView.Members), timeout, deviceCount-minorityCount)
		}
	})
}
