package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestSlowMemberCatchesUpBesideManyListings(t *testing.T) {
	t.Parallel()
	const listingCount, timeout = 60, 10 * time.Second
	runOnSeedCount(t, 1, func(s *simulation) {
		s.formMesh(20)
		s.startLoad(loadProfile{rate: 500, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, 6*time.Second)
		s.runFor(8 * time.Second)
		for range listingCount {
			l := &listing{simulation: s, filter: model.ListFilter{IncludesOutputs: true}, pageSize: 2 << 20}
			l.onEnd = func(bool) {
				s.schedule(100*time.Millisecond, func() { l.requestPage(model.JobKey{}, true) })
			}
			l.requestPage(model.JobKey{}, true)
		}
		slot := s.addSlot()
		slot.egressSlowdown = 10
		s.startNewDevice(slot)
		slow := s.listDevices()[20]
		if !s.runUntil(timeout, func() bool { return slow.process.core.GetStatus().IsReady }) {
			s.fail("no-progress", "%s is not ready after %v", slow.name, timeout)
		}
	})
}
