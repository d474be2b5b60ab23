package node

import (
	"runtime"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestWorkersDoNotExceedTheCores(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	config := mesh.makeConfig("joiner")
	config.Workers = runtime.NumCPU() + 1
	if count := mesh.startNode(config).GetStatus().Workers; count < 1 || count > runtime.NumCPU() {
		t.Errorf("Workers is %d; expected 1 to %d", count, runtime.NumCPU())
	}
}

func TestCPUQuotaLimitsTheWorkersAndTheSpeed(t *testing.T) {
	t.Parallel()
	for _, quota := range []float64{0.1, 0.25, 0.5, 1, 1.5} {
		if count := countUsableCores(quota); count != 1 {
			t.Errorf("countUsableCores(%v) = %d; expected 1", quota, count)
		}
		for _, speed := range []uint32{60, 130, 500, 2000} {
			announced := applyCPUQuota(speed, quota)
			elapsedTime := time.Duration(float64(model.ComputeCPUTimeLimit(model.MaxCPUTime, speed)) / min(1, quota))
			if model.ComputeCPUTimeLimit(model.MaxCPUTime, announced) < elapsedTime || quota >= 1 && announced != speed {
				t.Errorf("applyCPUQuota(%d, %v) = %d; expected a score whose time limit covers %v", speed, quota, announced, elapsedTime)
			}
		}
	}
}
