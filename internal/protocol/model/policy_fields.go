package model

import (
	"encoding/binary"
	"slices"
)

// retainedDevicesTag is the extension of a Policy that holds an invite generation and the IDs of SetRetainedDevices.
// An earlier release replaces the invite without updating the extension, so it counts only for that generation.
const retainedDevicesTag ExtensionTag = 1

// WithField returns e with value under tag.
func (e Extensions) WithField(tag ExtensionTag, value string) Extensions {
	fields := e.Decode()
	fields[tag] = value
	return fields.Encode()
}

// SetRetainedDevices restricts RetainedKeys to devices, which are sorted. Copies of a data directory share a key, but no ID.
func (p *Policy) SetRetainedDevices(devices []DeviceID) {
	value := appendDeviceIDs(binary.AppendUvarint(nil, uint64(p.InviteGeneration)), devices)
	p.Extensions = p.Extensions.WithField(retainedDevicesTag, string(value))
}

// ListRetainedDevices returns the argument of SetRetainedDevices, or nil if an earlier release has replaced the invite.
func (p *Policy) ListRetainedDevices() []DeviceID {
	value := []byte(p.Extensions.Decode()[retainedDevicesTag])
	generation, size := binary.Uvarint(value)
	if size <= 0 || generation != uint64(p.InviteGeneration) {
		return nil
	}
	return decodeDeviceIDs(value[size:])
}

// revokedDevicesTag is the extension of a Policy that holds the IDs of SetRevokedDevices.
const revokedDevicesTag ExtensionTag = 3

// SetRevokedDevices records the sorted IDs that the revocations of RevokedKeys have named.
func (p *Policy) SetRevokedDevices(devices []DeviceID) {
	if len(devices) > 0 {
		p.Extensions = p.Extensions.WithField(revokedDevicesTag, string(appendDeviceIDs(nil, devices)))
	}
}

// ListRevokedDevices returns the argument of SetRevokedDevices. It lacks the revocations of earlier releases.
func (p *Policy) ListRevokedDevices() []DeviceID {
	return decodeDeviceIDs([]byte(p.Extensions.Decode()[revokedDevicesTag]))
}

// departedDevicesTag is the extension of a snapshot's Policy that holds the arguments of SetDepartedDevices.
// An earlier release forwards it unchanged into later snapshots, so it counts only for that epoch.
const departedDevicesTag ExtensionTag = 17

// SetDepartedDevices records the devices that the field size of epoch omits because they have left for good.
func (p *Policy) SetDepartedDevices(epoch Epoch, devices []DeviceID) {
	if len(devices) > 0 {
		p.Extensions = p.Extensions.WithField(departedDevicesTag, string(appendDeviceIDs(binary.AppendUvarint(nil, uint64(epoch)), devices)))
	}
}

// ExtractDepartedDevices removes the extension of SetDepartedDevices, and returns its devices if it is of epoch.
func (p *Policy) ExtractDepartedDevices(epoch Epoch) []DeviceID {
	fields := p.Extensions.Decode()
	value := []byte(fields[departedDevicesTag])
	delete(fields, departedDevicesTag)
	p.Extensions = fields.Encode()
	storedEpoch, size := binary.Uvarint(value)
	if size <= 0 || storedEpoch != uint64(epoch) {
		return nil
	}
	return decodeDeviceIDs(value[size:])
}

func appendDeviceIDs(value []byte, devices []DeviceID) []byte {
	for _, device := range devices {
		value = append(value, device[:]...)
	}
	return value
}

// decodeDeviceIDs returns nil if value is malformed.
func decodeDeviceIDs(value []byte) (devices []DeviceID) {
	if len(value)%len(DeviceID{}) != 0 {
		return nil
	}
	for id := range slices.Chunk(value, len(DeviceID{})) {
		devices = append(devices, DeviceID(id))
	}
	return devices
}

// recoveryClassesTag is the extension of a Policy that holds the epoch and the QuorumClass of each recovery, oldest first.
const recoveryClassesTag ExtensionTag = 2

const (
	recoveryEntrySize = 9
	// maxRecoveryEntries bounds that list. A recovery that is forgotten, or of an earlier release, counts as QuorumRestarted.
	maxRecoveryEntries = 64
)

// AddRecoveryClass records the quorum that has composed the recovery view of epoch.
func (p *Policy) AddRecoveryClass(epoch Epoch, class QuorumClass) {
	value := append(binary.BigEndian.AppendUint64([]byte(p.Extensions.Decode()[recoveryClassesTag]), uint64(epoch)), byte(class))
	p.Extensions = p.Extensions.WithField(recoveryClassesTag, string(value[max(0, len(value)-maxRecoveryEntries*recoveryEntrySize):]))
}

// HasRecoveryClass reports whether AddRecoveryClass has recorded the recovery view of epoch.
func (p *Policy) HasRecoveryClass(epoch Epoch) bool {
	_, isRecorded := p.listRecoveryClasses()[epoch]
	return isRecorded
}

func (p *Policy) listRecoveryClasses() map[Epoch]QuorumClass {
	classes := map[Epoch]QuorumClass{}
	for value := []byte(p.Extensions.Decode()[recoveryClassesTag]); len(value) >= recoveryEntrySize; value = value[recoveryEntrySize:] {
		classes[Epoch(binary.BigEndian.Uint64(value))] = QuorumClass(value[recoveryEntrySize-1])
	}
	return classes
}
