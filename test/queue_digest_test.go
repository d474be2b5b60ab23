//go:build linux

package test

import (
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestCutOffNodeQueuesAProgramByDigest(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	u := users[0]
	u.runCeres(0, "run", "checksum")
	isolateNode(t, cluster, cluster.ListNodes()[0])
	digest := client.NewProgram([]byte(loadModule(t, "checksum"))).Digest
	u.runCeres(9, "submit", digest, "--id", "stored-module", "--queue", "--timeout", "1s")
	u.runCeres(6, "submit", client.NewProgram([]byte("other")).Digest, "--id", "missing-module", "--queue", "--timeout", "1s")
	requireContains(t, u.runCeres(0, "outbox").stdout, "stored-module")
}
