package api

import (
	"context"
	"net/http"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/fork"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

func (s *Server) surveyMembers(ctx context.Context) (survey membership.Survey, answering []*model.Member, err error) {
	survey, err = s.config.Device.SurveyMembers(ctx)
	if err == nil && survey.Epoch == 0 {
		err = explainCause(model.CauseNotMember, nil)
	}
	return survey, slices.Concat(survey.Running, survey.Restarted), err
}

func listsDevice(members []*model.Member, device model.DeviceID) bool {
	return slices.ContainsFunc(members, func(member *model.Member) bool { return member.Device == device })
}

func (s *Server) getRecoveryPlan(writer http.ResponseWriter, request request) error {
	survey, answering, err := s.surveyMembers(request.Context())
	if err != nil {
		return err
	}
	plan := client.RecoveryPlan{
		Step: client.StepMild, Epoch: uint64(survey.Epoch), MemberCount: len(answering) + len(survey.Silent), AnsweringCount: len(answering),
		RestartedCount: len(survey.Restarted), HasQuorum: survey.HasQuorum, MissingDevices: []client.MissingDevice{},
		ForkStalled: s.config.Device.GetStatus().MergeStage == machine.MergeStalled,
	}
	if survey.HasQuorum {
		if err := s.addBlockedShards(request.Context(), &plan, answering, false); err != nil {
			return err
		}
		if plan.BlockedShards == 0 {
			plan.Step = client.StepNone
		}
		return writeJSON(writer, http.StatusOK, plan)
	}
	for _, member := range survey.Silent {
		plan.MissingDevices = append(plan.MissingDevices, client.MissingDevice{DeviceID: member.Device.String(), Address: member.Address})
	}
	if 2*plan.AnsweringCount <= plan.MemberCount {
		plan.Step = client.StepSevere
	}
	return writeJSON(writer, http.StatusOK, plan)
}

// addBlockedShards probes every shard, because a device's status covers only its own.
func (s *Server) addBlockedShards(ctx context.Context, plan *client.RecoveryPlan, answering []*model.Member, skipsFullGroups bool) error {
	var awaited []model.DeviceID
	for from, hasMore := (model.JobKey{}), true; hasMore; hasMore = from != (model.JobKey{}) {
		page, err := s.config.Device.ListPage(ctx, model.ListFilter{IsProbe: true}, from)
		if err != nil {
			return err
		}
		if page.Cause != model.CauseNone {
			return explainCause(page.Cause, nil)
		}
		for _, failure := range page.Failures {
			// A shard that waits only for devices that answer has merely timed out on them, and will retry.
			isMissing := func(device model.DeviceID) bool { return !listsDevice(answering, device) }
			if failure.Cause == model.CauseShardBlocked && slices.ContainsFunc(failure.AwaitedDevices, isMissing) {
				plan.BlockedShards++
				awaited = append(awaited, failure.AwaitedDevices...)
			} else if failure.Cause != model.CauseGroupFull || !skipsFullGroups {
				plan.CatchingUpShards++
			}
		}
		from = page.Next
	}
	slices.SortFunc(awaited, model.DeviceID.Compare)
	for _, device := range slices.Compact(awaited) {
		if !listsDevice(answering, device) {
			plan.MissingDevices = append(plan.MissingDevices, client.MissingDevice{DeviceID: device.String()})
		}
	}
	return nil
}

func (s *Server) postRecovery(writer http.ResponseWriter, request request) error {
	recovery, err := decodeJSON[client.Recovery](request)
	if err != nil {
		return err
	}
	if recovery.AbandonFork {
		return s.abandonFork(writer, request, &recovery)
	}
	amendment := membership.Amendment{TrustsRestarted: true}
	amendment.Abandoned, err = parseDeviceIDs(recovery.Abandon)
	if err != nil {
		return err
	}
	survey, answering, err := s.surveyMembers(request.Context())
	if err != nil {
		return err
	}
	if err := s.checkAbandonedVersions(request.Context(), amendment.Abandoned, survey.Silent); err != nil {
		return err
	}
	if len(answering) == 0 {
		return newError(client.CodeInvalidRequest, "no member answers, and this device is none. Start a member; "+
			"if its data directory was restored at another path or machine, start it with --moved. Nothing was changed")
	}
	for _, device := range amendment.Abandoned {
		if listsDevice(answering, device) {
			return newError(client.CodeInvalidRequest, "device %s answers, so it is not abandoned; nothing was changed", device)
		}
	}
	if count := len(answering) + len(survey.Silent); fork.IsSmallRemnant(len(answering), count) && len(amendment.Abandoned) > 0 && !recovery.Force {
		return newError(client.CodeInvalidRequest, "only %d of %d members answer, so this device is probably the one that is cut off, and the others still work. "+
			"Reconnect it. Only if you know that the others are destroyed, add --force. Nothing was changed", len(answering), count)
	}
	silent := slices.DeleteFunc(survey.Silent, func(member *model.Member) bool { return slices.Contains(amendment.Abandoned, member.Device) })
	if len(answering) <= len(silent) {
		return newError(client.CodeInvalidRequest, "%d members answer and %d that are not abandoned do not, which is no majority; start or abandon at least %d more. Nothing was changed",
			len(answering), len(silent), len(silent)-len(answering)+1)
	}
	if len(amendment.Abandoned) > 0 {
		amendment.Silent, amendment.Answering = silent, answering
	}
	s.config.Logger.Warn("recovering the mesh", "epoch", survey.Epoch, "abandoned", recovery.Abandon)
	if err := s.config.Device.Amend(request.Context(), amendment); err != nil {
		return err
	}
	return s.getPolicy(writer, request)
}

// abandonFork ends the wait for the devices of another history. It is no recovery step: it weakens no quorum.
func (s *Server) abandonFork(writer http.ResponseWriter, request request, recovery *client.Recovery) error {
	status := s.config.Device.GetStatus()
	switch {
	case len(recovery.Abandon) > 0:
		return newError(client.CodeInvalidRequest, "the request has both abandon and abandon_fork; expected one")
	case !status.HasQuorum:
		return explainCause(model.CauseNoMajority, nil)
	case status.MergeStage != machine.MergeStalled:
		return newError(client.CodeInvalidRequest, "this side is not stalled by the other side of a fork; see `ceres status`. Nothing was changed")
	}
	s.config.Logger.Warn("abandoning the other side of a fork", "epoch", status.Epoch)
	if err := s.config.Device.Amend(request.Context(), membership.Amendment{AbandonsForks: true}); err != nil {
		return err
	}
	return s.getPolicy(writer, request)
}
