package cli

import (
	"context"
	"path/filepath"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

type submitCommand struct {
	programArgument
	Inputs []string `arg:"" optional:"" name:"input" help:"One file per job; - is stdin. The default is one job with empty input."`
	parameterFlags
	meshParameterFlags
	closuresFlag
	idFlags
	Prefix      *string `xor:"id" placeholder:"PREFIX" help:"Make each ID from this prefix and the file's base name."`
	Queue       bool    `help:"If the mesh is unavailable, keep the job in the node's outbox, which submits it later."`
	Concurrency uint8   `default:"8" help:"Jobs that are submitted at once."`
	meshFlags
}

func (*submitCommand) Help() string {
	return `Sending a file again counts nothing twice. Without --id or --prefix, each input of tally is a sheet and counts in the day's sum.

Examples:

	ceres submit tally *.csv
	ceres submit tally *.csv --queue
	ceres submit tally waybill-12.csv --add
	ceres submit triage photos/*.jpg --prefix triage/flight-4/`
}

// batchItem is one job of a submit command.
type batchItem struct {
	path string
	id   string
}

// listItems returns the jobs to submit. An empty ID is derived from the input.
func (c *submitCommand) listItems() ([]batchItem, error) {
	paths := c.Inputs
	if len(paths) == 0 {
		paths = []string{""}
	}
	if c.ID != "" && len(paths) > 1 {
		return nil, newUsageError("--id names one job, but there are %d inputs; use --prefix", len(paths))
	}
	items := make([]batchItem, len(paths))
	pathsByName := map[string]string{}
	for index, path := range paths {
		items[index] = batchItem{path: path, id: string(c.ID)}
		name := filepath.Clean(path)
		if c.Prefix != nil {
			if path == "" || path == stdinPath {
				return nil, newUsageError("--prefix needs input files, whose names complete the IDs; use --id")
			}
			name = *c.Prefix + filepath.Base(path)
			if err := model.ValidateJobID(name); err != nil {
				return nil, newUsageError("%s: %v", path, err)
			}
			items[index].id = name
		}
		if other, isDuplicate := pathsByName[name]; isDuplicate {
			return nil, newUsageError("inputs %s and %s both have the name %q; list each input once, and give files with equal base names different prefixes", other, path, name)
		}
		pathsByName[name] = path
	}
	return items, nil
}

func (c *submitCommand) Run(ctx context.Context, console *Console) error {
	if c.Concurrency == 0 {
		return newUsageError("--concurrency is 0; expected at least 1")
	}
	items, err := c.listItems()
	if err != nil {
		return err
	}
	parameters, err := c.makeParameters(len(c.Inputs) > 0, c.meshParameterFlags)
	if err != nil {
		return err
	}
	areSheets, err := c.selectsSheets(c.getBuiltinName(), c.Prefix != nil, &parameters)
	var program client.Program
	var programErr error
	if err == nil && !areSheets { // The node reads a sheet with its own tally.
		program, err = c.loadMeshProgram(ctx, &c.meshFlags)
		// A cut-off node cannot read the published programs, but may have the module.
		if digest, isDigest := model.ParseDigest(c.Program); isDigest && c.Queue && client.IsRetryable(err) {
			program, programErr, err = client.Program{Digest: digest.String()}, err, nil
		}
	}
	if err == nil {
		parameters, err = c.selectClosures(program, parameters)
	}
	if err != nil {
		return err
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	closures := parameters.Environment[client.ClosuresVariable]
	parameters, err = session.resolveInputs(ctx, console, parameters, c.getRetryTimeout(c.Queue))
	if err != nil && (!c.Queue || !client.IsRetryable(err)) { // The outbox resolves names later.
		return err
	}
	for index, item := range items {
		if c.RandomID {
			items[index].id = c.makeJobID(session, program, nil, nil)
			console.printNotice("job ID: %s (%s)", items[index].id, escapeLine(item.path))
		}
	}
	warnOutsideDay(console, c.getBuiltinName(), items[0].id)
	batch := &batch{console: console, session: session, program: program, parameters: parameters, builtinName: c.getBuiltinName(), queues: c.Queue, isSingle: len(items) == 1}
	batch.sharedNames, batch.closures, batch.programErr = c.Shared, closures, programErr
	if areSheets {
		batch.makeSheetOptions = func(path string) client.SheetOptions { return c.makeSheetOptions(path, c.Verify) }
	}
	return batch.submitItems(ctx, items, int(c.Concurrency))
}
