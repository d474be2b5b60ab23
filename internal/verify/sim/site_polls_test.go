package sim

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// formSites returns once the leader has detected the sites. The load lasts for duration more.
func (s *simulation) formSites(deviceCount, shardCount int, duration time.Duration) {
	s.tuning.ShardCount = shardCount
	s.useBackhauls()
	s.formMesh(deviceCount)
	s.startLoad(loadProfile{rate: 200, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, settlingTime+duration)
	s.runFor(settlingTime)
}

// countSentMessages runs for duration, and returns how many messages of type T were sent.
func countSentMessages[T wire.Message](s *simulation, duration time.Duration) (count int) {
	s.onSend = func(sent sentMessage) {
		if _, isCounted := sent.message.(T); isCounted {
			count++
		}
	}
	s.runFor(duration)
	s.onSend = nil
	return count
}

func TestJobsWithSitesTakeTwoRoundTrips(t *testing.T) {
	t.Parallel()
	const duration, maxMedian = 5 * time.Second, 125 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.formSites(160, 256, duration)
		first := len(s.statistics.samples)
		s.runFor(duration + time.Second)
		var latencies []time.Duration
		for _, measured := range s.statistics.samples[first:] {
			latencies = append(latencies, measured.latency)
		}
		slices.Sort(latencies)
		if median := getQuantile(latencies, 0.5); median > maxMedian {
			t.Errorf("p50 is %v; expected at most %v", median, maxMedian)
		}
	})
}

// The half has the whole group, and either whole sites or a part of each.
func TestHalfOfTheViewPassesNoSitePoll(t *testing.T) {
	t.Parallel()
	const deviceCount = 64
	runOnSeedCount(t, 6, func(s *simulation) {
		s.formSites(deviceCount, 1, 0)
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		others := removeDevices(s.listDevices(), group...)
		if s.options.Seed%2 == 0 {
			slices.SortStableFunc(others, func(left, right *device) int { return left.slot.site - right.slot.site })
		}
		s.startPartition(s.selectDevices(slices.Concat(group, others)[:deviceCount/2]...), false, time.Hour)
		job, answer := s.createJob(), model.Answer{}
		s.sendRequest(group[0].process, job, s.createPayload(job, sharedProgram, 8), time.Second, func(received model.Answer) { answer = received })
		if countSentMessages[*wire.SitePoll](s, clientTimeout) == 0 || answer.State != model.StateUnavailable {
			t.Errorf("the job after the cut has state %v; expected a SitePoll and StateUnavailable", answer.State)
		}
	})
}

func TestStalledDevicesCauseNoSiteMarks(t *testing.T) {
	t.Parallel()
	const duration, stallTime = 15 * time.Second, 300 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.formSites(80, 64, duration)
		s.scheduleRepeatedly(16, duration, func() { s.pauseProcess(s.drawProcess(isAnyProcess), stallTime, false) })
		if count := countSentMessages[*wire.SiteMarks](s, duration); count > 0 {
			t.Errorf("%d SiteMarks were sent; expected 0", count)
		}
	})
}

// A group that loses half of its members waits for the evictions, so the limit applies to the other jobs.
func TestSiteDeathDelaysFewJobs(t *testing.T) {
	t.Parallel()
	const duration, maxTail = 3 * time.Second, 300 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.formSites(160, 256, duration)
		site := s.drawProcess(func(p *process) bool { return p.device.isLeader() }).device.slot.site
		first := len(s.statistics.samples)
		s.crashDevices(slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.slot.site != site }))
		s.runFor(duration + clientWait)
		var latencies []time.Duration
		for _, measured := range s.statistics.samples[first:] {
			latencies = append(latencies, measured.latency)
		}
		slices.Sort(latencies)
		if tail := getQuantile(latencies, 0.9); tail > maxTail {
			t.Errorf("p90 after the death of the leader's site is %v; expected at most %v", tail, maxTail)
		}
	})
}

func TestSiteDeathDelaysFewJobsWhilePollsAreSamples(t *testing.T) {
	t.Parallel()
	const duration, maxTail = 3 * time.Second, 300 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.tuning.MaxPolledSites = 2
		s.formSites(240, 256, duration)
		sparedSites := []int{s.drawProcess(func(p *process) bool { return p.device.isLeader() }).device.slot.site, s.findBusiestPoller().slot.site}
		site := s.drawProcess(func(p *process) bool { return !slices.Contains(sparedSites, p.device.slot.site) }).device.slot.site
		crashTime := s.now
		s.crashDevices(slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.slot.site != site }))
		s.runFor(duration + clientWait)
		latencies := s.listLatencies(crashTime, s.now)
		slices.Sort(latencies)
		if tail := getQuantile(latencies, 0.9); tail > maxTail {
			t.Errorf("p90 after the death of a site is %v; expected at most %v", tail, maxTail)
		}
	})
}

func TestPollsOutlastTheLossOfTwoFifths(t *testing.T) {
	t.Parallel()
	const duration, maxMedian = 2 * time.Second, 180 * time.Millisecond
	for _, hasSites := range []bool{false, true} {
		requireNoFailure(t, func(s *simulation) {
			s.tuning.ShardCount, s.tuning.MaxPolledSites, s.tuning.MaxPollSize = 32, 2, 64
			if hasSites {
				s.useBackhauls()
			}
			s.formMesh(200)
			devices := s.listDevices()
			shuffleSlice(s.random, devices)
			s.crashDevices(devices[:80])
			s.runFor(3 * settlingTime)
			s.startLoad(loadProfile{rate: 200, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, settlingTime+duration)
			s.runFor(settlingTime)
			if countSentMessages[*wire.PresenceResult](s, duration) == 0 {
				t.Errorf("with hasSites=%v, no poll succeeds without 80 of 200 members", hasSites)
			}
			s.runFor(clientWait)
			latencies := s.listLatencies(s.now-duration-clientWait, s.now)
			slices.Sort(latencies)
			if median := getQuantile(latencies, 0.5); median > maxMedian {
				t.Errorf("with hasSites=%v, the median without 80 of 200 members is %v; expected at most %v", hasSites, median, maxMedian)
			}
		})
	}
}

func TestCatchUpsAfterASiteDeathArePacedAndFinish(t *testing.T) {
	t.Parallel()
	const historyTime, period, maxBitsPerSecond = 20 * time.Second, 250 * time.Millisecond, 5e6
	requireNoFailure(t, func(s *simulation) {
		s.formSites(80, 256, 2*historyTime)
		s.startLoad(loadProfile{rate: 400, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, historyTime)
		s.runFor(historyTime)
		s.crashDevices(slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.slot.site != 1 }))
		var peakByteCount int64
		for range 2 * settlingTime / period {
			s.takeTraffic()
			s.runFor(period)
			peakByteCount = max(peakByteCount, s.takeTraffic()[reflect.TypeFor[*wire.SyncReply]()].ByteCount)
		}
		if rate := 8 * float64(peakByteCount) / period.Seconds() / (backhaulSiteCount - 1); rate == 0 || rate > maxBitsPerSecond {
			t.Errorf("repair sends up to %.0f bit/s per site; expected at most %.0f", rate, maxBitsPerSecond)
		}
		s.awaitReadiness("the death of a site", settlingTime)
	})
}

func TestOnlyQuietBackhaulsCarrySecondCopies(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ jobRate, expected float64 }{{6, 2}, {60, 1}} {
		requireNoFailure(t, func(s *simulation) {
			s.tuning.ShardCount = 64
			s.useBackhauls()
			s.formMesh(320)
			s.startLoad(loadProfile{rate: testCase.jobRate, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, 3*settlingTime)
			s.runFor(2 * settlingTime)
			s.takeTraffic()
			s.runFor(settlingTime)
			traffic := s.takeTraffic()
			copyCount := float64(traffic[reflect.TypeFor[*wire.Accept]()].MessageCount) / float64(traffic[reflect.TypeFor[*wire.Confirm]()].MessageCount)
			if math.Round(copyCount) != testCase.expected {
				t.Errorf("%.2f copies of each Accept; expected %+v", copyCount, testCase)
			}
		})
	}
}

func TestDeathOfLeaderOrPollerDelaysNoSecondWithSites(t *testing.T) {
	t.Parallel()
	const maxTail = 400 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount, s.options.DeviceCount, s.options.JobRate = 256, 104, 400
		s.useBackhauls()
		s.startFailoverLoad(2)
		leaderTail, poller := s.measureFailover("the leader", (*device).isLeader), s.findBusiestPoller()
		if pollerTail := s.measureFailover("a poller", func(d *device) bool { return d == poller }); poller == nil || max(leaderTail, pollerTail) > maxTail {
			t.Errorf("the highest p99 of any second is %v and %v; expected at most %v, and a poller", leaderTail, pollerTail, maxTail)
		}
	})
}
