package cli

import (
	"context"
	"fmt"

	"cepheid.example/ceres/client"
)

type runCommand struct {
	jobArguments
	ID jobID `placeholder:"ID" help:"The job ID. Repeating one returns the first outcome. The default is a random ID, shown on stderr."`
	meshFlags
}

func (*runCommand) Help() string {
	return `Examples:

	ceres run tally stock.csv --id tally/camp-7/0900
	ceres programs --sample tally | ceres run tally -
	ceres run ./resize.wasm photo.jpg > small.jpg`
}

func (c *runCommand) Run(ctx context.Context, console *Console) error {
	program, input, err := c.loadJob(ctx, console)
	if err != nil {
		return err
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	id := string(c.ID)
	if id == "" {
		id = session.generateJobID(console, "")
	}
	job, err := session.submitJob(ctx, client.Submission{ID: id, Program: program, Input: input, Wait: pollDuration}, c.Timeout)
	if err != nil {
		return suggestRetry(err, id)
	}
	if job, err = session.waitForOutcome(ctx, console, job); err != nil {
		return fmt.Errorf("job %q is saved, but its outcome could not be read: %w", id, err)
	}
	return session.printOutcome(ctx, console, job)
}

func suggestRetry(err error, id string) error {
	if !client.IsRetryable(err) {
		return err
	}
	return fmt.Errorf("%w\nJob %q is not known to be saved: repeat the command with that --id", err, id)
}
