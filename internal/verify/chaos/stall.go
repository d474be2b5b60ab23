package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	// stalledJobTime leaves time to find the worker, and fits the time limit on a slow machine.
	stalledJobTime = 1500 * time.Millisecond
	// minWorkerCPUTime exceeds what an executor spends on background jobs during the search.
	minWorkerCPUTime   = 200 * time.Millisecond
	workerPollInterval = 25 * time.Millisecond
)

func runStalledWorker(ctx context.Context, r *run) error {
	background, err := r.startTraffic(ctx, r.Rate, load.SmallJobs)
	if err != nil {
		return err
	}
	for _, target := range []harness.PauseTarget{harness.PauseBoth, harness.PauseNode, harness.PauseExecutors} {
		// With a lease of 3 s, the default pauses end before, during and after the takeover.
		for _, pauseDuration := range []time.Duration{r.Duration / 8, r.Duration / 2, r.Duration} {
			if err := r.stallWorker(ctx, target, pauseDuration); err != nil {
				return fmt.Errorf("pause of the %v for %v: %w", target, pauseDuration, err)
			}
			if err := r.cluster.WaitUntilReady(ctx); err != nil {
				return err
			}
		}
	}
	r.finishTraffic(background)
	return r.requireProgress(ctx)
}

func (r *run) stallWorker(ctx context.Context, target harness.PauseTarget, pauseDuration time.Duration) error {
	id, job := r.driver.Recorder.GenerateJobID(), r.driver.Generator.GenerateComputeJob(stalledJobTime)
	worker, err := r.submitAndFindWorker(ctx, id, job)
	if err != nil {
		return err
	}
	r.log("pausing the %v of %v for %v", target, worker, pauseDuration)
	workerEndpoint, workerID, pauseStart := worker.GetEndpoint(), worker.GetDeviceID(), r.now()
	var pause errgroup.Group
	pause.Go(func() error {
		if err := worker.Pause(ctx, target, pauseDuration); err != nil {
			return err
		}
		// If the late result were not fenced, these answers would show it.
		r.submitJob(ctx, workerEndpoint, id, job, clientTimeout)
		r.readJob(ctx, workerEndpoint, id, clientTimeout)
		return nil
	})
	outcome, err := r.driver.AwaitOutcome(ctx, id, workerEndpoint)
	commitDelay := r.now() - pauseStart
	if err := errors.Join(err, pause.Wait()); err != nil {
		return err
	}
	isTakenOver := outcome.Worker != workerID
	r.log("committed %.1f s after the pause began; taken over by another worker: %v", commitDelay.Seconds(), isTakenOver)
	if pauseDuration == r.Duration {
		// The committed execution held its lease before it began, so this is an upper bound.
		leaseDelay := commitDelay - time.Duration(outcome.CPUMillis)*time.Millisecond
		r.report.addFigureWithMaximum(fmt.Sprintf("time from the pause of the %v to the commit, less the run time, s", target), leaseDelay.Seconds(), "T6", 4)
	}
	return waitUntilIdle(ctx, worker)
}

// waitUntilIdle waits for a superseded execution to end, because it would be mistaken for the next job's.
func waitUntilIdle(ctx context.Context, worker *harness.Node) error {
	for {
		initialCPUTime := worker.MeasureExecutorCPUTime()
		if err := harness.Sleep(ctx, 2*minWorkerCPUTime); err != nil || worker.MeasureExecutorCPUTime()-initialCPUTime < minWorkerCPUTime/4 {
			return err
		}
	}
}

// submitAndFindWorker returns the node whose executor starts to consume CPU time.
func (r *run) submitAndFindWorker(ctx context.Context, id string, job *load.Job) (*harness.Node, error) {
	submitter, endpoint, err := r.pickNode()
	if err != nil {
		return nil, err
	}
	// The submitter is the likeliest worker, so it is sampled first.
	nodes := append([]*harness.Node{submitter}, r.cluster.ListRunningNodes()...)
	initialCPUTimes := make([]time.Duration, len(nodes))
	for index, node := range nodes {
		initialCPUTimes[index] = node.MeasureExecutorCPUTime()
	}
	if reply := r.submitJob(ctx, endpoint, id, job, 0); reply.Status != history.StatusSaved {
		return nil, fmt.Errorf("job %q is %v; expected saved", id, &reply)
	}
	for deadline := r.now() + clientTimeout; r.now() < deadline; {
		for index, node := range nodes {
			if node.MeasureExecutorCPUTime()-initialCPUTimes[index] >= minWorkerCPUTime {
				return node, nil
			}
		}
		if err := harness.Sleep(ctx, workerPollInterval); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("no executor ran job %q within %v (finding it requires Linux)", id, clientTimeout)
}
