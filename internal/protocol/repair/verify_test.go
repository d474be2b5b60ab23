package repair

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// startLongVerification returns a mesh of 3 whose members verify 200 records of shard 0, one per batch.
// Each member has an early record of its own, so no fingerprint matches.
func startLongVerification(t *testing.T) *testMesh {
	m := newTestMesh(t, 3, 3, func(tuning *machine.Tuning) { tuning.RepairKeyCount = 1 })
	m.fillShards(200, 10)
	for index, id := range ledgertest.ListJobIDs(0, 204)[201:] {
		record := ledgertest.MakeCommitted(id, 0, 10)
		record.Ballot.Epoch = 1000 // which needs no verification
		m.devices[index].storeRecord(record)
	}
	m.abandonDevices(nil)
	return m
}

func TestVerificationFinishesAlthoughEachIntervalIsShorter(t *testing.T) {
	m := startLongVerification(t)
	stable, restarting := m.devices[0], m.devices[2]
	for range 10 {
		m.runFor(1500 * time.Millisecond)
		restarting.restartProcess()
		m.changeView([]*testDevice{restarting}, nil, nil)
	}
	if !stable.IsVoter(0) {
		t.Error("a stable member is no voter after 10 intervals of 1.5 s")
	}
}

func TestResumedVerificationChecksRecordsMergedBeforeItsCursor(t *testing.T) {
	m := startLongVerification(t)
	m.runFor(500 * time.Millisecond)
	member, loneID := m.devices[0], ledgertest.ListJobIDs(0, 201)[200]
	if member.shards[0].checkedPrefix.cursor.Sequence == 0 {
		t.Fatal("the verification has not advanced")
	}
	// Whichever source the member copies from has the record, and loses it before the member has verified it.
	sources := m.devices[1:]
	for _, source := range sources {
		source.storeRecord(ledgertest.MakeCommitted(loneID, 0, 10))
	}
	m.changeView(nil, nil, []*testDevice{member})
	for deadline := m.now + time.Minute; !member.hasCommitted(loneID); m.step() {
		if m.now > deadline {
			t.Fatal("the member has not merged the record")
		}
	}
	for _, source := range sources {
		source.disputeRecord(model.HashJobID(loneID))
	}
	m.runUntilSynced()
	if member.hasCommitted(loneID) {
		t.Error("the member has verified a record that its group lacks")
	}
}

func TestFormerHolderKeepsASavedJobThatARecoveryLeftOnlyThere(t *testing.T) {
	m := newTestMesh(t, 4, 3, nil)
	holder := m.devices[slices.IndexFunc(m.devices, func(d *testDevice) bool { return !d.isInGroup(0) })]
	id := ledgertest.ListJobIDs(0, 1)[0]
	holder.storeRecord(makeSaved(id, 1, testBlob))
	holder.startHandover(holder.obtainShard(0))
	m.abandonDevices(nil)
	m.runFor(time.Minute)
	if holder.register.GetPendingCount() != 1 {
		t.Fatal("the holder has dropped the only record of a saved job")
	}
	outcome := ledgertest.MakeCommitted(id, 0, 10)
	outcome.Ballot.Epoch = m.view.Epoch
	holder.storeRecord(outcome)
	holder.isDiskLow = true
	m.runFor(time.Minute)
	if holder.shards[0].handover != nil {
		t.Error("the holder keeps its copy after the commit")
	}
}

// A mark starts another catch-up, so the verification would otherwise mark that member for every batch.
func TestVerificationMarksNoMemberThatHasTheRecordsWhileItCatchesUp(t *testing.T) {
	m := startLongVerification(t)
	member, lagging := m.devices[0], m.devices[2]
	m.changeView(nil, nil, []*testDevice{lagging})
	lagging.shards[0].catchUp.timer.Stop()
	m.runFor(20 * time.Second)
	if lagging.shards[0].isCovered() {
		t.Fatal("the catch-up has finished")
	}
	if !member.IsVoter(0) || len(member.marks) > 0 {
		t.Errorf("the member is a voter: %t, after %d marks; expected true and 0", member.IsVoter(0), len(member.marks))
	}
}

func TestVerificationFinishesInShortIntervalsWithASilentMember(t *testing.T) {
	m := startLongVerification(t)
	stable, restarting := m.devices[0], m.devices[2]
	for range 1000 {
		m.devices = m.devices[:2]
		m.runFor(200 * time.Millisecond)
		m.devices, m.inFlight = append(m.devices, restarting), nil
		restarting.restartProcess()
		m.changeView([]*testDevice{restarting}, nil, nil)
	}
	if !stable.IsVoter(0) {
		t.Error("a stable member is no voter after 1000 intervals of 0.2 s")
	}
}
