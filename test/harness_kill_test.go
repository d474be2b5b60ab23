package test

import (
	"runtime"
	"testing"
)

// The death of a site kills the nodes that churn is starting, too.
func TestNodeThatIsKilledWhileStartingIsNoCrash(t *testing.T) {
	cluster := startCluster(t, 1)
	nodes, err := cluster.CreateNodes(1)
	requireNoError(t, err)
	started := make(chan error, 1)
	go func() { started <- cluster.StartNode(t.Context(), nodes[0]) }()
	for !nodes[0].IsRunning() && len(started) == 0 {
		runtime.Gosched()
	}
	nodes[0].Kill()
	requireNoError(t, <-started)
}
