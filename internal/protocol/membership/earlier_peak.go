package membership

import "cepheid.example/ceres/internal/protocol/model"

// restoreEarlierPeak gives the first change after an upgrade from disk format 1 or 2 the most members of any stored view
// since the last severe recovery. Those formats keep no field size, and their views shrink as devices stop for the upgrade (V6).
func (l *leader) restoreEarlierPeak(change *model.ViewChange) {
	view := l.env.View
	if l.amendment != nil && (l.amendment.ResizesField || len(l.amendment.Abandoned) > 0) {
		return
	}
	readmitted, isCounted, peak := l.findReadmissions(), map[model.DeviceID]bool{}, 0
	for _, member := range view.Members {
		isCounted[member.Device] = true
	}
	for epoch := view.Epoch - 1; epoch >= max(1, view.Policy.AbandonedBefore); epoch-- {
		decision := l.ledger.GetDecision(epoch)
		if !isEarlyFormat(decision) {
			break
		}
		for _, member := range decision.Change.Admitted {
			if !readmitted[admissionKey{epoch, member.Device}] {
				delete(isCounted, member.Device)
			}
		}
		for _, device := range decision.Change.Removed {
			if !view.Policy.IsRevoked(device) && !view.Policy.IsAbandoned(device) {
				isCounted[device] = true
			}
		}
		peak = max(peak, len(isCounted))
	}
	if peak > view.FieldSize {
		change.EarlierPeak = uint32(peak)
	}
}

// isEarlyFormat reports whether decision exists and is of disk format 1 or 2.
func isEarlyFormat(decision *model.Decision) bool {
	return decision != nil && decision.Change.FieldSizeLimit == 0
}

type admissionKey struct {
	closedEpoch model.Epoch
	device      model.DeviceID
}

// findReadmissions returns the admissions in disk format 1 or 2 that may have replaced an entry. Before the checkpoint, the disk cannot
// tell a device's first admission from a restart. A restart is assumed, because too small a field size lets a minority commit.
func (l *leader) findReadmissions() map[admissionKey]bool {
	epoch := l.env.View.Epoch
	for epoch > 1 && isEarlyFormat(l.ledger.GetDecision(epoch-1)) {
		epoch--
	}
	if epoch == l.env.View.Epoch {
		return nil
	}
	checkpoint, isListed, readmitted := l.ledger.GetCheckpoint(), map[model.DeviceID]bool{}, map[admissionKey]bool{}
	for ; epoch < l.env.View.Epoch; epoch++ {
		if epoch == checkpoint.Epoch {
			for _, member := range checkpoint.Members {
				isListed[member.Device] = true
			}
		}
		change := l.ledger.GetDecision(epoch).Change
		for _, device := range change.Removed {
			isListed[device] = false
		}
		for _, member := range change.Admitted {
			wasListed, isKnown := isListed[member.Device]
			readmitted[admissionKey{epoch, member.Device}], isListed[member.Device] = wasListed || !isKnown && epoch < checkpoint.Epoch, true
		}
	}
	return readmitted
}
