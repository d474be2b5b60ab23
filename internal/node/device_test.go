package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/model"
)

func listPaths(t *testing.T, elements ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(elements...))
	requireNoError(t, err)
	return paths
}

// invertBytes inverts every 64th byte of the first half of the matching files.
func invertBytes(t *testing.T, elements ...string) {
	t.Helper()
	paths := listPaths(t, elements...)
	if len(paths) == 0 {
		t.Fatalf("no file matches %s", filepath.Join(elements...))
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		for offset := 0; offset < len(content)/2; offset += 64 {
			content[offset] ^= 0xff
		}
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestStartRefusals(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	for name, test := range map[string]struct {
		change   func(*Config)
		expected error
	}{
		"no invite":          {func(c *Config) { c.Invite = "" }, ErrInviteRequired},
		"truncated invite":   {func(c *Config) { c.Invite = c.Invite[:len(c.Invite)-4] }, identity.ErrInvalidInvite},
		"directory in use":   {func(c *Config) { c.DataDirectory = mesh.nodes[0].config.DataDirectory }, store.ErrLocked},
		"peer without port":  {func(c *Config) { c.Peers = []string{"127.0.0.1"} }, ErrInvalidConfig},
		"wildcard advertise": {func(c *Config) { c.AdvertiseAddress = "0.0.0.0:7420" }, ErrInvalidConfig},
		"link syntax":        {func(c *Config) { c.EmulateLink = "delay=soon" }, ErrInvalidConfig},
		"negative workers":   {func(c *Config) { c.Workers = -1 }, ErrInvalidConfig},
		"tiny budget":        {func(c *Config) { c.DiskBudget = 1000 }, ErrInvalidConfig},
	} {
		config := mesh.makeConfig("refused")
		test.change(&config)
		if _, err := Start(config); !errors.Is(err, test.expected) {
			t.Errorf("%s: Start = %v; expected %v", name, err, test.expected)
		}
	}
	if _, err := Init(mesh.stopNode(0).DataDirectory, 0, ""); !errors.Is(err, ErrMeshExists) {
		t.Errorf("second Init = %v; expected ErrMeshExists", err)
	}
}

func TestWrongInviteIsRefusedAndCanBeCorrected(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	config := mesh.makeConfig("joiner")
	var err error
	config.Invite, err = Init(t.TempDir(), 0, "")
	requireNoError(t, err)
	refused := mesh.startNode(config)
	select {
	case <-refused.Done():
	case <-time.After(testTimeout):
	}
	if err := refused.Close(); !errors.Is(err, ErrJoinRefused) {
		t.Fatalf("Close = %v; expected ErrJoinRefused", err)
	}
	mesh.nodes = append(mesh.nodes, mesh.startNode(mesh.makeConfig("joiner")))
	mesh.waitUntilReady()

	// Once the device has joined, the other mesh's invite is harmless.
	config.ListenAddress = mesh.stopNode(1).ListenAddress
	mesh.nodes[1] = mesh.startNode(config)
	mesh.waitUntilReady()
}

func TestCopiedDirectoryJoinsAsANewDevice(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 3)
	outcomes := commitJobs(t, mesh.nodes[0], "job", 5)
	original := mesh.stopNode(2)
	clone := original
	clone.DataDirectory, clone.ListenAddress = filepath.Join(mesh.root, "clone"), "127.0.0.1:0"
	requireNoError(t, os.CopyFS(clone.DataDirectory, os.DirFS(original.DataDirectory)))
	mesh.nodes[2] = mesh.startNode(original)
	if _, err := Start(clone); !errors.Is(err, ErrInviteRequired) || !strings.Contains(err.Error(), "--moved") {
		t.Fatalf("Start of the copy without an invite = %v; expected ErrInviteRequired, with --moved as the alternative", err)
	}
	clone.Invite = mesh.invite
	mesh.nodes = append(mesh.nodes, mesh.startNode(clone))
	mesh.waitUntilReady()
	mesh.checkOutcomes(outcomes)
	requireDistinctKeys(t, mesh.nodes[2], mesh.nodes[3])

	device, keyPath := mesh.nodes[3].GetStatus().Device, filepath.Join(clone.DataDirectory, identity.DeviceFileName)
	clone = mesh.stopNode(3)
	if stored, err := identity.LoadDevice(keyPath); err != nil || stored.ID.GetKeyFingerprint() != device.GetKeyFingerprint() {
		t.Errorf("the key file of the admitted clone lacks its new key; the error is %v", err)
	}
	// A crash may precede the replacement of that file.
	originalKey, err := os.ReadFile(filepath.Join(original.DataDirectory, identity.DeviceFileName))
	requireNoError(t, errors.Join(err, os.WriteFile(keyPath, originalKey, 0o600)))
	if restarted := mesh.startNode(clone).GetStatus().Device; restarted != device {
		t.Errorf("the admitted clone changed its ID from %s to %s", device, restarted)
	}
}

func requireDistinctKeys(t *testing.T, first, second *Node) {
	t.Helper()
	if device := first.GetStatus().Device; device.GetKeyFingerprint() == second.GetStatus().Device.GetKeyFingerprint() {
		t.Errorf("two copies have the key of %s; expected a new one for one of them", device)
	}
}

// A cloned SD card can have the same path and machine ID; IsMoved has the same effect here.
func TestRunningClonesBecomeSeparateDevices(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 3)
	outcomes := commitJobs(t, mesh.nodes[0], "job", 5)
	original := mesh.stopNode(2)
	clone := original
	clone.DataDirectory, clone.ListenAddress, clone.IsMoved = filepath.Join(mesh.root, "clone"), "127.0.0.1:0", true
	requireNoError(t, os.CopyFS(clone.DataDirectory, os.DirFS(original.DataDirectory)))
	mesh.nodes[2] = mesh.startNode(original)
	mesh.waitUntilReady()
	withoutInvite := mesh.startNode(clone)
	select {
	case <-withoutInvite.Done():
	case <-time.After(testTimeout):
	}
	if err := withoutInvite.Close(); !errors.Is(err, ErrInviteRequired) {
		t.Fatalf("Close of the clone without an invite = %v; expected ErrInviteRequired", err)
	}
	clone.Invite = mesh.invite
	mesh.nodes = append(mesh.nodes, mesh.startNode(clone))
	mesh.waitUntilReady()
	mesh.checkOutcomes(outcomes)
	requireDistinctKeys(t, mesh.nodes[2], mesh.nodes[3])
}

func TestMovedDirectoryKeepsItsIDOnRequest(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	outcomes, device := commitJobs(t, mesh.nodes[0], "job", 3), mesh.nodes[0].GetStatus().Device
	config := mesh.stopNode(0)
	requireNoError(t, os.CopyFS(config.DataDirectory+"-moved", os.DirFS(config.DataDirectory)))
	requireNoError(t, os.RemoveAll(config.DataDirectory))
	config.DataDirectory, config.Invite = config.DataDirectory+"-moved", mesh.invite

	mesh.nodes[0] = mesh.startNode(config)
	if status := mesh.nodes[0].GetStatus(); status.Device == device || status.IsMember || status.JoinError == "" {
		t.Errorf("status without IsMoved is %+v; expected a new device with a join error", status)
	}
	mesh.stopNode(0)
	for _, config.IsMoved = range []bool{true, false} {
		mesh.nodes[0] = mesh.startNode(config)
		if mesh.nodes[0].GetStatus().Device != device {
			t.Fatalf("the device changed its ID with IsMoved = %t", config.IsMoved)
		}
		mesh.waitUntilReady()
		mesh.checkOutcomes(outcomes)
		mesh.stopNode(0)
	}
}

func TestDamagedDirectoryRejoinsWithoutAnInvite(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damage       func(t *testing.T, directory string)
		isSameDevice bool
		isSetAside   bool
	}{
		"key file":   {damage: func(t *testing.T, path string) { invertBytes(t, path, identity.DeviceFileName) }, isSameDevice: true},
		"peers file": {damage: func(t *testing.T, path string) { invertBytes(t, path, datadir.PeersName) }, isSameDevice: true},
		"tables":     {damage: func(t *testing.T, path string) { invertBytes(t, path, datadir.StoreName, "*.sst") }, isSetAside: true},
		"manifest":   {damage: func(t *testing.T, path string) { invertBytes(t, path, datadir.StoreName, "MANIFEST-*") }, isSetAside: true},
		"no store": {damage: func(t *testing.T, path string) {
			requireNoError(t, os.RemoveAll(filepath.Join(path, datadir.StoreName)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := startMesh(t, 3)
			outcomes, device := commitJobs(t, mesh.nodes[0], "job", 10), mesh.nodes[0].GetStatus().Device
			config := mesh.stopNode(0)
			test.damage(t, config.DataDirectory)
			mesh.nodes[0] = mesh.startNode(config)
			mesh.waitUntilReady()
			mesh.checkOutcomes(outcomes)
			if isSameDevice := mesh.nodes[0].GetStatus().Device == device; isSameDevice != test.isSameDevice {
				t.Errorf("isSameDevice = %t", isSameDevice)
			}
			if copies := listPaths(t, config.DataDirectory, datadir.DamagedPrefix+"*", "store"); (len(copies) == 1) != test.isSetAside {
				t.Errorf("damaged copies: %v", copies)
			}
		})
	}
}

func TestCorruptValueRestartsARunningDevice(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 3)
	outcomes := commitJobs(t, mesh.nodes[0], "job", 10)
	victim := mesh.nodes[1]
	before, d := victim.GetStatus(), victim.driver.Load()
	_, err := call(t.Context(), d, func(done func(struct{})) {
		var keys [][]byte
		d.storage.Scan(nil, []byte{store.DriverPrefix}, func(key, _ []byte) bool {
			keys = append(keys, slices.Clone(key))
			return true
		})
		for _, key := range keys {
			d.storage.Set(key, []byte{0xff})
		}
		done(struct{}{})
	})
	requireNoError(t, err)
	waitUntil(t, func() string {
		for id, expected := range outcomes {
			answer, _ := victim.Get(t.Context(), id, 0) // fails during the restart
			if answer.State != model.StateUnavailable && (answer.State != model.StateCommitted || answer.Outcome.ExecutionID != expected.ExecutionID) {
				t.Fatalf("the damaged device reads job %s as %+v", id, answer)
			}
		}
		if victim.GetStatus().Device == before.Device {
			return "the damaged device keeps its ID"
		}
		return ""
	})
	mesh.waitUntilReady()
	mesh.checkOutcomes(outcomes)
	if address := victim.GetStatus().Address; address != before.Address {
		t.Errorf("address changed from %s to %s", before.Address, address)
	}
}

func TestKeyFileDamagedWhileRunningIsRestored(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	device := mesh.nodes[0].GetStatus().Device
	invertBytes(t, mesh.nodes[0].config.DataDirectory, identity.DeviceFileName)
	mesh.nodes[0] = mesh.startNode(mesh.stopNode(0))
	mesh.waitUntilReady()
	if restarted := mesh.nodes[0].GetStatus().Device; restarted != device {
		t.Errorf("the device changed its ID from %s to %s", device, restarted)
	}
}

func TestMovedDirectoryKeepsItsRetainedInstanceAfterAStartAsACopy(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	retainedID, config := model.DeriveDeviceID(mesh.nodes[0].driver.Load().device.Key, 4711), mesh.stopNode(0)
	requireNoError(t, os.WriteFile(filepath.Join(config.DataDirectory, retainedName), []byte("4711"), 0o600))
	requireNoError(t, os.CopyFS(config.DataDirectory+"-moved", os.DirFS(config.DataDirectory)))
	config.DataDirectory, config.Invite = config.DataDirectory+"-moved", mesh.invite
	for _, config.IsMoved = range []bool{false, false, true} {
		mesh.nodes[0] = mesh.startNode(config)
		device := mesh.nodes[0].driver.Load().device
		mesh.stopNode(0)
		if isRetained := model.DeriveDeviceID(device.Key, device.RetainedInstance) == retainedID; isRetained != config.IsMoved {
			t.Errorf("with IsMoved = %t, the device claims the retained ID: %t", config.IsMoved, isRetained)
		}
	}
}
