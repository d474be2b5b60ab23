package load

import (
	"fmt"
	"time"
)

const (
	// SettlingTime is how long after a burst latency may still be high.
	SettlingTime = 5 * time.Second
	// maxRefusalTime is the longest time after which a refusal counts as immediate.
	maxRefusalTime = time.Second
	// burstLeadTime keeps the jobs that are still in progress when a burst starts out of the figures before it.
	burstLeadTime = time.Second
)

// Burst replaces Config.Rate by Rate from Start until End, on the recorder's clock. The zero value is no burst.
type Burst struct {
	Rate       float64
	Start, End time.Duration
}

func (c *Config) getRate(sendTime time.Duration) float64 {
	if sendTime >= c.Burst.Start && sendTime < c.Burst.End {
		return c.Burst.Rate
	}
	return c.Rate
}

// BurstReport describes the jobs that were sent before, in and after a burst.
type BurstReport struct {
	Before Latency `json:"before"`
	// Goodput counts the burst's jobs whose client got the outcome, also after a refusal. Committed has their latency.
	OfferedRate float64 `json:"offered_jobs_per_s"`
	Goodput     float64 `json:"committed_jobs_per_s"`
	Committed   Latency `json:"committed"`
	// LateMissPercent of the burst's jobs ended without an outcome after more than maxRefusalTime.
	LateMissPercent float64 `json:"late_miss_percent"`
	// After begins SettlingTime after the burst.
	After Latency `json:"after"`
}

// SummarizeBurst divides the samples by their send time.
func (s Samples) SummarizeBurst(burst Burst, timeout time.Duration) *BurstReport {
	offered, seconds := s.SelectStarted(burst.Start, burst.End), (burst.End - burst.Start).Seconds()
	committed := offered.Filter((*Sample).HasOutcome)
	for index := range committed {
		committed[index].Result = ResultCommitted
	}
	lateMisses := offered.Filter(func(sample *Sample) bool { return !sample.HasOutcome() && sample.End-sample.Start > maxRefusalTime })
	return &BurstReport{
		Before:      s.Filter(func(sample *Sample) bool { return sample.Start < burst.Start-burstLeadTime }).Summarize(timeout),
		OfferedRate: float64(len(offered)) / seconds, Goodput: float64(len(committed)) / seconds, Committed: committed.Summarize(timeout),
		LateMissPercent: 100 * float64(len(lateMisses)) / float64(max(1, len(offered))),
		After:           s.Filter(func(sample *Sample) bool { return sample.Start >= burst.End+SettlingTime }).Summarize(timeout),
	}
}

func (r *BurstReport) String() string {
	return fmt.Sprintf("%.0f of %.0f jobs/s committed, %.2f%% missed after over %v; p50/p99 before %.0f/%.0f ms, in it %.0f/%.0f ms, from %v after it %.0f/%.0f ms",
		r.Goodput, r.OfferedRate, r.LateMissPercent, maxRefusalTime, r.Before.P50Millis, r.Before.P99Millis,
		r.Committed.P50Millis, r.Committed.P99Millis, SettlingTime, r.After.P50Millis, r.After.P99Millis)
}
