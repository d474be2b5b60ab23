package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"cepheid.example/ceres/internal/node/identity"
)

func TestAdministratorKeyOutsideTheDataDirectory(t *testing.T) {
	t.Parallel()
	first, second, keyPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "key")
	invite, err := Init(first, 0, keyPath)
	requireNoError(t, err)
	if _, err := os.Stat(filepath.Join(first, identity.AdministratorFileName)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat of the key in the data directory returned %v; expected fs.ErrNotExist", err)
	}
	if _, err := Init(second, 0, keyPath); !errors.Is(err, fs.ErrExist) {
		t.Errorf("Init with the key file of another mesh returned %v; expected fs.ErrExist", err)
	}
	administrator, err := identity.LoadAdministrator(keyPath)
	requireNoError(t, err)
	if administrator.IssueInvite(identity.FirstGeneration).Encode() != invite {
		t.Error("the key file does not derive the invite of the first mesh")
	}
	_, err = Init(second, 0, "")
	requireNoError(t, err)
}

func TestIsWorldReadable(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "key")
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	requireNoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	if info, err := os.Stat(os.TempDir()); runtime.GOOS != "linux" || os.TempDir() != "/tmp" || err != nil || info.Mode()&0o001 == 0 {
		t.Skip("the temporary directory may be private")
	}
	for modes, expected := range map[[2]fs.FileMode]bool{{0o711, 0o644}: true, {0o750, 0o644}: false, {0o755, 0o600}: false} {
		requireNoError(t, errors.Join(os.Chmod(directory, modes[0]), os.Chmod(path, modes[1])))
		if actual := isWorldReadable(path); actual != expected {
			t.Errorf("isWorldReadable with the directory's and file's modes %v is %t; expected %t", modes, actual, expected)
		}
	}
}
