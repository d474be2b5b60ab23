package load

import (
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Result is how a job ended for its client.
type Result uint8

// The values of Result. All but ResultCommitted and ResultAbandoned are misses.
const (
	ResultCommitted Result = iota
	ResultCommittedAfterRefusal
	ResultRefused
	ResultTimedOut
	ResultNotSent   // no node was up, or MaxJobsInFlight was reached
	ResultAbandoned // a client that never resubmits lost its connection
)

// Sample is one job as its client saw it.
type Sample struct {
	// Start is the intended send time, and End the time of the last answer.
	Start, End    time.Duration
	Node          int    // the first submitter, or -1
	AnsweringNode int    // the node that returned the outcome
	MachineIndex  int    // the client's machine, in merged recordings
	Worker        string // the device ID in the outcome
	Result        Result
	// LastError is the error of the last attempt, if the client received no outcome.
	LastError string
	// IsReadOnly is set if the client read the outcome through nodes other than Node.
	IsReadOnly bool
	IsPhoto    bool
	// IsOnVictim is set afterwards if an injected fault has hit Node.
	IsOnVictim bool
	// IsOnAttached is set afterwards if Node is an attached device.
	IsOnAttached bool
	// SavedAt is the time of the first answer that showed the job saved or committed, or 0.
	SavedAt time.Duration
	// Phases is what AnsweringNode has reported.
	Phases model.PhaseTimes
}

// HasOutcome reports whether the client received the committed outcome.
func (s *Sample) HasOutcome() bool { return s.Result <= ResultCommittedAfterRefusal }

// Samples is a list of samples in any order.
type Samples []Sample

// Filter returns the samples for which isKept returns true.
func (s Samples) Filter(isKept func(*Sample) bool) Samples {
	var kept Samples
	for index := range s {
		if isKept(&s[index]) {
			kept = append(kept, s[index])
		}
	}
	return kept
}

// SelectStarted returns the samples with start <= Start < end.
func (s Samples) SelectStarted(start, end time.Duration) Samples {
	return s.Filter(func(sample *Sample) bool { return sample.Start >= start && sample.Start < end })
}

// CountOutcomes returns the number of outcomes received in [start, end).
func (s Samples) CountOutcomes(start, end time.Duration) int {
	return len(s.Filter(func(sample *Sample) bool { return sample.HasOutcome() && sample.End >= start && sample.End < end }))
}

// SplitBySecond returns, for each second from start until end, the samples that started in it.
func (s Samples) SplitBySecond(start, end time.Duration) []Samples {
	seconds := make([]Samples, max(end-start+time.Second-1, 0)/time.Second)
	for _, sample := range s.SelectStarted(start, end) {
		index := (sample.Start - start) / time.Second
		seconds[index] = append(seconds[index], sample)
	}
	return seconds
}

// Latency summarizes samples. In the percentiles a missed job counts as the timeout.
type Latency struct {
	JobCount    int     `json:"jobs"`
	MissedCount int     `json:"missed"`
	P50Millis   float64 `json:"p50_ms"`
	P90Millis   float64 `json:"p90_ms"`
	P99Millis   float64 `json:"p99_ms"`
	P999Millis  float64 `json:"p999_ms"`
	MaxMillis   float64 `json:"max_ms"`
}

// Summarize returns nearest-rank percentiles of the time from the intended send to the outcome.
func (s Samples) Summarize(timeout time.Duration) Latency {
	var summary Latency
	latencies := make([]time.Duration, 0, len(s))
	for _, sample := range s {
		switch sample.Result {
		case ResultAbandoned:
		case ResultCommitted:
			latencies = append(latencies, sample.End-sample.Start)
		default:
			summary.MissedCount++
			latencies = append(latencies, max(timeout, sample.End-sample.Start))
		}
	}
	summary.JobCount = len(latencies)
	if summary.JobCount == 0 {
		return summary
	}
	slices.Sort(latencies)
	getMillis := func(fraction float64) float64 { return ConvertToMillis(GetPercentile(latencies, fraction)) }
	summary.P50Millis, summary.P90Millis, summary.P99Millis = getMillis(0.5), getMillis(0.9), getMillis(0.99)
	summary.P999Millis, summary.MaxMillis = getMillis(0.999), getMillis(1)
	return summary
}

// GetPercentile returns the nearest-rank percentile of sorted, which must not be empty. fraction is above 0.
func GetPercentile[T any](sorted []T, fraction float64) T {
	return sorted[int(math.Ceil(fraction*float64(len(sorted))))-1]
}

// ConvertToMillis rounds duration down to a microsecond.
func ConvertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
