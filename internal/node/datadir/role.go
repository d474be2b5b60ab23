package datadir

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/model"
)

// AttachedName is the file that makes a directory that of an attached device. It has the DeviceRecord, since there is no store.
const AttachedName = "attached"

// FormerMemberPrefix starts the name of the replica of a member that has become an attached device.
const FormerMemberPrefix = "former-member-"

// Role is the part that a device has in its mesh.
type Role string

// The values of Role. A member holds the view and shards, and votes. An attached device sends its requests through one.
const (
	RoleMember   Role = "member"
	RoleAttached Role = "attached"
)

// ResolveRole returns the role of the directory. requested, which may be empty, and the kind of the invite decide only for one that has never been in a mesh.
func (d *Directory) ResolveRole(requested Role, inviteText string) (Role, error) {
	isAttached := d.HasEntry(AttachedName)
	invite, _ := identity.ParseInvite(inviteText) // loadKey reports an invalid one.
	hasGuestInvite := invite != nil && invite.IsGuest
	switch {
	case requested != "" && requested != RoleMember && requested != RoleAttached:
		return "", fmt.Errorf("%w: role is %q; expected %s or %s", ErrInvalidConfig, requested, RoleMember, RoleAttached)
	case isAttached && requested == RoleMember:
		return "", fmt.Errorf("%w: %s belongs to an attached device; start it without --role, and run `ceres role member` to change that",
			ErrInvalidConfig, d.Path)
	case isAttached:
		return RoleAttached, d.setReplicaAside()
	case requested != RoleAttached && !hasGuestInvite:
		return RoleMember, nil
	}
	hasJoined, err := d.findWhetherJoined()
	switch {
	case requested != RoleAttached && (hasJoined || err != nil):
		return RoleMember, nil //nolint:nilerr // the member's start deals with its store
	case requested == RoleMember:
		return "", fmt.Errorf("%w: the invite admits only attached devices; omit --role, or use the invite of `ceres invite`", ErrInvalidConfig)
	case hasJoined || err != nil:
		return "", errors.Join(fmt.Errorf("%w: %s belongs to a member, whose jobs the mesh may need; "+
			"start it without --role, and run `ceres role attached` to change that",
			ErrInvalidConfig, d.Path), err)
	}
	return RoleAttached, os.RemoveAll(d.GetPath(StoreName)) // that of a start that never joined
}

// ChangeRole stores role. The device has left the mesh, its store is closed, and its next start draws a new ID.
// The file AttachedName decides, so a crash leaves one role or the other.
func (d *Directory) ChangeRole(role Role) error {
	if role == RoleMember {
		return errors.Join(os.Remove(d.GetPath(AttachedName)), atomicfile.SyncDirectory(d.Path))
	}
	device, err := identity.LoadDevice(d.GetPath(identity.DeviceFileName))
	if err == nil {
		err = d.saveAttachedRecord(device.WithNewInstance(), listHardwareIDs())
	}
	if err != nil {
		return err
	}
	return d.setReplicaAside()
}

// setReplicaAside keeps the store, if any, that an attached device had as a member.
func (d *Directory) setReplicaAside() error {
	if !d.HasEntry(StoreName) {
		return nil
	}
	if err := os.Rename(d.GetPath(ReplicaName), d.makeQuarantinePath(FormerMemberPrefix)); err != nil {
		return fmt.Errorf("set the former member's store aside: %w", err)
	}
	return atomicfile.SyncDirectory(d.Path)
}

func (d *Directory) findWhetherJoined() (bool, error) {
	if d.HasEntry(PeersName) || !d.HasEntry(StoreName) {
		return d.HasEntry(PeersName), nil
	}
	storage, err := d.OpenStore(store.Options{})
	if err != nil {
		return false, err
	}
	hasJoined := HasJoined(d, storage)
	return hasJoined, storage.Close()
}

// LoadAttachedDevice is LoadDevice for a directory without a store, which it marks as attached.
// A copy needs an ID of its own here too: sums wait for a device's queued sheets by its ID.
func (l DeviceLoader) LoadAttachedDevice() (*identity.Device, error) {
	var previous *DeviceRecord
	content, err := os.ReadFile(l.Directory.GetPath(AttachedName))
	if err == nil && json.Unmarshal(content, &previous) != nil {
		l.Logger.Warn("ignoring the damaged record of this attached device", "path", l.Directory.GetPath(AttachedName))
		previous = nil
	}
	device, invite, err := l.loadKey(previous)
	if err != nil {
		return nil, err
	}
	hardwareIDs, isOtherMachine := mergeHardwareIDs(cmp.Or(previous, &DeviceRecord{}).HardwareIDs, listHardwareIDs())
	switch needsNewKey := l.IsCloned || previous != nil && !l.IsMoved && previous.isRelocated(readLocation(l.Directory.Path), false); {
	case needsNewKey && invite == nil:
		return nil, errRelocated
	case needsNewKey:
		l.Logger.Warn("the data directory was copied from another machine or path, so it is a new device with a new key")
		device = identity.NewDevice(invite)
	case isOtherMachine && !l.IsMoved:
		l.Logger.Warn("the disk has been in a machine with other network adapters, so this is a new device")
		device = device.WithNewInstance()
	case previous != nil:
		device.Instance, device.ID = previous.Instance, model.DeriveDeviceID(device.Key, previous.Instance)
	}
	return device, l.Directory.saveAttachedRecord(device, hardwareIDs)
}

// saveAttachedRecord writes nothing on an ordinary start, so that a full disk does not stop one.
func (d *Directory) saveAttachedRecord(device *identity.Device, hardwareIDs []string) error {
	record, _ := json.Marshal(&DeviceRecord{Instance: device.Instance, location: readLocation(d.Path), KeyFile: device.Encode(), HardwareIDs: hardwareIDs}) // cannot fail
	if stored, _ := os.ReadFile(d.GetPath(AttachedName)); bytes.Equal(stored, record) {
		return nil
	}
	if err := atomicfile.Write(d.GetPath(AttachedName), record); err != nil {
		return err
	}
	return d.SaveKey(device)
}
