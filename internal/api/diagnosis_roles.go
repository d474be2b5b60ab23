package api

import (
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// copyRate, in bytes a second, is that at which a new member copies its share on a field link.
	copyRate = 1_300_000
	// maxHeldSize takes 30 minutes at that rate, about as long as a new member needs to prove stable.
	maxHeldSize = 30 * 60 * copyRate
	// Below minAdvisedHeldSize, other files and not the history have filled a disk.
	minAdvisedHeldSize = 256 << 20
)

// diagnoseRoles advises a member of a working mesh on which devices should be members.
func diagnoseRoles(status *node.Status, view node.View, evidence node.RoleEvidence) (problems []client.Problem) {
	if !status.IsMember || !status.HasMajority {
		return nil
	}
	addWarning := func(code, remedy, format string, arguments ...any) {
		problems = append(problems, client.Problem{Code: code, Severity: client.SeverityWarning, Cause: fmt.Sprintf(format, arguments...), Remedy: remedy})
	}
	if addresses := evidence.DistantAddresses; len(addresses) > 0 {
		addWarning("site_without_members", "run `ceres role member` on two devices there that stay on, or give these devices the --site of their members",
			"%d attached devices send their requests through this member, because none in their site serves them; they are at %s", len(addresses), joinFirstItems(addresses))
	}
	returned := slices.DeleteFunc(slices.Clone(evidence.ReturnedDevices), func(device model.DeviceID) bool {
		member := findViewMember(view, device)
		return member == nil || member.IsAbsent()
	})
	if remainingCount := status.MemberCount - len(returned); len(returned) > 0 && remainingCount <= status.FieldSize/2 {
		addWarning("night_majority", "keep them running, or run `ceres role attached` on those that are switched off at night",
			"the mesh stops when the %d members that were off for hours in the last day go off again, because the other %d are no majority of %d; they are %s",
			len(returned), remainingCount, status.FieldSize, joinFirstItems(labelDevices(returned, view)))
	}
	// A member's share falls only once there are more members than a group has.
	limit := min(maxHeldSize, (evidence.HeldSize+status.FreeDiskBytes)*2/3)
	if evidence.HeldSize > max(limit, minAdvisedHeldSize) {
		neededCount := int64(max(status.MemberCount, view.GroupSize))*evidence.HeldSize/max(limit, 1) + 1
		addWarning("few_members", fmt.Sprintf("run `ceres role member` on attached devices that stay on, or add devices, until there are %d members", neededCount),
			"the history is large for %d members: this one holds %d MB of it, has %d MB free, and would take %d minutes to replace",
			status.MemberCount, evidence.HeldSize/1e6, status.FreeDiskBytes/1e6, evidence.HeldSize/copyRate/60)
	}
	return problems
}

func joinFirstItems(items []string) string {
	if len(items) > maxNamedDevices {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:maxNamedDevices], ", "), len(items)-maxNamedDevices)
	}
	return strings.Join(items, ", ")
}
