package repair

import (
	"slices"
	"testing"
	"time"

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
	if queryCount != 7 || !holder.shards[0].handover.isKept {
		t.Fatalf("the handover is %+v after %d queries; expected a kept copy after 7", holder.shards[0].handover, queryCount)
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

func TestEarlierApprovalsDropNoCopy(t *testing.T) {
	holder := makeHolderOfKeptCopy(t)
	holder.env.Tuning.MaxFormerShards = 0
	holder.mesh.displaceMember()
	queryCount := holder.countHandoverQueries()
	if queryCount != 7 || holder.ledger.HasRecords(0) {
		t.Errorf("HasRecords is %t after %d queries; expected false after 7", holder.ledger.HasRecords(0), queryCount)
	}
}
