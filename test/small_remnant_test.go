package test

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// The returning device cannot tell the only survivors from a cut-off device that has forced the severe step.
func TestAbandonedDeviceJoinsASmallRemnantAfterItsOwnSevereStep(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 4, 7)
	remnant, returning := nodes[0], nodes[1]
	remnant.Kill()
	waitForMemberCount(t, returning, 3)
	committed := runChecksum(t, returning, "before", "first")
	harness.KillNodes(nodes)
	requireNoError(t, cluster.StartNode(t.Context(), remnant))
	runOnNode(t, remnant, "", 0, []string{"recover", "--abandon-missing", "--yes", "--force"})
	later := runChecksum(t, remnant, "after", "second")

	requireNoError(t, cluster.StartNode(t.Context(), returning))
	waitUntil(t, "the devices have met", func() bool { return hasProblem(t, returning, "fork") })
	var readErr error
	waitUntil(t, "the remnant answers a read", func() bool {
		_, readErr = remnant.GetEndpoint().Client.GetJob(t.Context(), committed.ID, time.Second)
		return readErr == nil || errors.Is(readErr, client.CodeNotFound)
	})
	knownbug.Expect(t, readErr)

	runCeres(t, "", "recover", "--abandon-missing", "--yes", "--force", "--data-dir", returning.DataDirectory)
	waitForMemberCount(t, returning, 2)
	requireOutcomeOnAll(t, cluster, committed)
	requireOutcomeOnAll(t, cluster, later)
}
