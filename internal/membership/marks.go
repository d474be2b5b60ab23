package membership

import (
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/mutation"
	"cepheid.example/ceres/internal/wire"
)

// A member's marks reach its disk in two writes: a flag before it confirms the first barrier that
// adds any, and the marks themselves once they have stopped growing. That costs one sync in a
// busy epoch, and after most restarts the closing marks are still exact (V5).

// loadMarks restores what an earlier process recorded in the stored view.
func (v *voter) loadMarks() {
	stored := v.ledger.GetMarks()
	if stored == nil {
		// Disk format 1 kept marks in memory only.
		stored = &wire.StoredMarks{Epoch: v.env.View.Epoch, IsIncomplete: true}
		v.ledger.PutMarks(stored)
	}
	if stored.Epoch == v.env.View.Epoch {
		v.marks, v.hasLostMarks = stored.Marks, stored.IsIncomplete
	}
}

func (v *voter) recordMarks(marks model.Marks) {
	if len(marks.Subtract(v.marks)) == 0 {
		return
	}
	v.marks = v.marks.Union(marks)
	if mutation.IsRemoved(mutation.MarksAreDurable) {
		return
	}
	if !v.marksTimer.IsRunning() {
		v.ledger.PutMarks(&wire.StoredMarks{Epoch: v.env.View.Epoch, IsIncomplete: true})
		v.env.Fence()
	}
	v.env.StartTimer(&v.marksTimer, v.env.Tuning.HeartbeatInterval, func() {
		v.ledger.PutMarks(&wire.StoredMarks{Epoch: v.env.View.Epoch, Marks: v.marks})
	})
}
