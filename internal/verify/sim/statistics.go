package sim

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// headlineLatencyTarget is the p99 of T1. The share of jobs above it shows the margin, which p99 does not.
const headlineLatencyTarget = 180 * time.Millisecond

// Statistics are the measurements of a run.
type Statistics struct {
	SimulatedTime time.Duration
	EventCount    int64
	ViewCount     int
	// HealthyEvictionCount counts evictions of running devices that no fault had touched recently.
	HealthyEvictionCount int
	// StalledShardCount counts the shards that destroyed devices left blocked at the end.
	StalledShardCount int
	// IsMajorityLost is set if destroyed devices left the last view without a quorum.
	IsMajorityLost bool
	// MaxBlockedShardCount is the most shards that the majority side reported blocked at once.
	MaxBlockedShardCount int
	RefusalCounts        [model.CauseCount]int
	BlobBytes            int64
	// AppliedExemptions holds the exemptions without which a check would have failed.
	AppliedExemptions map[Exemption]bool
	BackhaulPhases    []BackhaulPhase
	// Notes are the scenario's own figures, one a line.
	Notes []string

	commitCount int
	samples     []sample
	repairTimes []time.Duration
}

// sample is the fate of one job of an open-loop load.
type sample struct {
	startTime   time.Duration
	latency     time.Duration // never without an outcome
	isRefused   bool          // at least once
	refusalTime time.Duration // from startTime to the last refusal
	origin      *slot
	phases      *model.PhaseTimes // nil unless the answer had them
	needsRelay  bool              // in the region
	isPhoto     bool
	isIsolated  bool // submitted on a minority side
}

// Traffic counts the messages of one type. ByteCount includes datagram headers.
type Traffic struct{ MessageCount, ByteCount int64 }

func (t *Traffic) add(size int) { t.merge(Traffic{1, int64(size)}) }

func (t *Traffic) merge(other Traffic) {
	t.MessageCount += other.MessageCount
	t.ByteCount += other.ByteCount
}

func countTraffic(trafficByType map[reflect.Type]*Traffic, messageType reflect.Type, size int) {
	traffic := trafficByType[messageType]
	if traffic == nil {
		traffic = &Traffic{}
		trafficByType[messageType] = traffic
	}
	traffic.add(size)
}

// sortByByteCount returns the message types, those with most bytes first.
func sortByByteCount(trafficByType map[reflect.Type]Traffic) []reflect.Type {
	return slices.SortedFunc(maps.Keys(trafficByType), func(a, b reflect.Type) int {
		return cmp.Or(cmp.Compare(trafficByType[b].ByteCount, trafficByType[a].ByteCount), cmp.Compare(a.String(), b.String()))
	})
}

// takeTraffic returns the counts of all lanes and resets them.
func (s *simulation) takeTraffic() map[reflect.Type]Traffic {
	totals := s.sumTraffic()
	for _, l := range s.listLanes() {
		clear(l.traffic)
	}
	return totals
}

func (s *simulation) sumTraffic() map[reflect.Type]Traffic {
	totals := map[reflect.Type]Traffic{}
	for _, l := range s.listLanes() {
		for messageType, traffic := range l.traffic {
			total := totals[messageType]
			totals[messageType] = Traffic{total.MessageCount + traffic.MessageCount, total.ByteCount + traffic.ByteCount}
		}
	}
	return totals
}

func (s *simulation) finishStatistics() Statistics {
	s.statistics.SimulatedTime, s.statistics.ViewCount = s.now, len(s.viewHashes)
	for _, l := range s.listLanes() {
		s.statistics.EventCount += l.eventCount
	}
	return s.statistics
}

func (s *simulation) addNote(format string, arguments ...any) {
	s.statistics.Notes = append(s.statistics.Notes, fmt.Sprintf(format, arguments...))
	if s.options.Timeline != nil {
		fmt.Fprintf(s.options.Timeline, format+"\n", arguments...)
	}
}

func getQuantile(sorted []time.Duration, quantile float64) time.Duration {
	return sorted[min(int(quantile*float64(len(sorted))), len(sorted)-1)]
}

// formatPercentiles sorts values and describes their distribution.
func formatPercentiles(values []time.Duration) string {
	if len(values) == 0 {
		return "no samples"
	}
	slices.Sort(values)
	format := func(quantile float64) string {
		if value := getQuantile(values, quantile); value != never {
			return value.Round(time.Millisecond).String()
		}
		return "never"
	}
	return fmt.Sprintf("p50 %s, p90 %s, p99 %s, p99.9 %s, max %s (%d samples)", format(0.5), format(0.9), format(0.99), format(0.999), format(1), len(values))
}

// noteLatency describes the jobs submitted on the majority side in [startTime, endTime).
func (s *simulation) noteLatency(label string, startTime, endTime time.Duration) {
	var latencies []time.Duration
	var selected []sample
	missCount, slowCount := 0, 0
	for _, measured := range s.statistics.samples {
		if measured.startTime >= startTime && measured.startTime < endTime && !measured.isIsolated {
			latencies, selected = append(latencies, measured.latency), append(selected, measured)
			if measured.isRefused || measured.latency == never {
				missCount++
			}
			if measured.latency > headlineLatencyTarget {
				slowCount++
			}
		}
	}
	getPercent := func(count int) float64 { return 100 * float64(count) / float64(max(1, len(latencies))) }
	s.addNote("latency %s: %s, %.3f%% missed, %.2f%% above %v\n  %s", label, formatPercentiles(latencies), getPercent(missCount), getPercent(slowCount),
		headlineLatencyTarget, describeSlowestPhases(selected))
}

// describeSlowestPhases returns the mean time in each phase of the slowest 2% of those samples that have phases. It sorts samples.
func describeSlowestPhases(samples []sample) string {
	samples = slices.DeleteFunc(samples, func(measured sample) bool { return measured.phases == nil })
	slices.SortStableFunc(samples, func(left, right sample) int { return cmp.Compare(right.latency, left.latency) })
	slowest, otherTime := samples[:(len(samples)+49)/50], time.Duration(0)
	var totals [model.JobPhaseCount]time.Duration
	for _, measured := range slowest {
		otherTime += measured.latency - measured.phases.ComputeTotal()
		for phase := range model.JobPhaseCount {
			totals[phase] += measured.phases.GetTime(phase)
		}
	}
	var text strings.Builder
	count := time.Duration(max(1, len(slowest)))
	for phase := range model.JobPhaseCount {
		if mean := (totals[phase] / count).Milliseconds(); mean > 0 {
			fmt.Fprintf(&text, "%v %d, ", phase, mean)
		}
	}
	return fmt.Sprintf("slowest 2%%: %sclient %d ms", text.String(), (otherTime / count).Milliseconds())
}

// runMeasured advances time by duration and notes the traffic of that period.
func (s *simulation) runMeasured(duration time.Duration) {
	s.takeTraffic()
	s.statistics.BlobBytes = 0
	firstSample, firstView, deviceCount := len(s.statistics.samples), len(s.viewHashes), len(s.latestView.Members)
	s.runFor(duration)
	trafficByType := s.takeTraffic()
	jobCount := float64(max(1, len(s.statistics.samples)-firstSample))
	deviceSeconds := float64(deviceCount) * duration.Seconds()
	var table strings.Builder
	var total, job Traffic
	for _, messageType := range sortByByteCount(trafficByType) {
		traffic := trafficByType[messageType]
		total.MessageCount, total.ByteCount = total.MessageCount+traffic.MessageCount, total.ByteCount+traffic.ByteCount
		if slices.Contains(jobMessageTypes, messageType) {
			job.MessageCount, job.ByteCount = job.MessageCount+traffic.MessageCount, job.ByteCount+traffic.ByteCount
		}
		fmt.Fprintf(&table, "\n  %-20s %12d %9.2f %14.2f %12.0f", messageType.Elem().Name(), traffic.MessageCount,
			float64(traffic.MessageCount)/jobCount, float64(traffic.MessageCount)/deviceSeconds, float64(traffic.ByteCount)/deviceSeconds)
	}
	s.addNote("traffic in %v with %d views: %.1f register messages and %.1f messages in all per job; per device %.0f control B/s, %.0f B/s in all, %.0f blob B/s\n  %-20s %12s %9s %14s %12s%s",
		duration, len(s.viewHashes)-firstView, float64(job.MessageCount)/jobCount, float64(total.MessageCount)/jobCount,
		float64(total.ByteCount-job.ByteCount)/deviceSeconds, float64(total.ByteCount)/deviceSeconds, float64(s.statistics.BlobBytes)/deviceSeconds,
		"message", "count", "per job", "per device/s", "B/device/s", table.String())
}

// String describes the run for a person.
func (r *Result) String() string {
	lines := slices.Clone(r.Notes)
	if len(r.repairTimes) > 0 {
		lines = append(lines, "repair time: "+formatPercentiles(r.repairTimes))
	}
	refusals := r.RefusalCounts
	lines = append(lines,
		fmt.Sprintf("refusals: %d still pending, %d not a member, %d no majority, %d shard blocked, %d timeout, %d overloaded, %d disk full",
			refusals[model.CauseNone], refusals[model.CauseNotMember], refusals[model.CauseNoMajority], refusals[model.CauseShardBlocked],
			refusals[model.CauseTimeout], refusals[model.CauseOverloaded], refusals[model.CauseDiskFull]+refusals[model.CauseGroupFull]),
		fmt.Sprintf("blocked shards: at most %d at once, %d at the end; evictions of healthy devices: %d", r.MaxBlockedShardCount, r.StalledShardCount, r.HealthyEvictionCount),
		fmt.Sprintf("simulated %v: %d events, %d views, trace hash %016x", r.SimulatedTime.Round(time.Millisecond), r.EventCount, r.ViewCount, r.TraceHash))
	lines = append(lines, fmt.Sprint("exemptions applied: ", slices.Sorted(maps.Keys(r.AppliedExemptions))))
	if r.History != nil {
		lines = append(lines, strings.TrimSpace(r.History.String()))
	}
	return strings.Join(lines, "\n")
}
