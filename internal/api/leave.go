package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// leaveTimeout is how long one request waits for the departure. A repeated request continues it.
	leaveTimeout      = 20 * time.Second
	leavePollInterval = 100 * time.Millisecond

	remedyLeaving = "keep this node running, and repeat `ceres leave` until it succeeds; if the number does not fall, " +
		"look for devices that report `outputs_missing` or lack disk space"
)

// postLeave answers 200 only once the other devices hold everything that this one has.
func (s *Server) postLeave(writer http.ResponseWriter, request request) error {
	return s.runDeparture(writer, request, s.advanceLeave)
}

// putRole leaves the mesh as postLeave does, and returns to it in the other role.
func (s *Server) putRole(writer http.ResponseWriter, request request) error {
	change, err := decodeJSON[client.RoleChange](request)
	if err != nil {
		return err
	}
	if change.Role != client.RoleMember && change.Role != client.RoleAttached {
		return newError(client.CodeInvalidRequest, "role is %.40q; expected %s or %s", change.Role, client.RoleMember, client.RoleAttached)
	}
	return s.runDeparture(writer, request, func(ctx context.Context) (obstacle *client.Error, err error) {
		if convertRole(new(s.config.Device.GetStatus())) == change.Role {
			return nil, nil
		}
		if obstacle, err = s.advanceLeave(ctx); obstacle != nil || err != nil {
			return obstacle, err
		}
		defer s.sheets.ForgetRegistration()
		return nil, s.config.Device.ChangeRole(node.Role(change.Role))
	})
}

// runDeparture repeats advance, which holds leaveMutex, until that returns no obstacle.
func (s *Server) runDeparture(writer http.ResponseWriter, request request, advance func(context.Context) (obstacle *client.Error, err error)) error {
	deadline := time.After(leaveTimeout)
	for {
		s.leaveMutex.Lock()
		obstacle, err := advance(request.Context())
		s.leaveMutex.Unlock()
		switch {
		case err != nil:
			return err
		case obstacle == nil:
			return s.getStatus(writer, request)
		}
		select {
		case <-time.After(leavePollInterval):
		case <-deadline:
			return obstacle
		case <-request.Context().Done():
			return context.Cause(request.Context())
		}
	}
}

// advanceLeave takes the steps of a departure that are possible now. It returns what the next step waits for, or nil after the last.
func (s *Server) advanceLeave(ctx context.Context) (obstacle *client.Error, err error) {
	device := s.config.Device
	if status := device.GetStatus(); !status.HasLeft {
		obstacle, err = s.prepareLeave(ctx, &status)
		if obstacle != nil || err != nil {
			return obstacle, err
		}
		endLeave, err := s.sheets.BeginLeave(ctx)
		if err != nil {
			return nil, err
		}
		defer endLeave()
		// The outbox stays closed until the result is known, even if the client has gone.
		if err := device.LeavePermanently(context.WithoutCancel(ctx)); err != nil {
			return nil, err
		}
		s.config.Logger.Info("left the view permanently; handing the shards over")
	}
	switch status := device.GetStatus(); {
	case !status.HasLeft:
		err = node.ErrClosed
	case status.HasDisputes || status.HasLostPayload:
		obstacle = newError(client.CodeTimeout, "this device is no longer a member, but has jobs that only a member can commit again; restart this node, and repeat `ceres leave`")
	case status.DepartingShards > 0:
		obstacle = newError(client.CodeTimeout, "%s; %s", describeDeparture(&status, status.DepartingShards), remedyLeaving)
	}
	return obstacle, err
}

// prepareLeave returns why the device must stay a member for now, or nil.
func (s *Server) prepareLeave(ctx context.Context, status *node.Status) (obstacle *client.Error, err error) {
	var queuedCount, rejectedCount int
	for _, entry := range s.config.Outbox.List() {
		switch {
		case entry.IsSaved: // The mesh has the sheet, and every sum shows its question.
		case entry.Rejection != "":
			rejectedCount++
		default:
			queuedCount++
		}
	}
	switch {
	case !status.IsMember && !status.IsAttached:
		return nil, explainCause(model.CauseNotMember, nil)
	case !status.HasMajority:
		return nil, explainCause(model.CauseNoMajority, status.AwaitedDevices)
	case rejectedCount > 0:
		return nil, newError(client.CodeInvalidRequest, "the outbox has %d rejected entries that no other device has, so this device stays in the mesh; "+
			"settle or remove them as `ceres outbox` shows", rejectedCount)
	case status.Superseded.Count > 0:
		return nil, newError(client.CodeInvalidRequest, "this device keeps the replaced outcomes of %d jobs, which the mesh does not store, so it stays a member; "+
			"check them, and then move or delete %s", status.Superseded.Count, status.Superseded.Directory)
	case queuedCount > 0:
		return newError(client.CodeTimeout, "the outbox has %d entries that are not saved yet, so this device stays in the mesh; "+
			"keep this node running, and repeat `ceres leave`", queuedCount), nil
	case status.IsAttached: // It holds no shard.
		return nil, nil
	}
	shardCount, err := s.config.Device.PrepareDeparture(ctx)
	if err != nil {
		return nil, err
	}
	if shardCount > 0 {
		return newError(client.CodeTimeout, "%s; %s", describeDeparture(status, shardCount), remedyLeaving), nil
	}
	var plan client.RecoveryPlan
	// A group without space answers only after such devices have left the view, where they keep their copies (C8).
	err = s.addBlockedShards(ctx, &plan, nil, status.ShardsAwaitingSpace > 0)
	if count := plan.BlockedShards + plan.CatchingUpShards; count > 0 {
		obstacle = newError(client.CodeShardBlocked, "%d shards do not answer and may need this device's copy, so it stays a member; retry later", count)
	}
	return obstacle, err
}

func describeDeparture(status *node.Status, shardCount int) string {
	state := "stays a member"
	if status.HasLeft {
		state = "is no longer a member, but is needed"
	}
	description := fmt.Sprintf("this device %s until the others hold the jobs and outputs of %d more shards", state, shardCount)
	if devices := status.DepartureLowDiskDevices; len(devices) > 0 {
		description += fmt.Sprintf(", for which too few have disk space (device %.8s, and perhaps others); "+
			"free space on the devices that report `disk_low` or `disk_full`, raise their --disk-budget, or run `ceres leave` on them first", devices[0])
	}
	return description
}

// diagnoseDeparture reports the progress of `ceres leave`.
func diagnoseDeparture(status *node.Status) []client.Problem {
	switch {
	case status.DepartingShards > 0:
		return []client.Problem{{Code: "leaving", Severity: client.SeverityWarning, Cause: describeDeparture(status, status.DepartingShards), Remedy: remedyLeaving}}
	case status.HasLeft:
		return []client.Problem{{
			Code: "not_member", Severity: client.SeverityError,
			Cause: "this device has left the mesh, and the others hold its jobs and outputs", Remedy: "stop the node; it joins again if it is restarted",
		}}
	}
	return nil
}

// addToOutbox calls add, unless the device has left the mesh and so would never submit the entry.
func addToOutbox[Entry any](s *Server, add func() (Entry, error)) (entry Entry, err error) {
	s.leaveMutex.RLock()
	defer s.leaveMutex.RUnlock()
	if s.config.Device.GetStatus().HasLeft {
		return entry, newError(client.CodeNotMember, "this device has left the mesh, so it queues nothing; submit through another device, or restart this node")
	}
	return add()
}
