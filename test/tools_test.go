package test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/bench"
	"cepheid.example/ceres/internal/verify/chaos"
	"cepheid.example/ceres/internal/verify/demo"
	"cepheid.example/ceres/internal/verify/history"
)

func TestDemoChecksOutcomesAndCleansUp(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	result := runCeres(t, "", "demo", "--json", "--data-dir", directory)
	report := decodeSuccess[demo.Report](t, result)
	for _, outputPart := range []string{"Camp 7,Rice", "distance_m", "water_fraction"} {
		if !strings.Contains(result.stderr, outputPart) {
			t.Errorf("the demo shows no output with %q:\n%s", outputPart, result.stderr)
		}
	}
	for _, promise := range []history.Promise{history.P1, history.P2, history.P3, history.P4, history.Linearizability} {
		if verdict := report.Verdict.History.Promises[promise].Verdict; verdict != history.VerdictHeld {
			t.Errorf("%v is %s; expected held", promise, verdict)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the demo left %v behind; error %v", entries, err)
	}
}

func TestBenchReportsItsFigures(t *testing.T) {
	t.Parallel()
	result := runCeres(t, "", "bench", "--nodes", "3", "--duration", "2s", "--warmup", "1s", "--input-size", "1024", "--rate", "50", "--json")
	report := decodeSuccess[bench.Report](t, result)
	if report.JobsPerSecond == 0 || report.P50Millis == 0 || report.DatagramsPerJob == 0 || len(report.Timeline) != 2 ||
		report.Verdict.History.Promises[history.P5].Verdict != history.VerdictHeld || report.ExecutionsPerJob < 1 {
		t.Errorf("unexpected report %s", result.stdout)
	}
}

func TestBenchKillsTheLeaderAndReportsTheSurvivors(t *testing.T) {
	t.Parallel()
	result := runCeres(t, "", "bench", "--nodes", "3", "--duration", "3s", "--warmup", "1s", "--rate", "50", "--fault", "leader", "--fault-at", "0s", "--json")
	if fault := decodeSuccess[bench.Report](t, result).Fault; fault == nil || fault.VictimCount != 1 || len(fault.P99Millis) != 3 || fault.MaxP99Millis == 0 {
		t.Errorf("unexpected report %s", result.stdout)
	}
}

func TestBenchRunsTallyOnGeneratedSheets(t *testing.T) {
	t.Parallel()
	result := runCeres(t, "", "bench", "--nodes", "1", "--program", "tally", "--input-size", "1-16KiB",
		"--concurrency", "8", "--warmup", "0s", "--duration", "1s", "--timeout", "3m", "--json")
	report := decodeSuccess[bench.Report](t, result)
	if report.JobCount == 0 || report.Verdict.History.Promises[history.P2].Verdict != history.VerdictHeld {
		t.Errorf("unexpected report %s", result.stdout)
	}
}

// A node adds the closures to a route, so only a real one shows whether the driver expects the right output.
func TestBenchRunsTheMixedPrograms(t *testing.T) {
	t.Parallel()
	result := runCeres(t, "", "bench", "--nodes", "1", "--program", "mixed", "--concurrency", "32", "--warmup", "0s", "--duration", "1s", "--timeout", "3m", "--json")
	report := decodeSuccess[bench.Report](t, result)
	if report.JobCount < 32 || report.Verdict.History.Promises[history.P2].Verdict != history.VerdictHeld {
		t.Errorf("unexpected report %s", result.stdout)
	}
}

func TestBenchProcessesShareOneMeshAndMerge(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, 1), t.TempDir()
	const joinTimeout = 25 * time.Second // bench fails unless its nodes are ready by the start time
	startTime := strconv.FormatInt(time.Now().Add(joinTimeout).Unix(), 10)
	paths := []string{filepath.Join(directory, "first"), filepath.Join(directory, "second")}
	results := make([]commandResult, len(paths))
	var processes sync.WaitGroup
	for index, path := range paths {
		processes.Go(func() {
			results[index] = runCeres(t, "", "bench", "--nodes", "2", "--attached-share", "0.5", "--invite-file", cluster.GetInviteFile(), "--peer", cluster.ListNodes()[0].Address,
				"--start-at", startTime, "--warmup", "0s", "--duration", "1s", "--rate", "30", "--linger", "5s", "--record", path, "--json")
		})
	}
	processes.Wait()
	expectedJobCount := decodeSuccess[bench.Report](t, results[0]).JobCount + decodeSuccess[bench.Report](t, results[1]).JobCount
	merged := decodeSuccess[bench.Report](t, runCeres(t, "", "bench", "--merge", "--json", paths[0], paths[1]))
	if merged.JobCount != expectedJobCount || merged.NodeCount != 4 {
		t.Errorf("merged %d jobs on %d nodes; expected %d on 4", merged.JobCount, merged.NodeCount, expectedJobCount)
	}
	if merged.Attached == nil || merged.Attached.JobCount == merged.JobCount {
		t.Errorf("of %d jobs, those of attached devices are %+v; expected some, but not all", merged.JobCount, merged.Attached)
	}
	// The mesh was never cut, so the checker must object to a claim that it was.
	if result := runCeres(t, "", "bench", "--merge", paths[0], paths[1], "--cut", "1ms-1h", "--minority-recording", paths[1]); result.exitCode != 1 {
		t.Errorf("a false cut gave %+v; expected exit code 1", result)
	}
}

func TestChaosScenariosPass(t *testing.T) {
	t.Parallel()
	requireLinux(t)
	for scenario, flags := range map[string][]string{
		"partition-70-30": {"--duration", "12s"}, "kill-all": {"--duration", "1s"}, "submitter-death": {"--duration", "1s"},
		"partition-60-40": {"--duration", "12s", "--attached-share", "0.5"},
	} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			result := runCeres(t, "", append([]string{"chaos", scenario, "--nodes", "10", "--rate", "20", "--seed", "1", "--json"}, flags...)...)
			report := decodeSuccess[chaos.Report](t, result).Verdict.History
			if strings.HasPrefix(scenario, "partition") && report.MinorityOperationCount == 0 {
				t.Errorf("the minority received no request: %s", result.stdout)
			}
		})
	}
}
