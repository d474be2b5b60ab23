package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestFullDeviceRefusesJobsUntilItsFormerShardsAreDropped(t *testing.T) {
	// The history takes about 55 MiB, and jobs are refused above 48.
	cluster, err := harness.Start(t.Context(), harness.Config{
		Executable: executable, NodeCount: 1, GroupSize: 1, Workers: 1, NodeArguments: []string{"--disk-budget=64"},
		History: harness.History{OutcomesPerNode: 190_000, ShardCount: 256},
	})
	requireNoError(t, err)
	defer func() { requireNoError(t, cluster.Close(nil)) }()
	founder := cluster.ListRunningNodes()[0]
	submission := client.Submission{ID: "job", Program: loadProgram(t, "checksum"), Input: []byte("input")}
	if _, err := founder.GetEndpoint().Client.Submit(t.Context(), submission); !errors.Is(err, client.CodeDiskFull) {
		t.Fatalf("submission to a full device returned %v; expected %s", err, client.CodeDiskFull)
	}
	requireNoError(t, cluster.VerifyHistory(t.Context()))

	newcomers, err := cluster.CreateNodes(2)
	requireNoError(t, err)
	requireNoError(t, cluster.StartNodes(t.Context(), newcomers))
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	requireNoError(t, founder.WaitForStatus(t.Context(), harness.ReadyTimeout, func(status *client.Status) bool { return status.FreeDiskBytes > 8<<20 }))
	_, err = founder.GetEndpoint().Client.Submit(t.Context(), submission)
	requireNoError(t, err)
	requireNoError(t, cluster.VerifyHistory(t.Context()))
}

func TestGroupAtItsDiskBudgetRefusesJobs(t *testing.T) {
	t.Parallel()
	cluster := startConfiguredCluster(t, harness.Config{NodeCount: 3, GroupSize: 3, Workers: 1, NodeArguments: []string{"--disk-budget=64"}})
	nodes := cluster.ListNodes()
	for _, node := range nodes[1:] {
		requireNoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "replica", "store", "filler"), make([]byte, 50<<20), 0o600))
		requireNoError(t, node.WaitForStatus(t.Context(), harness.ReadyTimeout, func(status *client.Status) bool { return status.FreeDiskBytes == 0 }))
	}
	submission := client.Submission{ID: "job", Program: loadProgram(t, "checksum"), Input: []byte("input")}
	if _, err := nodes[0].GetEndpoint().Client.Submit(t.Context(), submission); !errors.Is(err, client.CodeDiskFull) {
		t.Errorf("submission to a full group returned %v; expected %s", err, client.CodeDiskFull)
	}
	runOnNode(t, nodes[0], "input", 6, []string{"submit", "checksum", "-", "--timeout", "1h"}, "group have no disk space", "--disk-budget", nodes[1].GetDeviceID())
}

// fillDiskBudget returns once node has no space, and has deleted program.
func fillDiskBudget(t *testing.T, node *harness.Node, program client.Program) {
	t.Helper()
	requireNoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "replica", "store", "filler"), make([]byte, 50<<20), 0o600))
	requireNoError(t, node.WaitForStatus(t.Context(), harness.ReadyTimeout, func(status *client.Status) bool { return status.FreeDiskBytes == 0 }))
	// A submission would count as a use of the program, and keep it.
	waitUntil(t, "the program is deleted", func() bool {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "replica", "blobs", "*", strings.TrimPrefix(program.Digest, "sha256:")+"*"))
		requireNoError(t, err)
		return len(paths) == 0
	})
}

func TestFullDeviceAnswersTheResubmissionOfACommittedJob(t *testing.T) {
	t.Parallel()
	node := startConfiguredCluster(t, harness.Config{NodeCount: 1, GroupSize: 1, Workers: 1, NodeArguments: []string{"--disk-budget=64"}}).ListNodes()[0]
	nodeClient, program := node.GetEndpoint().Client, loadProgram(t, "checksum")
	_, err := nodeClient.Publish(t.Context(), "layer", []byte("layer"), "")
	requireNoError(t, err)
	submissions := []client.Submission{
		{ID: "inline", Program: program, Input: []byte("input")},
		{ID: "blob", Program: program, Input: make([]byte, 100_000)},
		{ID: "shared", Program: program, Parameters: client.Parameters{SharedInputs: []string{"layer"}, Arguments: []string{"argument"}}},
	}
	executionIDs := map[string]string{}
	for _, submission := range submissions {
		job, err := nodeClient.Run(t.Context(), submission)
		requireNoError(t, err)
		executionIDs[job.ID] = job.Outcome.ExecutionID
	}
	fillDiskBudget(t, node, program)

	for _, submission := range submissions {
		if job, err := nodeClient.Submit(t.Context(), submission); err != nil || job.Outcome.ExecutionID != executionIDs[submission.ID] {
			t.Errorf("resubmission of %q returned %+v, %v; expected execution %s", submission.ID, job, err, executionIDs[submission.ID])
		}
		otherInput, otherProgram, otherArguments, otherID := submission, submission, submission, submission
		otherInput.Input, otherProgram.Program, otherArguments.Arguments, otherID.ID = append([]byte("x"), submission.Input...), loadProgram(t, "spin"), []string{"other"}, "new"
		for index, other := range []client.Submission{otherInput, otherProgram, otherArguments} {
			if _, err := nodeClient.Submit(t.Context(), other); !errors.Is(err, client.CodeSpecMismatch) {
				t.Errorf("variant %d of %q returned %v; expected %s", index, submission.ID, err, client.CodeSpecMismatch)
			}
		}
		if _, err := nodeClient.Submit(t.Context(), otherID); !errors.Is(err, client.CodeDiskFull) {
			t.Errorf("%q under a new ID returned %v; expected %s", submission.ID, err, client.CodeDiskFull)
		}
	}
}

func TestFullDeviceAnswersAResubmissionByProgramName(t *testing.T) {
	t.Parallel()
	node := startConfiguredCluster(t, harness.Config{NodeCount: 1, GroupSize: 1, Workers: 1, NodeArguments: []string{"--disk-budget=64"}}).ListNodes()[0]
	committed := runChecksum(t, node, "job", "input")
	fillDiskBudget(t, node, loadProgram(t, "checksum"))
	nodeClient, submission := node.GetEndpoint().Client, client.Submission{ID: "job", Program: client.Program{Digest: "checksum"}, Input: []byte("input")}
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout) // Run retries after disk_full.
	defer cancel()
	for _, submit := range []func(context.Context, client.Submission) (*client.Job, error){nodeClient.Submit, nodeClient.Run} {
		if job, err := submit(ctx, submission); err != nil || job.Outcome.ExecutionID != committed.Outcome.ExecutionID {
			t.Errorf("the resubmission returned %+v, %v; expected execution %s", job, err, committed.Outcome.ExecutionID)
		}
	}
	otherProgram, otherID := submission, submission
	otherProgram.Program.Digest, otherID.ID = "spin", "new"
	if _, err := nodeClient.Submit(t.Context(), otherProgram); !errors.Is(err, client.CodeSpecMismatch) {
		t.Errorf("another program returned %v; expected %s", err, client.CodeSpecMismatch)
	}
	if _, err := nodeClient.Submit(t.Context(), otherID); !errors.Is(err, client.CodeDiskFull) {
		t.Errorf("a new ID returned %v; expected %s", err, client.CodeDiskFull)
	}
}

func TestFullDeviceAnswersTheResubmissionOfASheet(t *testing.T) {
	t.Parallel()
	node := startConfiguredCluster(t, harness.Config{NodeCount: 1, GroupSize: 1, Workers: 1, NodeArguments: []string{"--disk-budget=64"}}).ListNodes()[0]
	nodeClient := node.GetEndpoint().Client
	today, err := nodeClient.GetToday(t.Context())
	requireNoError(t, err)
	submission := client.SheetSubmission{Content: []byte("site,item,quantity,unit\nA,Rice,100,kg\n"), Wait: conditionTimeout, SubmittedOn: today.Day}
	first, err := client.Retry(t.Context(), func() (*client.Sheet, error) { return nodeClient.SendSheet(t.Context(), submission) })
	requireNoError(t, err)
	fillDiskBudget(t, node, loadProgram(t, "tally"))
	if repeated, err := nodeClient.SendSheet(t.Context(), submission); err != nil || repeated.ID != first.ID || repeated.State != client.SheetCounted {
		t.Errorf("the resubmission returned %+v, %v; expected %q as counted", repeated, err, first.ID)
	}
}
