package chaos

import (
	"context"
	"errors"
	"slices"

	"cepheid.example/ceres/internal/verify/harness"
)

// retirementShare of the mesh is replaced in one step. It must stay well below the
// share at which a whole group is likely to be lost: 0.1^7 per shard.
const retirementShare = 0.1

func runFaultFree(ctx context.Context, r *run) error {
	return r.runUnderTraffic(ctx, func() error { return harness.Sleep(ctx, r.Duration) })
}

type churnScenario struct{ returnShare float64 }

func (s churnScenario) execute(ctx context.Context, r *run) error {
	originals := map[*harness.Node]*harness.Endpoint{}
	for _, node := range r.cluster.ListRunningNodes() {
		originals[node] = node.GetEndpoint()
	}
	return r.runUnderTraffic(ctx, func() error {
		stopChurn := r.startChurn(ctx, harness.Churn{RatePerMinute: harness.FieldChurnRate, ReturnShare: s.returnShare})
		if err := errors.Join(harness.Sleep(ctx, r.Duration), stopChurn()); err != nil {
			return err
		}
		survivors := slices.DeleteFunc(r.cluster.ListRunningNodes(), func(node *harness.Node) bool { return originals[node] != node.GetEndpoint() })
		r.log("replacing the %d remaining original processes with new devices", len(survivors))
		for batch := range slices.Chunk(survivors, max(int(retirementShare*float64(r.Cluster.NodeCount)), 1)) {
			if err := r.cluster.WaitUntilReplicated(ctx); err != nil {
				return err
			}
			if err := r.replaceNodes(ctx, batch); err != nil {
				return err
			}
		}
		return nil
	})
}

// replaceNodes kills victims, erases their disks, and starts as many new devices.
func (r *run) replaceNodes(ctx context.Context, victims []*harness.Node) error {
	harness.KillNodes(victims)
	for _, victim := range victims {
		if err := victim.EraseDisk(); err != nil {
			return err
		}
	}
	replacements, err := r.cluster.CreateReplacements(victims)
	if err != nil {
		return err
	}
	return r.cluster.StartNodes(ctx, replacements)
}
