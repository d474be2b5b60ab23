package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
)

const (
	// status and doctor show up to maxShownJobs jobs for each of maxShownWorkers faulty workers, and search for up to
	// faultyListingTimeout in all, because a listing reads the mesh's whole history.
	maxShownWorkers      = 3
	maxShownJobs         = 10
	faultyListingTimeout = 3 * time.Second
)

type reinstateCommand struct {
	Device string `arg:"" help:"The ID of a faulty worker, or its first 8 digits."`
	meshFlags
}

func (*reinstateCommand) Help() string {
	return `A device whose result two other devices have refuted gets no more jobs, also after a restart. Run this on any device once it is repaired, or to end the warning about one that is gone. Spot checks find it again if it still computes wrongly.

Example:

	ceres reinstate 0c41e7b2`
}

func (c *reinstateCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	faulty := listFaultyDevices(session.status)
	devices, err := resolveDevices([]string{c.Device}, faulty, "faulty worker")
	if err != nil {
		return err
	}
	if !slices.Contains(faulty, devices[0]) {
		return newUsageError("device %s is no faulty worker; `ceres status` names those", devices[0])
	}
	status, err := callMesh(ctx, session, c.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Status, error) {
		if err := nodeClient.ReinstateWorker(ctx, devices[0]); err != nil {
			return nil, err
		}
		return nodeClient.GetStatus(ctx)
	})
	if err != nil {
		return err
	}
	console.printNotice("Reinstated %s: it gets jobs again.", devices[0])
	if c.JSON {
		return console.PrintJSON(status)
	}
	return nil
}

func listFaultyDevices(status *client.Status) (devices []string) {
	for _, worker := range status.FaultyWorkers {
		devices = append(devices, worker.DeviceID)
	}
	return devices
}

// resolveWorker expands an abbreviated ID of a member or a faulty worker. It keeps "".
func (s *session) resolveWorker(ctx context.Context, name string) (string, error) {
	if name == "" {
		return "", nil
	}
	view, err := callNode(ctx, &s.flags.clientFlags, (*client.Client).GetView)
	if err != nil {
		return "", err
	}
	candidates := listFaultyDevices(s.status)
	for _, peer := range slices.Concat(view.Peers, view.AbsentPeers) {
		candidates = append(candidates, peer.DeviceID)
	}
	slices.Sort(candidates)
	devices, err := resolveDevices([]string{name}, slices.Compact(candidates), "device")
	if err != nil {
		return "", err
	}
	return devices[0], nil
}

// listFaultyCommits returns one problem for each of the first faulty workers, which names the jobs that it has committed.
func listFaultyCommits(ctx context.Context, flags *clientFlags, status *client.Status) (problems []client.Problem) {
	ctx, cancel := context.WithTimeout(ctx, faultyListingTimeout)
	defer cancel()
	devices := listFaultyDevices(status)
	if index := slices.Index(devices, status.DeviceID); index > 0 {
		devices[0], devices[index] = devices[index], devices[0]
	}
	for _, device := range devices[:min(len(devices), maxShownWorkers)] {
		var quotedIDs []string
		isComplete, _ := callNode(ctx, flags, func(nodeClient *client.Client, ctx context.Context) (bool, error) {
			quotedIDs = nil
			for job, err := range nodeClient.ListJobs(ctx, client.ListOptions{Worker: device}) {
				if err != nil || len(quotedIDs) == maxShownJobs {
					return false, err
				}
				quotedIDs = append(quotedIDs, fmt.Sprintf("%q", job.ID))
			}
			return true, nil
		})
		if !isComplete {
			quotedIDs = append(quotedIDs, "and perhaps more")
		}
		if len(quotedIDs) > 0 {
			problems = append(problems, client.Problem{
				Code: "faulty_commits", Severity: client.SeverityWarning,
				Cause:  fmt.Sprintf("jobs that the faulty worker %.8s has committed, whose outcomes may be wrong: %s", device, strings.Join(quotedIDs, ", ")),
				Remedy: fmt.Sprintf("`ceres list --worker %.8s` shows all", device),
			})
		}
	}
	return problems
}
