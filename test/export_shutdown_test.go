//go:build linux

package test

import (
	"errors"
	"sync"
	"testing"

	"cepheid.example/ceres/internal/verify/harness"
)

// In about half of the shutdowns, a whole group stops before the last view change. So the test tries several meshes.
func TestExportOfAllDirectoriesAfterAShutdownIsComplete(t *testing.T) {
	t.Parallel()
	const meshCount = 3
	for range meshCount {
		if result := exportAfterShutdown(t); result.exitCode != 0 {
			t.Fatalf("the export of all directories exits with %d; expected 0\n%s", result.exitCode, result.stderr)
		}
	}
}

// exportAfterShutdown stops three nodes of a new mesh, and kills the others as soon as the view has changed.
func exportAfterShutdown(t *testing.T) commandResult {
	t.Helper()
	config := harness.Config{NodeCount: 8, Workers: 1, NodeArguments: []string{"--emulate-link", "delay=100ms"}}
	cluster, users := startMesh(t, config)
	users[0].runCeres(0, "run", "checksum", "--id", "job", "--timeout", "1m")
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	nodes := cluster.ListNodes()
	errs := make([]error, 3)
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() { errs[index] = nodes[len(nodes)-1-index].Shutdown() })
	}
	waitUntil(t, "a node has left the view", func() bool { return users[0].getStatus().MemberCount < len(nodes) })
	harness.KillNodes(nodes[:len(nodes)-len(errs)])
	group.Wait()
	requireNoError(t, errors.Join(errs...))
	arguments := []string{"export", t.TempDir()}
	for _, node := range nodes {
		arguments = append(arguments, node.DataDirectory)
	}
	return users[0].runProgram(executable, arguments...)
}
