package cli

import (
	"context"
	"errors"
	"fmt"

	"cepheid.example/ceres/client"
)

type correctCommand struct {
	ID         jobID  `arg:"" help:"The job ID of the sheet's latest version."`
	Input      string `arg:"" name:"file" help:"The whole corrected file; - is stdin."`
	OtherSites bool   `help:"Replace the sheet although the correction covers other sites."`
	Queue      bool   `help:"If the mesh is unavailable, keep the correction in the node's outbox, which submits it later."`
	meshFlags
}

func (*correctCommand) Help() string {
	return `The correction counts on the day of the sheet that it replaces. Repeating the command changes nothing. If another correction came first, this one is reported and the exit code is 7.

Example:

	ceres correct tally/2027-01-08/stock.csv@5d41402abc4b stock.csv`
}

func (c *correctCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	batch := &batch{console: console, session: session, queues: c.Queue, makeSheetOptions: func(string) client.SheetOptions {
		return client.SheetOptions{Replaces: string(c.ID), ChangesSites: c.OtherSites}
	}}
	return batch.submitItems(ctx, []batchItem{{path: c.Input}}, 1)
}

// sheetArguments are those of a command that settles one sheet.
type sheetArguments struct {
	ID jobID `arg:"" help:"The sheet's job ID."`
	meshFlags
}

func (a *sheetArguments) settleSheet(ctx context.Context, console *Console, settle func(*client.Client, context.Context, string) (*client.Sheet, error)) error {
	session, err := a.openSession(ctx)
	if err != nil {
		return err
	}
	result, err := callMajority(ctx, session, a.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
		return settle(nodeClient, ctx, string(a.ID))
	})
	if err != nil {
		return err
	}
	return printSheet(console, result, a.JSON)
}

// printSheet returns an error if the sheet is not settled.
func printSheet(console *Console, result *client.Sheet, isJSON bool) (err error) {
	if isJSON {
		err = console.PrintJSON(result)
	} else {
		_, err = fmt.Fprintf(console.Stdout, "%s\t%s\n", escapeLine(result.ID), escapeLine(describeSheet(result, "")))
	}
	return errors.Join(err, checkSheet(result, ""))
}

type confirmCommand struct{ sheetArguments }

func (*confirmCommand) Help() string {
	return `For a sheet that "ceres submit" or "ceres sum" reports as undecided. It then counts beside the sheet that it resembles. A byte-identical copy still counts once.`
}

func (c *confirmCommand) Run(ctx context.Context, console *Console) error {
	return c.settleSheet(ctx, console, (*client.Client).ConfirmSheet)
}

type withdrawCommand struct{ sheetArguments }

func (*withdrawCommand) Help() string {
	return `The sheet and its earlier versions stay readable. Sending the file again does not restore it; "ceres correct" does.`
}

func (c *withdrawCommand) Run(ctx context.Context, console *Console) error {
	return c.settleSheet(ctx, console, (*client.Client).WithdrawSheet)
}
