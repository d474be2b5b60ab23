package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// The benchmarks of this file compare settings of V6. Run them with -benchtime 1x.

// metrics maps a unit to its value in one simulation.
type metrics map[string]float64

// reportMeans reports the mean of each metric over seedCount simulations.
func reportMeans(b *testing.B, seedCount int, measure func(*simulation, metrics)) {
	b.Helper()
	means := metrics{}
	for seed := range uint64(seedCount) {
		values := metrics{}
		if result := (&Scenario{run: func(s *simulation) { measure(s, values) }}).simulate(Options{Seed: seed}); result.Failure != nil {
			b.Logf("seed %d: %v", seed, result.Failure)
		}
		for unit, value := range values {
			means[unit] += value / float64(seedCount)
		}
	}
	for unit, mean := range means {
		b.ReportMetric(mean, unit)
	}
}

func convertToPercent(isTrue bool) float64 { return map[bool]float64{true: 100}[isTrue] }

// measureBlockedPercent returns the percentage of the shards in which devices cannot commit, which is 100 without a majority.
func (s *simulation) measureBlockedPercent(devices []*device) float64 {
	if !slices.ContainsFunc(devices, func(d *device) bool { return d.process != nil && d.process.core.GetStatus().HasMajority }) {
		return 100
	}
	return 100 * s.measureUnavailableShare()
}

// BenchmarkEvening stops all devices over 4 minutes, and then starts a clear majority, 70%, 80% and 90% of them.
func BenchmarkEvening(b *testing.B) {
	for _, size := range []struct{ deviceCount, seedCount int }{{20, 10}, {60, 4}, {200, 2}} {
		for _, order := range []string{"worst", "random"} {
			b.Run(fmt.Sprintf("devices=%d,order=%s", size.deviceCount, order), func(b *testing.B) {
				reportMeans(b, size.seedCount, func(s *simulation, values metrics) {
					devices := s.stopUnderLoad(size.deviceCount)
					if order == "random" {
						shuffleSlice(s.random, devices)
					}
					for _, percent := range []int{0, 70, 80, 90} {
						count := max(getClearMajoritySize(len(devices)), len(devices)*percent/100)
						s.startDevices(devices[:count])
						s.runFor(30 * time.Second)
						values[fmt.Sprintf("blocked-%%-at-%d%%", 100*count/len(devices))] = s.measureBlockedPercent(devices)
					}
					s.checkDisks()
					s.startStoppedDevices()
					s.verifyProgress()
				})
			})
		}
	}
}

// stopUnderLoad forms a mesh and returns its devices in the order in which they have crashed. Each shard gets a job every 100 s, as in the field.
func (s *simulation) stopUnderLoad(deviceCount int) []*device {
	const shardCount, duration, settlingDuration = 512, 4 * time.Minute, 20 * time.Second
	s.tuning.ShardCount, s.tuning.MaxFormerShards = shardCount, s.tuning.MaxFormerShards*shardCount/model.ShardCount
	s.syncPeriodically()
	s.formMesh(deviceCount)
	devices := s.listDevices()
	s.startLoad(loadProfile{rate: shardCount / 100.0, minInputSize: 64, maxInputSize: 1024, retryDelay: time.Second}, duration+settlingDuration+10*time.Second)
	s.runFor(10 * time.Second)
	for index, d := range devices {
		if deviceCount-index == deviceCount/2+1 {
			s.runFor(settlingDuration)
		}
		s.crashDevice(d)
		s.runFor(duration / time.Duration(deviceCount))
	}
	s.runFor(history.CommitTimeout)
	return devices
}

// BenchmarkCutUnderChurn holds a 60/40 cut for 12 minutes, with and without earlier churn.
func BenchmarkCutUnderChurn(b *testing.B) {
	for _, size := range []struct{ deviceCount, seedCount int }{{20, 10}, {60, 4}, {600, 1}} {
		for _, earlierMinutes := range []int{0, 3} {
			b.Run(fmt.Sprintf("devices=%d,earlier=%dmin", size.deviceCount, earlierMinutes), func(b *testing.B) {
				reportMeans(b, size.seedCount, func(s *simulation, values metrics) { s.cutUnderChurn(size.deviceCount, earlierMinutes, values) })
			})
		}
	}
}

// cutUnderChurn replaces a random tenth of the devices by fresh ones at once each minute, from earlierMinutes before a 60/40 cut.
func (s *simulation) cutUnderChurn(deviceCount, earlierMinutes int, values metrics) {
	const cutMinutes = 12
	s.tuning.ShardCount = 64
	s.formMesh(deviceCount)
	replaceDevices := func() {
		devices := s.listDevices()
		shuffleSlice(s.random, devices)
		for _, d := range devices[:deviceCount/10] {
			s.startNewDevice(d.slot)
		}
		s.runFor(time.Minute)
	}
	listSide := func(isCutOff bool) []*device {
		return slices.DeleteFunc(s.listDevices(), func(d *device) bool { return s.isCutOff(d.slot) != isCutOff })
	}
	for range earlierMinutes {
		replaceDevices()
	}
	cut := s.startPartition(s.selectDevices(s.listDevices()[:deviceCount*2/5]...), false, 2*time.Hour)
	s.runFor(30 * time.Second)
	commitCount := 0
	for range cutMinutes {
		replaceDevices()
		if s.canCommit(listSide(false)) {
			commitCount++
		}
	}
	values["larger-commits-%"] = 100 * float64(commitCount) / cutMinutes
	values["blocked-%"] = s.measureBlockedPercent(listSide(false))
	values["smaller-commits-%"] = convertToPercent(s.canCommit(listSide(true)))
	s.healPartition(cut)
	s.runFor(history.CommitTimeout)
	values["healed-blocked-%"] = s.measureBlockedPercent(s.listDevices())
}

// BenchmarkTwoCuts moves 24 of 60 devices to a second site, and further ones 10 minutes later.
func BenchmarkTwoCuts(b *testing.B) {
	for _, finalCount := range []int{33, 36, 39, 42, 45} {
		b.Run(fmt.Sprint("moved=", finalCount), func(b *testing.B) {
			reportMeans(b, 1, func(s *simulation, values metrics) {
				s.tuning.ShardCount = 256
				s.formMesh(fieldDeviceCount)
				devices := s.listDevices()
				s.moveDevices(devices[:24], 10*time.Minute)
				s.moveDevices(devices[:finalCount], 2*time.Minute)
				values["minority-commits-%"] = convertToPercent(s.canCommit(devices[finalCount:]))
				values["majority-blocked-%"] = s.measureBlockedPercent(devices[:finalCount])
			})
		})
	}
}

// BenchmarkSlowCut moves 36 of 60 devices to a second site one by one, and then further ones until that site commits.
func BenchmarkSlowCut(b *testing.B) {
	for _, minutes := range []time.Duration{1, 3, 5, 8, 15} {
		b.Run(fmt.Sprintf("minutes=%d", minutes), func(b *testing.B) {
			reportMeans(b, 1, func(s *simulation, values metrics) {
				values["minority-commits-%"] = convertToPercent(s.hasMinorityCommitted(minutes * time.Minute))
				devices, count := s.listDevices(), fieldDeviceCount*3/5
				for count < len(devices) && !s.canCommit(devices[:count]) {
					count++
					s.moveDevices(devices[:count], 20*time.Second)
				}
				values["far-side-needs-%"] = 100 * float64(count) / fieldDeviceCount
			})
		})
	}
}

// BenchmarkFieldSize measures attrition, a cut under steady churn, and the morning after a slow evening.
func BenchmarkFieldSize(b *testing.B) {
	reportMeans(b, 1, func(s *simulation, values metrics) { values["attrition-%"] = 100 * s.measureAttrition() })
	reportMeans(b, 1, func(s *simulation, values metrics) { values["cut-commits-%"] = 100 * s.measureCutUnderChurn() })
	reportMeans(b, 1, func(s *simulation, values metrics) { values["morning-%"] = 100 * s.measureMorning() })
}
