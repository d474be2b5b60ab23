package node

import (
	"os"
	"runtime"
)

// defaultProcessorCount is read before a program can call runtime.GOMAXPROCS.
var defaultProcessorCount = runtime.GOMAXPROCS(0)

// countUsableCores returns the cores that the affinity mask and a cgroup's CPU quota leave to this process and its executors.
// The runtime applies the quota only without the variable GOMAXPROCS, which does not limit the executors.
func countUsableCores() int {
	if os.Getenv("GOMAXPROCS") != "" {
		return runtime.NumCPU()
	}
	return defaultProcessorCount
}
