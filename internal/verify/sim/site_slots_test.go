package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// measureRemoteCopyShare returns the share of the records that repair sends across sites under field churn.
func (s *simulation) measureRemoteCopyShare() float64 {
	s.takeCopyCounts()
	s.startChurn(2*time.Minute, 0)
	s.runFor(2*time.Minute + 10*time.Second)
	counts := s.takeCopyCounts()
	return float64(counts.acrossSites) / float64(max(1, counts.total))
}

func TestGroupsMoveIntoFewSitesUnderLoadAndThenCopyWithinThem(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 2, func(s *simulation) {
		s.tuning.ShardCount, s.tuning.SiteMoveInterval, s.link.siteCount = 64, 5*time.Minute, 8
		s.tuning.SiteMoveCount = s.tuning.ShardCount / 2
		s.formMesh(48)
		for range 128 {
			s.commitNewJob(clientWait)
		}
		spreadShare := s.measureRemoteCopyShare()
		s.startLoad(loadProfile{rate: 1, minInputSize: 64, maxInputSize: 64}, 10*time.Minute)
		s.runFor(15 * time.Minute)
		if slots := s.latestView.Parameters.SiteSlots; int(slots.ShardCount) != s.tuning.ShardCount || slots.SiteCount > 5 { // Churn has made the sites unequal.
			s.fail("no-progress", "%d shards span %d sites; expected all to span at most 5", slots.ShardCount, slots.SiteCount)
		}
		if share := s.measureRemoteCopyShare(); 2*share > spreadShare {
			s.fail("no-progress", "%.2f of the copies cross sites; expected at most half of the earlier %.2f", share, spreadShare)
		}
		s.startPartition(s.selectSlots(func(candidate *slot) bool { return candidate.site < 3 }), false, time.Minute)
		s.runFor(50 * time.Second)
		if count := s.countBlockedShards(); count > 0 {
			s.fail("no-progress", "a cut of 3 of 8 sites blocks %d shards; expected 0", count)
		}
		s.finishScenario()
		for shard := range model.Shard(s.tuning.ShardCount) {
			sites := map[int]bool{}
			for _, d := range s.listGroupDevices(s.latestView.GetGroup(shard)) {
				sites[d.slot.site] = true
			}
			if len(sites) > 5 {
				s.fail("no-progress", "shard %d spans %d sites after the heal; expected at most 5", shard, len(sites))
			}
		}
	})
}
