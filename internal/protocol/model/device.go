// Package model defines the plain data types that all other packages share.
// A value that has been passed to another package is immutable.
package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// PublicKey is a device's X25519 public key.
type PublicKey [32]byte

// DeviceID identifies one data directory.
type DeviceID [16]byte

// DeriveDeviceID returns the ID of the data directory that holds key. A cloned
// or damaged directory draws a new instance number, which makes it a new device
// without an invite.
func DeriveDeviceID(key PublicKey, instance uint64) DeviceID {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(key[:], instance))
	fingerprint := sha256.Sum256(key[:])
	return DeviceID(append(digest[:8], fingerprint[:8]...))
}

// KeyFingerprint is a hash of a device key. It is the second half of every device ID
// with that key, so a key can be revoked long after its device has left the view.
type KeyFingerprint uint64

// GetKeyFingerprint returns the fingerprint of the device's key.
func (id DeviceID) GetKeyFingerprint() KeyFingerprint {
	return KeyFingerprint(binary.BigEndian.Uint64(id[8:]))
}

func (id DeviceID) String() string { return hex.EncodeToString(id[:]) }

// Compare orders device IDs bytewise.
func (id DeviceID) Compare(other DeviceID) int { return bytes.Compare(id[:], other[:]) }

// Incarnation is a random nonzero number, drawn at every process start and
// after every eviction.
type Incarnation uint64

// Epoch is the sequence number of a view. The first view has epoch 1.
type Epoch uint64

// Peer is one incarnation of a device, with what is needed to send to it.
// A Peer with only Address set is a contact whose identity is not yet known.
type Peer struct {
	Device      DeviceID
	Key         PublicKey
	Incarnation Incarnation
	Address     string // HOST:PORT
}

// IsSameProcess reports whether both peers are the same incarnation of the same device.
func (p *Peer) IsSameProcess(other *Peer) bool {
	return p.Device == other.Device && p.Incarnation == other.Incarnation
}

// Member is a peer's entry in a view.
type Member struct {
	Peer
	Workers uint32 // jobs that the device runs at once
	Speed   uint32 // sandbox speed score; higher is faster, 0 is unknown
	// Platform is equal for workers that compute the same bits for every job. 0 is unknown.
	Platform uint32
	// Site is a hash of the operator's label for the device's camp, or a token that its devices share behind a NAT, or 0.
	// It takes precedence over the address in finding neighbours.
	Site uint32
	// IsSlow ranks the member behind all others for groups, and as leader, relay and poller. It still votes on views.
	IsSlow bool
	// IsRemote means that the member is behind a much slower or longer link than most, and so is its site.
	IsRemote bool
	// ShardLimit is nil unless the member lacks the disk space for its share of the shards.
	ShardLimit *ShardLimit
	// Stability is the number of departures after which the member is no longer stable, up to MaxStability.
	Stability uint8
	// AbsentSince is the epoch in which the member left or was evicted, or 0.
	AbsentSince Epoch
	// MaxFeatureLevel is 0 in an entry of wire version 1 or 2; see GetMaxFeatureLevel.
	MaxFeatureLevel FeatureLevel
	// Version, of the device's program, and Name are only displayed. Either may be empty.
	Version, Name string
}

// FindMember returns the entry of device in members, which are sorted by device, or nil.
func FindMember(members []*Member, device DeviceID) *Member {
	index, isFound := slices.BinarySearchFunc(members, device, func(member *Member, device DeviceID) int {
		return member.Device.Compare(device)
	})
	if !isFound {
		return nil
	}
	return members[index]
}

// MaxStability is the Stability of a member that has just proved stable.
const MaxStability = 3

// IsStable reports whether groups prefer the member.
func (m *Member) IsStable() bool { return m.Stability != 0 }

// IsAbsent reports whether the member votes on the next view but belongs to no group (V6).
func (m *Member) IsAbsent() bool { return m.AbsentSince != 0 }

// Policy is the admission policy, agreed as part of each view.
type Policy struct {
	// FeatureLevel never falls. It is 0 in a mesh that an earlier wire version has founded; see GetFeatureLevel.
	FeatureLevel FeatureLevel
	// InviteGeneration is the oldest invite generation that still admits devices.
	InviteGeneration uint32
	// RetainedKeys, sorted, belong to the devices that were members when the
	// invite was last replaced. Their older certificates stay valid.
	RetainedKeys []PublicKey
	// RetainedDevices, sorted, restricts RetainedKeys to these IDs, because copies of a data directory share a key.
	// It changes with InviteGeneration, and is nil if release 0.2.0 or an earlier one has replaced the invite.
	RetainedDevices []DeviceID
	// RevokedKeys, sorted, are refused permanently.
	RevokedKeys []KeyFingerprint
	// RevokedDevices, sorted, are the IDs that this history's revocations have named. Only the application reads them.
	RevokedDevices []DeviceID
	// AbandonedDevices, sorted, were given up by the severe recovery step.
	AbandonedDevices []DeviceID
	// TrustedBefore is set by recovery: for earlier epochs a restarted disk
	// counts as current.
	TrustedBefore Epoch
	// AbandonedBefore is the first epoch after the latest severe recovery step, or 0.
	AbandonedBefore Epoch
	// FaultyWorkers, sorted by device, run no jobs until an operator removes them (O5).
	FaultyWorkers []FaultyWorker
	// Forks has a record for each other history that this one has met, oldest first.
	Forks []ForkRecord
	// Recoveries has the latest recoveries by a minority or by a running majority, oldest first.
	Recoveries []Recovery
	// ForksAbandonedBefore is set by the operator: nothing waits for the history of a record of Forks with an earlier epoch.
	ForksAbandonedBefore Epoch
	// CommandGeneration orders the administrator's commands across histories. It is that of the latest one, on the scale of InviteGeneration.
	CommandGeneration uint32
	// Certificates are those that the latest command has issued to members. They prove to another history that it was the later one.
	Certificates []RenewedCertificate
	// RenewalSecret, which may be empty, is the key with which the drivers of members renew the certificates of attached devices.
	RenewalSecret string
}

// MaxRenewedCertificates bounds Policy.Certificates to 5.5 KB. One holder in range of another history suffices.
const MaxRenewedCertificates = 32

// RenewedCertificate is an encoded certificate for the device key Key, which only the driver interprets.
type RenewedCertificate struct {
	Key      KeyFingerprint
	Encoding string
}

// IsRevoked reports whether the key of device is revoked.
func (p *Policy) IsRevoked(device DeviceID) bool {
	_, isFound := slices.BinarySearch(p.RevokedKeys, device.GetKeyFingerprint())
	return isFound
}

// IsAbandoned reports whether the severe recovery step gave up device.
func (p *Policy) IsAbandoned(device DeviceID) bool {
	_, isFound := slices.BinarySearchFunc(p.AbandonedDevices, device, DeviceID.Compare)
	return isFound
}
