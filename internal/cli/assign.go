package cli

import (
	"context"
	"errors"
	"fmt"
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
	return nil
}

func (c *assignCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	ids := c.IDs
	if c.Prefix != nil {
		ids, err = c.listUnassigned(ctx, session)
	}
	if err != nil {
		return err
	}
	err = c.confirmRemoval(ctx, console, session, c.IDs, func(sheet *client.Sheet) bool {
		return sheet.Day != c.Day && sheet.Day != "" && sheet.Day != client.NoDay
	})
	if err != nil {
		return err
	}
	var group errgroup.Group
	var outputMutex sync.Mutex
	group.SetLimit(maxConcurrentAssignments)
	for _, id := range ids {
		group.Go(func() error {
			result, err := callMajority(ctx, session, c.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
				return nodeClient.AssignSheet(ctx, id, c.Day)
			})
			if err != nil {
				return fmt.Errorf("assign %q: %w", id, err)
			}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			return printSheet(console, result, c.JSON)
		})
	}
	return group.Wait()
}

func (c *assignCommand) listUnassigned(ctx context.Context, session *session) ([]string, error) {
	day := c.Day
	if day == client.NoDay {
		day = ""
	}
	sum, err := session.getSum(ctx, day, "")
	if err != nil {
		return nil, err
	}
	var ids []string
	for _, listed := range sum.Sheets {
		if listed.Question == client.QuestionUnassigned && strings.HasPrefix(listed.ID, *c.Prefix) {
			ids = append(ids, listed.ID)
		}
	}
	if ids == nil {
		return nil, newExitError(exitNotFound, "no sheet without a day has a job ID that starts with %q", *c.Prefix)
	}
	return ids, nil
}
