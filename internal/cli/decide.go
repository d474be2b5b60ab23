package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// seenStateFlags let a command name the state of the sheet that its user saw.
type seenStateFlags struct {
	DecisionCount *uint16 `placeholder:"N" help:"Change nothing if the sheet has had another decision since its decision_count was N."`
}

// getSeenSheet returns the sheet's current state, with the DecisionCount on which the command is based.
func (f *seenStateFlags) getSeenSheet(ctx context.Context, session *session, id string) (*client.Sheet, error) {
	seen, err := session.getSheet(ctx, id)
	if err != nil {
		return nil, err
	}
	seen.ID = id // the node decides what another name of the sheet may do
	if f.DecisionCount != nil {
		seen.DecisionCount = int(*f.DecisionCount)
	}
	return seen, nil
}

func (s *session) decideSheet(ctx context.Context, seen *client.Sheet, command client.SheetCommand) (*client.Sheet, error) {
	result, err := callMajority(ctx, s, s.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
		return nodeClient.DecideSheet(ctx, seen, command)
	})
	return result, addRepetitionAdvice(err, seen)
}

// addRepetitionAdvice extends an error after which a decision may or may not be saved.
func addRepetitionAdvice(err error, seen *client.Sheet) error {
	if !client.IsRetryable(err) {
		return err
	}
	return fmt.Errorf("%w; repeat the command with --decision-count %d, so that it overrides no later decision", err, seen.DecisionCount)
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
	seenStateFlags
	meshFlags
}

// confirmRemoval shows the totals that listRemoved returns for the counted and undecided sheets among ids, and asks on a terminal.
func (f *removalFlags) confirmRemoval(ctx context.Context, console *Console, session *session, ids []string, listRemoved func(*client.Sheet) []client.Total) error {
	hasTotals := false
	for _, id := range ids {
		sheet, err := session.getSheet(ctx, id)
		if err != nil {
			return err
		}
		totals := selectTotals(listRemoved(sheet), sheet.ReplacedSites, false)
		if sheet.State != client.SheetCounted && sheet.State != client.SheetUndecided || len(totals) == 0 {
			continue
		}
		hasTotals = true
		console.printNotice("These totals leave the sum with %s", escapeLine(sheet.ID+describeOrigin(sheet.SheetOrigin)))
		for _, total := range totals {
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

// selectTotals returns the totals of sites or, without isListed, those of all other sites.
func selectTotals(totals []client.Total, sites []string, isListed bool) []client.Total {
	hasSite := map[string]bool{}
	for _, name := range sites {
		hasSite[supply.FoldSite(name)] = true
	}
	return slices.DeleteFunc(slices.Clone(totals), func(total client.Total) bool { return hasSite[supply.FoldSite(total.Site)] != isListed })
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
	Question *string  `placeholder:"NAME" help:"Change nothing unless this is the sheet's open question, such as other_day."`
	seenStateFlags
	meshFlags
}

func (*confirmCommand) Help() string {
	return `For a sheet that "ceres submit" or "ceres sum" reports as undecided. "ceres undo" cancels the answer. Repeating the command changes nothing, so answer a sheet's next question with the command that is printed for it.`
}

func (c *confirmCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	seen, err := c.getSeenSheet(ctx, session, string(c.ID))
	if err != nil {
		return err
	}
	command := client.SheetCommand{Action: client.SheetConfirm, OtherIDs: c.OtherIDs}
	if c.Question != nil {
		command.Question = (*client.Question)(c.Question)
	} else if c.DecisionCount != nil && len(c.OtherIDs) == 0 {
		command.Question = &seen.Question
	}
	result, err := session.decideSheet(ctx, seen, command)
	if err != nil {
		return err
	}
	return printSheet(console, result, c.JSON)
}

type replaceCommand struct {
	ID         jobID    `arg:"" help:"The job ID of the sheet that counts."`
	OtherIDs   []string `arg:"" name:"other" sep:"none" help:"The sheets of the same day that it replaces."`
	OtherSites bool     `help:"Remove all their totals, also at the sites that this sheet lacks."`
	removalFlags
}

func (*replaceCommand) Help() string {
	return `The other sheets still count at the sites that this one lacks. For a file that is not sent yet, use "ceres correct". "ceres undo" cancels the replacement.`
}

func (c *replaceCommand) Run(ctx context.Context, console *Console) error {
	return c.removeSheets(ctx, console, string(c.ID), c.OtherIDs, client.SheetCommand{Action: client.SheetReplace, OtherIDs: c.OtherIDs, ChangesSites: c.OtherSites})
}

// removeSheets applies command to sheet id, which takes removedIDs out of the sum.
func (f *removalFlags) removeSheets(ctx context.Context, console *Console, id string, removedIDs []string, command client.SheetCommand) error {
	session, err := f.openSession(ctx)
	if err != nil {
		return err
	}
	seen, err := f.getSeenSheet(ctx, session, id)
	if err == nil {
		err = f.confirmRemoval(ctx, console, session, removedIDs, func(other *client.Sheet) []client.Total {
			if command.Action == client.SheetReplace && !command.ChangesSites && len(other.Sites) > 1 {
				return selectTotals(other.Totals, seen.Sites, true)
			}
			return other.Totals
		})
	}
	if err != nil {
		return err
	}
	result, err := session.decideSheet(ctx, seen, command)
	if err != nil {
		return err
	}
	return printSheet(console, result, f.JSON)
}

type withdrawCommand struct {
	ID jobID `arg:"" help:"The sheet's job ID."`
	removalFlags
}

func (*withdrawCommand) Help() string {
	return `A sheet that it has replaced counts again. A file that was sent twice is one sheet, so there is no copy to withdraw. Sending the file again does not restore it; "ceres undo" does.`
}

func (c *withdrawCommand) Run(ctx context.Context, console *Console) error {
	return c.removeSheets(ctx, console, string(c.ID), []string{string(c.ID)}, client.SheetCommand{Action: client.SheetWithdraw})
}

type undoCommand struct {
	ID jobID `arg:"" help:"The sheet's job ID."`
	seenStateFlags
	meshFlags
}

func (*undoCommand) Help() string {
	return `Cancels a replacement, confirmation, withdrawal or assignment. A sheet is then asked about again if it needs an answer. A repetition changes nothing, and prints the command that cancels the decision before.`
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
	isCurrent := c.DecisionCount != nil && int(*c.DecisionCount) == sheet.DecisionCount
	// With a count, the cancellation must be the only decision since. Otherwise it has cancelled another one.
	decision, isRepetition := sheet.LastDecision, sheet.UndoneDecision != nil && (c.DecisionCount == nil || int(*c.DecisionCount)+1 == sheet.DecisionCount)
	switch {
	case isRepetition:
		decision = sheet.UndoneDecision // its cancellation may have been interrupted
	case c.DecisionCount != nil && !isCurrent:
		return newUsageError("sheet %q has changed since it was read (decision_count is %d, not %d); check its state, and decide again", sheet.ID, sheet.DecisionCount, *c.DecisionCount)
	case decision == nil:
		return makeNoDecisionError(sheet.ID)
	default:
		console.printNotice("undoing the decision %q", decision.Action)
	}
	result, err := callMajority(ctx, session, c.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
		return nodeClient.UndoDecision(ctx, sheet.ID, decision.ID)
	})
	if !isRepetition {
		err = addRepetitionAdvice(err, sheet)
	}
	if err != nil {
		return err
	}
	if isRepetition && c.DecisionCount == nil {
		err = explainRepeatedUndo(result, decision)
	}
	return errors.Join(err, printSheet(console, result, c.JSON))
}

func makeNoDecisionError(id string) error {
	return newExitError(exitNotFound, "sheet %q has no decision to undo; `ceres withdraw` removes it from the sum", id)
}

// explainRepeatedUndo returns an error, because the user may have meant the decision before the undone one.
func explainRepeatedUndo(sheet *client.Sheet, undone *client.Decision) error {
	if sheet.LastDecision == nil {
		return makeNoDecisionError(sheet.ID)
	}
	return newExitError(exitNotFound, "the decision %q is already undone; to undo the %q before it too: ceres undo %s --decision-count %d",
		undone.Action, sheet.LastDecision.Action, quoteSheetID(sheet), sheet.DecisionCount)
}
