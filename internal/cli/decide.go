package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"cepheid.example/ceres/client"
)

// decideSheet prints the state after a request about one sheet.
func (s *session) decideSheet(ctx context.Context, console *Console, decide func(context.Context, *client.Client) (*client.Sheet, error)) error {
	result, err := callMajority(ctx, s, s.flags.Timeout, decide)
	if err != nil {
		return err
	}
	return printSheet(console, result, s.flags.JSON)
}

func (s *session) getSheet(ctx context.Context, id string) (*client.Sheet, error) {
	return callMajority(ctx, s, s.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
		return nodeClient.GetSheet(ctx, id)
	})
}

// printSheet returns an error if the sheet is not settled.
func printSheet(console *Console, result *client.Sheet, isJSON bool) (err error) {
	if isJSON {
		err = console.PrintJSON(result)
	} else {
		_, err = fmt.Fprintf(console.Stdout, "%s\t%s\n", escapeLine(result.ID), escapeLine(describeSheet(result)))
	}
	return errors.Join(err, checkSheet(result, ""))
}

// removalFlags are those of a command that takes sheets out of a sum.
type removalFlags struct {
	Yes bool `help:"Do not ask before totals leave the sum. Without a terminal, the command never asks."`
	meshFlags
}

// confirmRemoval shows the totals of the counted sheets among ids for which isRemoved is true, and asks on a terminal.
func (f *removalFlags) confirmRemoval(ctx context.Context, console *Console, session *session, ids []string, isRemoved func(*client.Sheet) bool) error {
	hasTotals := false
	for _, id := range ids {
		sheet, err := session.getSheet(ctx, id)
		if err != nil {
			return err
		}
		if sheet.State != client.SheetCounted || !isRemoved(sheet) {
			continue
		}
		hasTotals = true
		console.printNotice("These totals leave the sum with %s", escapeLine(sheet.ID+describeOrigin(sheet.SheetOrigin)))
		for _, total := range sheet.Totals {
			console.printNotice("  %s", escapeLine(total.Site+", "+total.Item+": "+formatQuantity(total.Quantity, total.Unit)))
		}
	}
	stdin, _ := console.Stdin.(*os.File)
	if !hasTotals || f.Yes || stdin == nil || !isTerminal(stdin) || !isTerminal(console.Stderr) {
		return nil
	}
	fmt.Fprint(console.Stderr, "Go on? [y/N] ")
	if !strings.HasPrefix(strings.ToLower(readLine(ctx, console)), "y") {
		return errors.New("nothing was changed")
	}
	return nil
}

// readLine returns the next line of stdin without surrounding spaces, or "" when ctx ends.
func readLine(ctx context.Context, console *Console) string {
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(console.Stdin).ReadString('\n') // An error leaves a line that confirms nothing.
		lines <- line
	}()
	select {
	case line := <-lines:
		return strings.TrimSpace(line)
	case <-ctx.Done():
		return ""
	}
}

type confirmCommand struct {
	ID       jobID    `arg:"" help:"The sheet's job ID."`
	OtherIDs []string `arg:"" optional:"" name:"other" sep:"none" help:"The sheets that it adds to. The default is all that it is asked about."`
	meshFlags
}

func (*confirmCommand) Help() string {
	return `For a sheet that "ceres submit" or "ceres sum" reports as undecided. "ceres undo" cancels the answer.`
}

func (c *confirmCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	return session.decideSheet(ctx, console, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
		return nodeClient.ConfirmSheet(ctx, string(c.ID), c.OtherIDs...)
	})
}

type replaceCommand struct {
	ID       jobID    `arg:"" help:"The job ID of the sheet that counts."`
	OtherIDs []string `arg:"" name:"other" sep:"none" help:"The sheets of the same day that no longer count."`
	removalFlags
}

func (*replaceCommand) Help() string {
	return `For a file that is not sent yet, use "ceres correct". "ceres undo" cancels the replacement.`
}

func (c *replaceCommand) Run(ctx context.Context, console *Console) error {
	return c.removeSheets(ctx, console, c.OtherIDs, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
		return nodeClient.ReplaceSheets(ctx, string(c.ID), c.OtherIDs...)
	})
}

func (f *removalFlags) removeSheets(ctx context.Context, console *Console, ids []string, decide func(context.Context, *client.Client) (*client.Sheet, error)) error {
	session, err := f.openSession(ctx)
	if err == nil {
		err = f.confirmRemoval(ctx, console, session, ids, func(*client.Sheet) bool { return true })
	}
	if err != nil {
		return err
	}
	return session.decideSheet(ctx, console, decide)
}

type withdrawCommand struct {
	ID jobID `arg:"" help:"The sheet's job ID."`
	removalFlags
}

func (*withdrawCommand) Help() string {
	return `A sheet that it has replaced counts again. A file that was sent twice is one sheet, so there is no copy to withdraw. Sending the file again does not restore it; "ceres undo" does.`
}

func (c *withdrawCommand) Run(ctx context.Context, console *Console) error {
	return c.removeSheets(ctx, console, []string{string(c.ID)}, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
		return nodeClient.WithdrawSheet(ctx, string(c.ID))
	})
}

type undoCommand struct {
	ID jobID `arg:"" help:"The sheet's job ID."`
	meshFlags
}

func (*undoCommand) Help() string {
	return `Cancels a replacement, confirmation, withdrawal or assignment. Each repetition cancels the decision before. A sheet is then asked about again if it needs an answer.`
}

func (c *undoCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	sheet, err := session.getSheet(ctx, string(c.ID))
	if err != nil {
		return err
	}
	if sheet.LastDecision == nil {
		return newExitError(exitNotFound, "sheet %q has no decision to undo; `ceres withdraw` removes it from the sum", sheet.ID)
	}
	console.printNotice("undoing the decision %q", sheet.LastDecision.Action)
	return session.decideSheet(ctx, console, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
		return nodeClient.UndoDecision(ctx, sheet.ID, sheet.LastDecision.ID)
	})
}
