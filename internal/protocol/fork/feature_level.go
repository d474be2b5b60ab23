package fork

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
)

// A merged history has the higher of the two feature levels (V8), because the records of the side that has it may need
// it. So no device moves to a lower level, and the side with that level rises once all of its members can.

func (f *Guard) hasHigherFeatureLevel(other *otherHistory) bool {
	return f.env.View.Policy.GetFeatureLevel() > max(other.FeatureLevel, model.FirstFeatureLevel) &&
		!mutation.IsRemoved(mutation.MergeKeepsHigherLevel)
}

// canAdoptFeatureLevel reports whether the next view may replace the level of policy by the higher one of other.
func (f *Guard) canAdoptFeatureLevel(policy *model.Policy, other *otherHistory) bool {
	return other.FeatureLevel > policy.GetFeatureLevel() && !mutation.IsRemoved(mutation.MergeKeepsHigherLevel) &&
		len(model.ListMembersLackingLevel(f.env.View.Members, other.FeatureLevel)) == 0
}
