package test

import (
	"encoding/binary"
	"os"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/harness"
)

const behaviorsPath = "../internal/node/sandbox/testdata/behaviors.wasm"

func loadBehaviors(t *testing.T) client.Program {
	t.Helper()
	module, err := os.ReadFile(behaviorsPath)
	requireNoError(t, err)
	return client.NewProgram(module)
}

// makeExitInput returns the input for which the behaviors guest exits with exitCode.
func makeExitInput(exitCode uint32) []byte {
	return binary.LittleEndian.AppendUint32([]byte{1}, exitCode)
}

// startClusterWithFaultyWorker returns nodeCount nodes, of which the last flips a bit of each input.
func startClusterWithFaultyWorker(t *testing.T, nodeCount int) (cluster *harness.Cluster, healthy []*harness.Node, faulty *harness.Node) {
	t.Helper()
	cluster, healthy = startGroupedCluster(t, nodeCount-1, 3)
	added, err := cluster.CreateNodes(1)
	requireNoError(t, err)
	added[0].ExtraArguments = []string{"--emulate-faulty-worker"}
	requireNoError(t, cluster.StartNodes(t.Context(), added))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	return cluster, healthy, added[0]
}

func TestFailedSelfCheckRunsOnAnotherDevice(t *testing.T) {
	t.Parallel()
	cluster, _, faulty := startClusterWithFaultyWorker(t, 3)
	const healthyExitCode = model.ExitCodeSelfCheck ^ 1<<24 // The faulty worker flips that bit.
	job, err := faulty.GetEndpoint().Client.Run(t.Context(), client.Submission{ID: "checked", Program: loadBehaviors(t), Input: makeExitInput(healthyExitCode)})
	requireNoError(t, err)
	if job.Outcome.ExitCode != healthyExitCode || job.Outcome.Worker == faulty.GetDeviceID() {
		t.Errorf("worker %s committed exit code %#x; expected another worker and %#x", job.Outcome.Worker, job.Outcome.ExitCode, healthyExitCode)
	}
	counters, err := faulty.ReadCounters(t.Context())
	requireNoError(t, err)
	// It also fails each spot check of the healthy worker's run that it is asked for.
	if count, rerunCount := counters["execution_failures"], counters["reruns"]; count < 1 || count > 1+rerunCount {
		t.Errorf("the faulty worker counts %v failed executions and %v reruns; expected 1 failure beside the reruns", count, rerunCount)
	}
	waitUntilListedAsFaulty(t, cluster.ListNodes(), faulty)
}

func TestSelfCheckThatFailsOnTwoDevicesCommits(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 3, 3)
	runOnNode(t, nodes[0], string(makeExitInput(236)), 3, []string{"run", behaviorsPath, "-"}, "exited with code 236")
	runOnNode(t, nodes[0], string(makeExitInput(model.ExitCodeSelfCheck)), 3, []string{"run", behaviorsPath, "-"}, "diagnostic", "self-check failed")
	counts := cluster.ReadCounterByNode(t.Context(), harness.CounterExecutions)
	if own, others := counts[nodes[0]], counts[nodes[1]]+counts[nodes[2]]; own != 2 || others != 1 {
		t.Errorf("the submitter had %v executions and the others %v; expected 2 and 1", own, others)
	}
}
