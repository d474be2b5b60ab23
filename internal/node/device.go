package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

var deviceRecordKey = []byte{store.DriverPrefix, 'd'}

// deviceRecord ties a device ID to one store at one location. Because it lives
// in the store, a lost store always means a new device ID.
type deviceRecord struct {
	Instance uint64
	location
	// KeyFile is a copy of the device key file, to restore a damaged one.
	KeyFile []byte
	Stamp   *stamp
}

// loadDeviceRecord returns nil for a new store.
func loadDeviceRecord(storage machine.Storage) (*deviceRecord, error) {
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

// makeDeviceRecord returns the record of device at its present location, with a new stamp.
func makeDeviceRecord(directory *dataDirectory, device *identity.Device) (*deviceRecord, error) {
	keyFile, err := os.ReadFile(directory.getPath(identity.DeviceFileName))
	if err != nil {
		return nil, err
	}
	created, err := directory.createStamp()
	return &deviceRecord{Instance: device.Instance, location: readLocation(directory.path), KeyFile: keyFile, Stamp: created}, err
}

// saveDeviceRecord replaces the record and the stamp, and flushes storage.
func saveDeviceRecord(directory *dataDirectory, storage *store.Store, device *identity.Device) error {
	record, err := makeDeviceRecord(directory, device)
	if err != nil {
		return err
	}
	record.Stamp.HasCommitMarker = false // A marker may remain from a deleted store.
	return record.commit(directory, storage)
}

// commit stores the record, flushes storage, and deletes the stamps that the record does not name.
func (r *deviceRecord) commit(directory *dataDirectory, storage *store.Store) error {
	r.save(storage)
	if err := storage.Flush(); err != nil {
		return err
	}
	return directory.deleteOtherStamps(r.Stamp)
}

// replaceStamp flushes storage with a new stamp. It keeps the record's KeyFile, because the file may have been damaged since the start.
func replaceStamp(directory *dataDirectory, storage *store.Store) (err error) {
	defer recoverFailure(&err)
	record, err := loadDeviceRecord(storage)
	if err == nil && record != nil {
		record.Stamp, err = directory.createStamp()
	}
	if err != nil || record == nil {
		return errors.Join(err, storage.Flush())
	}
	return record.commit(directory, storage)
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
	directory    *dataDirectory
	storage      *store.Store
	config       *Config
	logger       *slog.Logger
	commitMarker *commitMarker
}

// loadedDevice is the identity under which a data directory runs.
type loadedDevice struct {
	device *identity.Device
	// isRestored means that the directory is a restored backup, and isRelocated that it comes from another machine or path.
	isRestored, isRelocated bool
	// unsavedRecord is set in both cases, and belongs to the batch that is running. It is saved once a
	// view admits this process. Until then a restart finds the same case, or with Config.IsMoved none.
	unsavedRecord *deviceRecord
	// lacksFileIdentity means that the file system cannot tell a stamp from its copy.
	lacksFileIdentity bool
}

func (l deviceLoader) loadDevice(isCloned bool) (loaded loadedDevice, err error) {
	previous, err := loadDeviceRecord(l.storage)
	if err != nil {
		return loaded, err
	}
	device, err := l.loadKey(previous)
	if err != nil {
		return loaded, err
	}
	device = device.WithNewInstance()
	if previous != nil && !l.config.IsMoved && !isCloned {
		if l.storage.IsRestoredInPlace {
			// A restore may skip the stamp as unchanged. Without it, a later start recognizes the backup too.
			if err := l.directory.deleteOtherStamps(&stamp{}); err != nil {
				return loaded, err
			}
		}
		loaded.isRestored, err = l.directory.isRestored(previous.Stamp, l.storage.GetDurableCommitCount())
		if err != nil {
			return loaded, err
		}
		// Later starts must agree, also once the commit marker has been replaced.
		if loaded.isRestored && previous.Stamp != nil {
			if err := errors.Join(os.RemoveAll(l.directory.getStampPath(previous.Stamp.Name)), atomicfile.SyncDirectory(l.directory.getPath(replicaName))); err != nil {
				return loaded, err
			}
		}
		loaded.isRelocated = previous.isRelocated(readLocation(l.directory.path), loaded.isRestored)
	}
	if previous != nil && !loaded.isRelocated && !isCloned {
		device.Instance, device.ID = previous.Instance, model.DeriveDeviceID(device.Key, previous.Instance)
	}
	switch {
	case loaded.isRelocated:
		loaded.isRestored = false
		l.logger.Warn("the data directory was copied from another machine or path, so it joins as a new device; "+
			"if the original will never run again, restart with --moved to keep its ID",
			"previous_device", model.DeriveDeviceID(device.Key, previous.Instance))
	case loaded.isRestored:
		l.logger.Warn("the data directory was restored from a copy, so this device waits for the running mesh")
	case previous != nil && !isCloned && l.directory.hasEntry(truncatedStoreName):
		loaded.isRestored = true
		l.logger.Warn("the store has lost synced writes, so this device counts as a restored copy and waits for the running mesh")
	}
	l.commitMarker.start(l.storage.GetDurableCommitCount())
	record, err := makeDeviceRecord(l.directory, device)
	if err != nil {
		return loaded, err
	}
	loaded.device, loaded.lacksFileIdentity = device, record.Stamp.FileIdentity == 0 && record.Stamp.InodeGeneration == 0
	if loaded.isRelocated || loaded.isRestored {
		loaded.unsavedRecord = record
		return loaded, atomicfile.Write(l.directory.getPath(knownCopyName), nil)
	}
	return loaded, record.commit(l.directory, l.storage)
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
