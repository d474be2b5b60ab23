package sim

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	backhaulSiteCount   = 8
	defaultBackhaulRate = 10e6
	// settlingTime is how long after a burst latency may still be high.
	settlingTime = 5 * time.Second
	// clientRetryDelay is the time that a client needs to reach another device.
	clientRetryDelay = 2 * time.Millisecond
)

// BackhaulPhase holds the figures of one period of a scenario on backhauls.
type BackhaulPhase struct {
	Name string
	// The rates are in jobs per second. Goodput counts the jobs submitted in the period that committed.
	OfferedRate, Goodput, RefusalRate float64
	// The latencies are those of the committed jobs.
	MedianLatency, P99Latency time.Duration
	// BitsPerSecond is the mean use of a backhaul, and DropShare the share of datagrams that its queue dropped.
	BitsPerSecond, DropShare float64
	HealthyEvictionCount     int

	startTime, endTime time.Duration
}

// useBackhauls selects sites that are 6 ms wide and 50 ms apart, each behind one backhaul.
func (s *simulation) useBackhauls() {
	s.link = linkProfile{
		siteCount: cmp.Or(s.options.SiteCount, backhaulSiteCount), roundTripTime: 6 * time.Millisecond, siteRoundTripTime: 50 * time.Millisecond,
		jitter: 2 * time.Millisecond, siteJitter: 8 * time.Millisecond, bitsPerSecond: fieldLink.bitsPerSecond,
		backhaul: backhaulProfile{
			bitsPerSecond: cmp.Or(s.options.BackhaulRate, defaultBackhaulRate), queueTime: 100 * time.Millisecond, lossProbability: fieldLink.lossProbability,
		},
	}
}

// runBackhaul forms a mesh on shared backhauls, and offers an ordinary load, a burst, and the ordinary load again.
func runBackhaul(s *simulation) {
	s.useBackhauls()
	duration := s.options.Duration
	s.measureBackhauls("forming", func() {
		s.createMesh(s.options.DeviceCount, time.Second)
		s.awaitReadiness("the cold start", 2*history.CommitTimeout)
	})
	s.distributeProgram()
	s.startChurn(3*duration+settlingTime, 0.5)
	ordinaryRate := min(fieldJobRate, s.options.JobRate)
	s.runRetryingLoad("ordinary load", ordinaryRate, duration)
	s.runRetryingLoad("burst", s.options.JobRate, duration)
	s.runRetryingLoad("settling", ordinaryRate, settlingTime)
	s.runRetryingLoad("afterwards", ordinaryRate, duration)
	s.finishBackhaulScenario()
}

// runSingleContact forms a mesh as the field guide describes: site after site, with the founder as every device's contact.
func runSingleContact(s *simulation) {
	s.useBackhauls()
	s.measureBackhauls("forming", func() {
		s.createMesh(1, 0)
		s.onlyContact = s.slots[0].device.address
		for len(s.slots) < s.options.DeviceCount {
			s.addSlot()
		}
		slots := slices.SortedStableFunc(slices.Values(s.slots[1:]), func(left, right *slot) int { return cmp.Compare(left.site, right.site) })
		for _, target := range slots {
			s.runFor(s.options.Duration / time.Duration(len(slots)))
			s.startNewDevice(target)
		}
		s.awaitReadiness("the last start", 2*history.CommitTimeout)
	})
	s.distributeProgram()
	s.runBackhaulLoad("ordinary load", s.options.JobRate, settlingTime)
	s.finishBackhaulScenario()
}

func (s *simulation) finishBackhaulScenario() {
	s.runFor(clientWait)
	s.noteBackhaulPhases()
	// The verification reads every ID back at once.
	s.link.backhaul.bitsPerSecond = math.MaxInt64
	s.finishScenario()
}

// runBackhaulLoad offers jobs whose clients do not retry, so that rate is the rate of submissions.
func (s *simulation) runBackhaulLoad(name string, rate float64, duration time.Duration) {
	load := s.getHeadlineLoad()
	load.rate, load.maxAttemptCount = rate, 1
	s.startLoad(load, duration)
	s.measureBackhauls(name, func() { s.runFor(duration) })
}

// runRetryingLoad offers jobs whose clients repeat a refused request at once through another
// device. Some of them then read the outcome again, in the same way.
func (s *simulation) runRetryingLoad(name string, rate float64, duration time.Duration) {
	const attemptCount, readerShare = 4, 0.3
	var readOutcome func(job *trackedJob, remainingCount int)
	readOutcome = func(job *trackedJob, remainingCount int) {
		s.sendRequest(s.drawProcess(isJoined), job, nil, clientWait, func(answer model.Answer) {
			if answer.State != model.StateCommitted && remainingCount > 1 {
				s.schedule(clientRetryDelay, func() { readOutcome(job, remainingCount-1) })
			}
		})
	}
	load := s.getHeadlineLoad()
	load.rate, load.maxAttemptCount, load.movesOnRefusal, load.retryDelay = rate, attemptCount, true, clientRetryDelay
	load.onCommitted = func(c *client, _ *model.Outcome) {
		if s.random.drawChance(readerShare) {
			s.schedule(clientRetryDelay, func() { readOutcome(c.job, attemptCount) })
		}
	}
	s.startLoad(load, duration)
	s.measureBackhauls(name, func() { s.runFor(duration) })
}

// measureBackhauls calls run, and records its period as a phase with a note on the traffic.
func (s *simulation) measureBackhauls(name string, run func()) {
	for _, link := range s.backhauls {
		link.backhaulUsage = backhaulUsage{}
	}
	s.backhaulTraffic, s.backhaulBlobBytes = map[reflect.Type]*Traffic{}, 0
	phase := BackhaulPhase{Name: name, startTime: s.now, HealthyEvictionCount: -s.statistics.HealthyEvictionCount}
	firstView, firstCommit := len(s.viewHashes), s.statistics.commitCount
	// A failure unwinds run, and its report needs the note most.
	defer func() {
		phase.endTime = s.now
		phase.HealthyEvictionCount += s.statistics.HealthyEvictionCount
		seconds := (phase.endTime - phase.startTime).Seconds()
		var total backhaulUsage
		var busiestBytes int64
		for _, link := range s.backhauls {
			total.sent.merge(link.sent)
			total.dropped.merge(link.dropped)
			busiestBytes = max(busiestBytes, link.sent.ByteCount)
		}
		getBitRate := func(byteCount int64) float64 { return 8 * float64(byteCount) / seconds / float64(s.link.siteCount) }
		phase.BitsPerSecond = getBitRate(total.sent.ByteCount)
		phase.DropShare = float64(total.dropped.MessageCount) / float64(max(1, total.sent.MessageCount+total.dropped.MessageCount))
		s.statistics.BackhaulPhases = append(s.statistics.BackhaulPhases, phase)

		trafficByType := map[reflect.Type]Traffic{}
		for messageType, traffic := range s.backhaulTraffic {
			trafficByType[messageType] = *traffic
		}
		commitCount := float64(max(1, s.statistics.commitCount-firstCommit))
		var table strings.Builder
		for _, messageType := range sortByByteCount(trafficByType) {
			if traffic := trafficByType[messageType]; 500*traffic.ByteCount >= total.sent.ByteCount {
				fmt.Fprintf(&table, "\n  %-20s %10.3f %14.2f %12.0f", messageType.Elem().Name(), getBitRate(traffic.ByteCount)/1e6,
					float64(traffic.MessageCount)/commitCount, float64(traffic.ByteCount)/commitCount)
			}
		}
		s.addNote("%s, %.1f s, %d views: %.2f Mbit/s per backhaul (busiest %.2f; blobs %.2f more), %.1f%% dropped, %d healthy devices evicted\n  %-20s %10s %14s %12s%s",
			name, seconds, len(s.viewHashes)-firstView, phase.BitsPerSecond/1e6, 8*float64(busiestBytes)/seconds/1e6, getBitRate(s.backhaulBlobBytes)/1e6,
			100*phase.DropShare, phase.HealthyEvictionCount, "message", "Mbit/s", "datagrams/job", "B/job", table.String())
	}()
	run()
}

// noteBackhaulPhases completes the figures of the phases, whose clients must have had their answers.
func (s *simulation) noteBackhaulPhases() {
	for index := range s.statistics.BackhaulPhases {
		phase := &s.statistics.BackhaulPhases[index]
		var latencies, refusalTimes []time.Duration
		offeredCount := 0
		for _, measured := range s.statistics.samples {
			if measured.startTime < phase.startTime || measured.startTime >= phase.endTime {
				continue
			}
			offeredCount++
			if measured.latency != never {
				latencies = append(latencies, measured.latency)
			} else if measured.isRefused {
				refusalTimes = append(refusalTimes, measured.refusalTime)
			}
		}
		if offeredCount == 0 {
			continue
		}
		seconds := (phase.endTime - phase.startTime).Seconds()
		phase.OfferedRate, phase.Goodput, phase.RefusalRate = float64(offeredCount)/seconds, float64(len(latencies))/seconds, float64(len(refusalTimes))/seconds
		s.addNote("%s: offered %.0f jobs/s, goodput %.0f, refused %.0f\n  latency %s\n  refusal after %s",
			phase.Name, phase.OfferedRate, phase.Goodput, phase.RefusalRate, formatPercentiles(latencies), formatPercentiles(refusalTimes))
		if len(latencies) > 0 {
			phase.MedianLatency, phase.P99Latency = getQuantile(latencies, 0.5), getQuantile(latencies, 0.99)
		}
	}
}
