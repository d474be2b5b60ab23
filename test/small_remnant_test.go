package test

import (
	"fmt"
	"maps"
	"testing"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// The returning device cannot tell the only survivors from a cut-off device that has forced the severe step.
func TestAbandonedDeviceJoinsASmallRemnantAfterItsOwnSevereStep(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 4, 3)
	remnant, returning := nodes[0], nodes[1]
	expected := commitJobs(t, remnant.GetEndpoint().Client, "before/", 100)
	harness.KillNodes(nodes[1:])
	runOnNode(t, remnant, "", 0, []string{"recover", "--abandon-missing", "--yes", "--force"})
	maps.Copy(expected, commitJobs(t, remnant.GetEndpoint().Client, "after/", 1))
	checkListing := func() error {
		actual := decodeListing(t, runCeres(t, "", "list", "--json", "--data-dir", remnant.DataDirectory).stdout)
		if !maps.Equal(actual, expected) {
			return fmt.Errorf("the remnant lists %d jobs; expected %d", len(actual), len(expected))
		}
		return nil
	}

	requireNoError(t, cluster.StartNode(t.Context(), returning))
	waitUntil(t, "the devices have met", func() bool { return hasProblem(t, returning, "fork") })
	knownbug.Expect(t, checkListing())

	// The move to the remnant's history may interrupt the command, so its exit code varies.
	runCeres(t, "", "recover", "--abandon-missing", "--yes", "--force", "--data-dir", returning.DataDirectory)
	waitUntil(t, "the remnant lists every job", func() bool { return checkListing() == nil })
}
