package admission

import (
	"encoding/binary"

	"cepheid.example/ceres/internal/protocol/model"
)

// statement is what a device tells the peer's Gate in each handshake: its fields in order, as varints. Devices of
// different feature levels read each other's, so a later release only appends. A missing field is zero.
type statement struct {
	maxFeatureLevel model.FeatureLevel
	// epoch is that of the installed view, and branchHash the hash of its last branch. Both are zero without a view.
	epoch                   model.Epoch
	branchHash              uint64
	hasMajority, isAttached bool
	// mayAttach marks a device that has no view yet, and whose role nobody has chosen.
	mayAttach bool
	// retainedInstance is identity.Device.RetainedInstance, if the device has another instance by now.
	retainedInstance uint64
	// renewalToken, after its size, is that of Gate.SetRenewalToken.
	renewalToken string
}

const (
	flagHasMajority = 1 << iota
	flagIsAttached
	flagMayAttach
)

// GetStatement implements transport.Gatekeeper.
func (g *Gate) GetStatement() string {
	history := g.view.Load().History
	own := statement{maxFeatureLevel: g.maxFeatureLevel, epoch: history.Epoch, hasMajority: g.hasMajority.Load(), isAttached: g.isAttached}
	own.renewalToken, own.mayAttach = *g.renewalToken.Load(), g.mayAttach.Load() && history.Epoch == 0
	own.branchHash, _ = history.Lineage.GetBranchHash(history.Epoch)
	if g.device.RetainedInstance != g.device.Instance {
		own.retainedInstance = g.device.RetainedInstance
	}
	return own.encode()
}

func (s *statement) encode() string {
	var flags uint64
	if s.hasMajority {
		flags = flagHasMajority
	}
	if s.isAttached {
		flags |= flagIsAttached
	}
	if s.mayAttach {
		flags |= flagMayAttach
	}
	var data []byte
	for _, value := range []uint64{uint64(s.maxFeatureLevel), uint64(s.epoch), s.branchHash, flags, s.retainedInstance, uint64(len(s.renewalToken))} {
		data = binary.AppendUvarint(data, value)
	}
	return string(data) + s.renewalToken
}

func decodeStatement(encoded string) statement {
	data := []byte(encoded)
	decodeNext := func() uint64 {
		value, size := binary.Uvarint(data)
		data = data[max(size, 0):] // A malformed value is 0, and so is each later one.
		return value
	}
	level, epoch, branchHash, flags := model.FeatureLevel(decodeNext()), model.Epoch(decodeNext()), decodeNext(), decodeNext()
	retainedInstance, tokenSize := decodeNext(), decodeNext()
	token := string(data[:min(tokenSize, uint64(len(data)))])
	return statement{level, epoch, branchHash, flags&flagHasMajority != 0, flags&flagIsAttached != 0, flags&flagMayAttach != 0, retainedInstance, token}
}

// getRetainedID returns the earlier ID of the data directory that holds key, or zero.
func (s *statement) getRetainedID(key model.PublicKey) model.DeviceID {
	if s.retainedInstance == 0 {
		return model.DeviceID{}
	}
	return model.DeriveDeviceID(key, s.retainedInstance)
}

// isOutside reports whether s names a view that does not lead to that of history.
func (s *statement) isOutside(history *model.History) bool {
	branchHash, isKnown := history.Lineage.GetBranchHash(s.epoch)
	return s.epoch > history.Epoch || s.epoch != 0 && isKnown && branchHash != s.branchHash
}

// isWithin reports whether s names an earlier view that is known to lead to that of history.
func (s *statement) isWithin(history *model.History) bool {
	branchHash, isKnown := history.Lineage.GetBranchHash(s.epoch)
	return s.epoch != 0 && s.epoch < history.Epoch && isKnown && branchHash == s.branchHash
}
