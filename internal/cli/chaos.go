package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/chaos"
	"cepheid.example/ceres/internal/harness"
)

type chaosCommand struct {
	Scenarios []string      `arg:"" name:"scenario" help:"One or more of the scenarios above, or 'all'."`
	Nodes     int           `default:"20" help:"Number of node processes."`
	Rate      float64       `placeholder:"R" help:"Background load in jobs per second. Default: the scenario's."`
	Duration  time.Duration `placeholder:"D" help:"Length of the scenario's main phase. Default: the scenario's."`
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
			selected = append(selected, all...)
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
	var failures []error
	for _, scenario := range scenarios {
		config := chaos.Config{Cluster: c.buildConfig(c.Nodes, harness.FieldLink), Rate: c.Rate, Duration: c.Duration, Photos: c.buildPhotos(), Progress: console.Stderr}
		report, err := chaos.Run(ctx, scenario, config)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", scenario.Name, err))
		}
		if failures = append(failures, printRunReport(console, report, c.JSON)); ctx.Err() != nil {
			break
		}
	}
	return errors.Join(failures...)
}
