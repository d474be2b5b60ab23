// Command ceres runs a device of a Ceres compute mesh and submits jobs to it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"cepheid.example/ceres/embedded"
	"cepheid.example/ceres/internal/cli"
	"cepheid.example/ceres/internal/node/android"
)

func main() {
	embedded.RunExecutorIfRequested()
	ctx, stopCatchingSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stopCatchingSignals) // a second signal kills the process
	_, arguments := android.SplitArguments()
	os.Exit(cli.Run(ctx, arguments, &cli.Console{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}))
}
