package cli

import (
	"context"

	"cepheid.example/ceres/client"
)

type raiseLevelCommand struct{ administratorFlags }

func (*raiseLevelCommand) Help() string {
	return `A release supports two feature levels, and works at the lower one until this command. Run it once every device has the new release; "ceres peers" shows each member's highest level. It refuses while a listed member lacks the level. Jobs go on meanwhile. The level never falls, so afterwards a device with the earlier release is refused until it is upgraded. It keeps its data.

Example:

	ceres raise-level --admin-key /media/usb/admin-key`
}

func (c *raiseLevelCommand) Run(ctx context.Context, console *Console) error {
	session, administrator, err := c.openAdministration(ctx)
	if err != nil {
		return err
	}
	policy, err := callMesh(ctx, session, 0, func(ctx context.Context, nodeClient *client.Client) (*client.Policy, error) {
		return nodeClient.RaiseFeatureLevel(ctx, administrator, session.status.MaxFeatureLevel)
	})
	if err != nil {
		return err
	}
	console.printNotice("The mesh uses feature level %d, the highest of this node's release.", policy.FeatureLevel)
	if c.JSON {
		return console.PrintJSON(policy)
	}
	return nil
}
