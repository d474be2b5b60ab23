package register

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestJ1OnlyAVoterPromisesWithinItsInterval(t *testing.T) {
	s := newScript(t, 5)
	outdated := s.makeBallot(1, 1)
	outdated.Epoch--
	s.Receive(1, &wire.Prepare{Key: s.key, Ballot: outdated})
	s.requireRefusal(wire.RefusedInterval)
	s.isVoter = false
	s.Receive(1, &wire.Prepare{Key: s.key, Ballot: s.makeBallot(1, 1)})
	s.requireRefusal(wire.RefusedNotVoter)
	machinetest.RequireNoneSent[*wire.Promise](t, s.Device)
}

func TestJ1PromiseOutlivesItsLeaseAndItsEntry(t *testing.T) {
	s := newScript(t, 5)
	s.Receive(1, &wire.Prepare{Key: s.key, Ballot: s.makeBallot(1, 5)})
	machinetest.TakeLast[*wire.Promise](t, s.Device)
	s.Receive(2, &wire.Prepare{Key: s.key, Ballot: s.makeBallot(2, 6)})
	s.requireRefusal(wire.RefusedLeased)
	s.RunFor(2 * s.Env.Tuning.PromiseRetention)
	if len(s.register.entries) != 0 {
		t.Fatal("the entry has not expired")
	}
	s.Receive(2, &wire.Accept{Record: &model.Record{Job: s.job, Ballot: s.makeBallot(2, 4)}})
	s.requireRefusal(wire.RefusedSuperseded)
	s.Receive(2, &wire.Prepare{Key: s.key, Ballot: s.makeBallot(2, 6)})
	machinetest.TakeLast[*wire.Promise](t, s.Device)
}

func TestJ3MemberSyncsAndKeepsTheHigherVersion(t *testing.T) {
	s := newScript(t, 5)
	ballot := s.makeBallot(1, 1)
	s.Receive(1, &wire.Accept{Record: &model.Record{Job: s.job, Ballot: ballot, Outcome: &model.Outcome{}}})
	machinetest.RequireNoneSent[*wire.Accepted](t, s.Device)
	s.FinishSyncs()
	machinetest.TakeLast[*wire.Accepted](t, s.Device)
	s.Receive(1, &wire.Accept{Record: &model.Record{Job: s.job, Ballot: ballot}})
	s.Receive(1, &wire.Prepare{Key: s.key, Ballot: s.makeBallot(1, 2)})
	if record := machinetest.TakeLast[*wire.Promise](t, s.Device).Record; !record.IsDone() {
		t.Errorf("after a late Saved the member returns %+v; expected the Done", record)
	}
}

func TestJ5ConfirmFlagsOnlyItsOwnBallot(t *testing.T) {
	s := newScript(t, 5)
	s.Receive(1, &wire.Accept{Record: &model.Record{Job: s.job, Ballot: s.makeBallot(1, 1), Outcome: &model.Outcome{}}})
	s.Receive(2, &wire.Confirm{Key: s.key, Ballot: s.makeBallot(2, 2)})
	if s.committed != nil {
		t.Fatal("the Confirm of another ballot has committed the record")
	}
	s.Receive(1, &wire.Confirm{Key: s.key, Ballot: s.makeBallot(1, 1)})
	s.Receive(2, &wire.Prepare{Key: s.key, Ballot: s.makeBallot(2, 9)})
	machinetest.RequireNoneSent[*wire.Promise](t, s.Device)
	machinetest.TakeLast[*wire.Committed](t, s.Device)
}
