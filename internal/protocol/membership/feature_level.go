package membership

import (
	"fmt"
	"strings"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
)

// Every listed member supports the view's feature level (V8). Absent members count, because they vote on the next
// view. A change that raises the level needs that of the earlier view's members, and admits no joiner without it.

// maxNamedMembers bounds the devices in the text of a refusal.
const maxNamedMembers = 10

// canRaiseFeatureLevel reports whether the successor of view may have level.
func canRaiseFeatureLevel(view *placement.View, level model.FeatureLevel) bool {
	return level > view.Policy.GetFeatureLevel() &&
		(len(model.ListMembersLackingLevel(view.Members, level)) == 0 || mutation.IsRemoved(mutation.LevelNeedsAllMembers))
}

// checkFeatureLevel refuses a rise while a listed member lacks the level. One may also join during the amendment.
func (a *pendingAmendment) checkFeatureLevel(view *placement.View) error {
	if a.FeatureLevel <= view.Policy.GetFeatureLevel() || canRaiseFeatureLevel(view, a.FeatureLevel) {
		return nil
	}
	lacking := model.ListMembersLackingLevel(view.Members, a.FeatureLevel)
	var labels []string
	for _, member := range lacking[:min(len(lacking), maxNamedMembers)] {
		labels = append(labels, fmt.Sprintf("%.8s at %s", member.Device, member.Address))
	}
	return fmt.Errorf("%w: %d of %d members do not support feature level %d, among them %s. Upgrade and start them. "+
		"For one that will stay off, run `ceres resize` first; it then needs the upgrade to return",
		ErrAmendmentRefused, len(lacking), len(view.Members), a.FeatureLevel, strings.Join(labels, ", "))
}

// isAdmissible reports whether a view with policy may list joiner.
func isAdmissible(policy *model.Policy, joiner *model.Member) bool {
	return !isExcluded(policy, joiner) && joiner.SupportsFeatureLevel(policy.GetFeatureLevel())
}
