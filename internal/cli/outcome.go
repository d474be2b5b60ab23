package cli

import (
	"context"
	"errors"
	"strings"

	"cepheid.example/ceres/client"
)

// printOutcome writes a committed job's output, and returns an error unless it exited with 0.
func (s *session) printOutcome(ctx context.Context, console *Console, job *client.Job) error {
	if s.flags.JSON {
		return errors.Join(console.PrintJSON(job), checkOutcome(job.Outcome))
	}
	output, err := callMesh(ctx, s, s.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) ([]byte, error) {
		return nodeClient.ReadOutput(ctx, job)
	})
	if err != nil {
		return err
	}
	return errors.Join(writeJobStreams(console, output, job.Outcome.Stderr), checkOutcome(job.Outcome))
}

func writeJobStreams(console *Console, output []byte, stderr string) error {
	if stderr != "" && !strings.HasSuffix(stderr, "\n") {
		stderr += "\n"
	}
	return errors.Join(writeJobStream(console.Stdout, output), writeJobStream(console.Stderr, []byte(stderr)))
}

func checkOutcome(outcome *client.Outcome) error {
	switch {
	case outcome.Kind == client.KindLimitExceeded:
		return newExitError(exitLimitExceeded, "the job exceeded its %s limit", outcome.Limit)
	case outcome.ExitCode != 0:
		return newExitError(exitJobFailed, "the job exited with code %d", outcome.ExitCode)
	}
	return nil
}
