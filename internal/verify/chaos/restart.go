package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	// diskFaultShare of the nodes suffers each kind of disk fault at once.
	diskFaultShare = 0.1
	// maxStartAttemptCount is how often a service manager would restart a damaged node.
	maxStartAttemptCount = 4
	// inFlightJobCount compute jobs are saved just before all nodes die.
	inFlightJobCount = 8
	// damagedReadCount earlier jobs are read through each node with flipped bits.
	damagedReadCount = 500
)

// diskFault restarts victims, which were killed after a backup of their disks had aged.
type diskFault struct {
	name    string
	restart func(ctx context.Context, r *run, victims []*harness.Node) error
}

var diskFaults = []diskFault{
	{"the same disk", func(ctx context.Context, r *run, victims []*harness.Node) error {
		return r.cluster.StartNodes(ctx, victims)
	}},
	{"an old disk", func(ctx context.Context, r *run, victims []*harness.Node) error {
		return r.prepareAndStart(ctx, victims, func(node *harness.Node) error { return node.RestoreDisk(node) })
	}},
	{"an empty disk", func(ctx context.Context, r *run, victims []*harness.Node) error {
		return r.prepareAndStart(ctx, victims, (*harness.Node).EraseDisk)
	}},
	{"a clone of each disk running beside it", restartWithClones},
	{"one bit flipped in one file", func(ctx context.Context, r *run, victims []*harness.Node) error {
		return r.restartDamaged(ctx, victims, 1)
	}},
	{"one bit flipped in every file", func(ctx context.Context, r *run, victims []*harness.Node) error {
		return r.restartDamaged(ctx, victims, math.MaxInt)
	}},
}

func runDiskFaults(ctx context.Context, r *run) error {
	return r.runUnderTraffic(ctx, func() error {
		for _, fault := range diskFaults {
			if err := r.injectDiskFault(ctx, fault); err != nil {
				return fmt.Errorf("restart with %s: %w", fault.name, err)
			}
		}
		return nil
	})
}

func (r *run) injectDiskFault(ctx context.Context, fault diskFault) error {
	victims := r.cluster.PickShare(diskFaultShare)
	harness.KillNodes(victims)
	if err := r.prepareAndStart(ctx, victims, (*harness.Node).BackUpDisk); err != nil {
		return err
	}
	if err := errors.Join(r.cluster.WaitUntilReady(ctx), harness.Sleep(ctx, r.Duration)); err != nil {
		return err
	}
	r.log("restarting %d nodes with %s", len(victims), fault.name)
	harness.KillNodes(victims)
	start := r.now()
	if err := fault.restart(ctx, r, victims); err != nil {
		return err
	}
	if err := r.cluster.WaitUntilReplicated(ctx); err != nil {
		return err
	}
	r.report.addFigure("time to ready with "+fault.name+", s", (r.now() - start).Seconds())
	return nil
}

func (r *run) prepareAndStart(ctx context.Context, nodes []*harness.Node, prepare func(*harness.Node) error) error {
	for _, node := range nodes {
		if err := prepare(node); err != nil {
			return err
		}
	}
	return r.cluster.StartNodes(ctx, nodes)
}

// restartWithClones leaves the clones running. The view can reach the number of
// running nodes only if each becomes a device of its own.
func restartWithClones(ctx context.Context, r *run, originals []*harness.Node) error {
	clones, err := r.cluster.CreateReplacements(originals)
	if err != nil {
		return err
	}
	for index, clone := range clones {
		if err := clone.RestoreDisk(originals[index]); err != nil {
			return err
		}
	}
	return r.cluster.StartNodes(ctx, append(clones, originals...))
}

// restartDamaged flips bits, and reads earlier jobs through the victims. A victim may
// exit when it finds the damage, but must then come up without an operator.
func (r *run) restartDamaged(ctx context.Context, victims []*harness.Node, fileCount int) error {
	var ids []string
	for _, operation := range r.driver.Recorder.ListOperations() {
		if operation.Status == history.StatusCommitted && len(ids) < damagedReadCount {
			ids = append(ids, operation.JobID)
		}
	}
	var restarts errgroup.Group
	for _, victim := range victims {
		restarts.Go(func() error {
			paths, err := r.cluster.FlipBits(victim, fileCount)
			if err != nil {
				return err
			}
			victim.AllowExit(true)
			defer victim.AllowExit(false)
			for range maxStartAttemptCount {
				err = r.cluster.StartNode(ctx, victim)
				if err == nil {
					err = r.readThroughNode(ctx, victim, ids)
				}
				if err == nil || victim.IsRunning() || ctx.Err() != nil {
					break
				}
				r.log("%v exited on its damaged disk", victim)
			}
			if err != nil {
				return fmt.Errorf("after flipping bits in %q: %w", paths, err)
			}
			return nil
		})
	}
	return restarts.Wait()
}

// readThroughNode reads ids through node as soon as it listens, and again once it is ready.
func (r *run) readThroughNode(ctx context.Context, node *harness.Node, ids []string) error {
	const readerCount = 32
	endpoint := node.GetEndpoint()
	readAll := func() {
		var readers errgroup.Group
		readers.SetLimit(readerCount)
		for _, id := range ids {
			readers.Go(func() error {
				if endpoint != nil {
					r.readJob(ctx, endpoint, id, 0)
				}
				return nil
			})
		}
		_ = readers.Wait() // The history has the answers.
	}
	readAll()
	if err := node.WaitUntilReady(ctx); err != nil {
		return err
	}
	readAll()
	return node.WaitUntilReady(ctx)
}

func runRollingShutdown(ctx context.Context, r *run) error {
	return r.runUnderTraffic(ctx, func() error {
		nodes := r.cluster.PickNodes(r.Cluster.NodeCount)
		outageStart := r.now()
		r.log("stopping all nodes, alternately with SIGTERM and SIGKILL")
		err := r.spreadOverDuration(ctx, nodes, func(index int, node *harness.Node) error {
			if index%2 == 0 {
				return node.Shutdown()
			}
			node.Kill()
			return nil
		})
		if err != nil {
			return err
		}
		r.log("starting them in another order")
		err = r.spreadOverDuration(ctx, r.cluster.ShuffleNodes(nodes), func(_ int, node *harness.Node) error { return r.cluster.StartNode(ctx, node) })
		r.recordOutage(outageStart)
		if err != nil {
			return err
		}
		return r.measureReformation(ctx)
	})
}

// spreadOverDuration starts action for one node after another, at even intervals.
func (r *run) spreadOverDuration(ctx context.Context, nodes []*harness.Node, action func(index int, node *harness.Node) error) error {
	var actions errgroup.Group
	for index, node := range nodes {
		actions.Go(func() error {
			if err := harness.Sleep(ctx, r.Duration*time.Duration(index)/time.Duration(len(nodes))); err != nil {
				return err
			}
			return action(index, node)
		})
	}
	return actions.Wait()
}

func runKillAll(ctx context.Context, r *run) error {
	return r.runUnderTraffic(ctx, func() error {
		var submissions errgroup.Group
		for range inFlightJobCount {
			submissions.Go(func() error {
				_, endpoint, err := r.pickNode()
				if err == nil {
					r.submitJob(ctx, endpoint, r.driver.Recorder.GenerateJobID(), r.driver.Generator.GenerateComputeJob(orphanJobTime), 0)
				}
				return err
			})
		}
		if err := submissions.Wait(); err != nil {
			return err
		}
		nodes, outageStart := r.cluster.ListRunningNodes(), r.now()
		harness.KillNodes(nodes)
		r.log("killed all %d nodes", len(nodes))
		err := errors.Join(harness.Sleep(ctx, r.Duration), r.cluster.StartNodes(ctx, r.cluster.ShuffleNodes(nodes)))
		r.recordOutage(outageStart)
		if err != nil {
			return err
		}
		return r.measureReformation(ctx)
	})
}

// measureReformation requires a mesh whose devices have all returned to be ready within the deadline of P4.
func (r *run) measureReformation(ctx context.Context) error {
	r.log("all nodes have started")
	readyTime, err := r.waitUntilReady(ctx)
	if err != nil {
		return err
	}
	r.report.addFigure("time from the last start until all are ready, s", readyTime.Seconds())
	if readyTime > history.CommitTimeout {
		return fmt.Errorf("the mesh took %v to re-form; expected at most %v", readyTime, history.CommitTimeout)
	}
	return nil
}
