package cli

import (
	"context"
	"errors"

	"cepheid.example/ceres/client"
)

type getCommand struct {
	ID   jobID `arg:"" help:"The job ID."`
	Wait bool  `help:"Wait until a saved job is committed."`
	meshFlags
}

func (*getCommand) Help() string {
	return `Any device of the mesh returns the same bytes.

Examples:

	ceres get tally/camp-7/0900 --wait
	ceres get tally/camp-7/0900 --json`
}

func (c *getCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	job, err := session.getJob(ctx, string(c.ID), 0)
	if err == nil && c.Wait {
		job, err = session.waitForOutcome(ctx, console, job)
	}
	if err != nil {
		return err
	}
	if job.State == client.StateCommitted {
		return session.printOutcome(ctx, console, job)
	}
	if c.JSON {
		err = console.PrintJSON(job)
	}
	return errors.Join(err, newExitError(exitPending, "job %q is saved and not yet committed; add --wait to wait for it", job.ID))
}
