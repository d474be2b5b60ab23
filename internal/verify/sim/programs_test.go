package sim

import (
	"testing"
	"time"
)

func TestJobsOfNewDevicesDoNotWaitForTheirCompilations(t *testing.T) {
	result := (&Scenario{run: runColdJoin}).simulate(Options{Seed: 1, DeviceCount: 24, Duration: 5 * goProgramCompilationTime, JobRate: 50})
	if result.Failure != nil {
		t.Fatal(result.Failure)
	}
	for _, measured := range result.samples {
		if measured.latency >= goProgramCompilationTime {
			t.Fatalf("a job took %v; expected less than the compilation's %v", measured.latency, goProgramCompilationTime)
		}
	}
}

func TestBurstOfANewProgramCommitsWithoutRefusals(t *testing.T) {
	t.Parallel()
	// The simulated transfers are not pipelined, so the other workers are ready after two compilation times.
	const maxLatency = 2*goProgramCompilationTime + 2*time.Second
	for seed := range uint64(3) {
		result := (&Scenario{run: runNewProgram}).simulate(Options{Seed: 1 + seed, DeviceCount: 30, Duration: time.Second, JobRate: 2000})
		if result.Failure != nil {
			t.Fatal(result.Failure)
		}
		for _, measured := range result.samples {
			if measured.latency > maxLatency || measured.isRefused {
				t.Fatalf("seed %d: a job has the sample %+v; expected no refusal and a latency of at most %v", 1+seed, measured, maxLatency)
			}
		}
	}
}
