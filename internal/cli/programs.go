package cli

import (
	"context"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
)

type programsCommand struct {
	Sample string `placeholder:"NAME" help:"Write this program's sample input to stdout."`
	jsonFlag
}

func (*programsCommand) Help() string {
	return `Example:

	ceres programs --sample tally | ceres check tally -`
}

func (c *programsCommand) Run(_ context.Context, console *Console) error {
	if c.Sample != "" {
		sample, err := programs.LoadSample(c.Sample)
		if err != nil {
			return newUsageError("%v", err)
		}
		return writeJobStream(console.Stdout, sample)
	}
	var list client.BuiltinProgramList
	var rows [][]string
	for _, program := range programs.List() {
		list.Builtin = append(list.Builtin, client.BuiltinProgram{Name: program.Name, Description: program.Description})
		rows = append(rows, []string{program.Name, program.Description})
	}
	if c.JSON {
		return console.PrintJSON(list)
	}
	return console.printTable(rows)
}
