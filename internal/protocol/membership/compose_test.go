package membership

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Member 1 of two answers every round while its next incarnation is delayed, and a newcomer takes its share of the field.
func TestV2DelayedJoinerThatTheQuorumNeedsKeepsItsEntry(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(2, 2, 3))
	delayed, newcomer := s.GetPeer(1).Device, &model.Member{Peer: model.Peer{Device: model.DeviceID{0xff, 0xff}, Incarnation: 1, Address: "192.0.2.9:7420"}}
	round := s.awaitRound()
	startTime := s.Now()
	s.membership.leader.backoffs[delayed] = joinBackoff{admittedAt: startTime, nextJoinAt: startTime + time.Hour}
	for !s.Env.View.ListsProcess(&newcomer.Peer) && s.Now()-startTime < 4*s.Env.Tuning.EvictionTimeout {
		s.Deliver(&newcomer.Peer, wire.Envelope{Epoch: s.Env.View.Epoch, BranchHash: s.Env.View.GetBranchHash(), Message: &wire.Join{Member: newcomer}})
		round = s.grantRound(round, wire.Findings{}, 1)
		if round == nil {
			round = s.awaitRound()
		}
	}
	view := s.Env.View
	if _, entry := view.FindMember(delayed); !view.ListsProcess(&newcomer.Peer) || entry == nil || !entry.IsAbsent() {
		t.Errorf("view %d has %d members, and member 1 has the entry %+v; expected the newcomer, and an absent entry", view.Epoch, len(view.Members), entry)
	}
}
