package cli

import (
	"context"
	"time"

	"cepheid.example/ceres/client"
)

type roleCommand struct {
	Role client.Role `arg:"" enum:"member,attached" help:"member or attached."`
	clientFlags
	Timeout time.Duration `default:"30s" help:"As for leave."`
}

func (*roleCommand) Help() string {
	return `The running node first leaves as with "ceres leave", so a member hands its jobs over and lowers the field size by one. If that takes longer than --timeout, repeat this command. The node then returns in the other role, under a new device ID. A former member's store stays in the data directory as former-member-TIME, which you may delete. Remove any --role from the command that starts the node.

Example:

	ceres role attached`
}

func (c *roleCommand) Run(ctx context.Context, console *Console) error {
	notice := "This device is a member."
	if c.Role == client.RoleAttached {
		notice = "This device is attached. If it will queue sheets, run `ceres sites register`."
	}
	departure := leaveCommand{c.clientFlags, c.Timeout}
	return departure.runDeparture(ctx, console, func(nodeClient *client.Client, ctx context.Context) (*client.Status, error) {
		return nodeClient.ChangeRole(ctx, c.Role)
	}, notice+" Start its node without --role from now on.")
}
