package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/identity"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/node"
)

// diagnoseProblems lists the errors and then the warnings of a device.
func diagnoseProblems(status *node.Status, view node.View, queuedCount, rejectedCount int) []client.Problem {
	problems := diagnoseMesh(status, view)
	if !status.HasDiskSpace {
		problems = append(problems, client.Problem{
			Code: "disk_full", Severity: client.SeverityError,
			Cause:  fmt.Sprintf("the data directory has only %d MiB free, so this device stores no new jobs", status.FreeDiskBytes>>20),
			Remedy: "free disk space outside the data directory, or raise --disk-budget",
		})
	}
	if status.ExecutorFailure != nil {
		problems = append(problems, client.Problem{
			Code: "executions_failing", Severity: client.SeverityError,
			Cause:  "this device backs off and leaves jobs to other workers, because " + status.ExecutorFailure.Error(),
			Remedy: "free memory, or lower --workers; if that does not help, check the disk and install the binary again",
		})
	}
	if status.HasDiskSpace && status.ShardsAwaitingSpace > 0 {
		problems = append(problems, client.Problem{
			Code: "disk_low", Severity: client.SeverityWarning,
			Cause:  fmt.Sprintf("%d shards are not copied to this device, so that its last %d MiB stay free for new jobs", status.ShardsAwaitingSpace, status.FreeDiskBytes>>20),
			Remedy: "start more devices, free disk space outside the data directory, or raise --disk-budget",
		})
	}
	if rejectedCount > 0 {
		problems = append(problems, client.Problem{
			Code: "outbox_rejected", Severity: client.SeverityError,
			Cause:  fmt.Sprintf("queued jobs that can never be saved: %d", rejectedCount),
			Remedy: "`ceres outbox` shows why; submit them under new IDs, then remove them with `ceres outbox --remove ID`",
		})
	}
	if queuedCount > 0 {
		problems = append(problems, client.Problem{
			Code: "outbox_queued", Severity: client.SeverityWarning,
			Cause:  fmt.Sprintf("jobs queued on this device only, not saved: %d", queuedCount),
			Remedy: "keep the node running; it submits them when the mesh is available",
		})
	}
	if !status.IsAcceptingJobs {
		problems = append(problems, client.Problem{
			Code: "paused", Severity: client.SeverityWarning,
			Cause: "job execution is paused on this device", Remedy: "run `ceres resume`",
		})
	}
	slices.SortStableFunc(problems, func(a, b client.Problem) int { return cmp.Compare(a.Severity, b.Severity) })
	return problems
}

// diagnoseMesh returns at most one problem, because each case below also causes
// the symptoms of the later ones.
func diagnoseMesh(status *node.Status, view node.View) []client.Problem {
	awaited := describeAwaitedDevices(labelDevices(status.AwaitedDevices, view))
	problem := client.Problem{Severity: client.SeverityError}
	switch {
	case errors.Is(status.Exclusion, identity.ErrDeviceAbandoned):
		// Reported even with a majority, because the abandoned devices may have formed one among themselves.
		problem.Code, problem.Cause = "abandoned", status.Exclusion.Error()+", so the mesh went on without this device and does not see its jobs"
		problem.Remedy = "stop it, join it again with an empty data directory, and repeat the submissions that went through it"
	case errors.Is(status.Exclusion, identity.ErrKeyRevoked) && !status.HasMajority:
		problem.Code, problem.Cause = "revoked", status.Exclusion.Error()
		problem.Remedy = "join it again with an empty data directory and the current invite"
	case status.Exclusion != nil && !status.HasMajority:
		problem.Code, problem.Cause = "invite_replaced", status.Exclusion.Error()
		problem.Remedy = "restart the node with --invite-file and the output of `ceres invite`; it keeps its data"
	case status.HasFork:
		problem.Code = "fork"
		problem.Cause = "a peer has a different membership history for the same epoch, so the two refuse each other; a founder that was restored from an old backup causes this"
		problem.Remedy = "stop the restored device, keep its data directory, and join it again with an empty one"
	case !status.IsMember && awaited == "":
		problem.Code = "not_member"
		problem.Cause = "this device is not a member of the mesh: " + cmp.Or(status.JoinError, "no member has admitted it yet")
		problem.Remedy = "check that a member is running and that UDP traffic to its mesh port passes; across routers, or with --no-discovery, start the node with --peer HOST:PORT"
	case !status.IsMember || !status.HasMajority:
		problem.Code = "no_majority"
		problem.Cause = fmt.Sprintf("this device cannot reach a majority of the %d members, so it saves and commits nothing%s", status.MemberCount, awaited)
		problem.Remedy = remedyNoMajority + "; until then, `ceres submit --queue` keeps jobs on this device; if they will never return, see `ceres recover`"
	case len(status.BlockedShards) > 0:
		problem.Code = "shard_blocked"
		problem.Cause = fmt.Sprintf("%d of %d shards are blocked because the devices that hold their state are unreachable%s", len(status.BlockedShards), model.ShardCount, awaited)
		problem.Remedy = remedyBlockedJobs + "; if they will never return, see `ceres recover`"
	case !slices.ContainsFunc(view.Members, func(member *model.Member) bool { return member.Workers > 0 && !member.IsAbsent }):
		problem.Code = "no_workers"
		problem.Cause = "no member has a worker, so jobs are saved but never run"
		problem.Remedy = "start a node with --workers 1 or more"
	case !status.IsReady:
		problem.Code, problem.Severity = "catching_up", client.SeverityWarning
		problem.Cause = fmt.Sprintf("this device is still copying %d of its %d shards", status.UnsyncedShards, status.HeldShards)
		problem.Remedy = "wait; submissions and reads already work"
	case status.MemberCount < 3:
		problem.Code, problem.Severity = "no_redundancy", client.SeverityWarning
		problem.Cause = "the mesh has fewer than 3 members, so the failure of one stops it"
		problem.Remedy = "join more devices with `ceres node --invite-file FILE`"
	default:
		return []client.Problem{}
	}
	return []client.Problem{problem}
}

// labelDevices names devices as a person can find them: by ID prefix and last address.
func labelDevices(devices []model.DeviceID, view node.View) []string {
	labels := make([]string, len(devices))
	for index, device := range devices {
		labels[index] = fmt.Sprintf("%.8s", device)
		position, isMember := slices.BinarySearchFunc(view.Members, device, func(member *model.Member, device model.DeviceID) int {
			return member.Device.Compare(device)
		})
		if isMember {
			labels[index] += " at " + view.Members[position].Address
		}
	}
	return labels
}
