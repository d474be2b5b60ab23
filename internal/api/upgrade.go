package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/admission"
	"cepheid.example/ceres/internal/protocol/model"
)

const remedyUpgrade = "stop the node, replace its binary and start it again with the same data directory"

// findCommonFeatureLevel returns the highest level that the release of every listed member has, or 0 without a view.
func findCommonFeatureLevel(view node.View) model.FeatureLevel {
	if len(view.Members) == 0 {
		return 0
	}
	level := view.Members[0].GetMaxFeatureLevel()
	for _, member := range view.Members {
		level = min(level, member.GetMaxFeatureLevel())
	}
	return level
}

func describeIncompatibleDevices(devices []admission.IncompatibleDevice) string {
	const maxLabelCount = 5
	var labels []string
	for _, device := range devices[:min(len(devices), maxLabelCount)] {
		labels = append(labels, fmt.Sprintf("%.8s at %v", device.Device, device.Address))
	}
	if len(devices) > maxLabelCount {
		labels = append(labels, fmt.Sprintf("and %d more", len(devices)-maxLabelCount))
	}
	return strings.Join(labels, ", ")
}

// diagnoseUpgrade reports the devices, this one included, whose release keeps them out of the mesh.
// That is an error if this device cannot serve every request, and then precedes the symptoms.
func diagnoseUpgrade(status *node.Status, view node.View) (problems []client.Problem) {
	severity := client.SeverityError
	if status.HasMajority && len(status.BlockedShards)+len(status.MeshBlockedShards) == 0 {
		severity = client.SeverityWarning
	}
	var older, newer []admission.IncompatibleDevice
	for _, device := range status.IncompatibleDevices {
		if device.IsNewer {
			newer = append(newer, device)
		} else {
			older = append(older, device)
		}
	}
	if len(newer) > 0 {
		problems = append(problems, client.Problem{
			Code: "upgrade_needed", Severity: severity, Remedy: "upgrade this device: " + remedyUpgrade,
			Cause: "this device's release is too old to exchange messages with " + describeIncompatibleDevices(newer),
		})
	}
	if len(older) > 0 {
		problems = append(problems, client.Problem{
			Code: "peer_needs_upgrade", Severity: severity,
			Cause:  "these devices run, but their release is too old to exchange messages with this one: " + describeIncompatibleDevices(older),
			Remedy: "upgrade each of them: " + remedyUpgrade + "; they keep their jobs, so they need no `ceres recover`",
		})
	}
	self := model.Member{MaxFeatureLevel: node.GetMaxFeatureLevel()}
	if level := view.Policy.GetFeatureLevel(); view.Epoch != 0 && !self.SupportsFeatureLevel(level) {
		problems = append(problems, client.Problem{
			Code: "level_too_low", Severity: client.SeverityError,
			Cause:  fmt.Sprintf("this device's view has feature level %d, which its release no longer supports", level),
			Remedy: fmt.Sprintf("bring it in range of the mesh; if that has level %d too, raise the level with a release that supports both it and %d", level, level+1),
		})
	}
	return problems
}

// checkAbandonedVersions refuses to abandon a device that is silent only because it or this one needs an upgrade.
// The zero ID stands for holders that no member remembers, and so for any such device.
func (s *Server) checkAbandonedVersions(ctx context.Context, abandoned []model.DeviceID, silent []*model.Member) error {
	if len(abandoned) == 0 {
		return nil
	}
	var addresses []string
	for _, member := range silent {
		if slices.Contains(abandoned, member.Device) {
			addresses = append(addresses, member.Address)
		}
	}
	running, err := s.config.Device.FindIncompatibleDevices(ctx, addresses)
	if !slices.Contains(abandoned, model.DeviceID{}) {
		running = slices.DeleteFunc(running, func(device admission.IncompatibleDevice) bool { return !slices.Contains(abandoned, device.Device) })
	}
	if err != nil || len(running) == 0 {
		return err
	}
	return newError(client.CodeInvalidRequest, "these devices have answered within the last minute with another release, so they are not abandoned: %s. "+
		"Install the newest release on all devices; they keep their jobs. Nothing was changed", describeIncompatibleDevices(running))
}
