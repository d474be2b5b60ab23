package membership

import "cepheid.example/ceres/internal/protocol/model"

// restoreEarlierPeak gives the first change after an upgrade from disk format 1 or 2 the most members of any stored view
// since the last severe recovery. Those formats keep no field size, and their views shrink as devices stop for the upgrade (V6).
func (l *leader) restoreEarlierPeak(change *model.ViewChange) {
	view := l.env.View
	if l.amendment != nil && (l.amendment.ResizesField || len(l.amendment.Abandoned) > 0) {
		return
	}
	memberCount, peak := len(view.Members), 0
	for epoch := view.Epoch; epoch > max(1, view.Policy.AbandonedBefore); epoch-- {
		decision := l.ledger.GetDecision(epoch - 1)
		if decision == nil || decision.Change.FieldSizeLimit != 0 {
			break
		}
		// An admission may have replaced an entry, so memberCount is a lower bound.
		memberCount = max(0, memberCount-len(decision.Change.Admitted))
		for _, device := range decision.Change.Removed {
			if !view.Policy.IsRevoked(device) && !view.Policy.IsAbandoned(device) {
				memberCount++
			}
		}
		peak = max(peak, memberCount)
	}
	if peak > view.FieldSize {
		change.SetEarlierPeak(peak)
	}
}
