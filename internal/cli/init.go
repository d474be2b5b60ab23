package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

type initCommand struct {
	dataDirectoryFlag
	GroupSize int    `env:"CERES_GROUP_SIZE" default:"${default_group_size}" help:"The number of devices that store each job. It cannot be changed later."`
	AdminKey  string `env:"CERES_ADMIN_KEY" type:"path" placeholder:"FILE" help:"A new file for the administrator key, best on a removable drive. The default is admin-key in the data directory."`
	jsonFlag
}

func (*initCommand) Help() string {
	return `Run this on one device only: meshes that were created separately never merge. Every other device joins with the invite.

Example:

	ceres init --admin-key /media/usb/admin-key > invite.txt
	ceres node`
}

func (c *initCommand) Validate() error {
	if c.GroupSize < 1 || c.GroupSize > model.MaxGroupSize {
		return fmt.Errorf("--group-size is %d; expected 1 to %d", c.GroupSize, model.MaxGroupSize)
	}
	return nil
}

func (c *initCommand) Run(_ context.Context, console *Console) error {
	invite, err := node.Init(c.DataDirectory, c.GroupSize, c.AdminKey)
	switch {
	case errors.Is(err, node.ErrMeshExists):
		return newUsageError("%v; start it with `ceres node`, or choose another --data-dir", err)
	case errors.Is(err, node.ErrInvalidConfig):
		return newUsageError("%v", err)
	case err != nil:
		return err
	}
	console.printNotice("Created a new mesh in %s. Start this device with `ceres node`.\n"+
		"The invite is a secret: other devices join with `ceres node --invite-file FILE`.\n"+
		"Separate meshes never merge. To join an existing one, use its invite with an empty data directory.", escapeLine(c.DataDirectory))
	if c.AdminKey == "" {
		console.printNotice("\nMove the administrator key off this device now, best to a USB stick that stays at headquarters:\n  %s\n"+
			"It can never be replaced. Whoever takes this device with it controls the mesh for good, and without it\n"+
			"nobody can shut out a stolen device. No node needs it; pass it with --admin-key when a command asks.",
			escapeLine(filepath.Join(c.DataDirectory, client.AdministratorKeyFileName)))
	} else {
		console.printNotice("\nKeep %s away from devices that go into the field. It can never be replaced, and no node needs it.", escapeLine(c.AdminKey))
	}
	return printSecret(console, invite, map[string]string{"invite": invite}, c.JSON)
}
