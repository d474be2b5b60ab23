package sim

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// moveDevices replaces all link faults by a cut between moved and the other devices, and advances time by duration.
func (s *simulation) moveDevices(moved []*device, duration time.Duration) {
	s.linkFaults = nil
	side := s.selectDevices(moved...)
	s.dropMessages(side, side.invert(), classAll)
	s.dropMessages(side.invert(), side, classAll)
	s.runFor(duration)
}

// measureUnavailableShare returns the share of the shards in whose group at most half of the members are running voters.
func (s *simulation) measureUnavailableShare() float64 {
	count := 0
	for shard := range model.Shard(s.tuning.ShardCount) {
		members, voterCount := s.latestView.GetGroup(shard).Members, 0
		for _, member := range members {
			if p := s.findProcess(&member.Peer); p != nil && s.isVoter(p, shard) {
				voterCount++
			}
		}
		if 2*voterCount <= len(members) {
			count++
		}
	}
	return float64(count) / float64(s.tuning.ShardCount)
}

// syncPeriodically models store.maxUnsyncedAge. Without it, a simulated crash loses writes of any age.
func (s *simulation) syncPeriodically() {
	s.schedule(2*time.Second, s.syncPeriodically)
	for _, p := range s.listReachableProcesses() {
		if p.countUnsyncedSteps() > 0 {
			p.scheduleCallback(0, func() { p.Sync(func() {}) })
		}
	}
}
