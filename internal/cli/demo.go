package cli

import (
	"context"
	"errors"

	"cepheid.example/ceres/internal/verify/demo"
)

type demoCommand struct {
	JSON bool `name:"json" help:"Print the summary as one JSON object, and the steps on stderr."`
	localMeshFlags
}

func (c *demoCommand) Help() string {
	return "The nodes listen on loopback only, and their data is deleted on exit. Exits 0 if every outcome was right."
}

func (c *demoCommand) Run(ctx context.Context, console *Console) error {
	progress := console.Stdout
	if c.JSON {
		progress = console.Stderr
	}
	report, err := demo.Run(ctx, c.buildConfig(demo.NodeCount, ""), progress)
	return errors.Join(err, printRunReport(console, report, c.JSON))
}
