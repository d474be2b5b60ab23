package cli

import (
	"context"

	"rsc.io/qr"

	"cepheid.example/ceres/client"
)

type inviteCommand struct {
	Role            client.Role `default:"member" enum:"member,attached" help:"With attached, the invite admits only attached devices, with a guest's rights."`
	Replace         bool        `help:"End the current invites of both roles and print a new one. Members that answer stay admitted, and attached devices keep a guest's rights; a member that is off now needs the new invite."`
	LockOutAttached bool        `help:"With --replace, every attached device needs a new invite too."`
	QR              bool        `name:"qr" help:"Draw the QR code even if stdout is not a terminal."`
	administratorFlags
}

func (*inviteCommand) Help() string {
	return `The invite goes to stdout and its QR code to stderr. The administrator key stays on this device.

Examples:

	ceres invite
	ceres invite --role attached > phones.txt
	ceres invite --replace --admin-key /media/usb/admin-key > invite.txt`
}

func (c *inviteCommand) Run(ctx context.Context, console *Console) error {
	if c.LockOutAttached && !c.Replace {
		return newUsageError("--lock-out-attached needs --replace")
	}
	session, administrator, err := c.openAdministration(ctx)
	if err != nil {
		return err
	}
	// No retry: a replacement that timed out may have taken effect.
	invite, err := callMesh(ctx, session, 0, func(ctx context.Context, nodeClient *client.Client) (*client.Invite, error) {
		if c.LockOutAttached {
			return nodeClient.ReplaceInviteAndRenewals(ctx, administrator)
		} else if c.Replace {
			return nodeClient.ReplaceInvite(ctx, administrator)
		}
		return nodeClient.GetInvite(ctx, administrator)
	})
	switch {
	case err != nil:
		return err
	case c.LockOutAttached:
		console.printNotice("Replaced: earlier invites admit no device. One that is attached, off or out of range now needs a new invite to return.")
	case c.Replace:
		console.printNotice("Replaced: earlier invites admit no new device. A member that is off or out of range needs the members' invite to return. " +
			"Attached devices stay, with a guest's rights.")
	case !session.status.HasMajority:
		console.printNotice("This device has no majority, so it cannot tell whether the invite has been replaced.")
	}
	warnOfLostCommands(ctx, console, session, administrator)
	rights := "join, and read every job"
	if c.Role == client.RoleAttached {
		invite, rights = administrator.IssueAttachedInvite(invite), "attach a device, send sheets and jobs, and read the sums"
	}
	if !c.JSON && (c.QR || isTerminal(console.Stdout)) {
		code, err := qr.Encode(invite.Text, qr.L)
		if err != nil {
			return err
		}
		console.printNotice("%sThe invite is a secret: whoever has it can %s.", renderQRCode(code), rights)
	}
	return printSecret(console, invite.Text, invite, c.JSON)
}
