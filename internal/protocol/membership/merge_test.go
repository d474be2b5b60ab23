package membership

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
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
		own := s.Env.View.GetHistory()
		sharedEpoch, _ := own.FindFork(history)
		s.Env.View.Policy.Forks = []model.ForkRecord{{ID: own.ComputeForkID(history, sharedEpoch)}}
		s.Deliver(&sender, wire.Envelope{Message: notice})
		if actual := s.Env.MayLackJobs(); actual != test.expected {
			t.Errorf("%+v: the device waits for the sender's jobs: %t", test, actual)
		}
	}
}

func TestMergeThatBeginsRefusesAPendingResize(t *testing.T) {
	for _, test := range []struct {
		stage                         machine.MergeStage
		lacksFieldMajority, isRefused bool
	}{
		{machine.MergeFinished, false, false},
		{machine.MergeStalled, false, true},
		{machine.MergingOutcomes, false, true},
		{machine.MergingOutcomes, true, false},
		{machine.MergeRefused, false, false},
	} {
		s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
		var err error
		s.membership.Amend(Amendment{ResizesField: true}, func(result error) { err = result })
		prepare := s.grantRound(s.awaitRound(), wire.Findings{}, 1, 2)
		s.Env.Merge.Deadlines[test.stage] = s.Env.Now() + 10*time.Second
		s.Env.LacksFieldMajority = test.lacksFieldMajority
		next := s.grantRound(prepare, wire.Findings{}, 1, 2)
		isProposed := next != nil && next.Call.Kind == wire.CallAccept
		if isProposed == test.isRefused || errors.Is(err, ErrAmendmentRefused) != test.isRefused {
			t.Errorf("%+v: isProposed is %t, and the error is %v", test, isProposed, err)
		}
	}
}

func TestMessageOfAnotherBranchIsReportedToTheHostOnce(t *testing.T) {
	snapshot := machinetest.MakeSnapshot(5, 5, 3)
	snapshot.Lineage = model.Lineage{{Epoch: machinetest.Epoch - 2, Hash: 1}}
	s := newScript(t, snapshot)
	for range 2 {
		s.Deliver(s.GetPeer(4), wire.Envelope{Epoch: machinetest.Epoch, BranchHash: 2, Message: &wire.Join{Member: snapshot.Members[4]}})
		if s.ForkReportCount != 1 {
			t.Errorf("ForkReportCount is %d; expected 1", s.ForkReportCount)
		}
	}
}

func TestOnlyAResizeAfterARecordResolvesTheReportOfAFork(t *testing.T) {
	for name, test := range map[string]struct {
		forks                   []model.ForkRecord
		wasPartial, isPartial   bool
		expectedResolutionCount int
	}{
		"a resize after the record":   {[]model.ForkRecord{{Epoch: 1}}, true, false, 1},
		"no resize":                   {[]model.ForkRecord{{Epoch: 1}}, true, true, 0},
		"a record of an earlier fork": {[]model.ForkRecord{{Epoch: 1}}, false, false, 0},
		"no record":                   {nil, true, false, 0},
	} {
		s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
		s.membership.forks.RefusePeer(s.GetPeer(4))
		previous := *s.Env.View
		previous.Policy.Forks, previous.Missing.IsPartial, s.Env.View.Missing.IsPartial = test.forks, test.wasPartial, test.isPartial
		s.membership.forks.OnViewInstalled(&previous)
		s.membership.forks.RefusePeer(s.GetPeer(4))
		if s.ForkResolutionCount != test.expectedResolutionCount || s.ForkReportCount != test.expectedResolutionCount+1 {
			t.Errorf("%s: %d resolutions and %d reports; expected %d, and one more report", name, s.ForkResolutionCount, s.ForkReportCount, test.expectedResolutionCount)
		}
	}
}
