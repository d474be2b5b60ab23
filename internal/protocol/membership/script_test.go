package membership

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// script runs the first device of a stored view.
type script struct {
	*machinetest.Device
	t          *testing.T
	membership *Membership
	lastID     uint64
}

type idleListener struct{}

func (idleListener) StoreTransition(Transition)                {}
func (idleListener) OnViewInstalled(Transition)                {}
func (idleListener) ObserveRound(*model.Member, *wire.Call)    {}
func (idleListener) ListBlockedShards(int) []model.Shard       { return nil }
func (idleListener) HandleEnvelope(*model.Peer, wire.Envelope) {}

func newScript(t *testing.T, snapshot *model.Snapshot) *script {
	storage := ledgertest.NewStorage()
	ledger.New(storage).PutCheckpoint(snapshot)
	ledger.New(storage).PutMarks(&wire.StoredMarks{Epoch: snapshot.Epoch})
	s := &script{t: t}
	s.startProcess(*snapshot.Members[0], storage, Origin{})
	return s
}

func (s *script) startProcess(self model.Member, storage *ledgertest.Storage, origin Origin) {
	s.Device = machinetest.NewDevice(self, storage)
	s.membership = New(s.Env, ledger.New(storage), nil, idleListener{})
	s.Deliver = func(from *model.Peer, envelope wire.Envelope) { s.membership.HandleEnvelope(from, envelope) }
	s.membership.Start(nil, origin)
	s.FinishSyncs()
}

func (s *script) restartProcess(origin Origin) {
	self := *s.Env.Self
	self.Incarnation++
	s.startProcess(self, s.Storage, origin)
}

// receiveCall delivers call from member 1.
func (s *script) receiveCall(call wire.Call) {
	s.lastID++
	s.Receive(1, &wire.RoundRequest{ID: s.lastID, Origin: 2, Call: &call})
}

// exchangeCall returns the reply to call, as that of a leader with a quorum.
func (s *script) exchangeCall(call wire.Call) *wire.RoundReply {
	s.t.Helper()
	call.HasQuorum = true
	s.receiveCall(call)
	s.FinishSyncs()
	return machinetest.TakeLast[*wire.RoundReply](s.t, s.Device)
}

func makeBallot(round uint64) model.Ballot {
	return model.Ballot{Epoch: machinetest.Epoch, Round: round}
}

// awaitRound returns the next round that this device sends.
func (s *script) awaitRound() *wire.RoundRequest {
	s.t.Helper()
	for range 100 {
		s.RunFor(time.Second / 10)
		s.FinishSyncs()
		sent := machinetest.TakeSent[*wire.RoundRequest](s.Device)
		if len(sent) > 0 {
			return sent[0].Message
		}
	}
	s.t.Fatal("the device has started no round in 10 s")
	return nil
}

// grantRound answers round for the members at indexes, and returns the next round that this device starts at once, or nil.
func (s *script) grantRound(round *wire.RoundRequest, findings wire.Findings, indexes ...int) *wire.RoundRequest {
	for _, index := range indexes {
		bit := uint64(1) << s.membership.Tree.GetLayout().Locations[index].Offset
		s.Receive(index, &wire.RoundReply{ID: round.ID, Votes: wire.Votes{Present: bit, Confirmed: bit, Granted: bit}, Findings: findings})
		s.FinishSyncs()
	}
	var next *wire.RoundRequest
	for _, sent := range machinetest.TakeSent[*wire.RoundRequest](s.Device) {
		if sent.Message.ID != round.ID {
			next = sent.Message
		}
	}
	return next
}
