package node

import (
	"runtime"
	"testing"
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
