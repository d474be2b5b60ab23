package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/verify/chaos"
	"cepheid.example/ceres/internal/verify/harness"
)

type chaosCommand struct {
	Scenarios []string      `arg:"" name:"scenario" help:"One or more of the scenarios above, or 'all'."`
	Nodes     int           `default:"20" help:"Number of node processes."`
	Rate      float64       `placeholder:"R" help:"Background load in jobs per second. Default: the scenario's."`
	Duration  time.Duration `placeholder:"D" help:"Length of the scenario's main phase. Default: the scenario's."`
	Backhaul  float64       `default:"10" placeholder:"MBIT" help:"Mbit/s that each site may send to the others in the scenario backhaul, which needs Linux and iproute2. Default: ${default}."`
	JSON      bool          `name:"json" help:"Print one JSON object per scenario."`
	localMeshFlags
	photoFlags
}

func (c *chaosCommand) Help() string {
	var text strings.Builder
	text.WriteString("Links are field links unless --emulate-link is given. Exits 1, and keeps the nodes' logs, if a scenario fails.\n\nScenarios, with the default of D:\n\n")
	for _, scenario := range chaos.ListScenarios() {
		fmt.Fprintf(&text, "  %-19s %-6v %s\n", scenario.Name, scenario.DefaultDuration, scenario.Description)
	}
	return text.String() + "\nExample:\n\n  ceres chaos partition-70-30 kill-all --nodes 100 --data-dir /dev/shm"
}

// Validate is called by kong.
func (c *chaosCommand) Validate() error {
	if isValid := c.Rate >= 0 && c.Rate <= maxBenchRate && c.Duration >= 0; !isValid {
		return fmt.Errorf("--rate must be between 0 and %d, and --duration not negative", maxBenchRate)
	}
	if !isValidBackhaul(c.Backhaul) {
		return errBackhaulRate
	}
	_, err := c.selectScenarios()
	return err
}

func (c *chaosCommand) selectScenarios() ([]*chaos.Scenario, error) {
	all := chaos.ListScenarios()
	var names []string
	for _, scenario := range all {
		names = append(names, scenario.Name)
	}
	var selected []*chaos.Scenario
	for _, name := range c.Scenarios {
		switch index := slices.Index(names, name); {
		case name == "all":
			selected = append(selected, slices.DeleteFunc(slices.Clone(all), needsBackhauls)...)
		case index >= 0:
			selected = append(selected, all[index])
		default:
			return nil, fmt.Errorf("no scenario is named %q; expected all or one of %s", name, strings.Join(names, ", "))
		}
	}
	return selected, nil
}

func (c *chaosCommand) Run(ctx context.Context, console *Console) error {
	scenarios, err := c.selectScenarios()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(scenarios, needsBackhauls) {
		return harness.RunIsolated(ctx, func() error { return c.runScenarios(ctx, console, scenarios) })
	}
	return c.runScenarios(ctx, console, scenarios)
}

func needsBackhauls(scenario *chaos.Scenario) bool { return scenario.NeedsBackhauls }

func (c *chaosCommand) runScenarios(ctx context.Context, console *Console, scenarios []*chaos.Scenario) error {
	var failures []error
	for _, scenario := range scenarios {
		config := chaos.Config{Cluster: c.buildConfig(c.Nodes, harness.FieldLink), Rate: c.Rate, Duration: c.Duration, Photos: c.buildPhotos(), Progress: console.Stderr}
		if scenario.NeedsBackhauls {
			config.Cluster = c.buildConfig(c.Nodes, harness.BackhaulLink)
			config.Cluster.SiteCount, config.Cluster.BackhaulRate, config.Cluster.HasSingleContact = harness.MaxSiteCount, 1e6*c.Backhaul, true
		}
		report, err := chaos.Run(ctx, scenario, config)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", scenario.Name, err))
		}
		failures = append(failures, printRunReport(console, report, c.JSON))
		if ctx.Err() != nil {
			break
		}
	}
	return errors.Join(failures...)
}
