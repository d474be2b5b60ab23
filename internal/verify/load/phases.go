package load

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// The time that no node has reported is a phase too.
const (
	phaseClient   = model.JobPhaseCount + iota // a late send, and the connection
	phaseFailover                              // that and the earlier attempts, if the first node did not answer
	phaseCount
)

// TailShare is the share of jobs that count as the slowest.
const TailShare = 0.01

func getPhaseName(phase model.JobPhase) string {
	switch phase {
	case phaseClient:
		return "client"
	case phaseFailover:
		return "failover"
	default:
		return phase.String()
	}
}

func (s *Sample) getPhaseTime(phase model.JobPhase) time.Duration {
	switch {
	case phase < model.JobPhaseCount:
		return s.Phases.GetTime(phase)
	case (phase == phaseFailover) == (s.AnsweringNode != s.Node):
		return s.End - s.Start - s.Phases.ComputeTotal()
	default:
		return 0
	}
}

func parsePhases(phases []client.Phase) (times model.PhaseTimes) {
	for phase := range model.JobPhaseCount {
		if index := slices.IndexFunc(phases, func(reported client.Phase) bool { return reported.Name == phase.String() }); index >= 0 {
			times.AddTime(phase, time.Duration(phases[index].Millis*float64(time.Millisecond)))
		}
	}
	return times
}

// SelectSlowest returns the slowest share of the jobs that have an outcome.
func (s Samples) SelectSlowest(share float64) Samples {
	slowest := s.Filter((*Sample).HasOutcome)
	slices.SortFunc(slowest, func(left, right Sample) int { return cmp.Compare(right.End-right.Start, left.End-left.Start) })
	return slowest[:int(math.Ceil(share*float64(len(slowest))))]
}

// ComputeMeanPhases returns the mean time per phase of the slowest share of the jobs that have an outcome.
func (s Samples) ComputeMeanPhases(share float64) (means []client.Phase) {
	slowest := s.SelectSlowest(share)
	for phase := range phaseCount {
		var total time.Duration
		for index := range slowest {
			total += slowest[index].getPhaseTime(phase)
		}
		if total > 0 {
			means = append(means, client.Phase{Name: getPhaseName(phase), Millis: ConvertToMillis(total / time.Duration(len(slowest)))})
		}
	}
	return means
}

// PhaseSummary describes one phase of the jobs that have an outcome.
type PhaseSummary struct {
	Name      string  `json:"name"`
	P50Millis float64 `json:"p50_ms"`
	P90Millis float64 `json:"p90_ms"`
	P99Millis float64 `json:"p99_ms"`
	// CauseShare is the share of the slowest jobs (TailShare) in which no phase exceeded its median by more.
	CauseShare float64 `json:"tail_cause_share"`
}

// SummarizePhases omits the phases in which no job spent time.
func (s Samples) SummarizePhases() (summaries []PhaseSummary) {
	finished := s.Filter((*Sample).HasOutcome)
	if len(finished) == 0 {
		return nil
	}
	var sortedTimes [phaseCount][]time.Duration
	for phase := range phaseCount {
		for index := range finished {
			sortedTimes[phase] = append(sortedTimes[phase], finished[index].getPhaseTime(phase))
		}
		slices.Sort(sortedTimes[phase])
	}
	var causeCounts [phaseCount]int
	slowest := finished.SelectSlowest(TailShare)
	for _, sample := range slowest {
		var excesses [phaseCount]time.Duration
		for phase := range phaseCount {
			excesses[phase] = sample.getPhaseTime(phase) - GetPercentile(sortedTimes[phase], 0.5)
		}
		causeCounts[slices.Index(excesses[:], slices.Max(excesses[:]))]++
	}
	for phase := range phaseCount {
		getMillis := func(fraction float64) float64 { return ConvertToMillis(GetPercentile(sortedTimes[phase], fraction)) }
		if getMillis(1) > 0 {
			summaries = append(summaries, PhaseSummary{
				Name: getPhaseName(phase), P50Millis: getMillis(0.5), P90Millis: getMillis(0.9), P99Millis: getMillis(0.99),
				CauseShare: float64(causeCounts[phase]) / float64(len(slowest)),
			})
		}
	}
	return summaries
}
