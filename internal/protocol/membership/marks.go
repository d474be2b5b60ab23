package membership

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// loadMarks restores what an earlier process recorded in the stored view.
func (v *voter) loadMarks() {
	stored := v.ledger.GetMarks()
	if stored == nil {
		// Disk format 1 kept marks in memory only.
		stored = &wire.StoredMarks{Epoch: v.env.View.Epoch, IsIncomplete: true}
		v.ledger.PutMarks(stored)
	}
	if stored.Epoch == v.env.View.Epoch {
		v.marks, v.witnessedMarks, v.hasLostMarks = stored.Marks, stored.WitnessedMarks, stored.IsIncomplete
	}
}

// recordMarks holds this device's output until marks are on disk, so that the closing marks are exact after a restart (V5).
func (v *voter) recordMarks(marks model.Marks) {
	if len(marks.Subtract(v.marks)) == 0 {
		return
	}
	v.marks = v.marks.Union(marks)
	if !mutation.IsRemoved(mutation.MarksAreDurable) {
		v.storeMarks()
		v.env.Fence()
	}
}

func (v *voter) storeMarks() {
	v.ledger.PutMarks(&wire.StoredMarks{
		Epoch: v.env.View.Epoch, Marks: v.marks.Union(v.lateMarks), WitnessedMarks: v.witnessedMarks, IsIncomplete: v.hasLostMarks,
	})
}
