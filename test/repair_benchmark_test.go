package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
)

// BenchmarkOutputRepair measures how long a new device on a field link takes to copy 24 MiB of outputs.
func BenchmarkOutputRepair(b *testing.B) {
	const totalSize = 24 << 20
	behaviors, err := os.ReadFile("../internal/node/sandbox/testdata/behaviors.wasm")
	requireNoError(b, err)
	for _, outputSize := range []int{64 << 10, 1 << 20, 6 << 20} {
		b.Run(fmt.Sprintf("%dKiB", outputSize>>10), func(b *testing.B) {
			mesh := startFieldMesh(b, 3)
			var jobs errgroup.Group
			jobs.SetLimit(4)
			for range totalSize / outputSize {
				jobs.Go(func() error {
					input := make([]byte, len(copySelector)+outputSize)
					_, _ = rand.Read(input[copy(input, copySelector):]) // never fails
					_, err := mesh.client.Run(b.Context(), client.Submission{ID: client.GenerateJobID(), Program: client.NewProgram(behaviors), Input: input})
					return err
				})
			}
			requireNoError(b, jobs.Wait())
			for b.Loop() {
				newcomers, err := mesh.CreateNodes(1)
				requireNoError(b, err)
				requireNoError(b, mesh.StartNodes(b.Context(), newcomers))
				requireNoError(b, mesh.WaitUntilReplicated(b.Context()))
			}
		})
	}
}
