package test

import (
	"context"
	"crypto/sha256"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/harness"
)

// conditionTimeout bounds every wait. No test depends on finishing sooner.
const conditionTimeout = 90 * time.Second

// startGroupedCluster is startCluster with a group size.
func startGroupedCluster(t *testing.T, nodeCount, groupSize int) (*harness.Cluster, []*harness.Node) {
	t.Helper()
	cluster := startConfiguredCluster(t, harness.Config{NodeCount: nodeCount, GroupSize: groupSize, Workers: 1})
	return cluster, cluster.ListNodes()
}

// runOnNode runs a command against node, and requires its exit code and some parts of its stdout or stderr.
func runOnNode(t *testing.T, node *harness.Node, stdin string, expectedExitCode int, arguments []string, expectedParts ...string) commandResult {
	t.Helper()
	result := runCeres(t, stdin, append(slices.Clone(arguments), "--data-dir", node.DataDirectory)...)
	isMissing := func(part string) bool { return !strings.Contains(result.stdout+result.stderr, part) }
	if result.exitCode != expectedExitCode || slices.ContainsFunc(expectedParts, isMissing) {
		t.Fatalf("ceres %q exited with %d; expected %d and %q\nstdout: %.2000s\nstderr: %.3000s", arguments, result.exitCode, expectedExitCode, expectedParts, result.stdout, result.stderr)
	}
	return result
}

func loadProgram(t testing.TB, name string) client.Program {
	t.Helper()
	module, err := programs.Load(name)
	requireNoError(t, err)
	return client.NewProgram(module)
}

// commitJobs commits count jobs, and returns the digest of each one's expected output by ID.
func commitJobs(t *testing.T, nodeClient *client.Client, prefix string, count int) map[string]string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	program, digests := loadProgram(t, "checksum"), map[string]string{}
	var group errgroup.Group
	group.SetLimit(16)
	for index := range count {
		id := fmt.Sprint(prefix, index)
		digest := sha256.Sum256(programs.ComputeChecksumOutput([]byte(id)))
		digests[id] = hex.EncodeToString(digest[:])
		group.Go(func() error {
			_, err := nodeClient.Run(ctx, client.Submission{ID: id, Program: program, Input: []byte(id)})
			return err
		})
	}
	requireNoError(t, group.Wait())
	return digests
}

// decodeListing returns the output digests in JSON Lines by ID, and requires that no ID repeats.
func decodeListing(t *testing.T, text string) map[string]string {
	t.Helper()
	digests := map[string]string{}
	for line := range strings.Lines(text) {
		job := client.ListedJob{Result: &client.ListedResult{}}
		requireNoError(t, json.Unmarshal([]byte(line), &job))
		if _, isRepeated := digests[job.ID]; isRepeated {
			t.Fatalf("job %q is listed twice", job.ID)
		}
		digests[job.ID] = job.Result.OutputSHA256
	}
	return digests
}

func requireListing(t *testing.T, node *harness.Node, prefix string, expected map[string]string) {
	t.Helper()
	if listed := decodeListing(t, runOnNode(t, node, "", 0, []string{"list", "--json", "--prefix", prefix}).stdout); !maps.Equal(listed, expected) {
		t.Fatalf("%v lists %d jobs with prefix %q; expected %d, with their outputs", node, len(listed), prefix, len(expected))
	}
}

func hasProblem(t *testing.T, node *harness.Node, code string) bool {
	t.Helper()
	status, err := node.GetStatus(t.Context())
	return err == nil && slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == code })
}

func TestListShowsEachJobOnceAndFailsWithoutMajority(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 5, 3)
	requireListing(t, nodes[0], "", map[string]string{})
	expected := commitJobs(t, nodes[0].GetEndpoint().Client, "día 3/", 300)
	all := commitJobs(t, nodes[1].GetEndpoint().Client, "other/", 20)
	maps.Copy(all, expected)
	requireListing(t, nodes[2], "día 3/", expected)
	nodes[0].Kill()
	requireListing(t, nodes[3], "", all)

	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(nodes[4:], harness.DropBothWays, 0)))
	if result := runOnNode(t, nodes[4], "", 6, []string{"list", "--timeout", "0s"}, "incomplete", "majority"); result.stdout != "" {
		t.Errorf("a device without a majority listed %q", result.stdout)
	}
}

func TestListExportsTallies(t *testing.T) {
	t.Parallel()
	_, nodes := startGroupedCluster(t, 3, 3)
	const header = "site,item,quantity\n"
	var large strings.Builder
	for index := range 3000 {
		fmt.Fprintf(&large, "Depot,Item %d,1\n", index)
	}
	for id, rows := range map[string]string{
		"day/camp": "Camp 7,Rice,60\n", "day/clinic": "Clinic,Rice,999\n", "day/clinic/revision-2": "Clinic,Rice,998\n",
		"day/clinic/revision-10": "Clinic,Rice,5\n", "day/depot": large.String(), "=1+1": "Camp 7,Rice,1\n",
	} {
		runOnNode(t, nodes[0], header+rows, 0, []string{"run", "tally", "-", "--id", id})
	}
	mergeArguments := []string{"list", "--prefix", "day/", "--format", "merged-csv"}
	merged := runOnNode(t, nodes[1], "", 0, mergeArguments, "day/camp,Camp 7,Rice,60,\n", "day/clinic/revision-10,Clinic,Rice,5,\n").stdout
	if !strings.HasPrefix(merged, "job_id,site,item,quantity,unit\n") || strings.Count(merged, "\n") != 3003 {
		t.Errorf("the merged table has %d lines; expected a header and 3002 rows: %.200q", strings.Count(merged, "\n"), merged)
	}
	runOnNode(t, nodes[1], "", 0, append(mergeArguments, "--no-latest"), "day/clinic,Clinic,")
	rows, err := csv.NewReader(strings.NewReader(runOnNode(t, nodes[2], "", 0, []string{"list", "--prefix", "=", "--format", "csv", "--outputs"}).stdout)).ReadAll()
	requireNoError(t, err)
	if len(rows) != 2 || rows[1][0] != "'=1+1" || rows[1][10] != "site,item,quantity,unit\nCamp 7,Rice,1,\n" {
		t.Errorf("rows are %q; expected one job, with a neutralized ID and its output", rows)
	}
	runOnNode(t, nodes[0], header+"Camp 9,Rice,many\n", 3, []string{"run", "tally", "-", "--id", "day/broken"})
	runOnNode(t, nodes[1], "", 3, mergeArguments, `left out "day/broken"`, "incomplete")
}

func TestDescribeExplainsWaitAndTakeover(t *testing.T) {
	t.Parallel()
	_, nodes := startGroupedCluster(t, 4, 7)
	runOnNode(t, nodes[0], "", 0, []string{"describe", "job"}, "not_found")
	for _, node := range nodes {
		runOnNode(t, node, "", 0, []string{"pause"})
	}
	runOnNode(t, nodes[0], "input", 0, []string{"submit", "checksum", "-", "--id", "job"})
	requireListing(t, nodes[1], "", map[string]string{"job": ""})
	var description *client.Description
	waitUntil(t, "the description names the missing worker", func() bool {
		description = decodeSuccess[client.Description](t, runOnNode(t, nodes[1], "", 0, []string{"describe", "job", "--json"}))
		return strings.Contains(description.WaitsFor, "free worker")
	})
	storedCount := len(slices.DeleteFunc(slices.Clone(description.Devices), func(device client.DescribedDevice) bool { return device.Record != "saved" }))
	if description.State != "saved" || storedCount < 3 {
		t.Fatalf("description is %+v; expected a saved job on a majority of its group", description)
	}

	holder := description.Lease.Holder
	holderIndex := slices.IndexFunc(nodes, func(node *harness.Node) bool { return node.GetDeviceID() == holder })
	nodes[holderIndex].Kill()
	nodes = slices.Delete(nodes, holderIndex, holderIndex+1)
	runOnNode(t, nodes[0], "", 0, []string{"resume"})
	runOnNode(t, nodes[1], "", 0, []string{"get", "job", "--wait"})
	runOnNode(t, nodes[2], "", 0, []string{"describe", "job"}, "committed", nodes[0].GetDeviceID(), "the lease of "+holder[:8]+" lapsed")

	harness.KillNodes(nodes[:2])
	waitUntil(t, "the last node has no majority", func() bool { return hasProblem(t, nodes[2], "no_majority") })
	runOnNode(t, nodes[2], "", 0, []string{"describe", "other"}, "unknown", "a majority of the mesh", "no reply", nodes[0].GetDeviceID())
}

// runJobsMeanwhile commits jobs through node, one attempt each, until the returned function is called.
func runJobsMeanwhile(t *testing.T, node *harness.Node) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	program, results := loadProgram(t, "checksum"), make(chan error, 1)
	go func() {
		for count := 0; count == 0 || ctx.Err() == nil; count++ {
			job, err := node.GetEndpoint().Client.Submit(t.Context(), client.Submission{ID: fmt.Sprint("meanwhile/", count), Program: program, Wait: conditionTimeout})
			if err != nil || job.State != client.StateCommitted {
				results <- errors.Join(fmt.Errorf("job %d was not committed", count), err)
				return
			}
			_ = harness.Sleep(ctx, 10*time.Millisecond) // The loop condition handles the end of ctx.
		}
		results <- nil
	}()
	return func() {
		t.Helper()
		cancel()
		requireNoError(t, <-results)
	}
}
