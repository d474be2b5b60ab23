package sim

import "testing"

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
