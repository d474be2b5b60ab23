package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"runtime"

	"cepheid.example/ceres/internal/atomicfile"
	"cepheid.example/ceres/internal/identity"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/store"
)

var deviceRecordKey = []byte{store.DriverPrefix, 'd'}

// deviceRecord ties a device ID to one store at one location. Because it lives
// in the store, a lost store always means a new device ID.
type deviceRecord struct {
	Instance uint64
	Location string
	// KeyFile is a copy of the device key file, to restore a damaged one.
	KeyFile []byte
}

// loadDeviceRecord returns nil for a new store.
func loadDeviceRecord(storage *store.Store) (*deviceRecord, error) {
	value := storage.Get(deviceRecordKey)
	if value == nil {
		return nil, nil
	}
	record := &deviceRecord{}
	if err := json.Unmarshal(value, record); err != nil {
		return nil, fmt.Errorf("%w: device record: %w", store.ErrDamaged, err)
	}
	return record, nil
}

func (r *deviceRecord) save(storage *store.Store) {
	value, _ := json.Marshal(r) // cannot fail for these field types
	storage.Set(deviceRecordKey, value)
}

func makeDeviceRecord(directory *dataDirectory, device *identity.Device) (*deviceRecord, error) {
	keyFile, err := os.ReadFile(directory.getPath(identity.DeviceFileName))
	return &deviceRecord{Instance: device.Instance, Location: computeLocation(directory.path), KeyFile: keyFile}, err
}

// computeLocation identifies a path on this machine. It uses only values that
// survive a reboot and a change of network: a false change makes a new device,
// whereas a missed one is caught when the two devices meet.
func computeLocation(path string) string {
	hasher := sha256.New()
	// Cloned SD cards share the machine ID, but not the board's serial number.
	for _, source := range []string{"/etc/machine-id", "/sys/firmware/devicetree/base/serial-number"} {
		value, _ := os.ReadFile(source) // absent on many systems
		hasher.Write(value)
	}
	if runtime.GOOS == "windows" {
		hostName, _ := os.Hostname()
		hasher.Write([]byte(hostName))
	}
	return fmt.Sprintf("%x:%s", hasher.Sum(nil)[:8], path)
}

// hasJoined reports whether the directory has ever held a view.
func hasJoined(directory *dataDirectory, storage *store.Store) bool {
	hasProtocolState := false
	storage.Scan(nil, []byte{store.DriverPrefix}, func(_, _ []byte) bool {
		hasProtocolState = true
		return false
	})
	return hasProtocolState || directory.hasEntry(peersName)
}

// deviceLoader decides which device a data directory is.
type deviceLoader struct {
	directory *dataDirectory
	storage   *store.Store
	config    *Config
	logger    *slog.Logger
}

// loadDevice returns the device's identity. For a directory that has changed
// location it also returns the record to save once the mesh has admitted the
// new device. Until then a restart with Config.IsMoved still gets the old ID.
func (l deviceLoader) loadDevice(isCloned bool) (device *identity.Device, unsaved *deviceRecord, err error) {
	previous, err := loadDeviceRecord(l.storage)
	if err != nil {
		return nil, nil, err
	}
	if device, err = l.loadKey(previous); err != nil {
		return nil, nil, err
	}
	isRelocated := previous != nil && previous.Location != computeLocation(l.directory.path) && !l.config.IsMoved
	device = device.WithNewInstance()
	if previous != nil && !isRelocated && !isCloned {
		device.Instance, device.ID = previous.Instance, model.DeriveDeviceID(device.Key, previous.Instance)
	}
	record, err := makeDeviceRecord(l.directory, device)
	if err != nil {
		return nil, nil, err
	}
	if isRelocated {
		l.logger.Warn("the data directory was copied from another machine or path, so it joins as a new device; "+
			"if the original will never run again, restart with --moved to keep its ID",
			"previous_device", model.DeriveDeviceID(device.Key, previous.Instance))
		return device, record, nil
	}
	if previous == nil || previous.Instance != record.Instance || previous.Location != record.Location || !bytes.Equal(previous.KeyFile, record.KeyFile) {
		record.save(l.storage)
	}
	return device, nil, l.storage.Flush()
}

// loadKey returns the device's key and certificate, from the key file, its copy or the invite.
func (l deviceLoader) loadKey(record *deviceRecord) (*identity.Device, error) {
	path := l.directory.getPath(identity.DeviceFileName)
	device, err := identity.LoadDevice(path)
	isLost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, identity.ErrCorruptFile)
	if isLost && record != nil {
		l.logger.Warn("restoring the device key from the store", "error", err)
		if err := atomicfile.Write(path, record.KeyFile); err != nil {
			return nil, fmt.Errorf("restore the device key: %w", err)
		}
		device, err = identity.LoadDevice(path)
		isLost = false
	}
	if err != nil && !isLost {
		return nil, err
	}
	if l.config.Invite == "" {
		if isLost {
			return nil, fmt.Errorf("%w (%w)", ErrInviteRequired, err)
		}
		return device, nil
	}

	invite, err := identity.ParseInvite(l.config.Invite)
	if err == nil && !isLost && invite.Authority != device.Authority {
		err = errors.New("the invite is for another mesh")
	}
	switch {
	case err != nil && !isLost && hasJoined(l.directory, l.storage):
		l.logger.Warn("ignoring the invite, because this device has already joined a mesh", "error", err)
		return device, nil
	case invite == nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	case isLost || err != nil:
		device = identity.NewDevice(invite)
	case invite.Generation > device.Certificate.Generation:
		device = device.WithInvite(invite)
	default:
		return device, nil
	}
	return device, device.Save(path)
}
