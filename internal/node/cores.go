package node

import (
	"runtime"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// countUsableCores returns the whole cores, at least 1, that the affinity mask and cpuQuota leave to this process and its executors.
func countUsableCores(cpuQuota float64) int {
	return max(1, int(min(float64(runtime.NumCPU()), cpuQuota)))
}

// applyCPUQuota returns the score of a whole core on which a job reaches the time limit no sooner than under cpuQuota.
// A score measures CPU time, so it does not show a quota, and the permits for saved jobs follow from it (P4).
func applyCPUQuota(speed uint32, cpuQuota float64) uint32 {
	if cpuQuota >= 1 {
		return speed
	}
	elapsedTime := time.Duration(float64(model.ComputeCPUTimeLimit(model.MaxCPUTime, speed)) / cpuQuota)
	for speed > 1 && model.ComputeCPUTimeLimit(model.MaxCPUTime, speed) < elapsedTime {
		speed--
	}
	return speed
}
