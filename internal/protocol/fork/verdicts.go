package fork

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// maxMergedVerdicts keeps a notice within a few datagrams.
const maxMergedVerdicts = 16

func listLatestVerdicts(policy *model.Policy) []model.FaultyWorker {
	workers := slices.SortedStableFunc(slices.Values(policy.FaultyWorkers), func(left, right model.FaultyWorker) int { return cmp.Compare(right.Epoch, left.Epoch) })
	return workers[:min(len(workers), maxMergedVerdicts)]
}

// adoptVerdicts adds the faulty workers that other has found since the fork (O5). An earlier one may have been reinstated here.
func (f *Guard) adoptVerdicts(policy *model.Policy, other *otherHistory) {
	for _, worker := range other.FaultyWorkers {
		index, isListed := policy.FindFaultyWorker(worker.Device)
		if !isListed && worker.Epoch > other.sharedEpoch && len(policy.FaultyWorkers) < model.MaxFaultyWorkers {
			worker.Epoch = f.env.View.Epoch + 1
			policy.FaultyWorkers = slices.Insert(slices.Clone(policy.FaultyWorkers), index, worker)
		}
	}
}
