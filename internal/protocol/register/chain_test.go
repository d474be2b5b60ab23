package register

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// writeBlobOutput commits a job with a blob output that the members of missing do not accept, and returns the Uploaders of its Accept.
func (s *script) writeBlobOutput(id string, missing model.GroupMask) model.GroupMask {
	s.t.Helper()
	s.job, s.key, s.committed = makeJob(id, "input"), model.HashJobID(id), nil
	p := s.takeLease(nil, nil)
	p.Commit(s.job.Spec, model.Outcome{OutputRef: model.MakeBlobRef(make([]byte, 40_000))}, false)
	uploaders := machinetest.TakeLast[*wire.Accept](s.t, s.Device).Uploaders
	for position, member := range p.group.Members {
		if index, _ := s.Env.View.FindMember(member.Device); index != 0 && !missing.Contains(position) {
			s.Receive(index, &wire.Accepted{Key: s.key, Tag: p.ballot.GetTag(), IsDone: true, IsVoter: true, IsUnsealed: true})
		}
	}
	s.RunFor(0)
	s.FinishSyncs()
	s.RunFor(2 * time.Second)
	if missing != 0 {
		s.finishBarrier()
	}
	if s.committed == nil {
		s.t.Fatalf("job %s has not committed", id)
	}
	return uploaders
}

func TestMembersThatMissedABlobEndTheChain(t *testing.T) {
	s := newScript(t, 5)
	own := s.Env.View.GetGroup(0).FindDevice(s.Env.Self.Device)
	getMask := func(offset int) model.GroupMask { return 1 << ((own + offset) % 5) }
	steps := []struct {
		delay                 time.Duration
		missing, expectedTail model.GroupMask
	}{
		{missing: getMask(1)},
		{expectedTail: getMask(1)},
		{missing: getMask(2), expectedTail: getMask(1)}, // An acceptance has not restored its position.
		{missing: getMask(3), expectedTail: getMask(1) | getMask(2)},
		{expectedTail: getMask(2) | getMask(3)}, // The tail is a minority.
		{delay: missedBlobLifetime},
	}
	for index, id := range ledgertest.ListJobIDs(0, len(steps)) {
		s.RunFor(steps[index].delay)
		if tail := s.writeBlobOutput(id, steps[index].missing); tail != steps[index].expectedTail {
			t.Errorf("write %d names the tail %05b; expected %05b", index, tail, steps[index].expectedTail)
		}
	}
}

// Whatever the tail, each member has its own first source, so no uplink carries a blob twice.
func TestChainTailKeepsOneChain(t *testing.T) {
	s := newScript(t, 5)
	group, origin := s.Env.View.GetGroup(s.key.GetShard()), &model.Peer{Device: model.DeviceID{0xff}}
	for tail, expectedOrder := range map[model.GroupMask][]int{0: {0, 1, 2, 3, 4}, 0b00011: {2, 3, 4, 0, 1}, 0b01010: {0, 2, 4, 1, 3}} {
		predecessor := origin.Device
		for _, position := range expectedOrder {
			s.Env.Self.Device = group.Members[position].Device
			sources := s.register.listChainSources(s.key, origin, tail)
			if len(sources) != 5 || sources[0].Device != predecessor {
				t.Errorf("with tail %05b, position %d has the sources %v; expected 5, starting with %v", tail, position, sources, predecessor)
			}
			predecessor = s.Env.Self.Device
		}
	}
}
