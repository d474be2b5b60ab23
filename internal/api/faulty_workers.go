package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

// maxNamedFaultyWorkers bounds the other devices that one problem names.
const maxNamedFaultyWorkers = 3

func convertFaultyWorkers(workers []model.FaultyWorker) []client.FaultyWorker {
	converted := make([]client.FaultyWorker, len(workers))
	for index, worker := range workers {
		converted[index] = client.FaultyWorker{DeviceID: worker.Device.String(), JobID: worker.JobID}
	}
	return converted
}

// diagnoseFaultyWorkers returns an error if this device is faulty, and one warning for all others that are.
func diagnoseFaultyWorkers(self model.DeviceID, view node.View) (problems []client.Problem) {
	const remedy = "`ceres list --worker %[1]s` shows what it committed; those outcomes stay, so run the ones that matter again with --verify and a new ID; " +
		"replace the device or its memory, and then run `ceres reinstate %[1]s`"
	others := slices.Clone(view.Policy.FaultyWorkers)
	if index, isListed := view.Policy.FindFaultyWorker(self); isListed {
		problems = append(problems, client.Problem{
			Code: "faulty_worker", Severity: client.SeverityError,
			Cause:  fmt.Sprintf("this device runs no jobs, because two other devices have refuted its result for job %q", others[index].JobID),
			Remedy: fmt.Sprintf(remedy, self),
		})
		others = slices.Delete(others, index, index+1)
	}
	if len(others) == 0 {
		return problems
	}
	var descriptions []string
	for _, worker := range others[:min(len(others), maxNamedFaultyWorkers)] {
		descriptions = append(descriptions, fmt.Sprintf("device %s, for job %q", labelDevices([]model.DeviceID{worker.Device}, view)[0], worker.JobID))
	}
	if len(others) > maxNamedFaultyWorkers {
		descriptions = append(descriptions, fmt.Sprintf("%d more in `ceres status --json`", len(others)-maxNamedFaultyWorkers))
	}
	device := "DEVICE"
	if len(others) == 1 {
		device = others[0].Device.String()
	}
	return append(problems, client.Problem{
		Code: "member_faulty", Severity: client.SeverityWarning,
		Cause:  "workers that get no more jobs, because two other devices have refuted a result of theirs: " + strings.Join(descriptions, "; "),
		Remedy: fmt.Sprintf(remedy, device),
	})
}

func (s *Server) deleteFaultyWorker(writer http.ResponseWriter, request request) error {
	devices, err := parseDeviceIDs([]string{request.jobID})
	if err != nil {
		return err
	}
	if !s.config.Device.GetStatus().HasQuorum {
		return explainCause(model.CauseNoMajority, nil)
	}
	if err := s.config.Device.Amend(request.Context(), membership.Amendment{RepairedWorkers: devices}); err != nil {
		return err
	}
	s.config.Logger.Info("worker reinstated", "device", devices[0])
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// parseWorker returns the device of the parameter worker, or the zero ID without one.
func parseWorker(text string) (model.DeviceID, error) {
	if text == "" {
		return model.DeviceID{}, nil
	}
	devices, err := parseDeviceIDs([]string{text})
	if err != nil {
		return model.DeviceID{}, err
	}
	if devices[0] == (model.DeviceID{}) {
		return model.DeviceID{}, newError(client.CodeInvalidRequest, "parameter worker is %q, which is the ID of no device", text)
	}
	return devices[0], nil
}
