package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/protocol/model"
)

type checkCommand struct {
	jobArguments
	parameterFlags
	answerFlag
	jsonFlag
}

func (*checkCommand) Help() string {
	return `The job runs in the same sandbox as on a mesh. Its output goes to stdout and the report to stderr. Slower devices need more CPU time, so leave a margin.

Examples:

	ceres check tally stock.csv
	ceres check tally stock.csv --answer column:hali=status
	ceres check ./resize.wasm photo.jpg > small.jpg`
}

// limitUsage compares the use of a resource with its limit.
type limitUsage struct {
	Used  int64 `json:"used"`
	Limit int64 `json:"limit"`
}

type checkReport struct {
	Kind         client.Kind `json:"kind"`
	Limit        string      `json:"limit,omitempty"`
	ExitCode     uint32      `json:"exit_code"`
	Output       []byte      `json:"output"`
	Stderr       string      `json:"stderr"`
	PayloadBytes limitUsage  `json:"payload_bytes"`
	CPUMillis    limitUsage  `json:"cpu_ms"`
	MemoryBytes  limitUsage  `json:"memory_bytes"`
	OutputBytes  limitUsage  `json:"output_bytes"`
}

func (c *checkCommand) Run(ctx context.Context, console *Console) error {
	parameters, err := c.makeParameters(c.Input != "", meshParameterFlags{})
	if err != nil {
		return err
	}
	program, input, err := c.loadJob(ctx, console)
	if err != nil {
		return err
	}
	if c.getBuiltinName() == "tally" {
		parameters.Arguments, err = c.addAnswers(ctx, newPrompter(console, len(c.Answers) == 0 && !c.JSON), input, parameters.Arguments)
	} else if len(c.Answers) > 0 {
		err = newUsageError("--answer is only for the built-in tally")
	}
	if err != nil {
		return err
	}
	values := model.ParameterValues{Arguments: parameters.Arguments, Environment: parameters.Environment}
	result, err := runLocally(ctx, program.Module, input, values.Encode())
	if _, isInvalid := errors.AsType[*sandbox.InvalidModuleError](err); isInvalid {
		return newUsageError("%s: %v", c.Program, err)
	}
	if err != nil {
		return err
	}
	report := checkReport{
		Kind: client.KindResult, Limit: result.Limit.String(), ExitCode: result.ExitCode,
		Output: append([]byte{}, result.Output...), Stderr: string(result.Stderr),
		PayloadBytes: limitUsage{int64(len(program.Module) + len(input)), model.MaxPayloadSize},
		CPUMillis:    limitUsage{result.CPUTime.Milliseconds(), model.MaxCPUTime.Milliseconds()},
		MemoryBytes:  limitUsage{int64(result.PeakMemory), model.MaxMemorySize},
		OutputBytes:  limitUsage{int64(len(result.Output)), model.MaxOutputSize},
	}
	if result.Limit != model.LimitNone {
		report.Kind = client.KindLimitExceeded
	}
	if c.JSON {
		err = console.PrintJSON(report)
	} else {
		err = errors.Join(writeJobStreams(console, report.Output, report.Stderr), report.printUsage(console))
	}
	report.printTimeWarning(console)
	return errors.Join(err, checkOutcome(&client.Outcome{Kind: report.Kind, Limit: report.Limit, ExitCode: report.ExitCode}))
}

// printTimeWarning reports a run that finished only because of this device's margin on the time limit.
func (r *checkReport) printTimeWarning(console *Console) {
	if r.CPUMillis.Used > r.CPUMillis.Limit && r.Limit != model.LimitTime.String() {
		console.printNotice("warning: the job took %d ms of CPU time, and the limit is %d ms. It finished here, but may fail with the limit \"time\" on other devices.", r.CPUMillis.Used, r.CPUMillis.Limit)
	}
}

func (r *checkReport) printUsage(console *Console) error {
	formatRow := func(name, unit string, usage limitUsage) []string {
		if name == r.Limit {
			return []string{name, "exceeded", fmt.Sprintf("of %d %s", usage.Limit, unit)}
		}
		return []string{name, fmt.Sprint(usage.Used), fmt.Sprintf("of %d %s", usage.Limit, unit), fmt.Sprintf("%.1f%%", 100*float64(usage.Used)/float64(usage.Limit))}
	}
	return (&Console{Stdout: console.Stderr}).printTable([][]string{
		formatRow("program + input", "bytes", r.PayloadBytes),
		formatRow("time", "ms of CPU", r.CPUMillis),
		formatRow("memory", "bytes", r.MemoryBytes),
		formatRow("output", "bytes", r.OutputBytes),
	})
}

// localRun is the product of runLocally.
type localRun struct {
	sandbox.Result
	confinement *sandbox.Confinement
}

// runLocally runs module once in a private sandbox. The result's Output is set for any size,
// and its CPUTime is that of the reference core if this device is slower.
func runLocally(ctx context.Context, module, input []byte, parameters model.Parameters) (result localRun, err error) {
	directory, err := os.MkdirTemp("", "ceres-check-")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(directory)
	request := sandbox.Request{Program: model.MakeBlobRef(module), ProgramPath: filepath.Join(directory, "program.wasm"), Input: input, Parameters: parameters}
	if err := os.WriteFile(request.ProgramPath, module, 0o600); err != nil {
		return result, err
	}
	pool, err := sandbox.NewPool(sandbox.Config{Workers: 1, CacheDirectory: filepath.Join(directory, "cache"), InputDirectory: directory})
	if err != nil {
		return result, err
	}
	defer pool.Close()
	if err := pool.Prepare(ctx, request.Program, request.ProgramPath); err != nil {
		return result, err
	}
	speed, err := pool.MeasureSpeed(ctx)
	if err != nil {
		return result, err
	}
	result.confinement = pool.GetConfinement()
	result.Result, err = pool.Run(ctx, request)
	if err == nil && result.OutputPath != "" {
		result.Output, err = os.ReadFile(result.OutputPath)
	}
	result.CPUTime = result.CPUTime * time.Duration(min(speed, model.ReferenceSpeed)) / model.ReferenceSpeed
	return result, err
}
