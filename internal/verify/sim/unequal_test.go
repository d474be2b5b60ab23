package sim

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

func TestJobsAvoidSlowAndStalledMembers(t *testing.T) {
	t.Parallel()
	const duration, maxMedian, maxTail = 15 * time.Second, 140 * time.Millisecond, 200 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount, s.options.HasUnequalDevices, s.options.DeviceCount = 256, true, sampledViewSize
		s.formMesh(sampledViewSize)
		s.startChurn(duration, 0.5)
		s.startLoad(loadProfile{rate: 600, minInputSize: 64, maxInputSize: 64}, duration)
		s.runFor(duration + clientWait)
		var latencies []time.Duration
		for _, measured := range s.statistics.samples[len(s.statistics.samples)/5:] {
			latencies = append(latencies, measured.latency)
		}
		slices.Sort(latencies)
		if median, tail := getQuantile(latencies, 0.5), getQuantile(latencies, 0.98); median > maxMedian || tail > maxTail {
			t.Errorf("p50 is %v and p98 is %v; expected at most %v and %v", median, tail, maxMedian, maxTail)
		}
		for _, member := range s.latestView.ListPresentMembers() {
			if d := s.devicesByID[member.Device][0]; member.IsSlow && !d.slot.isSlow {
				t.Errorf("%s is listed as slow, but has a fast disk", d.name)
			}
		}
	})
}

func TestOnlyABusyMeshSendsEachAcceptOnce(t *testing.T) {
	t.Parallel()
	const deviceCount, duration = 30, 5 * time.Second
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 64
		s.formMesh(deviceCount)
		for _, memberRate := range []float64{2, 20, 2} {
			s.startLoad(loadProfile{rate: memberRate * deviceCount, minInputSize: 64, maxInputSize: 64}, 2*duration)
			s.runFor(duration)
			s.takeTraffic()
			s.runFor(duration)
			traffic := s.takeTraffic()
			copyCount := float64(traffic[reflect.TypeFor[*wire.Accept]()].MessageCount) / float64(traffic[reflect.TypeFor[*wire.Confirm]()].MessageCount)
			if expected := map[float64]float64{2: 2, 20: 1}[memberRate]; math.Round(copyCount) != expected {
				s.fail("redundancy", "%.2f copies of each Accept at %g jobs/s per member; expected %g", copyCount, memberRate, expected)
			}
		}
	})
}

// A fifth of the syncs of some devices is slow, so their upper quartile keeps crossing the threshold while views reach them late.
func TestStarvedDevicesKeepTheirSlowFlags(t *testing.T) {
	t.Parallel()
	const deviceCount, starvedCount, duration = 40, 8, time.Minute
	runOnSeedCount(t, 4, func(s *simulation) {
		s.tuning.ShardCount = 64
		s.formMesh(deviceCount)
		hasRequested, withdrawalCount := map[*device]bool{}, 0
		s.onSend = func(sent sentMessage) {
			if join, isJoin := sent.message.(*wire.Join); isJoin && join.Member.Device == sent.sender.id {
				if hasRequested[sent.sender] && !join.Member.IsSlow {
					withdrawalCount++
				}
				hasRequested[sent.sender] = join.Member.IsSlow
			}
		}
		s.startLoad(loadProfile{rate: 20, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, duration)
		s.scheduleRepeatedly(20, duration, func() {
			for _, d := range s.listDevices()[deviceCount-starvedCount:] {
				d.slot.isSlow, d.slot.extraDelay = s.random.drawChance(0.2), 600*time.Millisecond
			}
		})
		s.runFor(duration)
		if withdrawalCount > 0 || s.latestView.SlowCount == 0 {
			t.Errorf("%d members are slow, and %d requests cleared a flag; expected some, and 0", s.latestView.SlowCount, withdrawalCount)
		}
	})
}
