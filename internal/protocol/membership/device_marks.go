package membership

import (
	"math"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/tree"
)

// getMarkLimit returns how many members may have device marks. A flat view needs none, because its barriers are quick.
func (l *leader) getMarkLimit() int {
	if l.Tree.IsFlat() {
		return 0
	}
	return int(math.Ceil(float64(len(l.env.View.Members)) * l.env.Tuning.MaxMarkedShare))
}

// selectOpeningMarks returns device marks for the members that no write should wait for after change: those
// that are silent, and then the newcomers, which get the view last.
func (l *leader) selectOpeningMarks(round *tree.Round, change *model.ViewChange) model.Marks {
	var marks []model.Mark
	for index, member := range l.env.View.Members {
		isSilent := round.GetMemberVotes(index).Present == 0 && l.silence[member.Device] > 0
		if isSilent && !member.IsAbsent() && len(marks) < l.getMarkLimit() && !slices.Contains(change.Evicted, member.Device) {
			marks = append(marks, model.MakeDeviceMark(member.Device))
		}
	}
	for _, member := range change.Admitted {
		if len(marks) < l.getMarkLimit() && !l.env.View.ListsProcess(&member.Peer) {
			marks = append(marks, model.MakeDeviceMark(member.Device))
		}
	}
	return model.NormalizeMarks(marks)
}
