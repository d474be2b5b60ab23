package membership

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// amendFaultyWorkers returns Policy.FaultyWorkers of view's successor (O5).
func (a *Amendment) amendFaultyWorkers(view *placement.View) []model.FaultyWorker {
	workers := slices.Clone(view.Policy.FaultyWorkers)
	if a.FaultyWorker != nil {
		if index, isListed := view.Policy.FindFaultyWorker(a.FaultyWorker.Device); !isListed {
			added := *a.FaultyWorker
			added.Epoch = view.Epoch + 1
			workers = slices.Insert(workers, index, added)
		}
	}
	removed := a.RepairedWorkers
	if len(workers) > model.MaxFaultyWorkers {
		removed = append(slices.Clip(removed), selectExpendableEntry(view))
	}
	return slices.DeleteFunc(workers, func(worker model.FaultyWorker) bool { return slices.Contains(removed, worker.Device) })
}

// selectExpendableEntry returns the oldest faulty worker that is no member of view, or else the oldest.
func selectExpendableEntry(view *placement.View) model.DeviceID {
	countListings := func(worker model.FaultyWorker) int {
		index, _ := view.FindMember(worker.Device)
		return min(index+1, 1)
	}
	return slices.MinFunc(view.Policy.FaultyWorkers, func(left, right model.FaultyWorker) int {
		return cmp.Or(countListings(left)-countListings(right), cmp.Compare(left.Epoch, right.Epoch))
	}).Device
}
