package cli

import (
	"cmp"
	"context"
	"fmt"

	"cepheid.example/ceres/client"
)

type runCommand struct {
	jobArguments
	parameterFlags
	meshParameterFlags
	closuresFlag
	idFlags
	meshFlags
}

func (*runCommand) Help() string {
	return `Repeating a command returns the first outcome. Without --id, tally's input is a sheet and counts in the day's sum; "ceres check" only reads it.

Examples:

	ceres run tally stock.csv
	ceres run route roads.geojson --id route/camp-7/0900
	ceres run route --shared roads -- --from=-19.61,34.74 --to=-19.59,34.77
	ceres run ./resize.wasm photo.jpg > small.jpg`
}

func (c *runCommand) Run(ctx context.Context, console *Console) error {
	parameters, err := c.makeParameters(c.Input != "", c.meshParameterFlags)
	if err != nil {
		return err
	}
	program, err := c.loadMeshProgram(ctx, &c.meshFlags)
	if err != nil {
		return err
	}
	input, err := readInput(ctx, console, c.Input, program)
	if err != nil {
		return err
	}
	isSheet, err := c.selectsSheets(c.getBuiltinName(), false, &parameters)
	if err != nil {
		return err
	}
	parameters, err = c.selectClosures(program, parameters)
	if err != nil {
		return err
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	if isSheet {
		return c.runSheet(ctx, console, session, input)
	}
	parameters, err = session.resolveInputs(ctx, console, parameters, c.Timeout)
	if err != nil {
		return err
	}
	id := string(c.ID)
	if id == "" {
		id = c.makeJobID(session, program, input, &parameters)
		console.printNotice("job ID: %s", id)
	}
	warnOutsideDay(console, c.getBuiltinName(), id)
	submission := client.Submission{ID: id, Program: program, Input: input, Parameters: parameters, FileName: getFileName(c.Input), Wait: pollDuration}
	job, err := session.submitJob(ctx, submission, c.getBuiltinName(), c.Timeout)
	if err != nil {
		return suggestRetry(err, id)
	}
	if job.Spec.Program != program.Digest {
		console.printNotice("%s", describeOtherRelease(c.Program, job))
	}
	return session.printSavedJob(ctx, console, job)
}

func (s *session) printSavedJob(ctx context.Context, console *Console, saved *client.Job) error {
	job, err := s.waitForOutcome(ctx, console, saved)
	if err != nil {
		return fmt.Errorf("job %q is saved, but its outcome could not be read: %w", saved.ID, err)
	}
	return s.printOutcome(ctx, console, job)
}

func (c *runCommand) runSheet(ctx context.Context, console *Console, session *session, content []byte) error {
	today, err := session.getToday(ctx)
	if err != nil {
		return err
	}
	submission := client.SheetSubmission{SheetOptions: c.makeSheetOptions(c.Input, c.Verify), Content: content, Wait: pollDuration}
	id, err := fixIdentity(&submission, today)
	if err != nil {
		return err
	}
	result, err := session.sendSheet(ctx, submission, c.Timeout)
	if err == nil {
		console.printNotice("job ID: %s", escapeLine(result.ID))
	}
	for err == nil && result.State == client.SheetPending {
		console.printNotice("job %q is saved; waiting for its outcome", result.ID)
		isRepeated := result.Repeated
		result, err = session.sendSheet(ctx, submission, c.Timeout)
		if err == nil {
			result.Repeated = isRepeated
		}
	}
	if err != nil {
		return suggestRetry(err, id)
	}
	if result.Question == client.QuestionUnknownDay {
		return checkSheet(result, c.Input)
	}
	job, err := session.getJob(ctx, result.ID, 0)
	if err != nil {
		return err
	}
	err = session.printSavedJob(ctx, console, job)
	if err != nil || !result.State.IsSettled() {
		return cmp.Or(err, checkSheet(result, c.Input))
	}
	console.printNotice("%s: %s", escapeLine(result.ID), escapeLine(describeSheet(result)))
	return nil
}

func suggestRetry(err error, id string) error {
	if !client.IsRetryable(err) {
		return err
	}
	return fmt.Errorf("%w\nJob %q is not known to be saved: repeat the command, with that --id if it is a random one", err, id)
}
