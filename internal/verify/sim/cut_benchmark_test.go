package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// cutFigures describes the majority side of a cut.
type cutFigures struct {
	// recoveryTime ends with the last second in which at least three jobs, and over a tenth, took 1.5 times the earlier p99.
	recoveryTime                  time.Duration
	slowJobCount                  int
	blockedCount, holderlessCount int
}

func (s *simulation) listLatencies(startTime, endTime time.Duration) (latencies []time.Duration) {
	for _, measured := range s.statistics.samples {
		if measured.startTime >= startTime && measured.startTime < endTime && !measured.isIsolated {
			latencies = append(latencies, measured.latency)
		}
	}
	slices.Sort(latencies)
	return latencies
}

// countShardsWithoutHolder returns the number of groups of which no device runs on the majority side.
func (s *simulation) countShardsWithoutHolder(groups [][]*device) (count int) {
	for _, group := range groups {
		if !slices.ContainsFunc(group, func(d *device) bool { return isReachable(d.process) }) {
			count++
		}
	}
	return count
}

// measureCutWithHistory cuts off 40 of 100 devices under load and churn, stableSlotCount of them from the 25 stable slots.
// Each shard has 94 KB, as with `ceres chaos --history 90000`.
func (s *simulation) measureCutWithHistory(stableSlotCount int) (figures cutFigures) {
	const deviceCount, minorityCount, recordsPerShard, outputSize, baselineTime, cutTime = 100, 40, 16, 5700, 5 * time.Second, 30 * time.Second
	s.formMesh(deviceCount)
	s.runFor(20 * time.Second)
	s.restartOverLink(fieldLink, recordsPerShard*model.ShardCount, outputSize)
	s.runFor(30 * time.Second)
	s.runUntil(5*time.Minute, s.areAllDevicesSynced)
	s.startLoad(s.getHeadlineLoad(), baselineTime+cutTime)
	s.runFor(baselineTime)

	var groups [][]*device
	for shard := range model.Shard(model.ShardCount) {
		groups = append(groups, s.listGroupDevices(s.latestView.GetGroup(shard)))
	}
	cutAt, remaining := s.now, map[bool]int{true: stableSlotCount, false: minorityCount - stableSlotCount}
	side := s.selectSlots(func(candidate *slot) bool {
		remaining[s.isStableSlot(candidate)]--
		return remaining[s.isStableSlot(candidate)] >= 0
	})
	s.startPartition(side, false, time.Hour)
	s.startChurn(cutTime, 0.5)
	s.runFor(cutTime)
	figures.blockedCount, figures.holderlessCount = s.countBlockedShards(), s.countShardsWithoutHolder(groups)
	s.runFor(5 * time.Second)

	baseline := s.listLatencies(cutAt-baselineTime, cutAt-time.Second)
	threshold := baseline[len(baseline)*99/100] * 3 / 2
	for offset := time.Duration(0); offset < cutTime; offset += time.Second {
		latencies := s.listLatencies(cutAt+offset, cutAt+offset+time.Second)
		normalCount, _ := slices.BinarySearch(latencies, threshold)
		slowCount := len(latencies) - normalCount
		if slowCount >= 3 && 10*slowCount > len(latencies) {
			figures.recoveryTime = offset + time.Second
		}
		figures.slowJobCount += slowCount
	}
	return figures
}

// BenchmarkCutWithHistory reports how long the majority side is slow, by the number of stable devices that it loses; see journal/stable-devices.md.
func BenchmarkCutWithHistory(b *testing.B) {
	for name, stableSlotCount := range map[string]int{"equal": 10, "10 stable": 10, "13 stable": 13, "16 stable": 16} {
		for seed := uint64(1); seed <= 3; seed++ {
			b.Run(fmt.Sprintf("%s/seed %d", name, seed), func(b *testing.B) {
				var figures cutFigures
				scenario := &Scenario{run: func(s *simulation) { figures = s.measureCutWithHistory(stableSlotCount) }}
				for b.Loop() {
					if failure := scenario.simulate(Options{Seed: seed, JobRate: 42, HasStableDevices: name != "equal"}).Failure; failure != nil {
						b.Fatal(failure)
					}
				}
				b.ReportMetric(figures.recoveryTime.Seconds(), "recovery-s")
				b.ReportMetric(float64(figures.slowJobCount), "slow-jobs")
				b.ReportMetric(float64(figures.blockedCount), "blocked-shards")
				b.ReportMetric(float64(figures.holderlessCount), "shards-without-holder")
			})
		}
	}
}
