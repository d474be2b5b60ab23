// Command bench measures Ceres, etcd and NATS JetStream on one exactly-once job workload, in
// alternating runs on the same cores and the same disk. It runs on Linux, from its own directory.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Quick            bool     `help:"Use shorter runs, so that everything takes about 4 minutes."`
	Runs             int      `default:"3" help:"Runs of each system in each case."`
	Cases            []string `default:"${cases}" enum:"${cases}" help:"Cases to run."`
	Systems          []string `default:"${systems}" enum:"${systems}" help:"Systems to run."`
	DataDir          string   `default:"${temporary_directory}" type:"existingdir" help:"Parent directory of all server data. It decides which disk is measured."`
	Ceres            string   `type:"existingfile" placeholder:"FILE" help:"The ceres binary. The default is a build of the parent directory."`
	CeresConcurrency int      `default:"1024" help:"Jobs in flight on Ceres in T2."`
	EtcdConcurrency  int      `default:"3000" help:"Jobs in flight on etcd in T2."`
	NATSConcurrency  int      `name:"nats-concurrency" default:"8000" help:"Jobs in flight on NATS in T2."`
	JSON             string   `name:"json" type:"path" placeholder:"FILE" help:"Write the JSON report to FILE instead of stdout."`
}

// Validate is called by kong after parsing.
func (o *options) Validate() error {
	if min(o.Runs, o.CeresConcurrency, o.EtcdConcurrency, o.NATSConcurrency) < 1 {
		return fmt.Errorf("--runs=%d, --ceres-concurrency=%d, --etcd-concurrency=%d and --nats-concurrency=%d must each be at least 1",
			o.Runs, o.CeresConcurrency, o.EtcdConcurrency, o.NATSConcurrency)
	}
	return nil
}

func (o *options) getSaturatingConcurrency(system systemName) int {
	switch system {
	case ceres, ceresPut:
		return o.CeresConcurrency
	case natsDirect:
		return o.NATSConcurrency
	default:
		return o.EtcdConcurrency
	}
}

func main() {
	var opts options
	parser := kong.Parse(&opts,
		kong.Name("bench"),
		kong.Description("Compare Ceres with etcd and NATS JetStream. The table goes to stderr and the JSON report to stdout."),
		kong.Vars{"cases": joinCaseNames(), "systems": joinSystemNames(), "temporary_directory": os.TempDir()})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runComparison(ctx, &opts)
	stop()
	parser.FatalIfErrorf(err)
}

// runComparison reports every run, failed ones included, and returns an error if any run failed or
// saw a violation.
func runComparison(ctx context.Context, opts *options) error {
	workDirectory, err := os.MkdirTemp(opts.DataDir, "ceres-comparison-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(workDirectory)

	result := report{CoreCount: runtime.NumCPU(), DataDirectory: opts.DataDir, Cases: selectCases(opts)}
	binaries, err := installBinaries(ctx, opts, workDirectory)
	if err != nil {
		return err
	}
	var failures []error
	for round := range opts.Runs {
		for _, benchmark := range result.Cases {
			// Each round starts with another system, so that none always follows the same one.
			first := round % len(benchmark.Systems)
			for _, system := range slices.Concat(benchmark.Systems[first:], benchmark.Systems[:first]) {
				start := time.Now()
				figures, err := measureSystem(ctx, system, benchmark, opts, binaries[system], workDirectory)
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				if err == nil && figures.Violations > 0 {
					err = fmt.Errorf("%d violations", figures.Violations)
				}
				entry := run{Case: benchmark.Name, System: system, Round: round + 1, measurement: figures}
				if err != nil {
					entry.Error = err.Error()
					failures = append(failures, fmt.Errorf("%s on %s, run %d: %w", entry.Case, system, entry.Round, err))
				}
				result.Runs = append(result.Runs, entry)
				fmt.Fprintf(os.Stderr, "%s (%.1f s)\n", entry, time.Since(start).Seconds())
			}
		}
	}
	return errors.Join(append(failures, result.writeTable(os.Stderr), writeJSON(&result, opts.JSON))...)
}

// measureSystem starts system on an empty directory, runs benchmark on it and stops it.
func measureSystem(ctx context.Context, system systemName, benchmark benchmarkCase, opts *options, binary, workDirectory string) (measurement, error) {
	dataDirectory, err := os.MkdirTemp(workDirectory, string(system))
	if err != nil {
		return measurement{}, err
	}
	defer syscall.Sync() // The writeback of this run must not slow the next one.
	defer os.RemoveAll(dataDirectory)
	if benchmark.IsSaturated {
		benchmark.Concurrency = opts.getSaturatingConcurrency(system)
	}
	if system == ceres || system == ceresPut {
		return measureCeres(ctx, system, benchmark, binary, dataDirectory)
	}
	return measurePeer(ctx, system, benchmark, binary, dataDirectory)
}

func writeJSON(result *report, path string) error {
	content, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	content = append(content, '\n')
	if path != "" {
		return os.WriteFile(path, content, 0o644)
	}
	_, err = os.Stdout.Write(content)
	return err
}
