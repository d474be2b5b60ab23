package membership

import (
	"slices"
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestV1ProposerContinuesAnAcceptedChange(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	s.membership.Amend(Amendment{InviteGeneration: 2}, func(error) {})
	prepare := s.grantRound(s.awaitRound(), wire.Findings{}, 1, 2)
	accepted := wire.ViewVote{Accepted: makeBallot(1), Change: &model.ViewChange{Removed: []model.DeviceID{s.GetPeer(4).Device}}}
	accept := s.grantRound(prepare, wire.Findings{Vote: accepted}, 1, 2)
	if accept == nil || accept.Call.Change != accepted.Change {
		t.Fatalf("phase 2 is %+v; expected the accepted change", accept)
	}
	s.grantRound(accept, wire.Findings{}, 1)
	if s.Env.View.Epoch != machinetest.Epoch {
		t.Fatal("two acceptances of five have decided a view")
	}
	s.grantRound(accept, wire.Findings{}, 2)
	if view := s.Env.View; view.Epoch != machinetest.Epoch+1 || len(view.Members) != 4 {
		t.Errorf("view %d has %d members; expected the next view with 4", view.Epoch, len(view.Members))
	}
}

func TestNewLeaderOfASealedEpochProposesAtOnce(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	s.exchangeCall(wire.Call{Kind: wire.CallAccept, Ballot: makeBallot(1), Change: &model.ViewChange{}})
	next := s.grantRound(s.awaitRound(), wire.Findings{}, 2, 3)
	if next == nil {
		next = s.awaitRound()
	}
	if next.Call.Kind != wire.CallPrepare {
		t.Errorf("the round after the first heartbeat has kind %d; expected %d", next.Call.Kind, wire.CallPrepare)
	}
}

func TestV2OnlySilentMembersAreEvicted(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	answering, startTime := slices.Clone(s.Env.View.Members[:4]), s.Now()
	round := s.awaitRound()
	for s.Env.View.Epoch == machinetest.Epoch && s.Now()-startTime < 10*s.Env.Tuning.EvictionTimeout {
		round = s.grantRound(round, wire.Findings{}, 1, 2, 3)
		if round == nil {
			round = s.awaitRound()
		}
	}
	if view := s.Env.View; !slices.Equal(view.ListPresentMembers(), answering) || view.FieldSize != 5 {
		t.Errorf("view %d has %d present members and field size %d; expected the 4 that answer, and 5", view.Epoch, view.PresentCount, view.FieldSize)
	}
}

func TestV5RestartedVotesNeedALargerQuorum(t *testing.T) {
	for _, test := range []struct {
		size     int
		votes    tree.VoteCount
		expected bool
	}{
		{5, tree.VoteCount{Total: 2}, false},
		{5, tree.VoteCount{Total: 3}, true},
		{5, tree.VoteCount{Total: 3, Restarted: 1}, false},
		{5, tree.VoteCount{Total: 4, Restarted: 4}, true},
		{5, tree.VoteCount{Total: 4, Restarted: 4, Copied: 1}, true},
		{5, tree.VoteCount{Total: 4, Restarted: 4, Copied: 2}, false},
		{100, tree.VoteCount{Total: 55, Restarted: 55}, false},
		{100, tree.VoteCount{Total: 56, Restarted: 56}, true},
	} {
		s := newScript(t, machinetest.MakeSnapshot(test.size, test.size, 3))
		if actual := s.membership.leader.getQuorumRule().isMet(test.votes); actual != test.expected {
			t.Errorf("%+v of %d members are a quorum: %t; expected %t", test.votes, test.size, actual, test.expected)
		}
	}
}

// Member 4 restarts and fails. Its request arrives late, while its replacement waits for its eviction.
func TestV6FailedJoinerAndItsReplacementCountOnce(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	failed, replacement := *s.Env.View.Members[4], &model.Member{Peer: model.Peer{Device: model.DeviceID{0xff, 0xff}, Incarnation: 1}}
	failed.Incarnation++
	requestJoin := func(join *wire.Join) {
		s.Deliver(&join.Member.Peer, wire.Envelope{Epoch: s.Env.View.Epoch, BranchHash: s.Env.View.GetBranchHash(), Message: join})
	}
	round := s.awaitRound()
	startTime := s.Now()
	for !s.Env.View.ListsProcess(&replacement.Peer) && s.Now()-startTime < 4*s.Env.Tuning.EvictionTimeout {
		requestJoin(&wire.Join{Member: replacement})
		if s.Env.View.Epoch == machinetest.Epoch && s.Now()-startTime > s.Env.Tuning.EvictionTimeout/2 {
			requestJoin(&wire.Join{Member: &failed, Replaces: 1})
		}
		round = s.grantRound(round, wire.Findings{}, 1, 2, 3)
		if round == nil {
			round = s.awaitRound()
		}
	}
	if view := s.Env.View; !view.ListsProcess(&replacement.Peer) || view.FieldSize != 5 {
		t.Errorf("view %d has %d members and field size %d; expected the replacement, and 5", view.Epoch, len(view.Members), view.FieldSize)
	}
}

// Member 4 has replaced a failed device at its address. A request of that device arrives late.
func TestV6LateRequestOfAReplacedDeviceDoesNotRaiseTheFieldSize(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	failed := &model.Member{Peer: model.Peer{Device: model.DeviceID{0xff, 0xff}, Incarnation: 1, Address: s.GetPeer(4).Address}}
	round := s.awaitRound()
	startTime := s.Now()
	s.Deliver(&failed.Peer, wire.Envelope{Epoch: s.Env.View.Epoch, BranchHash: s.Env.View.GetBranchHash(), Message: &wire.Join{Member: failed}})
	for s.Env.View.Epoch == machinetest.Epoch && s.Now()-startTime < 4*s.Env.Tuning.EvictionTimeout {
		round = s.grantRound(round, wire.Findings{}, 1, 2, 3, 4)
		if round == nil {
			round = s.awaitRound()
		}
	}
	if view := s.Env.View; view.FieldSize != 5 {
		t.Errorf("view %d has %d members and field size %d; expected 5", view.Epoch, len(view.Members), view.FieldSize)
	}
}

func TestJoinerWithTheAddressOfAMemberInAnotherSiteWaitsForNoEviction(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	joiner := &model.Member{Peer: model.Peer{Device: model.DeviceID{0xff, 0xff}, Incarnation: 1, Address: s.GetPeer(4).Address}, Site: 7}
	round := s.awaitRound()
	startTime := s.Now()
	for !s.Env.View.ListsProcess(&joiner.Peer) && s.Now()-startTime < s.Env.Tuning.EvictionTimeout {
		s.Deliver(&joiner.Peer, wire.Envelope{Epoch: s.Env.View.Epoch, BranchHash: s.Env.View.GetBranchHash(), Message: &wire.Join{Member: joiner}})
		round = s.grantRound(round, wire.Findings{}, 1, 2, 3, 4)
		if round == nil && !s.Env.View.ListsProcess(&joiner.Peer) {
			round = s.awaitRound()
		}
	}
	if elapsed := s.Now() - startTime; elapsed >= s.Env.Tuning.EvictionTimeout {
		t.Errorf("the joiner has waited for %v; expected less than %v", elapsed, s.Env.Tuning.EvictionTimeout)
	}
}

func TestCongestionLimitsTheAdmissionsOfAView(t *testing.T) {
	const joinerCount = 2 * maxCongestedAdmissions
	for rateLimit, expectedCount := range map[uint32]int{0: joinerCount, 1000: maxCongestedAdmissions} {
		s := newScript(t, machinetest.MakeSnapshot(200, 200, 3))
		l := &s.membership.leader
		l.startLeading()
		s.Env.Congestion.RateLimit = rateLimit
		for _, member := range s.Env.View.Members[1 : 1+joinerCount] {
			restarted := *member
			restarted.Incarnation++
			l.joins[member.Device] = pendingJoin{Join: &wire.Join{Member: &restarted, Replaces: member.Incarnation}, firstAt: s.Now(), lastAt: s.Now()}
		}
		if count := len(l.composeChange(l.round).Admitted); count != expectedCount {
			t.Errorf("with rate limit %d the change admits %d devices; expected %d", rateLimit, count, expectedCount)
		}
	}
}
