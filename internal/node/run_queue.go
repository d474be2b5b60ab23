package node

import (
	"fmt"
	"os"
	"runtime"
)

func (host) GetRunQueueLength() float64 {
	loadAverage, _ := os.ReadFile("/proc/loadavg") // Only Linux has it.
	return float64(parseRunnableCount(string(loadAverage))) / float64(runtime.NumCPU())
}

// parseRunnableCount returns the number of runnable threads in the text of /proc/loadavg, or 0 if it has none.
func parseRunnableCount(loadAverage string) (runnableCount int) {
	var average float64
	_, _ = fmt.Sscanf(loadAverage, "%f %f %f %d/", &average, &average, &average, &runnableCount)
	return runnableCount
}
