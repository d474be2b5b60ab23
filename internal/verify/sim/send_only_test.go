package sim

import (
	"testing"
	"time"
)

func TestMajorityEvictsASendOnlyMinorityWithItsLeader(t *testing.T) {
	t.Parallel()
	const timeout = 9 * time.Second
	for _, deviceCount := range []int{40, 200} {
		runOnSeeds(t, func(s *simulation) {
			s.tuning.ShardCount = 16
			s.formMesh(deviceCount)
			s.runFor(5 * time.Second)
			var leader *device
			s.onSend = func(sent sentMessage) {
				if sent.class == classHeartbeat && !sent.isRelayed {
					leader, s.onSend = sent.sender, nil
				}
			}
			s.runFor(2 * time.Second)
			minority := append([]*device{leader}, removeDevices(s.listDevices(), leader)[:deviceCount*2/5-1]...)
			s.startPartition(s.selectDevices(minority...), true, time.Hour).reverse()
			s.runFor(timeout)
			if expected := deviceCount - len(minority); s.latestView.PresentCount != expected {
				s.fail("no-progress", "PresentCount is %d after %v; expected %d", s.latestView.PresentCount, timeout, expected)
			}
		})
	}
}
