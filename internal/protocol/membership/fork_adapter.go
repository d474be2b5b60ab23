package membership

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// forkAdapter implements fork.Membership.
type forkAdapter struct{ *Membership }

func (a forkAdapter) GetAcceptedChange() *model.ViewChange { return a.voter.vote.Change }

func (a forkAdapter) GetLeader() *model.Member { return a.leader.knownLeader }

func (a forkAdapter) IsLeading() bool { return a.leader.isLeading }

func (a forkAdapter) GetMinPresentCount() int { return getMinPresentCount(a.env.View.FieldSize) }

func (a forkAdapter) ProbeAddress(address string) { a.joiner.probeAddress(address) }

func (a forkAdapter) ReserveTransfer(device model.DeviceID, epoch model.Epoch) bool {
	return a.viewSync.reserveTransfer(device, epoch)
}

func (forkAdapter) ComputeSnapshotTimeout(memberCount int) time.Duration {
	return computeSnapshotTimeout(memberCount)
}
