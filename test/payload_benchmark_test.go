package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	largePayloadSize = model.MaxPayloadSize - 4<<10
	smallJobRate     = 20
	smallJobTimeout  = 10 * time.Second
	// copySelector makes the behaviors guest copy the rest of its input to stdout.
	copySelector = "\x00\x01\x00\x00\x00"
)

func makeLargeInput(prefix []byte) []byte {
	input := make([]byte, largePayloadSize)
	_, _ = rand.Read(input) // never fails
	copy(input, prefix)
	return input
}

// fieldMesh is a cluster on field links, with one node that receives all submissions.
type fieldMesh struct {
	*harness.Cluster
	submitter *harness.Node
	client    *client.Client
}

func startFieldMesh(b *testing.B, nodeCount int) *fieldMesh {
	b.Helper()
	return startShapedMesh(b, harness.Config{NodeCount: nodeCount, Link: harness.FieldLink})
}

func startShapedMesh(b *testing.B, config harness.Config) *fieldMesh {
	b.Helper()
	config.Executable, config.Workers = executable, 2
	cluster, err := harness.Start(b.Context(), config)
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, cluster.Close(nil)) })
	requireNoError(b, cluster.WaitUntilReplicated(b.Context()))
	submitter := cluster.PickListeningNode()
	return &fieldMesh{cluster, submitter, submitter.GetEndpoint().Client}
}

func (m *fieldMesh) countBlobBytesSent(b *testing.B) float64 {
	b.Helper()
	counters, err := m.submitter.ReadCounters(b.Context())
	requireNoError(b, err)
	return counters[harness.CounterBlobBytesSent]
}

// startSmallJobs sends small jobs through the submitter. The returned function stops them and reports their p99.
func (m *fieldMesh) startSmallJobs(b *testing.B) (stop func()) {
	b.Helper()
	endpoints := &harness.EndpointSet{}
	endpoints.Add(m.submitter.GetEndpoint())
	driver, err := load.NewDriver(endpoints, time.Now())
	requireNoError(b, err)
	config := load.Config{Rate: smallJobRate, Workload: load.Workload{MinInputSize: 1 << 10, MaxInputSize: 1 << 10}, Timeout: smallJobTimeout}
	running := driver.Start(b.Context(), config, math.MaxInt64)
	return func() {
		samples := running.Stop()
		b.ReportMetric(samples.Summarize(smallJobTimeout).P99Millis, "small-p99-ms")
		b.ReportMetric(float64(samples.Summarize(smallJobTimeout).MissedCount), "small-misses")
		b.Log("the slowest 5% of the small jobs:", client.FormatPhases(samples.ComputeMeanPhases(0.05)))
	}
}

// runJob returns the times until the job was saved and until it was committed.
func (m *fieldMesh) runJob(ctx context.Context, submission client.Submission, expectedOutput []byte) (savedTime, commitTime time.Duration, err error) {
	start := time.Now()
	if _, err := m.client.Submit(ctx, submission); err != nil {
		return 0, 0, err
	}
	savedTime = time.Since(start)
	job, err := m.client.WaitForJob(ctx, submission.ID)
	if err != nil {
		return 0, 0, err
	}
	commitTime = time.Since(start)
	output, err := m.client.ReadOutput(ctx, job)
	if err == nil && !bytes.Equal(output, expectedOutput) {
		err = fmt.Errorf("job %q has an outcome of kind %q with a wrong output of %d bytes", submission.ID, job.Outcome.Kind, len(output))
	}
	return savedTime, commitTime, err
}

// BenchmarkLargeJob measures T9. With 7 nodes the submitter is in every group, and with 30 rarely.
func BenchmarkLargeJob(b *testing.B) {
	behaviors, err := os.ReadFile("../internal/node/sandbox/testdata/behaviors.wasm")
	requireNoError(b, err)
	makeSpinJob := func(runTime time.Duration) func() (client.Program, []byte, []byte) {
		iterationCount := uint64(runTime.Milliseconds()) * programs.SpinIterationsPerMillisecond
		return func() (client.Program, []byte, []byte) {
			return loadProgram(b, "spin"), makeLargeInput(programs.BuildSpinInput(iterationCount, 1)), programs.ComputeSpinOutput(iterationCount, 1)
		}
	}
	makeCopyJob := func() (client.Program, []byte, []byte) {
		input := makeLargeInput([]byte(copySelector))
		return client.NewProgram(behaviors), input, input[len(copySelector):]
	}
	for _, nodeCount := range []int{7, 30} {
		for _, variant := range []struct {
			name     string
			makeJob  func() (program client.Program, input, expectedOutput []byte)
			isRemote bool
		}{
			{"short", makeSpinJob(30 * time.Millisecond), false},
			{"long", makeSpinJob(2500 * time.Millisecond), false},
			{"remote", makeSpinJob(2500 * time.Millisecond), true},
			{"output", makeCopyJob, false},
		} {
			b.Run(fmt.Sprintf("%s/%d", variant.name, nodeCount), func(b *testing.B) {
				mesh := startFieldMesh(b, nodeCount)
				requireNoError(b, mesh.client.SetPaused(b.Context(), variant.isRemote))
				stopSmallJobs, initialBytes := mesh.startSmallJobs(b), mesh.countBlobBytesSent(b)
				var savedTimes, commitTimes []time.Duration
				for b.Loop() {
					program, input, expectedOutput := variant.makeJob()
					savedTime, commitTime, err := mesh.runJob(b.Context(), client.Submission{ID: client.GenerateJobID(), Program: program, Input: input}, expectedOutput)
					requireNoError(b, err)
					savedTimes, commitTimes = append(savedTimes, savedTime), append(commitTimes, commitTime)
				}
				b.ReportMetric((mesh.countBlobBytesSent(b)-initialBytes)/float64(b.N*largePayloadSize), "uploads/op")
				b.ReportMetric(slices.Max(savedTimes).Seconds(), "max-saved-s")
				b.ReportMetric(slices.Max(commitTimes).Seconds(), "max-commit-s")
				stopSmallJobs()
			})
		}
	}
}

// BenchmarkPhotoBurst submits 200 jobs of 8 MiB at once, and resubmits each one that is refused
// every 5 s for up to a minute. Any other failure is an error.
func BenchmarkPhotoBurst(b *testing.B) {
	const jobCount, retryInterval, retryPeriod = 200, 5 * time.Second, time.Minute
	for _, isRemote := range []bool{false, true} {
		b.Run(fmt.Sprintf("remote=%t", isRemote), func(b *testing.B) {
			mesh, checksum := startFieldMesh(b, 10), loadProgram(b, "checksum")
			requireNoError(b, mesh.client.SetPaused(b.Context(), isRemote))
			stopSmallJobs := mesh.startSmallJobs(b)
			var commitCount, refusalCount atomic.Int64
			for b.Loop() {
				var clients sync.WaitGroup
				deadline := time.Now().Add(retryPeriod)
				for range jobCount {
					clients.Go(func() {
						submission := client.Submission{ID: client.GenerateJobID(), Program: checksum, Input: makeLargeInput(nil)}
						for expectedOutput := programs.ComputeChecksumOutput(submission.Input); time.Now().Before(deadline); time.Sleep(retryInterval) {
							_, _, err := mesh.runJob(b.Context(), submission, expectedOutput)
							if err == nil {
								commitCount.Add(1)
								return
							}
							if refusal, isResponse := errors.AsType[*client.Error](err); !isResponse || refusal.StatusCode != http.StatusTooManyRequests {
								b.Error(err)
								return
							}
							refusalCount.Add(1)
						}
					})
				}
				clients.Wait()
			}
			stopSmallJobs()
			b.ReportMetric(float64(commitCount.Load())/float64(b.N), "commits/op")
			b.ReportMetric(float64(refusalCount.Load())/float64(b.N), "refusals/op")
			b.ReportMetric(float64(mesh.MeasureUsage(b.Context()).PeakNodeRSS)/(1<<20), "peak-RSS-MiB")
		})
	}
}
