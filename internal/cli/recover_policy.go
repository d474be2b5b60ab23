package cli

import (
	"context"
	"fmt"

	"cepheid.example/ceres/client"
)

// loadOptionalAdministrator returns nil if no key was named and the data directory has none.
func (c *recoverCommand) loadOptionalAdministrator() (*client.Administrator, error) {
	administrator, err := client.LoadAdministrator(c.getKeyPath())
	if err != nil && c.AdminKey != "" {
		return nil, newUsageError("cannot read --admin-key: %v", err)
	}
	return administrator, nil
}

// commandRepetition repeats the administrator's commands that a restore has undone.
type commandRepetition struct {
	console       *Console
	session       *session
	administrator *client.Administrator // nil without the key
	lost          client.LostCommands   // until they are repeated
}

// findCommands sets lost, and explains it on stderr.
func (r *commandRepetition) findCommands(ctx context.Context) (err error) {
	if r.administrator == nil {
		return nil
	}
	r.lost, err = findLostCommands(ctx, r.session, r.administrator)
	warnOfRecordFailure(r.console, r.administrator)
	if !r.lost.IsEmpty() {
		r.console.printNotice("\n%s This command repeats that.", describeLostCommands(r.lost))
	}
	if r.lost.InviteGeneration != 0 {
		r.console.printNotice("A device that does not answer now may then need the latest invite, which `ceres invite` prints.")
	}
	return err
}

func (r *commandRepetition) repeatCommands(ctx context.Context) error {
	if r.lost.IsEmpty() {
		return nil
	}
	if _, err := callMesh(ctx, r.session, planAttemptTimeout, func(ctx context.Context, nodeClient *client.Client) (struct{}, error) {
		// The step or an earlier attempt may have applied some.
		lost, err := nodeClient.FindLostCommands(ctx, r.administrator)
		if err == nil {
			err = nodeClient.RepeatLostCommands(ctx, r.administrator, lost)
		}
		return struct{}{}, err
	}); err != nil {
		return fmt.Errorf("the administrator's commands were not repeated, so devices that were shut out can join; run this command again: %w", err)
	}
	r.lost = client.LostCommands{}
	r.console.printNotice("Repeated. Check `ceres peers` for devices that have joined meanwhile.")
	return nil
}
