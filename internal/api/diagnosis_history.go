package api

import (
	"fmt"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

const forkCause = "some devices have had another history of this mesh, after a backup was restored or `ceres recover` ran out of its range"

const remedyRefusedFork = "if the devices that are shut out are yours, restart them with --invite-file and the other side's invite, and the sides merge; " +
	"if they are revoked, stop them, keep their directories for `ceres export`, and send their files again"

// diagnoseHistory reports the forks that this device has won or lost, and the jobs that a fork or a recovery has put in doubt.
func diagnoseHistory(status *node.Status) (problems []client.Problem) {
	problems = diagnoseFork(status)
	if status.HasDisputes {
		problems = append(problems, client.Problem{
			Code: "merging", Severity: client.SeverityWarning,
			Cause:  "this device holds jobs from a fork or from before `ceres recover` that the mesh has not committed again yet; listings may be incomplete until then",
			Remedy: "keep this device running and in range, and do not send those jobs again; if this lasts, run `ceres resume` if all workers are paused, or free space if devices report disk_full",
		})
	} else if status.HasLostPayload {
		problems = append(problems, client.Problem{
			Code: "payload_lost", Severity: client.SeverityWarning,
			Cause:  "this device holds jobs from a fork or from before `ceres recover` whose program, input or output it has lost, so it cannot commit them again",
			Remedy: "if this lasts after all devices have merged, submit the jobs that read as payload_lost or not found again",
		})
	}
	if superseded := status.Superseded; superseded.Count > 0 {
		problems = append(problems, client.Problem{
			Code: "superseded", Severity: client.SeverityError,
			Cause:  fmt.Sprintf("after a fork or `ceres recover`, the mesh has committed other outcomes for %d jobs that this device held%s", superseded.Count, quoteFirstIDs(superseded.JobIDs)),
			Remedy: fmt.Sprintf("the mesh's outcomes count; check any decision that used the earlier ones in %s, and then delete that directory", superseded.Directory),
		})
	}
	if device := status.DisputingDevice; device != (model.DeviceID{}) && device != status.Device {
		problems = append(problems, client.Problem{
			Code: "unlisted_jobs", Severity: client.SeverityWarning,
			Cause:  fmt.Sprintf("device %s, and perhaps others, holds jobs from a fork or from before `ceres recover` that the mesh lacks or has replaced", sheet.FormatDevice(device)),
			Remedy: "keep that device in range; if this lasts, follow `ceres status` on it",
		})
	}
	return problems
}

// diagnoseFork reports another history that is in contact, or that this one has met.
func diagnoseFork(status *node.Status) (problems []client.Problem) {
	switch {
	case !status.HasMajority:
	case status.MergeStage == machine.MergeOutranked:
		problems = append(problems, client.Problem{
			Code: "fork", Severity: client.SeverityWarning, Cause: forkCause + "; this side saves and commits nothing until it has joined the other",
			Remedy: "keep both sides in range, on a link that carries large messages",
		})
	case status.MergeStage == machine.MergeStalled:
		problems = append(problems, client.Problem{
			Code: "fork", Severity: client.SeverityError,
			Cause: forkCause + "; some of them are in range and have not joined this side. Any job ID may be in use there, " +
				"so new jobs, sheets, sums, listings and reads of unknown IDs are refused",
			Remedy: "improve the link to them, start the rest of their side, or follow `ceres status` on them; " +
				"to stop waiting, run `ceres recover --abandon-fork`, after which their job IDs can commit a second time",
		})
	case status.HasFork && status.MergeStage != machine.MergeRefused:
		problems = append(problems, client.Problem{
			Code: "fork", Severity: client.SeverityWarning, Cause: forkCause + "; this side goes on",
			Remedy: "keep both sides in range until all devices are members; jobs of both sides are kept, and `ceres status` on each device lists any that conflict; " +
				"this device cannot tell when the last one has joined, so restart its node then to end this warning",
		})
	}
	refusal := client.Problem{Code: "fork_refused", Severity: client.SeverityError, Remedy: remedyRefusedFork}
	switch {
	case status.HasMajority && status.MergeStage == machine.MergeRefused:
		refusal.Cause = "another history of this mesh has shut out devices of this side, which therefore saves and commits nothing"
		if status.IsExclusionRecent {
			refusal.Cause += fmt.Sprintf(": %v", status.Exclusion)
		}
	case status.HasMajority && status.IsExclusionRecent:
		refusal.Cause = fmt.Sprintf("another history of this mesh has shut this side out, and each lacks the other's jobs and sheets; only the side with the administrator's latest command should be used: %v", status.Exclusion)
	case status.RefusedAbandonedDevice.IsValid():
		refusal.Severity = client.SeverityWarning
		refusal.Cause = fmt.Sprintf("a device that a fork or `ceres recover --abandon-missing` has separated from this side runs at %v and is shut out; "+
			"it may hold jobs and sheets that this side lacks, or belong to a second mesh", status.RefusedAbandonedDevice)
	default:
		return problems
	}
	return append(problems, refusal)
}

func quoteFirstIDs(ids []string) string {
	const maxCount = 3
	switch {
	case len(ids) == 0:
		return ""
	case len(ids) > maxCount:
		return fmt.Sprintf(", among them %q", ids[:maxCount])
	}
	return fmt.Sprintf(": %q", ids)
}

// haveAllRejoined reports whether view has recorded a fork, and has a present member with the key of each of devices.
func haveAllRejoined(devices []model.DeviceID, view node.View) bool {
	isPresent := map[model.KeyFingerprint]bool{}
	for _, member := range view.Members {
		if !member.IsAbsent() {
			isPresent[member.Device.GetKeyFingerprint()] = true
		}
	}
	return len(view.Policy.Forks) > 0 && !slices.ContainsFunc(devices, func(device model.DeviceID) bool { return !isPresent[device.GetKeyFingerprint()] })
}
