package sim

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

var lossyLink = linkProfile{roundTripTime: 300 * time.Millisecond, jitter: 60 * time.Millisecond, lossProbability: 0.15, bitsPerSecond: 256e3}

// restartOverLink cuts the power of all devices, stores recordCount committed records on their groups, and starts the devices on link.
func (s *simulation) restartOverLink(link linkProfile, recordCount, outputSize int) {
	for _, d := range s.listDevices() {
		s.crashDevice(d)
	}
	ledgers, sequences := map[*device]*ledger.Ledger{}, map[model.Shard]uint64{}
	for _, d := range s.listDevices() {
		ledgers[d] = ledger.New(d.disk)
	}
	for index := range recordCount {
		id := fmt.Sprintf("stored/%d", index)
		key := model.HashJobID(id)
		record := ledgertest.MakeCommitted(id, sequences[key.GetShard()], outputSize)
		sequences[key.GetShard()]++
		for _, d := range s.listGroupDevices(s.latestView.GetGroup(key.GetShard())) {
			ledgers[d].PutCommitted(key, record)
		}
	}
	for _, d := range s.listDevices() {
		d.disk.finishStep()
		d.disk.persistSteps(d.disk.countUnsyncedSteps())
	}
	s.link = link
	s.takeTraffic()
	s.startStoppedDevices()
}

// takeRepairTraffic returns the traffic of transfers and handovers since the last takeTraffic.
func (s *simulation) takeRepairTraffic() (total Traffic) {
	traffic := s.takeTraffic()
	for _, message := range []wire.Message{&wire.SyncRequest{}, &wire.SyncReply{}, &wire.HandoverQuery{}, &wire.HandoverReply{}} {
		total.MessageCount += traffic[reflect.TypeOf(message)].MessageCount
		total.ByteCount += traffic[reflect.TypeOf(message)].ByteCount
	}
	return total
}

func (s *simulation) areAllDevicesSynced() bool {
	return !slices.ContainsFunc(s.listDevices(), func(d *device) bool {
		status := d.process.core.GetStatus()
		return !status.IsReady || status.UnsyncedShards > 0
	})
}

// BenchmarkPowerCut reports each device's repair traffic until all are in sync; see journal/mass-restart.md.
func BenchmarkPowerCut(b *testing.B) {
	const timeout = 10 * time.Minute
	for _, name := range []string{"field", "lossy"} {
		link := map[string]linkProfile{"field": fieldLink, "lossy": lossyLink}[name]
		for _, deviceCount := range []int{5, 20, 1000} {
			for _, recordCount := range []int{0, 200, 40_000} {
				b.Run(fmt.Sprintf("%s/%d devices/%d records", name, deviceCount, recordCount), func(b *testing.B) {
					var traffic Traffic
					var duration time.Duration
					run := func(s *simulation) {
						s.formMesh(deviceCount)
						s.restartOverLink(link, recordCount, 100)
						startTime := s.now
						s.runUntil(timeout, s.areAllDevicesSynced)
						traffic, duration = s.takeRepairTraffic(), s.now-startTime
					}
					for b.Loop() {
						if failure := (&Scenario{run: run}).simulate(Options{Seed: 1}).Failure; failure != nil {
							b.Fatal(failure)
						}
					}
					b.ReportMetric(float64(traffic.MessageCount)/float64(deviceCount), "messages/device")
					b.ReportMetric(float64(traffic.ByteCount)/float64(1000*deviceCount), "KB/device")
					b.ReportMetric(duration.Seconds(), "simulated-s")
				})
			}
		}
	}
}
