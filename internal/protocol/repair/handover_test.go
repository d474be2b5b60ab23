package repair

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/wire"
)

// displaceMember admits devices until one enters the group of shard 0, and returns the member that has left it.
func (m *testMesh) displaceMember() *testDevice {
	members := slices.DeleteFunc(slices.Clone(m.devices), func(d *testDevice) bool { return !d.isInGroup(0) })
	for {
		m.changeView([]*testDevice{m.addDevice()}, nil, nil)
		index := slices.IndexFunc(members, func(d *testDevice) bool { return !d.isInGroup(0) })
		if index >= 0 {
			return members[index]
		}
	}
}

// countHandoverQueries runs the mesh for 20 s, and returns the number of queries that d has sent.
func (d *testDevice) countHandoverQueries() (queryCount int) {
	d.mesh.onSend = func(from *testDevice, message wire.Message, _ int) {
		if _, isQuery := message.(*wire.HandoverQuery); isQuery && from == d {
			queryCount++
		}
	}
	d.mesh.runFor(20 * time.Second)
	return queryCount
}

func makeHolderOfKeptCopy(t *testing.T) *testDevice {
	t.Helper()
	m := newTestMesh(t, 7, 7, nil)
	m.fillShards(1, testOutputSize)
	holder := m.displaceMember()
	queryCount := holder.countHandoverQueries()
	if queryCount != 1 || !holder.shards[0].handover.isKept {
		t.Fatalf("the handover is %+v after %d queries; expected a kept copy after 1", holder.shards[0].handover, queryCount)
	}
	return holder
}

func TestKeptCopyIsOfferedOnlyToNewMembers(t *testing.T) {
	holder := makeHolderOfKeptCopy(t)
	for range 3 {
		holder.mesh.displaceMember()
		queryCount := holder.countHandoverQueries()
		if queryCount != 1 || !holder.shards[0].handover.isKept {
			t.Fatalf("the handover is %+v after %d queries; expected a kept copy after 1", holder.shards[0].handover, queryCount)
		}
	}
}

func TestCopyBeyondMaxFormerShardsIsKeptWithoutOffersUntilTheDiskIsLow(t *testing.T) {
	m := newTestMesh(t, 7, 7, func(tuning *machine.Tuning) { tuning.MaxFormerShards = 1 })
	m.fillShards(1, testOutputSize)
	holder := m.displaceMember()
	offered := &shard{handover: &handover{isKept: true}}
	holder.formerShards = append(holder.formerShards, offered)
	firstCount := holder.countHandoverQueries()
	m.displaceMember()
	laterCount := holder.countHandoverQueries()
	if firstCount != 7 || laterCount != 0 || !holder.ledger.HasRecords(0) {
		t.Fatalf("HasRecords is %t after %d and %d queries; expected true after 7 and 0", holder.ledger.HasRecords(0), firstCount, laterCount)
	}
	offered.handover, holder.isDiskFull = nil, true
	m.runFor(2 * diskCheckInterval)
	if holder.ledger.HasRecords(0) {
		t.Error("a low disk still has the records")
	}
}

func TestDroppingCopyTakesApprovalOfEveryMember(t *testing.T) {
	holder := makeHolderOfKeptCopy(t)
	holder.env.Tuning.MaxFormerShards = 0
	holder.mesh.displaceMember()
	queryCount := holder.countHandoverQueries()
	if queryCount != 7 || holder.ledger.HasRecords(0) {
		t.Errorf("HasRecords is %t after %d queries; expected false after 7", holder.ledger.HasRecords(0), queryCount)
	}
}

func TestSkippedMembersAreAskedIfCopyCanNoLongerBeKept(t *testing.T) {
	holder := makeHolderOfKeptCopy(t)
	holder.mesh.displaceMember()
	for holder.shards[0].handover.queryCount == 0 {
		holder.mesh.step()
	}
	holder.env.Tuning.MaxFormerShards = 0 // The query to the new member is in flight.
	queryCount := holder.countHandoverQueries()
	if queryCount != 6 || holder.ledger.HasRecords(0) {
		t.Errorf("HasRecords is %t after %d further queries; expected false after 6", holder.ledger.HasRecords(0), queryCount)
	}
}

func TestSkippedMembersAreAskedIfNewMemberCannotCopy(t *testing.T) {
	holder := makeHolderOfKeptCopy(t)
	m := holder.mesh
	m.displaceMember()
	newcomer := m.devices[len(m.devices)-1]
	newcomer.isDiskFull, newcomer.isReserveUsed = true, true
	m.runFor(20 * time.Second)
	if h := holder.shards[0].handover; h.isKept || h.approvals.Count() != 6 {
		t.Errorf("the handover is %+v; expected an unfinished one with 6 approvals", h)
	}
}
