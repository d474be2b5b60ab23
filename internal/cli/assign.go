package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
)

const maxConcurrentAssignments = 8

type assignCommand struct {
	Day    string   `arg:"" help:"The day, as YYYY-MM-DD, or none."`
	IDs    []string `arg:"" optional:"" name:"id" sep:"none" help:"The sheets' job IDs."`
	Prefix *string  `placeholder:"TEXT" help:"Assign each sheet whose ID starts with this and that the day's sum reports as having no day."`
	removalFlags
}

func (*assignCommand) Help() string {
	return `Every sum is incomplete while a tally job has an ID that names no day. The day "none" keeps a sheet out of all days. Assigning a sheet again moves it.

Examples:

	ceres assign 2027-01-08 --prefix tally/day-3/
	ceres assign none tally/trial`
}

func (c *assignCommand) Validate() error {
	if (c.Prefix == nil) == (len(c.IDs) == 0) {
		return errors.New("expected either job IDs or --prefix")
	}
	if c.DecisionCount != nil && len(c.IDs) != 1 {
		return errors.New("--decision-count needs exactly one job ID")
	}
	return nil
}

func (c *assignCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	var sheets []*client.Sheet
	if c.Prefix != nil {
		sheets, err = c.listUnassigned(ctx, session)
	} else {
		sheets, err = c.confirmSheets(ctx, console, session)
	}
	if err != nil {
		return err
	}
	var group errgroup.Group
	var outputMutex sync.Mutex
	group.SetLimit(maxConcurrentAssignments)
	for _, seen := range sheets {
		group.Go(func() error {
			result, err := session.decideSheet(ctx, seen, client.SheetCommand{Action: client.SheetAssign, Day: c.Day})
			if err != nil {
				return fmt.Errorf("assign %q: %w", seen.ID, err)
			}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			return printSheet(console, result, c.JSON)
		})
	}
	return group.Wait()
}

// confirmSheets returns the named sheets, after confirmRemoval for those of their versions that leave a day.
func (c *assignCommand) confirmSheets(ctx context.Context, console *Console, session *session) ([]*client.Sheet, error) {
	var sheets []*client.Sheet
	var movedIDs []string
	for _, id := range c.IDs {
		seen, err := c.getSeenSheet(ctx, session, id)
		if err != nil {
			return nil, err
		}
		sheets, movedIDs = append(sheets, seen), append(append(movedIDs, id), seen.VersionIDs...)
	}
	slices.Sort(movedIDs)
	return sheets, c.confirmRemoval(ctx, console, session, slices.Compact(movedIDs), func(sheet *client.Sheet) []client.Total {
		if sheet.Day == c.Day || sheet.Day == "" || sheet.Day == client.NoDay {
			return nil
		}
		return sheet.Totals
	})
}

func (c *assignCommand) listUnassigned(ctx context.Context, session *session) ([]*client.Sheet, error) {
	day := c.Day
	if day == client.NoDay {
		day = ""
	}
	sum, err := session.getSum(ctx, day, "")
	if err != nil {
		return nil, err
	}
	var sheets []*client.Sheet
	for _, listed := range sum.Sheets {
		if listed.Question == client.QuestionUnassigned && strings.HasPrefix(listed.ID, *c.Prefix) {
			sheets = append(sheets, &listed)
		}
	}
	if sheets == nil {
		return nil, newExitError(exitNotFound, "no sheet without a day has a job ID that starts with %q", *c.Prefix)
	}
	return sheets, nil
}
