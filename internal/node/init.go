package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/core"
	"cepheid.example/ceres/internal/protocol/model"
)

// Init creates a mesh whose first member is the device in path, and returns the invite.
// It writes the administrator key to the new file administratorKeyPath, or into path if that is empty.
func Init(path string, groupSize int, administratorKeyPath string) (invite string, err error) {
	groupSize = cmp.Or(groupSize, DefaultGroupSize)
	if groupSize < 1 || groupSize > model.MaxGroupSize {
		return "", fmt.Errorf("%w: group size is %d; expected 1 to %d", ErrInvalidConfig, groupSize, model.MaxGroupSize)
	}
	directory, err := datadir.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	for _, name := range []string{identity.AdministratorFileName, identity.DeviceFileName, datadir.PeersName, datadir.AttachedName} {
		if directory.HasEntry(name) {
			return "", fmt.Errorf("%w: %s exists", ErrMeshExists, directory.GetPath(name))
		}
	}
	storage, err := directory.OpenStore(store.Options{})
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, storage.Close()) }()
	defer recoverFailure(&err)
	if datadir.HasJoined(directory, storage) {
		return "", fmt.Errorf("%w: %s is not empty", ErrMeshExists, directory.GetPath(datadir.StoreName))
	}

	administrator := identity.NewAdministrator()
	firstInvite := administrator.IssueInvite(identity.FirstGeneration)
	device := identity.NewDevice(firstInvite)
	if err := saveAdministratorKey(directory, administrator, administratorKeyPath); err != nil {
		return "", err
	}
	if err := device.Save(directory.GetPath(identity.DeviceFileName)); err != nil {
		return "", err
	}
	// The founder has no address yet. Its first start admits a new incarnation with one.
	founder := model.Peer{Device: device.ID, Key: device.Key, Incarnation: identity.NewIncarnation()}
	core.CreateMesh(storage, model.Member{Peer: founder, MaxFeatureLevel: GetMaxFeatureLevel()}, groupSize, identity.NewRenewalSecret())
	if err := datadir.SaveDeviceRecord(directory, storage, device); err != nil {
		return "", err
	}
	return firstInvite.Encode(), nil
}

// saveAdministratorKey overwrites no file. With an empty path it uses directory, unless every user could read the key there.
func saveAdministratorKey(directory *datadir.Directory, administrator *identity.Administrator, path string) error {
	if path != "" {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: the administrator key needs a new file, and %s: %w", ErrInvalidConfig, path, cmp.Or(err, fs.ErrExist))
		}
		return administrator.Save(path)
	}
	path = directory.GetPath(identity.AdministratorFileName)
	if err := administrator.Save(path); err != nil || !isWorldReadable(path) {
		return err
	}
	return errors.Join(fmt.Errorf("%w: every user could read %s, which can never be replaced; mount its file system with umask=077, or pass --admin-key",
		ErrInvalidConfig, path), os.Remove(path))
}

// isWorldReadable reports whether the modes of the absolute path and its ancestors let any user read it.
// FAT and exFAT take all modes from the mount options. Windows has none.
func isWorldReadable(path string) bool {
	for permission := fs.FileMode(0o004); runtime.GOOS != "windows"; permission, path = 0o001, filepath.Dir(path) {
		info, err := os.Stat(path)
		if err != nil || info.Mode()&permission == 0 {
			break
		}
		if filepath.Dir(path) == path {
			return true
		}
	}
	return false
}
