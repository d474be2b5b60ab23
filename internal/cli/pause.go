package cli

import (
	"context"
	"time"

	"cepheid.example/ceres/client"
)

// pauseTimeout adds the time for which the node may start its saved jobs. A resume waits for a pause in progress.
const pauseTimeout = localRequestTimeout + 20*time.Second

type pauseCommand struct{ clientFlags }

func (*pauseCommand) Help() string {
	return `Running jobs finish, and other devices take the new ones. Saved jobs that are queued here start first, so the command can take up to 20 s. The device still stores and submits jobs. The pause lasts until "ceres resume", also across restarts.`
}

func (c *pauseCommand) Run(ctx context.Context, console *Console) error {
	return setPaused(ctx, console, &c.clientFlags, true)
}

type resumeCommand struct{ clientFlags }

func (c *resumeCommand) Run(ctx context.Context, console *Console) error {
	return setPaused(ctx, console, &c.clientFlags, false)
}

func setPaused(ctx context.Context, console *Console, flags *clientFlags, isPaused bool) error {
	execution, err := callNodeWithTimeout(ctx, flags, pauseTimeout, func(nodeClient *client.Client, ctx context.Context) (client.Execution, error) {
		return client.Execution{Paused: isPaused}, nodeClient.SetPaused(ctx, isPaused)
	})
	switch {
	case err != nil:
		return err
	case flags.JSON:
		return console.PrintJSON(execution)
	case isPaused:
		console.printNotice("Paused: this device starts no jobs until `ceres resume`.")
	default:
		console.printNotice("Resumed: this device runs jobs.")
	}
	return nil
}
