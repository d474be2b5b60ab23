package cli

import (
	"context"
	"time"

	"rsc.io/qr"

	"cepheid.example/ceres/client"
)

type webCommand struct {
	Lifetime time.Duration `default:"12h" help:"How long the link is valid."`
	clientFlags
}

func (*webCommand) Help() string {
	return `Whoever opens the link can submit and read jobs through this node until it expires. The certificate is self-signed, so a browser warns on the first visit.

Example, for a phone that has only a browser:

	ceres node --web :7421 &
	ceres web`
}

func (c *webCommand) Run(ctx context.Context, console *Console) error {
	signIn, err := callNode(ctx, &c.clientFlags, func(nodeClient *client.Client, ctx context.Context) (*client.SignIn, error) {
		return nodeClient.CreateSignIn(ctx, c.Lifetime)
	})
	switch {
	case err != nil:
		return err
	case c.JSON:
	case signIn.Loopback:
		console.printNotice("This link works only on the node's own device. For phones, start the node with --web :7421.")
	default:
		code, err := qr.Encode(signIn.URL, qr.L)
		if err != nil {
			return err
		}
		console.printNotice("%sScan the code on the same network. It is valid for %v.", renderQRCode(code), c.Lifetime)
		if signIn.CertificateSHA256 == "" {
			console.printNotice("This link is plain HTTP, so the network can read its token and jobs. Start the node with --web in place of --api.")
		}
	}
	if signIn.CertificateSHA256 != "" && !c.JSON {
		console.printNotice("The browser warns of a self-signed certificate. Go on if its SHA-256 fingerprint is %s.", escapeLine(signIn.CertificateSHA256))
	}
	return printSecret(console, signIn.URL, signIn, c.JSON)
}
