package membership

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// The sender has joined the other history after the fork, so no severe step of this one can name it.
func TestV7SevereStepGivesUpUnknownDevicesWithoutAMajority(t *testing.T) {
	const branchEpoch = machinetest.Epoch - 2
	history := model.History{Epoch: machinetest.Epoch, Hash: 3, Lineage: model.Lineage{{Epoch: branchEpoch, Hash: 2}}}
	sender := machinetest.MakeSnapshot(6, 6, 3).Members[5].Peer
	sender.Device = model.DeriveDeviceID(model.PublicKey{1}, 1)
	for _, test := range []struct {
		abandonedBefore       model.Epoch
		kind                  wire.NoticeKind
		hasMajority, expected bool
	}{
		{branchEpoch, wire.NoticeReply, false, false},
		{branchEpoch, wire.NoticeReply, true, true},
		{branchEpoch, wire.NoticeSnapshotRequest, false, true},
		{1, wire.NoticeReply, false, true},
		{0, wire.NoticeReply, false, true},
	} {
		snapshot := machinetest.MakeSnapshot(5, 5, 3)
		snapshot.Lineage, snapshot.Policy.AbandonedBefore = model.Lineage{{Epoch: branchEpoch, Hash: 1}}, test.abandonedBefore
		s, notice := newScript(t, snapshot), &wire.HistoryNotice{Kind: test.kind, History: history, HasMajority: test.hasMajority}
		s.Env.View.Policy.Forks = []model.ForkRecord{{ID: s.membership.forks.findOtherHistory(&extendedNotice{HistoryNotice: notice}).forkID}}
		s.Deliver(&sender, wire.Envelope{Message: notice})
		if actual := s.Env.MayLackJobs(); actual != test.expected {
			t.Errorf("%+v: the device waits for the sender's jobs: %t", test, actual)
		}
	}
}
