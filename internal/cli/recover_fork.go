package cli

import (
	"context"

	"cepheid.example/ceres/client"
)

const abandonForkText = `Devices of another history of this mesh are in range, and have not joined. This side stops waiting for them,
and for any other history that it has met. Their jobs read as not found until they join, and submitting one
of their IDs again gives it a second outcome, which is the one that counts. They keep their data, save nothing
while they are in range, and still join once they can.`

// abandonFork returns the plan once the wait has ended.
func (c *recoverCommand) abandonFork(ctx context.Context, console *Console, session *session, plan *client.RecoveryPlan) (*client.RecoveryPlan, error) {
	if !plan.ForkStalled {
		return nil, newUsageError("this side is not stalled by the other side of a fork; see `ceres status`. Nothing was changed")
	}
	console.printNotice("\n" + abandonForkText)
	if c.DryRun {
		return plan, nil
	}
	if !c.Yes && !confirmWord(ctx, console, "abandon") {
		return nil, errNotConfirmed
	}
	if _, err := callMesh(ctx, session, 0, func(ctx context.Context, nodeClient *client.Client) (*client.Policy, error) {
		return nodeClient.Recover(ctx, client.Recovery{AbandonFork: true})
	}); err != nil {
		return nil, err
	}
	console.printNotice("Applied. Checking every shard.")
	return awaitSettledPlan(ctx, false, func() (*client.RecoveryPlan, error) { return session.planRecovery(ctx, console) })
}
