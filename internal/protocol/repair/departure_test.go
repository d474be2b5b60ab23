package repair

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestDepartureWaitsForADisputeThatFollowsTheApproval(t *testing.T) {
	m := newTestMesh(t, 3, 3, nil)
	ids, d := m.fillShards(2, testOutputSize), m.devices[0]
	d.PrepareDeparture()
	m.runFor(2 * time.Second)
	if count := d.PrepareDeparture(); count != 0 {
		t.Fatalf("%d shards are unapproved without a dispute; expected 0", count)
	}
	d.disputeRecord(model.HashJobID(ids[0]))
	if count := d.PrepareDeparture(); count != 1 {
		t.Errorf("%d shards are unapproved with a dispute; expected 1", count)
	}
}

func TestDeviceOutsideTheViewKeepsADisputedRecord(t *testing.T) {
	m := newTestMesh(t, 3, 3, nil)
	ids, d := m.fillShards(2, testOutputSize), m.devices[0]
	key := model.HashJobID(ids[0])
	d.ledger.DisputeCommitted(key, d.ledger.GetCommitted(key))
	d.CompleteDeparture()
	m.runFor(500 * time.Millisecond)
	if count := d.getStatus().DepartingShards; count != 1 {
		t.Errorf("the departure waits for %d shards; expected 1", count)
	}
}
