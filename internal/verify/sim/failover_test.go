package sim

import (
	"testing"
	"time"
)

func TestLeaderDeathDelaysNoSecondWithoutSites(t *testing.T) {
	t.Parallel()
	const maxTail = 400 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount, s.options.DeviceCount, s.options.JobRate = 256, 100, 600
		s.startFailoverLoad(1)
		if tail := s.measureFailover("the leader", (*device).isLeader); tail == 0 || tail > maxTail {
			t.Errorf("the highest p99 of any second is %v; expected at most %v", tail, maxTail)
		}
	})
}
