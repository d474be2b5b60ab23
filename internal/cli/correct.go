package cli

import (
	"context"
	"path/filepath"

	"cepheid.example/ceres/client"
)

type correctCommand struct {
	ID         jobID  `arg:"" help:"The job ID of the sheet's latest version."`
	Input      string `arg:"" name:"file" help:"The whole corrected file; - is stdin."`
	OtherSites bool   `help:"Replace the sheet although the correction lacks some of its sites or items."`
	Add        bool   `help:"Make it a delivery. With the same file, this changes the kind of a sheet that was sent without --add."`
	Verify     bool   `help:"Commit only after two devices have had the same totals."`
	Queue      bool   `help:"If the mesh is unavailable, keep the correction in the node's outbox, which submits it later."`
	meshFlags
}

func (*correctCommand) Help() string {
	return `The correction counts on the day of the sheet that it replaces. Repeating the command changes nothing. If another correction came first, or totals would leave the sum, this one is reported and the exit code is 7.

Example:

	ceres correct tally/2027-01-08/stock.csv@5d41402abc4b stock.csv`
}

func (c *correctCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	batch := &batch{console: console, session: session, queues: c.Queue, makeSheetOptions: func(string) client.SheetOptions {
		return client.SheetOptions{
			Name: filepath.Base(c.Input), Replaces: string(c.ID), ChangesSites: c.OtherSites, IsDelivery: c.Add, NeedsVerification: c.Verify,
			ModifiedMillis: readModifiedMillis(c.Input),
		}
	}}
	return batch.submitItems(ctx, []batchItem{{path: c.Input}}, 1)
}
