package cli

import (
	"cmp"
	"context"
	"path/filepath"
	"strings"

	"cepheid.example/ceres/client"
)

// administratorFlags are the flags of commands that use the administrator key.
type administratorFlags struct {
	AdminKey string `env:"CERES_ADMIN_KEY" type:"path" placeholder:"FILE" help:"The administrator key. The default is admin-key in the data directory."`
	clientFlags
}

func (f *administratorFlags) getKeyPath() string {
	return cmp.Or(f.AdminKey, filepath.Join(f.DataDirectory, client.AdministratorKeyFileName))
}

func (f *administratorFlags) openAdministration(ctx context.Context) (*session, *client.Administrator, error) {
	administrator, err := client.LoadAdministrator(f.getKeyPath())
	if err != nil {
		return nil, nil, newUsageError("this command needs the administrator key, which `ceres init` wrote; pass it with --admin-key: %v", err)
	}
	session, err := f.openSessionWithoutRetries(ctx)
	return session, administrator, err
}

func findLostCommands(ctx context.Context, session *session, administrator *client.Administrator) (client.LostCommands, error) {
	return callMesh(ctx, session, 0, func(ctx context.Context, nodeClient *client.Client) (client.LostCommands, error) {
		return nodeClient.FindLostCommands(ctx, administrator)
	})
}

func describeLostCommands(lost client.LostCommands) string {
	var parts []string
	if len(lost.RevokedKeys) > 0 {
		parts = append(parts, "the revocation of the devices whose IDs end in "+escapeLine(strings.Join(lost.RevokedKeys, ", ")))
	}
	if lost.InviteGeneration != 0 {
		parts = append(parts, "the latest replacement of the invite")
	}
	return "This mesh lacks what the administrator key has signed: " + strings.Join(parts, ", and ") + "."
}

// warnOfLostCommands follows a command that has succeeded, and therefore reports no failure of its own request.
func warnOfLostCommands(ctx context.Context, console *Console, session *session, administrator *client.Administrator) {
	if lost, err := findLostCommands(ctx, session, administrator); err == nil && !lost.IsEmpty() {
		console.printNotice("%s\nIf it was restored from backups, `ceres recover --admin-key FILE` repeats that.", describeLostCommands(lost))
	}
	warnOfRecordFailure(console, administrator)
}

func warnOfRecordFailure(console *Console, administrator *client.Administrator) {
	if err := administrator.GetRecordFailure(); err != nil {
		console.printNotice("The record beside the administrator key is not up to date, so a restore from backups may undo commands: %s\n"+
			"Make its directory writable, or delete the file if it is damaged, and then run `ceres invite`.", escapeLine(err.Error()))
	}
}
