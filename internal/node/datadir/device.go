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

var errRelocated = fmt.Errorf("the data directory comes from another machine or path, so it is a new device, and %w; "+
	"pass --invite-file, or --moved if the original will never run again", ErrInviteRequired)

// DeviceRecord ties a device ID to one store at one location. Because it lives
// in the store, a lost store always means a new device ID.
type DeviceRecord struct {
	Instance uint64
	location
	// KeyFile is a copy of the device key file. It restores one that is damaged, or that still has the key of a copy's original.
	KeyFile []byte
	Stamp   *Stamp
	// HardwareIDs, of an attached device, has every result of listHardwareIDs under this Instance.
	HardwareIDs []string `json:",omitempty"`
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
	created, err := directory.CreateStamp()
	return &DeviceRecord{Instance: device.Instance, location: readLocation(directory.Path), KeyFile: device.Encode(), Stamp: created}, err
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

// HasJoined reports whether the directory has ever held a view or had a proxy. An attached device has no storage.
func HasJoined(directory *Directory, storage *store.Store) bool {
	hasProtocolState := false
	if storage != nil {
		storage.Scan(nil, []byte{store.DriverPrefix}, func(_, _ []byte) bool {
			hasProtocolState = true
			return false
		})
	}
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
	// IsCloned means that another process has this device ID, and HasLostFork that the store is about to leave its history.
	IsCloned, HasLostFork bool
}

// LoadedDevice is the identity under which a data directory runs.
type LoadedDevice struct {
	Device *identity.Device
	// IsRestored means that the directory is a restored backup, and IsRelocated that it comes from another machine or path.
	IsRestored, IsRelocated bool
	// UnsavedRecord is set in both cases, and belongs to the batch that is running. It is saved once a
	// view admits this process, and SaveKey follows. Until then a restart finds the same case, or with IsMoved none.
	UnsavedRecord *DeviceRecord
	// LacksFileIdentity means that the file system cannot tell a stamp from its copy.
	LacksFileIdentity bool
}

// LoadDevice keeps the device ID unless the directory is new, a copy beside its original, or has lost a fork.
// Such a copy also draws a new key, so that no revocation of its original, in any history, shuts it out.
func (l DeviceLoader) LoadDevice() (loaded LoadedDevice, err error) {
	previous, err := LoadDeviceRecord(l.Storage)
	if err != nil {
		return loaded, err
	}
	device, invite, err := l.loadKey(previous)
	if err != nil {
		return loaded, err
	}
	if previous != nil && !l.IsMoved && !l.IsCloned {
		loaded.IsRestored, err = l.detectRestore(previous)
		if err != nil {
			return loaded, err
		}
		loaded.IsRelocated = previous.isRelocated(readLocation(l.Directory.Path), loaded.IsRestored)
		loaded.IsRestored = loaded.IsRestored && !loaded.IsRelocated && !l.HasLostFork
	}
	needsNewKey := loaded.IsRelocated || l.IsCloned
	switch {
	case loaded.IsRelocated && invite == nil:
		return loaded, errRelocated
	case l.IsCloned && invite == nil:
		return loaded, fmt.Errorf("a copy of this data directory runs under the same device ID, so this one is a new device, and %w; "+
			"start it with --invite-file, and it keeps its jobs", ErrInviteRequired)
	case needsNewKey:
		device = identity.NewDevice(invite)
	case previous == nil || l.HasLostFork:
		device = device.WithNewInstance()
	default:
		device.Instance, device.ID = previous.Instance, model.DeriveDeviceID(device.Key, previous.Instance)
	}
	switch {
	case loaded.IsRelocated:
		l.Logger.Warn("the data directory was copied from another machine or path, so it joins as a new device with a new key; " +
			"if the original will never run again, restart with --moved to keep its ID")
	case loaded.IsRestored:
		l.Logger.Warn("the data directory was restored from a copy, so this device waits for the running mesh")
	case previous != nil && !l.IsCloned && !l.HasLostFork && l.Directory.HasEntry(TruncatedStoreName):
		loaded.IsRestored = true
		l.Logger.Warn("the store has lost synced writes, so this device counts as a restored copy and waits for the running mesh")
	}
	l.CommitMarker.Start(l.Storage.GetDurableCommitCount())
	record, err := makeDeviceRecord(l.Directory, device)
	if err != nil {
		return loaded, err
	}
	loaded.Device, loaded.LacksFileIdentity = device, record.Stamp.FileIdentity == 0 && record.Stamp.InodeGeneration == 0
	if loaded.IsRelocated && !l.HasLostFork || loaded.IsRestored {
		loaded.UnsavedRecord = record
		return loaded, atomicfile.Write(l.Directory.GetPath(KnownCopyName), nil)
	}
	if err := record.commit(l.Directory, l.Storage); err != nil || !needsNewKey {
		return loaded, err
	}
	return loaded, l.Directory.SaveKey(device)
}

// SaveKey replaces the key file. A new key must first be in the stored record, from which a start completes the change.
func (d *Directory) SaveKey(device *identity.Device) error {
	return device.Save(d.GetPath(identity.DeviceFileName))
}

// detectRestore reports whether the files are a copy of those that previous describes. Later starts then agree.
func (l DeviceLoader) detectRestore(previous *DeviceRecord) (bool, error) {
	if l.Storage.IsRestoredInPlace {
		// A restore may skip the stamp as unchanged. Without it, a later start recognizes the backup too.
		if err := l.Directory.DeleteOtherStamps(&Stamp{}); err != nil {
			return false, err
		}
	}
	isRestored, err := l.Directory.IsRestored(previous.Stamp, l.Storage.GetDurableCommitCount())
	if err != nil || !isRestored || previous.Stamp == nil {
		return isRestored, err
	}
	// The commit marker is about to be replaced.
	err = os.RemoveAll(l.Directory.getStampPath(previous.Stamp.Name))
	return true, errors.Join(err, atomicfile.SyncDirectory(l.Directory.GetPath(ReplicaName)))
}

// hasKeyOf reports whether the record's KeyFile has the key of device.
func (r *DeviceRecord) hasKeyOf(device *identity.Device) bool {
	recorded, err := identity.DecodeDevice(r.KeyFile)
	return err == nil && recorded.Key == device.Key
}

// loadKey returns the device's key and certificate, from the key file, its copy or the invite.
// It also returns the invite, if there is one for the device's mesh.
func (l DeviceLoader) loadKey(record *DeviceRecord) (*identity.Device, *identity.Invite, error) {
	path := l.Directory.GetPath(identity.DeviceFileName)
	device, err := identity.LoadDevice(path)
	isLost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, identity.ErrCorruptFile)
	if record != nil && (isLost || err == nil && !record.hasKeyOf(device)) {
		l.Logger.Warn("restoring the device key from the store", "error", err)
		if device, err = identity.DecodeDevice(record.KeyFile); err == nil {
			err = device.Save(path)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("restore the device key: %w", err)
		}
		isLost = false
	}
	if err != nil && !isLost {
		return nil, nil, err
	}
	if l.Invite == "" {
		if isLost {
			return nil, nil, fmt.Errorf("%w (%w)", ErrInviteRequired, err)
		}
		return device, nil, nil
	}

	invite, err := identity.ParseInvite(l.Invite)
	if err == nil && !isLost && invite.Authority != device.Authority {
		err = errors.New("the invite is for another mesh")
	} else if err == nil && invite.IsGuest && l.Storage != nil {
		invite, err = nil, errors.New("the invite admits only attached devices, and this is a member")
	}
	switch {
	case err != nil && !isLost && HasJoined(l.Directory, l.Storage):
		l.Logger.Warn("ignoring the invite, because this device has already joined a mesh", "error", err)
		return device, nil, nil
	case invite == nil:
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	case isLost || err != nil:
		device = identity.NewDevice(invite)
	case invite.Generation > device.Certificate.Generation, invite.Generation == device.Certificate.Generation && !invite.IsGuest && device.IsGuest():
		device = device.WithInvite(invite)
	default:
		return device, invite, nil
	}
	return device, invite, device.Save(path)
}
