package cli

import "github.com/alecthomas/kong"

type helpCommand struct {
	Command []string `arg:"" optional:"" help:"The command to explain."`
}

func (*helpCommand) Help() string {
	return `Example:

	ceres help submit`
}

func (c *helpCommand) Run(parsed *kong.Context) error {
	_, err := parsed.Parse(append(c.Command, "--help"))
	return newUsageError("%v; see `ceres help`", err) // Parse returns only if it has printed no help.
}
