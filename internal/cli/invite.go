package cli

import (
	"context"

	"rsc.io/qr"

	"cepheid.example/ceres/client"
)

type inviteCommand struct {
	Replace bool `help:"End the current invite and print a new one. Members that answer stay admitted; a device that is off now needs the new invite."`
	QR      bool `name:"qr" help:"Draw the QR code even if stdout is not a terminal."`
	administratorFlags
}

func (*inviteCommand) Help() string {
	return `The invite goes to stdout and its QR code to stderr. The administrator key stays on this device.

Examples:

	ceres invite
	ceres invite --replace --admin-key /media/usb/admin-key > invite.txt`
}

func (c *inviteCommand) Run(ctx context.Context, console *Console) error {
	session, administrator, err := c.openAdministration(ctx)
	if err != nil {
		return err
	}
	// No retry: a replacement that timed out may have taken effect.
	invite, err := callMesh(ctx, session, 0, func(ctx context.Context, nodeClient *client.Client) (*client.Invite, error) {
		if c.Replace {
			return nodeClient.ReplaceInvite(ctx, administrator)
		}
		return nodeClient.GetInvite(ctx, administrator)
	})
	switch {
	case err != nil:
		return err
	case c.Replace:
		console.printNotice("Replaced: earlier invites admit no device. One that is attached, off or out of range now needs this invite to return.")
	case !session.status.HasMajority:
		console.printNotice("This device has no majority, so it cannot tell whether the invite has been replaced.")
	}
	warnOfLostCommands(ctx, console, session, administrator)
	if !c.JSON && (c.QR || isTerminal(console.Stdout)) {
		code, err := qr.Encode(invite.Text, qr.L)
		if err != nil {
			return err
		}
		console.printNotice("%sThe invite is a secret: whoever has it can join, and read every job.", renderQRCode(code))
	}
	return printSecret(console, invite.Text, invite, c.JSON)
}
