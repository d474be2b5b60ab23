package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"cepheid.example/ceres/client"
)

type describeCommand struct {
	ID jobID `arg:"" help:"The job ID."`
	clientFlags
}

func (*describeCommand) Help() string {
	return `Asks the job's group and its lease holder, and needs no majority. Exits 0 whenever the node answers.

Example:

	ceres describe tally/camp-7/0900`
}

func (c *describeCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSessionWithoutRetries(ctx)
	if err != nil {
		return err
	}
	description, err := callMesh(ctx, session, 0, func(ctx context.Context, nodeClient *client.Client) (*client.Description, error) {
		return nodeClient.DescribeJob(ctx, string(c.ID))
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return console.PrintJSON(description)
	}
	err = console.printTable(summarizeDescription(description))
	fmt.Fprintln(console.Stdout)
	rows := [][]string{{"DEVICE", "ADDRESS", "ROLE", "RECORD", "ACTIVITY"}}
	for _, device := range description.Devices {
		row := []string{device.DeviceID, device.Address, "outside the group", device.Record, device.Activity}
		switch {
		case !device.Replied:
			row = append(row[:2], "no reply", "?", "?")
		case device.InGroup && device.Voter:
			row[2] = "voter"
		case device.InGroup:
			row[2] = "not caught up"
		}
		rows = append(rows, row)
	}
	return errors.Join(err, console.printTable(rows))
}

func summarizeDescription(description *client.Description) [][]string {
	rows := [][]string{{"job", description.ID}, {"state", description.State}}
	if description.Worker != "" {
		rows = append(rows, []string{"ran on", description.Worker})
	}
	if description.Failure != "" {
		rows = append(rows, []string{"result", notCountedPrefix + description.Failure})
	}
	if description.WaitsFor != "" {
		rows = append(rows, []string{"waits for", description.WaitsFor})
	}
	if len(description.AwaitedDevices) > 0 {
		rows = append(rows, []string{"missing", strings.Join(description.AwaitedDevices, " ")})
	}
	rows = append(rows, []string{"shard", fmt.Sprintf("%d, with this group since epoch %d; the epoch is %d", description.Shard, description.GroupSince, description.Epoch)})
	if lease := description.Lease; lease != nil {
		rows = append(rows, []string{"lease", fmt.Sprintf("held by %.8s for %d ms more, granted by %d members (ballot %d.%d)",
			lease.Holder, lease.RemainingMillis, lease.GrantedBy, lease.Epoch, lease.Round)})
	}
	for _, device := range description.Devices {
		if len(device.Phases) > 0 {
			rows = append(rows, []string{fmt.Sprintf("time on %.8s", device.DeviceID), client.FormatPhases(device.Phases)})
		}
	}
	for _, takeover := range description.Takeovers {
		format := "%v ago: %.8s handed the job to %.8s (seen by %d)"
		if takeover.Lapsed {
			format = "%v ago: the lease of %.8s lapsed, so any run there was lost; %.8s took over (seen by %d)"
		}
		age := (time.Duration(takeover.AgeMillis) * time.Millisecond).Round(100 * time.Millisecond)
		rows = append(rows, []string{"earlier", fmt.Sprintf(format, age, takeover.From, takeover.To, takeover.SeenBy)})
	}
	return rows
}
