package membership

import (
	"math"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/tree"
)

// resetDeviceMarks follows each view.
func (m *Membership) resetDeviceMarks() {
	if !mutation.IsRemoved(mutation.SiteMarksEndWithEpoch) {
		m.env.DeviceMarks = nil
	}
	m.env.DeviceMarks = m.env.DeviceMarks.Union(m.env.View.OpeningMarks)
}

// getMarkLimit returns how many members may have opening marks: Tuning.MaxMarkedShare, or as many as have
// device marks now, which is more after the failure of a site. A flat view needs none, because its barriers are quick.
func (l *leader) getMarkLimit() int {
	if l.tree.IsFlat() {
		return 0
	}
	markedCount := 0
	for _, mark := range l.env.DeviceMarks {
		markedCount += mark.Positions.Count()
	}
	return max(markedCount, int(math.Ceil(float64(len(l.env.View.Members))*l.env.Tuning.MaxMarkedShare)))
}

// selectOpeningMarks returns device marks for the members that no write should wait for after change: those
// that are silent or have site marks, which may be newer than round, and then the newcomers, which get the view last.
func (l *leader) selectOpeningMarks(round *tree.Round, change *model.ViewChange) model.Marks {
	var marks []model.Mark
	for index, member := range l.env.View.Members {
		isSilent := round.GetMemberVotes(index).Present == 0 && l.silence[member.Device] > 0 || l.voter.marks.ContainsDevice(member.Device)
		if isSilent && !member.IsAbsent() && !slices.Contains(change.Evicted, member.Device) && !slices.Contains(change.Removed, member.Device) {
			marks = append(marks, model.MakeDeviceMark(member.Device))
		}
	}
	for _, member := range change.Admitted {
		if !l.env.View.ListsProcess(&member.Peer) {
			marks = append(marks, model.MakeDeviceMark(member.Device))
		}
	}
	return model.NormalizeMarks(marks[:min(len(marks), l.getMarkLimit())])
}
