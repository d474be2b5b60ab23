package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"cepheid.example/ceres/client"
)

const notCountedPrefix = "not counted: "

// printOutcome writes a committed job's output, and returns an error unless it exited with 0.
func (s *session) printOutcome(ctx context.Context, console *Console, job *client.Job) error {
	if s.flags.JSON {
		return errors.Join(console.PrintJSON(job), checkCounted(job.Outcome))
	}
	output, err := s.readOutput(ctx, job)
	if err != nil {
		return err
	}
	return errors.Join(writeJobStreams(console, output, job.Outcome.Stderr), checkCounted(job.Outcome))
}

func writeJobStreams(console *Console, output []byte, stderr string) error {
	if stderr != "" && !strings.HasSuffix(stderr, "\n") {
		stderr += "\n"
	}
	return errors.Join(writeJobStream(console.Stdout, output), writeJobStream(console.Stderr, []byte(stderr)))
}

func checkCounted(outcome *client.Outcome) error {
	err := checkOutcome(outcome)
	if err != nil {
		return fmt.Errorf("%s%w", notCountedPrefix, err)
	}
	return nil
}

// checkOutcome leaves the job's stderr out of the error, because its callers have written that.
func checkOutcome(outcome *client.Outcome) error {
	failure := client.DescribeFailure(outcome.Limit, outcome.ExitCode, "")
	switch {
	case failure == "":
		return nil
	case outcome.Kind == client.KindLimitExceeded:
		return newExitError(exitLimitExceeded, "%s", failure)
	}
	return newExitError(exitJobFailed, "%s", failure)
}
