package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	// orphanJobTime keeps a job from finishing before its submitter dies.
	orphanJobTime  = 400 * time.Millisecond
	orphanJobCount = 4
	// staggeredJobCount jobs are spread over one commit latency before a worker dies.
	staggeredJobCount = 64
	// maxSuccessionDelay spans the eviction timeout, so some successors die mid-proposal.
	maxSuccessionDelay = 5 * time.Second
	leaderPollInterval = 100 * time.Millisecond
)

// runSubmitterDeath has no background load, so the mesh is idle exactly when no
// node has a pending record. No request names a job until then.
func runSubmitterDeath(ctx context.Context, r *run) error {
	var longestRecovery time.Duration
	err := r.repeatForDuration(func() error {
		submitter, endpoint, err := r.pickNode()
		if err != nil {
			return err
		}
		ids := make([]string, orphanJobCount)
		replies := make([]load.Reply, orphanJobCount)
		var submissions sync.WaitGroup
		for index := range ids {
			ids[index] = r.driver.Recorder.GenerateJobID()
			submissions.Go(func() {
				replies[index] = r.submitJob(ctx, endpoint, ids[index], r.driver.Generator.GenerateComputeJob(orphanJobTime), 0)
			})
		}
		submissions.Wait()
		submitter.Kill()
		killTime := r.now()
		r.log("killed the submitter, %v", submitter)
		err = r.cluster.WaitForStatuses(ctx, history.CommitTimeout, func(_ *harness.Node, status *client.Status) bool { return status.PendingRecords == 0 })
		if err != nil {
			return fmt.Errorf("wait for the orphaned jobs to commit: %w", err)
		}
		longestRecovery = max(longestRecovery, r.now()-killTime)
		for index, id := range ids {
			if replies[index].Status < history.StatusSaved {
				return fmt.Errorf("job %q is %v; expected saved", id, &replies[index])
			}
			if _, reader, err := r.pickNode(); err != nil {
				return err
			} else if reply := r.readJob(ctx, reader, id, 0); reply.Status == history.StatusSaved {
				return fmt.Errorf("job %q is pending although no node has a pending record", id)
			}
		}
		return errors.Join(r.replaceNodes(ctx, []*harness.Node{submitter}), r.cluster.WaitUntilReplicated(ctx))
	})
	if err != nil {
		return err
	}
	r.report.addFigure("longest time from a submitter's death until its jobs were committed, s", longestRecovery.Seconds())
	return r.requireProgress(ctx)
}

// runWorkerDeath cannot aim at the moment between the accepts and the announcement
// from outside. It spreads jobs over one commit latency, so one kill hits every phase.
func runWorkerDeath(ctx context.Context, r *run) error {
	var recoveredCount atomic.Int64
	err := r.runUnderTraffic(ctx, func() error {
		return r.repeatForDuration(func() error {
			worker, endpoint, err := r.pickNode()
			if err != nil {
				return err
			}
			var latency time.Duration
			for range 2 { // The first job warms the executor up.
				sample := r.driver.AwaitCommit(ctx, endpoint, r.driver.Recorder.GenerateJobID(), r.driver.Generator.GenerateJob(&load.SmallJobs), clientTimeout)
				latency = sample.End - sample.Start
			}
			var jobs sync.WaitGroup
			for range staggeredJobCount {
				jobs.Go(func() {
					id := r.driver.Recorder.GenerateJobID()
					job := r.driver.Generator.GenerateJob(&load.Workload{MinInputSize: 64, MaxInputSize: 64})
					if r.submitJob(ctx, endpoint, id, job, clientTimeout).Status == history.StatusCommitted {
						return
					}
					if sample := r.driver.AwaitCommit(ctx, r.driver.PickEndpoint(endpoint), id, job, history.CommitTimeout); sample.Worker == worker.GetDeviceID() {
						recoveredCount.Add(1)
					}
				})
				time.Sleep(latency / staggeredJobCount)
			}
			worker.Kill()
			r.log("killed the worker, %v", worker)
			jobs.Wait()
			return r.restartNodes(ctx, worker)
		})
	})
	r.report.addFigure("outcomes that a dead worker had produced but not reported", float64(recoveredCount.Load()))
	return err
}

func runLeaderDeath(ctx context.Context, r *run) error {
	random := rand.New(rand.NewPCG(r.Cluster.Seed, 1))
	return r.runUnderTraffic(ctx, func() error {
		return r.repeatForDuration(func() error {
			leader, err := r.killLeader(ctx)
			if err != nil {
				return err
			}
			if err := harness.Sleep(ctx, time.Duration(random.Int64N(int64(maxSuccessionDelay)))); err != nil {
				return err
			}
			successor, err := r.killLeader(ctx)
			if err != nil {
				return err
			}
			// Both stay down until the view has dropped them.
			if _, err := r.waitUntilReady(ctx); err != nil {
				return err
			}
			return r.restartNodes(ctx, leader, successor)
		})
	})
}

func (r *run) killLeader(ctx context.Context) (*harness.Node, error) {
	for deadline := r.now() + history.CommitTimeout; r.now() < deadline; {
		for node, status := range harness.CollectStatuses(ctx, r.cluster.ListRunningMembers()) {
			if status.Leader {
				node.Kill()
				r.log("killed the leader of epoch %d, %v", status.Epoch, node)
				return node, nil
			}
		}
		if err := harness.Sleep(ctx, leaderPollInterval); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("no node led the rounds within %v", history.CommitTimeout)
}
