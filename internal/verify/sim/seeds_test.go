package sim

import (
	"flag"
	"fmt"
	"os"
	"testing"
)

var (
	seedCountFlag = flag.Uint64("seed-count", 0, "run each scripted test on this many seeds instead of its own")
	firstSeedFlag = flag.Uint64("first-seed", 0, "the first seed for -seed-count")
	traceFlag     = flag.Bool("print-trace", false, "print the trace of each scripted test")
)

// runScenarioOnSeeds requires that scenario passes on seedCount seeds from options.Seed, or on those that the flags select.
func runScenarioOnSeeds(t *testing.T, scenario *Scenario, options Options, seedCount uint64) {
	t.Helper()
	if *seedCountFlag > 0 {
		options.Seed, seedCount = *firstSeedFlag, *seedCountFlag
	}
	if *traceFlag {
		options.Trace = os.Stdout
	}
	for range seedCount {
		failure := scenario.simulate(options).Failure
		if failure != nil {
			t.Errorf("seed %d: %v", options.Seed, failure)
		}
		options.Seed++
	}
}

// runSeedSubtests calls test in one parallel subtest for each of three seeds, or of those that the flags select.
func runSeedSubtests(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	firstSeed, seedCount := uint64(1), uint64(3)
	if *seedCountFlag > 0 {
		firstSeed, seedCount = *firstSeedFlag, *seedCountFlag
	}
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func runOnSeedCount(t *testing.T, seedCount uint64, run func(*simulation)) {
	t.Helper()
	runScenarioOnSeeds(t, &Scenario{run: run}, Options{}, seedCount)
}

func runOnSeeds(t *testing.T, run func(*simulation)) {
	t.Helper()
	runOnSeedCount(t, 10, run)
}

func requireNoFailure(t *testing.T, run func(*simulation)) {
	t.Helper()
	runScenarioOnSeeds(t, &Scenario{run: run}, Options{Seed: 1}, 1)
}
