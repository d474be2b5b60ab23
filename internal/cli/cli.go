// Package cli implements the ceres command, with one file per subcommand.
//
// A subcommand is a struct of kong flags with the method
// Run(ctx context.Context, console *Console) error. The context ends on SIGINT
// or SIGTERM, and the error selects the exit code.
package cli

import (
	"context"
	"encoding/json"
	"io"

	"github.com/alecthomas/kong"
)

// Console is the standard streams of a command.
type Console struct {
	Stdin  io.Reader
	Stdout io.Writer
	Stderr io.Writer
}

// PrintJSON writes value to stdout as one line.
func (c *Console) PrintJSON(value any) error { return json.NewEncoder(c.Stdout).Encode(value) }

type rootCommand struct {
	Demo    demoCommand    `cmd:"" help:"Run the example jobs on a local mesh while killing nodes."`
	Cluster clusterCommand `cmd:"" help:"Run a local mesh until interrupted."`
	Bench   benchCommand   `cmd:"" help:"Load a mesh and check every answer."`
	Chaos   chaosCommand   `cmd:"" help:"Inject faults into a local mesh under load and check the promises."`
}

// Run executes a command line and returns the exit code.
func Run(ctx context.Context, arguments []string, console *Console) int {
	parser := kong.Must(&rootCommand{}, kong.BindTo(ctx, (*context.Context)(nil)), kong.Bind(console))
	command, err := parser.Parse(arguments)
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(command.Run())
	return 0
}
