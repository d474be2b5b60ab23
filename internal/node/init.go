package node

import (
	"cmp"
	"errors"
	"fmt"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/core"
	"cepheid.example/ceres/internal/protocol/model"
)

// Init creates a mesh whose first member is the device in path, and returns the invite.
func Init(path string, groupSize int) (invite string, err error) {
	groupSize = cmp.Or(groupSize, DefaultGroupSize)
	if groupSize < 1 || groupSize > model.MaxGroupSize {
		return "", fmt.Errorf("%w: group size is %d; expected 1 to %d", ErrInvalidConfig, groupSize, model.MaxGroupSize)
	}
	directory, err := openDataDirectory(path)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, directory.lock.Close()) }()
	for _, name := range []string{identity.AdministratorFileName, identity.DeviceFileName, peersName} {
		if directory.hasEntry(name) {
			return "", fmt.Errorf("%w: %s exists", ErrMeshExists, directory.getPath(name))
		}
	}
	storage, err := directory.openStore(store.Options{})
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, storage.Close()) }()
	defer recoverFailure(&err)
	if hasJoined(directory, storage) {
		return "", fmt.Errorf("%w: %s is not empty", ErrMeshExists, directory.getPath(storeName))
	}

	administrator := identity.NewAdministrator()
	firstInvite := administrator.IssueInvite(identity.FirstGeneration)
	device := identity.NewDevice(firstInvite)
	if err := errors.Join(
		administrator.Save(directory.getPath(identity.AdministratorFileName)),
		device.Save(directory.getPath(identity.DeviceFileName)),
	); err != nil {
		return "", err
	}
	// The founder has no address yet. Its first start admits a new incarnation with one.
	founder := model.Peer{Device: device.ID, Key: device.Key, Incarnation: identity.NewIncarnation()}
	core.CreateMesh(storage, model.Member{Peer: founder}, groupSize)
	if err := saveDeviceRecord(directory, storage, device); err != nil {
		return "", err
	}
	return firstInvite.Encode(), nil
}
