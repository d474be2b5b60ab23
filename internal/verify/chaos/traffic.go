package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	clientTimeout = 15 * time.Second
	// Before the first fault, the load warms the mesh up and then measures its normal latency.
	warmupTime   = 2 * time.Second
	baselineTime = 3 * time.Second
	// A job is slow above normalLatencyFactor times the baseline's p99 and above
	// minSlowLatency. A second is abnormal if more than maxSlowShare of its jobs are slow;
	// minSlowJobCount keeps one long job from deciding that at a low rate.
	normalLatencyFactor = 1.5
	minSlowLatency      = 50 * time.Millisecond
	maxSlowShare        = 0.1
	minSlowJobCount     = 3
)

// mixedWorkload has small jobs, some with a blob input, and some that are still
// running when a fault arrives.
var mixedWorkload = load.Workload{
	MinInputSize: load.SmallJobs.MinInputSize, MaxInputSize: load.SmallJobs.MaxInputSize,
	LargeShare: 0.005, LargeInputSize: 100 << 10,
	ComputeShare: 0.005, MinComputeTime: 20 * time.Millisecond, MaxComputeTime: 500 * time.Millisecond,
}

// traffic is the background load of a scenario.
type traffic struct {
	// stop ends the load and returns its samples other than photos. It may be called repeatedly.
	stop                       func() load.Samples
	baselineStart, baselineEnd time.Duration
}

// startLoad starts a load that ends with the scenario at the latest.
func (r *run) startLoad(ctx context.Context, config load.Config) (stop func() load.Samples) {
	stop = sync.OnceValue(r.driver.Start(ctx, config, math.MaxInt64).Stop)
	r.cleanups = append(r.cleanups, func() { stop() })
	return stop
}

// startTraffic starts adversarial clients at rate, and returns once the baseline is measured.
func (r *run) startTraffic(ctx context.Context, rate float64, workload load.Workload) (*traffic, error) {
	config := load.MakePersistentConfig(clientTimeout)
	config.Rate, config.ZipfExponent, config.Workload, config.Mix, config.FollowsUp = rate, 0.5, workload, load.AdversarialMix, true
	config.Workload.Photos = r.Photos
	stop, start := r.startLoad(ctx, config), r.now()
	t := &traffic{stop: func() load.Samples { return stop().Filter(func(sample *load.Sample) bool { return !sample.IsPhoto }) }, baselineStart: start + warmupTime, baselineEnd: start + warmupTime + baselineTime}
	return t, harness.Sleep(ctx, warmupTime+baselineTime)
}

// measureRecovery stops the load, and returns the time from start to the end of the
// last second before end with abnormal latency among the jobs that isSelected accepts.
func (t *traffic) measureRecovery(start, end time.Duration, isSelected func(*load.Sample) bool) time.Duration {
	samples := t.stop().Filter(func(sample *load.Sample) bool { return !sample.IsReadOnly })
	baseline := samples.SelectStarted(t.baselineStart, t.baselineEnd).Summarize(clientTimeout)
	threshold := max(time.Duration(normalLatencyFactor*baseline.P99Millis*float64(time.Millisecond)), minSlowLatency)
	var recoveryTime time.Duration
	for index, second := range samples.Filter(isSelected).SplitBySecond(start, end) {
		slowCount := len(second.Filter(func(sample *load.Sample) bool {
			return sample.Result != load.ResultCommitted || sample.End-sample.Start > threshold
		}))
		if slowCount >= minSlowJobCount && float64(slowCount) > maxSlowShare*float64(len(second)) {
			recoveryTime = time.Duration(index+1) * time.Second
		}
	}
	return recoveryTime
}

// finishTraffic stops the load and reports its latency since the baseline.
func (r *run) finishTraffic(t *traffic) {
	samples := t.stop().SelectStarted(t.baselineEnd, math.MaxInt64).Filter(func(sample *load.Sample) bool { return !sample.IsReadOnly })
	latency := samples.Summarize(clientTimeout)
	r.report.addFigure("p50 of the background jobs, ms", latency.P50Millis)
	r.report.addFigure("p99 of the background jobs, ms", latency.P99Millis)
	r.report.addFigure("background jobs refused or timed out, %", 100*float64(latency.MissedCount)/float64(max(latency.JobCount, 1)))
}

// runUnderTraffic calls injectFaults under the default background load, and then
// waits until the mesh is ready.
func (r *run) runUnderTraffic(ctx context.Context, injectFaults func() error) error {
	background, err := r.startTraffic(ctx, r.Rate, mixedWorkload)
	if err != nil {
		return err
	}
	if err := injectFaults(); err != nil {
		return err
	}
	if _, err := r.waitUntilReady(ctx); err != nil {
		return err
	}
	r.finishTraffic(background)
	return r.requireProgress(ctx)
}

// repeatForDuration calls round at least once, and until the scenario's duration has elapsed.
func (r *run) repeatForDuration(round func() error) error {
	for end := r.now() + r.Duration; ; {
		if err := round(); err != nil || r.now() >= end {
			return err
		}
	}
}

// progressProbeCount new jobs must commit after the last fault.
const progressProbeCount = 32

// requireProgress fails unless the mesh commits new jobs. The history alone cannot
// show this, because a mesh that refuses everything breaks no promise.
func (r *run) requireProgress(ctx context.Context) error {
	var probes errgroup.Group
	for range progressProbeCount {
		probes.Go(func() error {
			id := r.driver.Recorder.GenerateJobID()
			sample := r.driver.AwaitCommit(ctx, r.driver.PickEndpoint(nil), id, r.driver.Generator.GenerateJob(&load.SmallJobs), history.CommitTimeout)
			if !sample.HasOutcome() {
				return fmt.Errorf("job %q, submitted after the last fault, did not commit within %v", id, history.CommitTimeout)
			}
			return nil
		})
	}
	return probes.Wait()
}

// submitJob makes one attempt, in which the node waits for the commit for at most wait.
func (r *run) submitJob(ctx context.Context, endpoint *harness.Endpoint, id string, job *load.Job, wait time.Duration) load.Reply {
	ctx, cancel := context.WithTimeout(ctx, wait+clientTimeout)
	defer cancel()
	return r.driver.Recorder.Submit(ctx, endpoint, id, job, wait)
}

// readJob makes one attempt, in which the node waits for the commit for at most wait.
func (r *run) readJob(ctx context.Context, endpoint *harness.Endpoint, id string, wait time.Duration) load.Reply {
	ctx, cancel := context.WithTimeout(ctx, wait+clientTimeout)
	defer cancel()
	return r.driver.Recorder.Read(ctx, endpoint, id, wait)
}

// pickNode returns a random running node and its endpoint.
func (r *run) pickNode() (*harness.Node, *harness.Endpoint, error) {
	if node := r.cluster.PickListeningNode(); node != nil {
		if endpoint := node.GetEndpoint(); endpoint != nil {
			return node, endpoint, nil
		}
	}
	return nil, nil, errors.New("no node is running")
}
