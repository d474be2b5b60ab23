package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/protocol/model"
)

// describeReadTimeout keeps the description of a stuck job from waiting for the read's own timeout.
const describeReadTimeout = 2 * time.Second

var (
	stateNames    = [...]string{model.StateUnavailable: "unknown", model.StateNotFound: "not_found", model.StateSaved: "saved", model.StateCommitted: "committed"}
	stageNames    = [...]string{"none", "accepted", "saved", "done", "committed"}
	activityNames = [...]string{"none", "waiting", "dispatched", "unplaced", "fetching", "queued", "running", "committing"}
	// holderStates completes "the lease holder ...".
	holderStates = map[string]string{
		"unplaced":   "cannot run the job, and has found no device with a free worker; start a node with --workers 1 or more, or run `ceres resume`",
		"fetching":   "is fetching the program and input",
		"queued":     "has the job in its queue until a worker is free",
		"running":    "is running the job",
		"committing": "has an outcome, and is storing it on the group",
	}
)

func (s *Server) describeJob(writer http.ResponseWriter, request request) error {
	readContext, cancel := context.WithTimeout(request.Context(), describeReadTimeout)
	defer cancel()
	// The read comes first, so that the reports are at least as new as the state. If it fails, the state is unknown.
	answer, _ := s.config.Device.Get(readContext, request.jobID, 0)
	collected, err := s.config.Device.Describe(request.Context(), request.jobID)
	if err != nil {
		return err
	}
	description := client.Description{
		ID: request.jobID, State: stateNames[answer.State], Shard: int(model.HashJobID(request.jobID).GetShard()),
		Epoch: uint64(collected.Epoch), GroupSince: uint64(collected.IntervalStart), AwaitedDevices: []string{},
		Devices: convertReports(collected.Devices), Lease: findLease(collected.Devices), Takeovers: mergeTakeovers(collected.Devices),
	}
	switch answer.State {
	case model.StateCommitted:
		description.Worker, description.Failure = answer.Outcome.Worker.String(), sheet.DescribeFailure(answer.Outcome)
	case model.StateSaved, model.StateUnavailable:
		status := s.config.Device.GetStatus()
		var awaited []model.DeviceID
		description.WaitsFor, awaited = explainWait(&status.Status, collected.Devices, &description)
		description.AwaitedDevices = formatDeviceIDs(awaited)
	default:
	}
	return writeJSON(writer, http.StatusOK, description)
}

func convertReports(devices []model.DeviceReport) []client.DescribedDevice {
	converted := make([]client.DescribedDevice, len(devices))
	for index, device := range devices {
		report := cmp.Or(device.Report, &model.JobReport{})
		converted[index] = client.DescribedDevice{
			DeviceID: device.Peer.Device.String(), Address: device.Peer.Address, InGroup: device.IsInGroup, Replied: device.Report != nil,
			Voter: report.IsVoter, Record: stageNames[report.Stage], Activity: activityNames[report.Activity], Phases: convertPhases(report.Phases),
		}
	}
	return converted
}

func findLease(devices []model.DeviceReport) (best *client.Lease) {
	leases := map[model.Ballot]*client.Lease{}
	for _, device := range devices {
		report := device.Report
		if report == nil || !device.IsInGroup || report.LeaseMillis == 0 {
			continue
		}
		ballot := report.Promised
		lease := cmp.Or(leases[ballot], &client.Lease{Holder: ballot.Device.String(), Epoch: uint64(ballot.Epoch), Round: ballot.Round})
		leases[ballot], lease.RemainingMillis = lease, max(lease.RemainingMillis, report.LeaseMillis)
		lease.GrantedBy++
		if best == nil || lease.GrantedBy > best.GrantedBy {
			best = lease
		}
	}
	return best
}

// mergeTakeovers lists each takeover once. The ballot that it ended identifies it.
func mergeTakeovers(devices []model.DeviceReport) []client.Takeover {
	merged, indexes := []client.Takeover{}, map[model.Takeover]int{}
	for _, device := range devices {
		for _, takeover := range cmp.Or(device.Report, &model.JobReport{}).Takeovers {
			key := model.Takeover{Previous: takeover.Previous, Successor: takeover.Successor}
			if _, isKnown := indexes[key]; !isKnown {
				indexes[key] = len(merged)
				merged = append(merged, client.Takeover{
					From: takeover.Previous.Device.String(), To: takeover.Successor.String(), Lapsed: takeover.HasLapsed, AgeMillis: takeover.AgeMillis,
				})
			}
			merged[indexes[key]].SeenBy++
		}
	}
	slices.SortStableFunc(merged, func(left, right client.Takeover) int { return cmp.Compare(right.AgeMillis, left.AgeMillis) })
	return merged
}

// explainWait returns the first unmet condition for the commit of a job, and the devices that it needs.
func explainWait(status *model.Status, devices []model.DeviceReport, description *client.Description) (string, []model.DeviceID) {
	var groupSize, voterCount, recordCount int
	var silent, awaited []model.DeviceID
	for _, device := range devices {
		if !device.IsInGroup {
			continue
		}
		groupSize++
		switch report := device.Report; {
		case report == nil:
			silent = append(silent, device.Peer.Device)
		case report.IsVoter:
			voterCount++
		default:
			awaited = append(awaited, report.AwaitedDevices...)
		}
		if device.Report != nil && device.Report.Stage != model.StageNone {
			recordCount++
		}
	}
	slices.SortFunc(awaited, model.DeviceID.Compare)
	switch {
	case !status.IsMember && len(silent) == 0:
		return "this device to join the mesh; `ceres doctor` shows why it has not", nil
	case !status.HasMajority:
		return "a majority of the mesh, which this device cannot reach; " + remedyNoMajority, silent
	case 2*voterCount <= groupSize && len(awaited) > 0:
		return "the devices that hold the state of its blocked shard; " + remedyBlockedJobs, slices.Compact(awaited)
	case 2*voterCount <= groupSize:
		return fmt.Sprintf("a majority of its group: %d of %d members vote, %d do not reply and will be replaced, and the others are copying the shard",
			voterCount, groupSize, len(silent)), silent
	case description.Lease != nil:
		return explainLease(description), nil
	case recordCount > 0:
		return "a new lease, which a device that stores the job takes within seconds", nil
	}
	return "a read that the mesh confirms; no member of the group stores the job", nil
}

func explainLease(description *client.Description) string {
	lease := description.Lease
	for _, device := range description.Devices {
		if state := holderStates[device.Activity]; device.DeviceID == lease.Holder && state != "" {
			return fmt.Sprintf("the lease holder %.8s, which %s", lease.Holder, state)
		}
	}
	return fmt.Sprintf("the lease of %.8s, which reports no work on the job, to lapse in %d ms; another device then takes over", lease.Holder, lease.RemainingMillis)
}
