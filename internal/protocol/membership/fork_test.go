package membership

import (
	"slices"
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestV7DeviceMovesOnlyToAHigherRank(t *testing.T) {
	const branchEpoch = machinetest.Epoch - 2
	own := model.History{Epoch: machinetest.Epoch, Lineage: model.Lineage{{Epoch: branchEpoch, Hash: 1}}}
	other := model.History{Epoch: machinetest.Epoch, Hash: 3, Lineage: model.Lineage{{Epoch: branchEpoch, Hash: 2}}}
	sharedEpoch, _ := own.FindFork(other)
	smaller, equal, larger := model.Rank{FieldSize: 3}, model.Rank{FieldSize: 5, BranchHash: 1}, model.Rank{FieldSize: 9}
	smallerWithWrites := model.Rank{HasWrites: true, FieldSize: 3}
	for name, test := range map[string]struct {
		hasQuorum, hasRecord, hasRevokedKey bool
		ownRank                             *model.Rank
		otherLacksMajority                  bool
		otherCurrentRank                    model.Rank
		otherFixedRank                      *model.Rank
		expected                            bool
	}{
		"higher fixed rank":            {hasQuorum: true, hasRecord: true, ownRank: &equal, otherFixedRank: &larger, expected: true},
		"writes before size":           {hasQuorum: true, hasRecord: true, ownRank: &equal, otherFixedRank: &smallerWithWrites, expected: true},
		"lower fixed rank":             {hasQuorum: true, hasRecord: true, ownRank: &equal, otherCurrentRank: larger, otherFixedRank: &smaller},
		"a quorum fixes its own first": {hasQuorum: true, otherCurrentRank: larger, otherFixedRank: &larger},
		"no record, current rank":      {otherCurrentRank: larger, expected: true},
		"record, current rank":         {hasRecord: true, otherCurrentRank: larger},
		"record, fixed rank":           {hasRecord: true, otherFixedRank: &larger, expected: true},
		"other lacks a majority":       {otherLacksMajority: true, otherCurrentRank: larger, otherFixedRank: &larger},
		"other lacks a revocation":     {hasRevokedKey: true, otherCurrentRank: larger, otherFixedRank: &larger},
	} {
		snapshot := machinetest.MakeSnapshot(5, 5, 3)
		snapshot.Lineage = own.Lineage
		if test.hasRecord {
			snapshot.Policy.Forks = []model.ForkRecord{{ID: own.ComputeForkID(other, sharedEpoch), Epoch: machinetest.Epoch, Rank: test.ownRank}}
		}
		if test.hasRevokedKey {
			snapshot.Policy.RevokedKeys = []model.KeyFingerprint{1}
		}
		s := newScript(t, snapshot)
		if test.hasQuorum {
			s.exchangeCall(wire.Call{Kind: wire.CallHeartbeat})
		}
		s.Deliver(&model.Peer{Address: "192.0.2.200:7400"}, wire.Envelope{Message: &wire.HistoryNotice{
			Kind: wire.NoticeReply, History: other, HasMajority: !test.otherLacksMajority,
			IsRecorded: true, CurrentRank: test.otherCurrentRank, RecordedRank: test.otherFixedRank,
		}})
		if isMoving := s.hasRequestedSnapshot(); isMoving != test.expected {
			t.Errorf("%s: the device requests a snapshot: %t; expected %t", name, isMoving, test.expected)
		}
	}
}

func TestV7MessageOfAnotherBranchIsRefused(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	envelope := wire.Envelope{Epoch: machinetest.Epoch, BranchHash: s.Env.View.GetBranchHash(), Message: &wire.ReadRequest{}}
	if !s.membership.HandleEnvelope(s.GetPeer(1), envelope) {
		t.Fatal("a message of this history is refused")
	}
	envelope.BranchHash++
	isPassed, status := s.membership.HandleEnvelope(s.GetPeer(1), envelope), model.Status{}
	s.membership.FillStatus(&status)
	if isPassed || !status.HasFork {
		t.Errorf("the message is passed on: %t, and a fork is reported: %t; expected false and true", isPassed, status.HasFork)
	}
	machinetest.TakeLast[*wire.HistoryNotice](t, s.Device)
}

func TestV7MemberWithoutQuorumFollowsSeveralBranchesAtOnce(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	s.Env.IsMember = true
	view, reply := s.Env.View, &wire.ViewDecisions{From: machinetest.Epoch}
	for range 3 {
		change := &model.ViewChange{StartsBranch: true}
		reply.Decisions = append(reply.Decisions, &model.Decision{ParentHash: view.GetShortHash(), Change: change})
		view = view.ApplyChange(change)
	}
	for _, message := range []wire.Message{&wire.ViewHint{}, reply} {
		s.Deliver(s.GetPeer(1), wire.Envelope{Epoch: view.Epoch, BranchHash: view.GetBranchHash(), Message: message})
	}
	if s.Env.View.Epoch != view.Epoch {
		t.Errorf("view %d is installed; expected %d", s.Env.View.Epoch, view.Epoch)
	}
}

func TestRecoveryOutlastsTheRemovalOfItsProposer(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	s.membership.Amend(Amendment{TrustsRestarted: true}, func(err error) { t.Errorf("the recovery has ended with %v before any view has it", err) })
	prepare := s.grantRound(s.awaitRound(), wire.Findings{}, 1, 2)
	accepted := wire.ViewVote{Accepted: makeBallot(1), Change: &model.ViewChange{Removed: []model.DeviceID{s.Env.Self.Device}}}
	s.grantRound(s.grantRound(prepare, wire.Findings{Vote: accepted}, 1, 2), wire.Findings{}, 1, 2)
	if s.Env.SelfIndex >= 0 {
		t.Fatal("the accepted change has not removed the proposer")
	}
}

func TestV7AbandonedDeviceMovesOnceRestartedVotesCannotSuffice(t *testing.T) {
	const branchEpoch = machinetest.Epoch - 2
	other := model.History{Epoch: machinetest.Epoch, Hash: 3, Lineage: model.Lineage{{Epoch: branchEpoch, Hash: 2}}}
	for _, test := range []struct {
		survivorCount                       int
		hasRestarted, isAbandoned, expected bool
	}{{2, true, true, true}, {1, true, true, false}, {2, false, true, false}, {2, true, false, false}, {2, false, false, false}, {3, true, false, true}} {
		snapshot := machinetest.MakeSnapshot(5, 5, 3)
		snapshot.Lineage = model.Lineage{{Epoch: branchEpoch, Hash: 1}}
		s := newScript(t, snapshot)
		if test.hasRestarted {
			s.restartProcess(Origin{})
		}
		for _, survivor := range snapshot.Members[1:][:test.survivorCount] {
			s.Deliver(&survivor.Peer, wire.Envelope{Message: &wire.HistoryNotice{
				Kind: wire.NoticeReply, History: other, HasMajority: true, IsRecorded: true, IsReceiverAbandoned: test.isAbandoned,
			}})
		}
		if isMoving := s.hasRequestedSnapshot(); isMoving != test.expected {
			t.Errorf("%+v: the device requests a snapshot: %t", test, isMoving)
		}
	}
}

func (s *script) hasRequestedSnapshot() bool {
	return slices.ContainsFunc(machinetest.TakeSent[*wire.HistoryNotice](s.Device), func(sent machinetest.Sent[*wire.HistoryNotice]) bool {
		return sent.Message.Kind == wire.NoticeSnapshotRequest
	})
}
