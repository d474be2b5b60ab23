package transport

import (
	"math"

	"cepheid.example/ceres/internal/protocol/model"
)

// view is the installed membership.
type view struct {
	epoch   uint32
	members []*model.Member
	hasSelf bool // lists the local device with its current incarnation
}

func (v *view) isMember(process processID) bool {
	member := v.findMember(process.device)
	return member != nil && member.Incarnation == process.incarnation
}

func (v *view) findMember(device model.DeviceID) *model.Member {
	return model.FindMember(v.members, device)
}

// SetEntries precedes SetMembers, with the absent members too.
func (t *Transport) SetEntries(entries []*model.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.router.SetEntries(entries)
}

// SetMembers installs a view. members, sorted by device, are the present ones, and immutable.
// They need no handshake with each other. The epoch serves replay protection.
func (t *Transport) SetMembers(epoch model.Epoch, members []*model.Member) {
	t.mutex.Lock()
	defer t.unlockAndTransmit()
	t.view = view{epoch: uint32(min(epoch, math.MaxUint32)), members: members}
	t.view.hasSelf = t.view.isMember(processID{t.device.ID, t.incarnation})
	now := t.clock.now()
	t.dropIdleSessions(now)
	t.router.SetMembers(members, now)
}
