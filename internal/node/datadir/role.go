package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/store"
)

// AttachedName is the file that makes a directory that of an attached device. It has the DeviceRecord, since there is no store.
const AttachedName = "attached"

// Role is the part that a device has in its mesh.
type Role string

// The values of Role. A member holds the view and shards, and votes. An attached device sends its requests through one.
const (
	RoleMember   Role = "member"
	RoleAttached Role = "attached"
)

// ResolveRole returns the role of the directory. requested, which may be empty, decides only for one that has never been in a mesh.
func (d *Directory) ResolveRole(requested Role) (Role, error) {
	isAttached := d.HasEntry(AttachedName)
	switch {
	case requested != "" && requested != RoleMember && requested != RoleAttached:
		return "", fmt.Errorf("%w: role is %q; expected %s or %s", ErrInvalidConfig, requested, RoleMember, RoleAttached)
	case isAttached && requested == RoleMember:
		return "", fmt.Errorf("%w: %s belongs to an attached device; start it without --role", ErrInvalidConfig, d.Path)
	case isAttached:
		return RoleAttached, nil
	case requested != RoleAttached:
		return RoleMember, nil
	}
	hasJoined, err := d.findWhetherJoined()
	if hasJoined || err != nil {
		return "", errors.Join(fmt.Errorf("%w: %s belongs to a member, whose jobs the mesh may need; start it without --role",
			ErrInvalidConfig, d.Path), err)
	}
	return RoleAttached, os.RemoveAll(d.GetPath(StoreName)) // that of a start that never joined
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
	current := readLocation(l.Directory.Path)
	if l.IsCloned || previous != nil && !l.IsMoved && previous.isRelocated(current, false) {
		if invite == nil {
			return nil, errRelocated
		}
		l.Logger.Warn("the data directory was copied from another machine or path, so it is a new device with a new key")
		device = identity.NewDevice(invite)
	}
	record, _ := json.Marshal(&DeviceRecord{Instance: device.Instance, location: current, KeyFile: device.Encode()}) // cannot fail for these field types
	if string(record) == string(content) {
		return device, nil
	}
	if err := atomicfile.Write(l.Directory.GetPath(AttachedName), record); err != nil {
		return nil, err
	}
	return device, l.Directory.SaveKey(device)
}
