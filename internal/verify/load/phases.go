package load

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// clientPhaseName names the time that no node has reported: a late send, the connection, and attempts through other nodes.
const clientPhaseName = "client"

func parsePhases(phases []client.Phase) (times model.PhaseTimes) {
	for phase := range model.JobPhaseCount {
		if index := slices.IndexFunc(phases, func(reported client.Phase) bool { return reported.Name == phase.String() }); index >= 0 {
			times.AddTime(phase, time.Duration(phases[index].Millis*float64(time.Millisecond)))
		}
	}
	return times
}

// ComputeMeanPhases returns the mean time per phase of the slowest share of the jobs that have an outcome.
func (s Samples) ComputeMeanPhases(share float64) (means []client.Phase) {
	slowest := s.Filter((*Sample).HasOutcome)
	slices.SortFunc(slowest, func(left, right Sample) int { return cmp.Compare(right.End-right.Start, left.End-left.Start) })
	slowest = slowest[:int(math.Ceil(share*float64(len(slowest))))]
	addMean := func(name string, getTime func(*Sample) time.Duration) {
		var total time.Duration
		for index := range slowest {
			total += getTime(&slowest[index])
		}
		if total > 0 {
			means = append(means, client.Phase{Name: name, Millis: float64(total.Microseconds()/int64(len(slowest))) / 1000})
		}
	}
	for phase := range model.JobPhaseCount {
		addMean(phase.String(), func(sample *Sample) time.Duration { return sample.Phases.GetTime(phase) })
	}
	addMean(clientPhaseName, func(sample *Sample) time.Duration { return sample.End - sample.Start - sample.Phases.ComputeTotal() })
	return means
}
