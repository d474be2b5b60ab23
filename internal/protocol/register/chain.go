package register

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// missedBlobLifetime is how long a member that has missed a blob write stays at the end of this device's chains.
// A reply does not shorten it, because a member may answer small messages, or answer between two stalls.
const missedBlobLifetime = 30 * time.Second

// recordMissedBlob notes the members that have not accepted the confirmed write w of a blob.
func (r *Register) recordMissedBlob(w *write) {
	for position, member := range w.group.Members {
		if !w.accepted.Contains(position) && member.Device != w.env.Self.Device {
			r.missedBlobAt[member.Device] = w.env.Now()
		}
	}
}

// selectChainTail returns the minority of the group that has most recently missed a blob write. Each
// stalled member delays all of its successors, which the upload windows would take for a slow uplink.
// A member that is sending the input to this device is the whole tail, because its uplink can serve no successor.
func (w *write) selectChainTail() (tail model.GroupMask) {
	r, group := w.proposal.register, w.group
	if position := group.FindDevice(w.proposal.inputSource); position >= 0 && !w.record.IsDone() {
		return 1 << position
	}
	if !w.hasBlobPayload() {
		return 0
	}
	var positions []int
	for position, member := range slices.Backward(group.Members) {
		if missedAt, hasMissed := r.missedBlobAt[member.Device]; hasMissed && r.env.Now()-missedAt < missedBlobLifetime {
			positions = append(positions, position)
		}
	}
	slices.SortStableFunc(positions, func(left, right int) int {
		return cmp.Compare(r.missedBlobAt[group.Members[right].Device], r.missedBlobAt[group.Members[left].Device])
	})
	for _, position := range positions[:min(len(positions), (len(group.Members)-1)/2)] {
		tail |= 1 << position
	}
	return tail
}
