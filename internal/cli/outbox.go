package cli

import (
	"context"

	"cepheid.example/ceres/client"
)

type outboxCommand struct {
	Remove jobID `placeholder:"ID" help:"Delete this entry first. An earlier attempt may already have saved the job."`
	clientFlags
}

func (*outboxCommand) Help() string {
	return `"ceres submit --queue" adds entries, and the node deletes each once the job is saved. A sheet stays until it counts, or is corrected or withdrawn. Any other rejected entry stays until it is removed.

Examples:

	ceres outbox
	ceres outbox --remove tally/camp-7/0900`
}

func (c *outboxCommand) Run(ctx context.Context, console *Console) error {
	outbox, err := callNode(ctx, &c.clientFlags, func(nodeClient *client.Client, ctx context.Context) (*client.Outbox, error) {
		if c.Remove != "" {
			if err := nodeClient.RemoveOutboxEntry(ctx, string(c.Remove)); err != nil {
				return nil, err
			}
		}
		return nodeClient.GetOutbox(ctx)
	})
	switch {
	case err != nil:
		return err
	case c.JSON:
		return console.PrintJSON(outbox)
	case len(outbox.Entries) == 0:
		console.printNotice("The outbox is empty.")
	}
	var rows [][]string
	for _, entry := range outbox.Entries {
		description := "queued, not saved"
		if entry.State == client.StateRejected && entry.Sheet != nil {
			description = notCountedPrefix + entry.Reason
		} else if entry.State == client.StateRejected {
			description = "rejected: " + entry.Reason
		} else if entry.Reason != "" {
			description += "; the node retries after: " + entry.Reason
		}
		rows = append(rows, []string{entry.ID, description})
	}
	return console.printTable(rows)
}
