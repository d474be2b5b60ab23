package placement

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// GetChangeKind returns the kind of a change of v. Stores of formats 1 to 3 do not record it, so for their changes
// it applies the rules of the releases that decided them. It never returns model.ChangeUnrecorded.
func (v *View) GetChangeKind(change *model.ViewChange) model.ChangeKind {
	switch {
	case change.Kind != model.ChangeUnrecorded:
		return change.Kind
	case change.FieldSizeLimit == 0:
		return model.ChangeWithoutFieldSize
	// A resize and the severe recovery step have a limit of 1, as has every change of a view whose FieldSize is 1.
	case change.FieldSizeLimit > 1, change.Policy == nil && v.FieldSize <= 1:
		return model.ChangeRoutine
	case change.Policy == nil, isPolicyRepeated(&v.Policy, change.Policy):
		return model.ChangeResize
	case change.Policy.AbandonedBefore != v.Policy.AbandonedBefore:
		return model.ChangeSevereRecovery
	}
	return model.ChangeRoutine
}

func isPolicyRepeated(old, next *model.Policy) bool {
	return next.TrustedBefore == old.TrustedBefore && next.AbandonedBefore == old.AbandonedBefore &&
		next.InviteGeneration == old.InviteGeneration && len(next.RevokedKeys) == len(old.RevokedKeys) &&
		slices.EqualFunc(next.Forks, old.Forks, func(left, right model.ForkRecord) bool {
			return left.ID == right.ID && (left.Rank == nil) == (right.Rank == nil)
		})
}
