package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// measureCeres runs benchmark through `ceres bench`, which starts the mesh, sends the jobs over
// HTTP and checks every answer.
func measureCeres(ctx context.Context, system systemName, benchmark benchmarkCase, binary, dataDirectory string) (measurement, error) {
	command := exec.CommandContext(ctx, binary, buildCeresArguments(system, benchmark, dataDirectory)...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // It stops its own nodes.
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()

	// A run with violations exits with an error and still prints its figures.
	var figures measurement
	err = errors.Join(err, json.Unmarshal(output, &figures))
	if err != nil {
		return figures, fmt.Errorf("%s: %w\n%s", command, err, stderr.Bytes())
	}
	return figures, nil
}

func buildCeresArguments(system systemName, benchmark benchmarkCase, dataDirectory string) []string {
	arguments := []string{"bench", "--json"}
	addFlag := func(name string, value any) { arguments = append(arguments, fmt.Sprintf("--%s=%v", name, value)) }
	addFlag("nodes", nodeCount)
	addFlag("input-size", inputSize)
	addFlag("data-dir", dataDirectory)
	addFlag("timeout", jobTimeout)
	addFlag("warmup", benchmark.Warmup)
	addFlag("duration", benchmark.Duration)
	if system == ceres {
		addFlag("stream", true)
	}
	if benchmark.Rate > 0 {
		addFlag("rate", benchmark.Rate)
	} else {
		addFlag("concurrency", benchmark.Concurrency)
	}
	if benchmark.RoundTrip > 0 {
		addFlag("emulate-link", fmt.Sprintf("delay=%v", benchmark.RoundTrip/2))
	}
	if benchmark.Fault != "" {
		addFlag("fault", benchmark.Fault)
		addFlag("fault-at", benchmark.FaultOffset)
	}
	if benchmark.Fault == pauseFault {
		addFlag("pause-duration", benchmark.PauseDuration)
	}
	return arguments
}
