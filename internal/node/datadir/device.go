package datadir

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

// DeviceRecord ties a device ID to one store at one location. Because it lives
// in the store, a lost store always means a new device ID.
type DeviceRecord struct {
	Instance uint64
	location
	// KeyFile is a copy of the device key file, to restore a damaged one.
	KeyFile []byte
	Stamp   *Stamp
}

// LoadDeviceRecord returns nil for a new store.
func LoadDeviceRecord(storage machine.Storage) (*DeviceRecord, error) {
	value := storage.Get(deviceRecordKey)
	if value == nil {
		return nil, nil
	}
	record := &DeviceRecord{}
	if err := json.Unmarshal(value, record); err != nil {
		return nil, fmt.Errorf("%w: device record: %w", store.ErrDamaged, err)
	}
	return record, nil
}

func (r *DeviceRecord) Save(storage *store.Store) {
	value, _ := json.Marshal(r) // cannot fail for these field types
	storage.Set(deviceRecordKey, value)
}

// makeDeviceRecord returns the record of device at its present location, with a new stamp.
func makeDeviceRecord(directory *Directory, device *identity.Device) (*DeviceRecord, error) {
	keyFile, err := os.ReadFile(directory.GetPath(identity.DeviceFileName))
	if err != nil {
		return nil, err
	}
	created, err := directory.CreateStamp()
	return &DeviceRecord{Instance: device.Instance, location: readLocation(directory.Path), KeyFile: keyFile, Stamp: created}, err
}

// SaveDeviceRecord replaces the record and the stamp, and flushes storage.
func SaveDeviceRecord(directory *Directory, storage *store.Store, device *identity.Device) error {
	record, err := makeDeviceRecord(directory, device)
	if err != nil {
		return err
	}
	record.Stamp.HasCommitMarker = false // A marker may remain from a deleted store.
	return record.commit(directory, storage)
}

// commit stores the record, flushes storage, and deletes the stamps that the record does not name.
func (r *DeviceRecord) commit(directory *Directory, storage *store.Store) error {
	r.Save(storage)
	if err := storage.Flush(); err != nil {
		return err
	}
	return directory.DeleteOtherStamps(r.Stamp)
}

// ReplaceStamp flushes storage with a new stamp. It keeps the record's KeyFile, because the file may have been damaged since the start.
func ReplaceStamp(directory *Directory, storage *store.Store) error {
	record, err := LoadDeviceRecord(storage)
	if err == nil && record != nil {
		record.Stamp, err = directory.CreateStamp()
	}
	if err != nil || record == nil {
		return errors.Join(err, storage.Flush())
	}
	return record.commit(directory, storage)
}

// HasJoined reports whether the directory has ever held a view.
func HasJoined(directory *Directory, storage *store.Store) bool {
	hasProtocolState := false
	storage.Scan(nil, []byte{store.DriverPrefix}, func(_, _ []byte) bool {
		hasProtocolState = true
		return false
	})
	return hasProtocolState || directory.HasEntry(PeersName)
}

// DeviceLoader decides which device a data directory is.
type DeviceLoader struct {
	Directory    *Directory
	Storage      *store.Store
	Logger       *slog.Logger
	CommitMarker *CommitMarker
	// Invite and IsMoved are the settings of those names in the node's Config.
	Invite  string
	IsMoved bool
}

// LoadedDevice is the identity under which a data directory runs.
type LoadedDevice struct {
	Device *identity.Device
	// IsRestored means that the directory is a restored backup, and IsRelocated that it comes from another machine or path.
	IsRestored, IsRelocated bool
	// UnsavedRecord is set in both cases, and belongs to the batch that is running. It is saved once a
	// view admits this process. Until then a restart finds the same case, or with IsMoved none.
	UnsavedRecord *DeviceRecord
	// LacksFileIdentity means that the file system cannot tell a stamp from its copy.
	LacksFileIdentity bool
}

// LoadDevice draws a new device ID if isCloned.
func (l DeviceLoader) LoadDevice(isCloned bool) (loaded LoadedDevice, err error) {
	previous, err := LoadDeviceRecord(l.Storage)
	if err != nil {
		return loaded, err
	}
	device, err := l.loadKey(previous)
	if err != nil {
		return loaded, err
	}
	device = device.WithNewInstance()
	if previous != nil && !l.IsMoved && !isCloned {
		if l.Storage.IsRestoredInPlace {
			// A restore may skip the stamp as unchanged. Without it, a later start recognizes the backup too.
			if err := l.Directory.DeleteOtherStamps(&Stamp{}); err != nil {
				return loaded, err
			}
		}
		loaded.IsRestored, err = l.Directory.IsRestored(previous.Stamp, l.Storage.GetDurableCommitCount())
		if err != nil {
			return loaded, err
		}
		// Later starts must agree, also once the commit marker has been replaced.
		if loaded.IsRestored && previous.Stamp != nil {
			if err := errors.Join(os.RemoveAll(l.Directory.getStampPath(previous.Stamp.Name)), atomicfile.SyncDirectory(l.Directory.GetPath(ReplicaName))); err != nil {
				return loaded, err
			}
		}
		loaded.IsRelocated = previous.isRelocated(readLocation(l.Directory.Path), loaded.IsRestored)
	}
	if previous != nil && !loaded.IsRelocated && !isCloned {
		device.Instance, device.ID = previous.Instance, model.DeriveDeviceID(device.Key, previous.Instance)
	}
	switch {
	case loaded.IsRelocated:
		loaded.IsRestored = false
		l.Logger.Warn("the data directory was copied from another machine or path, so it joins as a new device; "+
			"if the original will never run again, restart with --moved to keep its ID",
			"previous_device", model.DeriveDeviceID(device.Key, previous.Instance))
	case loaded.IsRestored:
		l.Logger.Warn("the data directory was restored from a copy, so this device waits for the running mesh")
	case previous != nil && !isCloned && l.Directory.HasEntry(TruncatedStoreName):
		loaded.IsRestored = true
		l.Logger.Warn("the store has lost synced writes, so this device counts as a restored copy and waits for the running mesh")
	}
	l.CommitMarker.Start(l.Storage.GetDurableCommitCount())
	record, err := makeDeviceRecord(l.Directory, device)
	if err != nil {
		return loaded, err
	}
	loaded.Device, loaded.LacksFileIdentity = device, record.Stamp.FileIdentity == 0 && record.Stamp.InodeGeneration == 0
	if loaded.IsRelocated || loaded.IsRestored {
		loaded.UnsavedRecord = record
		return loaded, atomicfile.Write(l.Directory.GetPath(KnownCopyName), nil)
	}
	return loaded, record.commit(l.Directory, l.Storage)
}

// loadKey returns the device's key and certificate, from the key file, its copy or the invite.
func (l DeviceLoader) loadKey(record *DeviceRecord) (*identity.Device, error) {
	path := l.Directory.GetPath(identity.DeviceFileName)
	device, err := identity.LoadDevice(path)
	isLost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, identity.ErrCorruptFile)
	if isLost && record != nil {
		l.Logger.Warn("restoring the device key from the store", "error", err)
		if err := atomicfile.Write(path, record.KeyFile); err != nil {
			return nil, fmt.Errorf("restore the device key: %w", err)
		}
		device, err = identity.LoadDevice(path)
		isLost = false
	}
	if err != nil && !isLost {
		return nil, err
	}
	if l.Invite == "" {
		if isLost {
			return nil, fmt.Errorf("%w (%w)", ErrInviteRequired, err)
		}
		return device, nil
	}

	invite, err := identity.ParseInvite(l.Invite)
	if err == nil && !isLost && invite.Authority != device.Authority {
		err = errors.New("the invite is for another mesh")
	}
	switch {
	case err != nil && !isLost && HasJoined(l.Directory, l.Storage):
		l.Logger.Warn("ignoring the invite, because this device has already joined a mesh", "error", err)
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
