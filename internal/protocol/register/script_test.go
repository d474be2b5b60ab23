package register

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/barrier"
	"cepheid.example/ceres/internal/protocol/congestion"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/presence"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

// script is the first member of a flat view whose five members are all in the group. It holds back every barrier request.
// As the Coverage, Listener and Driver of its register, it records their calls.
type script struct {
	*machinetest.Device
	Coverage
	Driver
	t        *testing.T
	register *Register
	barriers *barrier.Client
	job      model.Job
	key      model.JobKey

	isVoter        bool
	barrierRequest *wire.BarrierRequest // the latest
	leasedJob      *model.Job
	committed      *model.Record
}

func newScript(t *testing.T, fieldSize int) *script {
	s := &script{Device: machinetest.NewMember(machinetest.MakeSnapshot(5, fieldSize, 5)), t: t, isVoter: true}
	s.job = makeJob(ledgertest.ListJobIDs(0, 1)[0], "submitted")
	s.key = model.HashJobID(s.job.ID)
	rounds := tree.New(s.Env, nil)
	s.barriers = barrier.NewClient(s.Env, rounds)
	s.register = New(s.Env, ledger.New(s.Storage), s.barriers, presence.New(s.Env, s.barriers, rounds), congestion.New(s.Env, rounds, nil))
	s.register.Start(s, s)
	s.Deliver = func(from *model.Peer, envelope wire.Envelope) {
		if request, isRequest := envelope.Message.(*wire.BarrierRequest); isRequest {
			s.barrierRequest = request
		} else {
			s.register.HandleMessage(from, envelope.Epoch, envelope.Message)
		}
	}
	return s
}

func makeJob(id, input string) model.Job {
	return model.Job{ID: id, Spec: model.Spec{Input: model.MakeBlobRef([]byte(input))}, Input: []byte(input)}
}

// makeBallot returns a ballot of the member at index.
func (s *script) makeBallot(index int, round uint64) model.Ballot {
	return model.Ballot{Epoch: machinetest.Epoch, Round: round, Device: s.GetPeer(index).Device, Incarnation: 1}
}

// finishBarrier answers the latest barrier request, and returns its marks.
func (s *script) finishBarrier() model.Marks {
	s.t.Helper()
	request := s.barrierRequest
	if request == nil {
		s.t.Fatal("the device has requested no barrier")
	}
	s.barrierRequest = nil
	s.barriers.HandleResult(&wire.BarrierResult{Sequence: request.Sequence, Epoch: machinetest.Epoch})
	s.RunFor(0)
	return request.Marks
}

func (s *script) requireRefusal(expected wire.RefusalReason) {
	s.t.Helper()
	if refusal := machinetest.TakeLast[*wire.Refusal](s.t, s.Device); refusal.Reason != expected {
		s.t.Fatalf("the refusal has reason %d; expected %d", refusal.Reason, expected)
	}
}

func (s *script) IsVoter(model.Shard) bool                       { return s.isVoter }
func (*script) LacksSpace(model.Shard) bool                      { return false }
func (*script) ListOfferingDevices(model.Shard) []model.DeviceID { return nil }
func (*script) IsCatchingUp(model.Shard) bool                    { return false }
func (*script) CanServe(model.JobKey, *model.Record) bool        { return true }
func (*script) ListAwaitedDevices(model.Shard) []model.DeviceID  { return nil }

func (s *script) OnCommitted(_ model.JobKey, record *model.Record, _ *model.Peer) {
	s.committed = record
}
func (*script) OnLeaseLapsed(model.JobKey, *model.Record) {}

func (s *script) OnLease(job *model.Job)                  { s.leasedJob = job }
func (*script) OnPhase(model.JobPhase)                    {}
func (*script) OnRefused(time.Duration, []model.DeviceID) {}
