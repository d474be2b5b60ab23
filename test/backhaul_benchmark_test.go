package test

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/harness"
)

// padModule appends a custom section of size random bytes, which makes module a new program that does not compress.
func padModule(module []byte, size int) []byte {
	section := make([]byte, size)
	_, _ = rand.Read(section[1:]) // The first byte is the length of an empty name.
	return slices.Concat(module, binary.AppendUvarint([]byte{0}, uint64(size)), section)
}

// BenchmarkNewProgramOnBackhauls counts the copies of a new program that leave a site, when
// one device submits jobs that run long enough to be saved. Run it under `unshare -n`.
func BenchmarkNewProgramOnBackhauls(b *testing.B) {
	const siteCount, programSize, jobCount, iterationCount = 8, 1 << 20, 24, 400 * programs.SpinIterationsPerMillisecond
	spin, err := programs.Load("spin")
	requireNoError(b, err)
	requireNoError(b, harness.RunIsolated(b.Context(), func() error {
		mesh := startShapedMesh(b, harness.Config{NodeCount: 12 * siteCount, SiteCount: siteCount, Link: harness.BackhaulLink, BackhaulRate: 10e6})
		stopSmallJobs := mesh.startSmallJobs(b)
		time.Sleep(6 * time.Second) // The leader learns from these jobs that the mesh has sites.
		first, err := mesh.MeasureBackhauls(b.Context())
		requireNoError(b, err)
		for b.Loop() {
			program := client.NewProgram(padModule(spin, programSize))
			var clients sync.WaitGroup
			for range jobCount {
				clients.Go(func() {
					submission := client.Submission{ID: client.GenerateJobID(), Program: program, Input: programs.BuildSpinInput(iterationCount, 1)}
					_, _, err := mesh.runJob(b.Context(), submission, programs.ComputeSpinOutput(iterationCount, 1))
					if err != nil {
						b.Error(err)
					}
				})
			}
			clients.Wait()
		}
		last, err := mesh.MeasureBackhauls(b.Context())
		stopSmallJobs()
		b.ReportMetric(float64(last.ByteCount-first.ByteCount)/float64(b.N*programSize*(siteCount-1)), "copies/site")
		return err
	}))
}
