package test

import (
	"bytes"
	"os"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

const counterRecomputations = "reruns/recomputation"

// commitAndLoseOutput commits a job through submitter that copies output, damages that on every holder, and returns the job.
func commitAndLoseOutput(t *testing.T, submitter *harness.Node, holders []*harness.Node, submission client.Submission, output []byte) *client.Job {
	t.Helper()
	job, err := submitter.GetEndpoint().Client.Run(t.Context(), submission)
	requireNoError(t, err)
	damageBlob(t, holders, output)
	return job
}

func waitForBlob(t *testing.T, nodes []*harness.Node, content []byte) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, "the node stores the output again", func() bool {
			stored, err := os.ReadFile(makeBlobPath(node, content))
			return err == nil && bytes.Equal(stored, content)
		})
	}
}

// An output of 53 KB is part of the job's JSON, and one of 200 KB is read separately.
func TestResubmissionRecomputesALostOutput(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 3, 3)
	requireNoError(t, nodes[2].GetEndpoint().Client.SetPaused(t.Context(), true))
	for id, size := range map[string]int{"embedded": 53 << 10, "separate": 200 << 10} {
		output := bytes.Repeat([]byte(id[:1]), size)
		submission := client.Submission{ID: id, Program: loadBehaviors(t), Input: append([]byte(copySelector), output...)}
		first := commitAndLoseOutput(t, nodes[0], nodes, submission, output)
		runOnNode(t, nodes[1], "", 6, []string{"get", id, "--timeout", "1s"}, "submit the same job again")

		// The paused device has another one run the job.
		result := runOnNode(t, nodes[2], string(submission.Input), 0, []string{"run", behaviorsPath, "-", "--id", id})
		if result.stdout != string(output) {
			t.Errorf("the resubmission of %s printed %d bytes; expected the output", id, len(result.stdout))
		}
		waitForBlob(t, nodes, output)
		repeated, err := nodes[1].GetEndpoint().Client.Submit(t.Context(), submission)
		requireNoError(t, err)
		if repeated.Outcome.ExecutionID != first.Outcome.ExecutionID {
			t.Errorf("job %s has execution %s; expected the first, %s", id, repeated.Outcome.ExecutionID, first.Outcome.ExecutionID)
		}
	}
	if counters := cluster.MeasureUsage(t.Context()).Counters; counters[harness.CounterExecutions] != 2 || counters[counterRecomputations] != 2 {
		t.Errorf("there were %v executions and %v recomputations; expected 2 of each", counters[harness.CounterExecutions], counters[counterRecomputations])
	}
	waitUntil(t, "no device reports a missing output", func() bool { return !hasProblem(t, nodes[0], "outputs_missing") })
}

// The faulty worker changes only inline inputs, so a shared input makes the output a blob.
func TestRecomputationWithAnotherDigestIsDiscarded(t *testing.T) {
	t.Parallel()
	cluster, healthy, faulty := startClusterWithFaultyWorker(t, 3)
	nodes, prefix := cluster.ListNodes(), bytes.Repeat([]byte("p"), 100<<10)
	runOnNode(t, healthy[0], copySelector+string(prefix), 0, []string{"publish", "prefix", "-"})
	output, wrongOutput := append(bytes.Clone(prefix), 'b'), append(bytes.Clone(prefix), 'c')
	submission := client.Submission{ID: "lost", Program: loadBehaviors(t), Input: []byte("b"), Parameters: client.Parameters{SharedInputs: []string{"prefix"}}}
	commitAndLoseOutput(t, healthy[0], nodes, submission, output)

	_, err := faulty.GetEndpoint().Client.Submit(t.Context(), submission)
	requireNoError(t, err)
	waitForBlob(t, nodes, output)
	counters, err := faulty.ReadCounters(t.Context())
	requireNoError(t, err)
	if _, err := os.Stat(makeBlobPath(faulty, wrongOutput)); !os.IsNotExist(err) || counters[counterRecomputations] != 1 {
		t.Errorf("the faulty worker has had %v recomputations, and its wrong output gives %v; expected 1 and no file", counters[counterRecomputations], err)
	}
}
