package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// runCopyJob runs a job whose correct output is its ID, and reports whether it has that output.
func runCopyJob(t *testing.T, node *harness.Node, program client.Program, id string) (job *client.Job, isCorrect bool) {
	t.Helper()
	job, err := node.GetEndpoint().Client.Run(t.Context(), client.Submission{ID: id, Program: program, Input: []byte(copySelector + id)})
	requireNoError(t, err)
	return job, string(job.Outcome.Output) == id
}

func waitUntilListedAsFaulty(t *testing.T, nodes []*harness.Node, faulty *harness.Node) {
	t.Helper()
	for _, node := range nodes {
		requireNoError(t, node.WaitForStatus(t.Context(), conditionTimeout, func(status *client.Status) bool {
			return len(status.FaultyWorkers) == 1 && status.FaultyWorkers[0].DeviceID == faulty.GetDeviceID()
		}))
	}
}

func TestSpotChecksFindAFaultyWorker(t *testing.T) {
	t.Parallel()
	cluster, healthy, faulty := startClusterWithFaultyWorker(t, 4)
	program, device := loadBehaviors(t), faulty.GetDeviceID()
	const maxJobCount = 2500
	var wrongIDs []string
	for index := 0; !hasProblem(t, faulty, "faulty_worker"); index++ {
		if job, isCorrect := runCopyJob(t, faulty, program, fmt.Sprint("early/", index)); !isCorrect {
			wrongIDs = append(wrongIDs, job.ID)
		}
		if index == maxJobCount {
			break
		}
	}
	waitUntilListedAsFaulty(t, cluster.ListNodes(), faulty)
	t.Logf("the worker was found after %d wrong commits", len(wrongIDs))
	runOnNode(t, healthy[0], "", 0, []string{"status"}, "device "+device[:8], "ceres reinstate "+device, "has committed", `"early/`)
	runOnNode(t, faulty, "", 6, []string{"doctor"}, "this device runs no jobs", `"early/`)
	if job, err := healthy[1].GetEndpoint().Client.GetJob(t.Context(), wrongIDs[0], 0); err != nil || job.Outcome.Worker != device {
		t.Errorf("the first wrong job reads as %+v with error %v; expected its outcome unchanged", job, err)
	}

	faulty.Kill()
	requireNoError(t, cluster.StartNode(t.Context(), faulty))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	for index := range 20 {
		if job, isCorrect := runCopyJob(t, faulty, program, fmt.Sprint("late/", index)); !isCorrect {
			t.Fatalf("after the restart, worker %s has committed the output %q", job.Outcome.Worker, job.Outcome.Output)
		}
	}
	listed := decodeListing(t, runOnNode(t, healthy[0], "", 0, []string{"list", "--json", "--worker", device[:8]}).stdout)
	for _, id := range wrongIDs {
		if _, isListed := listed[id]; !isListed || len(listed) != len(wrongIDs) {
			t.Fatalf("the listing has %d jobs of the worker; expected the %d wrong ones, with %s", len(listed), len(wrongIDs), id)
		}
	}

	faulty.Kill()
	faulty.ExtraArguments = nil
	requireNoError(t, cluster.StartNode(t.Context(), faulty))
	runOnNode(t, healthy[0], "", 2, []string{"reinstate", healthy[1].GetDeviceID()}, "is no faulty worker")
	runOnNode(t, healthy[0], "", 0, []string{"reinstate", device[:8]}, "Reinstated")
	jobCount := 0
	waitUntil(t, "the repaired device runs a job", func() bool {
		jobCount++
		job, isCorrect := runCopyJob(t, faulty, program, fmt.Sprint("repaired/", jobCount))
		return isCorrect && job.Outcome.Worker == device
	})
}

func TestVerifiedJobsOutvoteAFaultyWorker(t *testing.T) {
	t.Parallel()
	for name, isFirstRunWrong := range map[string]bool{"first run": true, "second run": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, healthy, faulty := startClusterWithFaultyWorker(t, 3)
			submitter := faulty
			if !isFirstRunWrong {
				// The other healthy worker can only break the tie.
				submitter = healthy[0]
				requireNoError(t, healthy[1].GetEndpoint().Client.SetPaused(t.Context(), true))
				resumed := make(chan error)
				defer func() { requireNoError(t, <-resumed) }()
				go func() {
					for counters := map[string]float64{}; counters["reruns/verification"] == 0 && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
						counters, _ = faulty.ReadCounters(t.Context())
					}
					resumed <- healthy[1].GetEndpoint().Client.SetPaused(t.Context(), false)
				}()
			}
			job := decodeSuccess[client.Job](t, runOnNode(t, submitter, copySelector+"1200", 0, []string{"run", behaviorsPath, "-", "--verify", "--json"}))
			outcome, devices := job.Outcome, healthy[0].GetDeviceID()+healthy[1].GetDeviceID()
			if string(outcome.Output) != "1200" || !job.Spec.NeedsVerification || outcome.Worker+outcome.Verifier != devices && outcome.Verifier+outcome.Worker != devices {
				t.Errorf("the job has the spec %+v and the outcome %+v; expected 1200 from both healthy workers", job.Spec, outcome)
			}
			waitUntilListedAsFaulty(t, cluster.ListNodes(), faulty)
		})
	}
}

func TestVerificationIsPartOfTheJobAndNeedsTwoWorkers(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 3, 3)
	nodeClient := nodes[0].GetEndpoint().Client
	submission := client.Submission{ID: "verified", Program: loadBehaviors(t), Input: []byte(copySelector + "a"), Parameters: client.Parameters{NeedsVerification: true}}
	_, err := nodeClient.Run(t.Context(), submission)
	requireNoError(t, err)
	if counters := cluster.MeasureUsage(t.Context()).Counters; counters[harness.CounterExecutions] != 1 || counters["reruns/verification"] != 1 || counters["reruns"] != 1 {
		t.Errorf("the job took %v executions and %v reruns; expected one execution and one verification", counters[harness.CounterExecutions], counters["reruns"])
	}
	runOnNode(t, nodes[1], string(submission.Input), 7, []string{"run", behaviorsPath, "-", "--id", "verified"}, "setting of verify")

	for _, node := range nodes[1:] {
		requireNoError(t, node.GetEndpoint().Client.SetPaused(t.Context(), true))
	}
	if job, err := nodeClient.Submit(t.Context(), submission); err != nil || job.Outcome.Verifier == "" {
		t.Errorf("with one worker, the resubmission returned %+v and %v; expected the verified outcome", job, err)
	}
	submission.ID = "refused"
	waitUntil(t, "the node knows of both pauses", func() bool {
		submission.ID += "+"
		_, err = nodeClient.Submit(t.Context(), submission)
		return errors.Is(err, client.CodeOverloaded) && strings.Contains(err.Error(), "fewer than two devices")
	})
	if _, err := nodeClient.GetJob(t.Context(), submission.ID, 0); !errors.Is(err, client.CodeNotFound) {
		t.Errorf("a read of the refused job returned %v; expected %s", err, client.CodeNotFound)
	}
	runOnNode(t, nodes[0], copySelector+"b", 9, []string{"submit", behaviorsPath, "-", "--verify", "--queue", "--id", "queued", "--timeout", "1s"})
	requireNoError(t, nodes[1].GetEndpoint().Client.SetPaused(t.Context(), false))
	waitUntil(t, "the queued job commits with a verifier", func() bool {
		job, err := nodeClient.GetJob(t.Context(), "queued", 0)
		return err == nil && job.Outcome != nil && job.Outcome.Verifier != ""
	})
}

func TestFaultyWorkerStaysListedUnderANewID(t *testing.T) {
	t.Parallel()
	cluster, healthy, faulty := startClusterWithFaultyWorker(t, 4)
	program, oldID, jobCount := loadBehaviors(t), faulty.GetDeviceID(), 0
	waitUntil(t, "a verification finds the worker", func() bool {
		jobCount++
		submission := client.Submission{ID: fmt.Sprint(jobCount), Program: program, Input: []byte(copySelector + "text"), Parameters: client.Parameters{NeedsVerification: true}}
		_, err := faulty.GetEndpoint().Client.Run(t.Context(), submission)
		requireNoError(t, err)
		return hasProblem(t, faulty, "faulty_worker")
	})
	faulty.Kill()
	requireNoError(t, os.RemoveAll(filepath.Join(faulty.DataDirectory, "replica")))
	requireNoError(t, cluster.StartNode(t.Context(), faulty))
	requireNoError(t, healthy[0].WaitForStatus(t.Context(), conditionTimeout, func(status *client.Status) bool { return len(status.FaultyWorkers) == 2 }))
	waitUntil(t, "the device knows", func() bool { return hasProblem(t, faulty, "faulty_worker") })
	for _, id := range []string{oldID, user{t: t, dataDirectory: faulty.DataDirectory}.getStatus().DeviceID} {
		runOnNode(t, healthy[0], "", 0, []string{"reinstate", id}, "Reinstated")
	}
	waitUntil(t, "the device forgets its verdict", func() bool {
		_, err := os.Stat(filepath.Join(faulty.DataDirectory, "faulty"))
		return err != nil
	})
}
