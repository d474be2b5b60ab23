package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

func TestLeaderSendsARoundToFewDelegatesAndSurvivesTheirDeath(t *testing.T) {
	t.Parallel()
	const deviceCount, maxDelegateCount, killCount = 400, 5, 5
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount, s.tuning.MaxDirectSubtrees, s.options.SiteCount = 64, 4, 40
		s.useBackhauls()
		s.foundMesh(deviceCount)
		counts, killedCount := map[uint64]int{}, 0
		s.onSend = func(sent sentMessage) {
			if request, isRound := sent.message.(*wire.RoundRequest); isRound && len(request.Relays) > 0 && !sent.isRelayed {
				counts[request.ID]++
				if counts[request.ID] == 1 && killedCount < killCount {
					killedCount++
					s.schedule(0, func() { s.crashDevice(sent.receiver) })
				}
			}
		}
		s.runFor(15 * time.Second)
		for _, count := range counts {
			if count > maxDelegateCount {
				t.Errorf("a round has %d delegates; expected at most %d", count, maxDelegateCount)
			}
		}
		if evictedCount := deviceCount - s.latestView.PresentCount; killedCount < killCount || evictedCount != deviceCount-len(s.listReachableProcesses()) {
			t.Errorf("%d delegates were killed and %d members evicted; expected %d, and no running one", killedCount, evictedCount, killCount)
		}
	})
}

// A barrier round asks 60% of all members, and a tenth of the region's jobs come from satellite sites.
func TestJobsBehindASatelliteTakeTwoRoundTripsAndNoBarrier(t *testing.T) {
	t.Parallel()
	const duration, maxMedian = 5 * time.Second, 1500 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.foundSatelliteMesh(duration)
		requestCount, first := countSentMessages[*wire.BarrierRequest](s, duration), s.now-duration
		s.runFor(clientWait)
		jobCount, slowCount := 0, 0
		for _, measured := range s.statistics.samples {
			if measured.origin.isRemote && measured.startTime >= first {
				jobCount++
				if measured.latency > maxMedian {
					slowCount++
				}
			}
		}
		if 2*slowCount >= jobCount || 4*requestCount > jobCount {
			t.Errorf("%d of %d remote jobs took over %v, with %d barrier requests; expected under half, and a quarter", slowCount, jobCount, maxMedian, requestCount)
		}
	})
}
