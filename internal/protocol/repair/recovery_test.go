package repair

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// abandonDevices installs the view of a severe recovery step.
func (m *testMesh) abandonDevices(abandoned []*testDevice) {
	policy := model.Policy{TrustedBefore: m.view.Epoch + 1, AbandonedBefore: m.view.Epoch + 1}
	for _, d := range abandoned {
		policy.AbandonedDevices = append(policy.AbandonedDevices, d.env.Self.Device)
	}
	slices.SortFunc(policy.AbandonedDevices, model.DeviceID.Compare)
	m.changePolicy(policy)
}

func (m *testMesh) changePolicy(policy model.Policy) {
	decision := &model.Decision{Change: &model.ViewChange{Policy: &policy}}
	m.view = m.view.ApplyChange(decision.Change)
	for _, d := range m.devices {
		d.installView(decision)
	}
}

// A device that leaves a group before its catch-up ends keeps the previous group as a gap. That
// group's members may drop their copies, and the group that they handed over to may then be lost.
func TestSevereRecoveryCoversAGapWhoseMembersDroppedTheShard(t *testing.T) {
	m := newTestMesh(t, 3, 3, func(tuning *machine.Tuning) { tuning.ShardCount = 256 })
	original, transient := slices.Clone(m.devices), m.addDevice()
	m.changeView([]*testDevice{transient}, nil, nil)
	lost := []*testDevice{m.addDevice(), m.addDevice(), m.addDevice()}
	m.changeView(lost, nil, nil)
	// Only the original devices complete their handovers before the loss.
	transient.handoverTimer.Stop()
	m.runFor(2 * m.tuning.HandoverDelay)
	index := slices.IndexFunc(transient.formerShards, func(s *shard) bool {
		return len(s.state.Gaps) > 0 && !slices.ContainsFunc(original, func(d *testDevice) bool { return d.shards[s.id].state.DroppedBefore == 0 })
	})
	if index < 0 {
		t.Fatal("no shard has a gap whose members have all dropped it")
	}
	shardID := transient.formerShards[index].id

	m.changeView(nil, lost, nil)
	m.runFor(4 * blockedAfter)
	for _, d := range m.devices {
		if d.IsVoter(shardID) {
			t.Fatalf("device %v votes on shard %d before the severe step", d.env.Self.Device, shardID)
		}
	}
	m.abandonDevices(lost)
	m.runFor(4 * blockedAfter)
	for _, d := range m.devices {
		if status := d.getStatus(); status.UnsyncedShards > 0 {
			t.Errorf("%d shards are unsynced and await %v; expected 0", status.UnsyncedShards, status.AwaitedDevices)
		}
	}
}

// abandonRecords returns a mesh whose group of 3 has given up shard 0, and a former holder that alone has a committed record.
func abandonRecords(t *testing.T) (m *testMesh, holder *testDevice, id string) {
	m = newTestMesh(t, 4, 3, nil)
	holder = m.devices[slices.IndexFunc(m.devices, func(d *testDevice) bool { return !d.isInGroup(0) })]
	id = ledgertest.ListJobIDs(0, 1)[0]
	holder.storeRecord(ledgertest.MakeCommitted(id, 0, 10))
	holder.startHandover(holder.obtainShard(0))
	m.abandonDevices(nil)
	return m, holder, id
}

func TestFormerHolderKeepsARecordThatTheGroupLacksUntilItsJobCommits(t *testing.T) {
	for _, isConflict := range []bool{false, true} {
		m, holder, id := abandonRecords(t)
		key := model.HashJobID(id)
		if holder.register.GetCommitted(key) != nil {
			t.Fatal("the holder serves an unverified record")
		}
		m.runFor(time.Minute)
		if holder.hasCommitted(id) || holder.register.GetPendingCount() != 1 {
			t.Fatalf("the holder has %d uncommitted records; expected the one that was committed", holder.register.GetPendingCount())
		}
		outcome := ledgertest.MakeCommitted(id, 0, 10)
		outcome.Ballot.Epoch = m.view.Epoch
		var expected []string
		if isConflict {
			outcome.Outcome.ExecutionID[0], expected = 1, []string{id}
		}
		holder.storeRecord(outcome)
		holder.isDiskLow = true
		m.runFor(time.Minute)
		if !slices.Equal(holder.supersededIDs, expected) || holder.shards[0].handover != nil {
			t.Errorf("jobs %q are superseded, and the shard is dropped: %t; expected %q and true", holder.supersededIDs, holder.shards[0].handover == nil, expected)
		}
	}
}

func TestVerifiedMemberMergesUnverifiedRecordsAsUncommitted(t *testing.T) {
	m := newTestMesh(t, 2, 2, nil)
	member, returned := m.devices[0], m.devices[1]
	m.abandonDevices(nil)
	m.runUntilSynced()
	id := ledgertest.ListJobIDs(0, 1)[0]
	returned.storeRecord(ledgertest.MakeCommitted(id, 0, 10))
	returned.shards[0].state.VerifiedEpoch, returned.shards[0].checkedEpoch = 0, 0
	m.changeView(nil, nil, []*testDevice{member})
	returned.stopVerification(returned.shards[0])
	m.runFor(time.Second)
	if member.hasCommitted(id) || member.register.GetPendingCount() != 1 || !member.IsVoter(0) {
		t.Errorf("the member has committed the record: %t, and has %d uncommitted ones; expected false and 1", member.hasCommitted(id), member.register.GetPendingCount())
	}
}

func TestGroupKeepsTheRecordsOfAMajorityAndMarksTheSilent(t *testing.T) {
	m := newTestMesh(t, 3, 3, func(tuning *machine.Tuning) { tuning.RepairKeyCount = 8 })
	ids := m.fillShards(20, 10)
	loneID := ledgertest.ListJobIDs(0, len(ids)+1)[len(ids)]
	first, silent := m.devices[0], m.devices[2]
	first.storeRecord(ledgertest.MakeCommitted(loneID, 3, 10))
	m.devices = m.devices[:2]
	m.abandonDevices(nil)
	if first.IsVoter(0) {
		t.Error("a member votes before its records are verified")
	}
	m.runUntilSynced()
	if slices.ContainsFunc(ids, func(id string) bool { return first.register.GetCommitted(model.HashJobID(id)) == nil }) || first.hasCommitted(loneID) {
		t.Errorf("a shared record is not served, or the record of one member is committed: %t", first.hasCommitted(loneID))
	}
	expected := model.Mark{Positions: 1 << m.view.GetGroup(0).FindDevice(silent.env.Self.Device)}
	if !slices.Contains(first.marks, expected) {
		t.Errorf("the marks are %v; expected %v", first.marks, expected)
	}
	if first.ledger.ComputePrefixFingerprint(0, model.Position{Sequence: 100}) != ledger.New(m.devices[1].storage).ComputePrefixFingerprint(0, model.Position{Sequence: 100}) {
		t.Error("two members with the same committed records have different fingerprints")
	}
}

// A transfer reads the uncommitted records first, so one that loses its flag later is behind the cursor.
func TestTransferIsRepeatedIfItsSourceDisputesARecord(t *testing.T) {
	m := newTestMesh(t, 1, 2, func(tuning *machine.Tuning) { tuning.ShardCount, tuning.RepairPageSize = 1, 1 })
	source, receiver, ids := m.devices[0], m.addDevice(), ledgertest.ListJobIDs(0, 8)
	for index, id := range ids {
		source.storeRecord(ledgertest.MakeCommitted(id, uint64(index), 10))
	}
	m.changeView([]*testDevice{receiver}, nil, nil)
	deadline := m.now + time.Minute
	for !receiver.hasCommitted(ids[0]) && m.now < deadline {
		m.step()
	}
	key := model.HashJobID(ids[len(ids)-1])
	source.disputeRecord(key)
	for !receiver.IsVoter(0) && m.now < deadline {
		m.step()
	}
	if count := receiver.register.GetPendingCount(); count != 1 {
		t.Errorf("the receiver is a voter with %d uncommitted records; expected the disputed one", count)
	}
}

// The whole group runs from restored copies, and the only device with the record is admitted a second after the mild step.
func TestMildRecoveryMergesALateHolderBeforeItCoversEpochs(t *testing.T) {
	const restoredCount = 3
	for name, groupSize := range map[string]int{"former holder": restoredCount, "new group member": restoredCount + 1} {
		m := newTestMesh(t, restoredCount, groupSize, nil)
		restored, id := slices.Clone(m.devices), ledgertest.ListJobIDs(0, 1)[0]
		for _, d := range restored {
			d.restartProcess()
			d.env.RestoredBefore = m.view.Epoch + 1
		}
		m.changeView(restored[:1], restored[2:], restored)
		m.changeView(restored[1:2], nil, nil)
		for m.view.PresentCount < restoredCount {
			m.changeView([]*testDevice{m.addDevice()}, nil, nil)
		}
		m.runFor(3 * blockedAfter)
		m.changePolicy(model.Policy{TrustedBefore: m.view.Epoch + 1})
		m.runFor(time.Second)

		holder := m.addDevice()
		for groupSize == restoredCount && m.view.ApplyChange(&model.ViewChange{Admitted: []*model.Member{holder.env.Self}}).GetGroup(0).FindDevice(holder.env.Self.Device) >= 0 {
			m.devices = m.devices[:restoredCount]
			holder = m.addDevice()
		}
		holder.storeRecord(ledgertest.MakeCommitted(id, 0, 10))
		holder.startHandover(holder.obtainShard(0))
		m.changeView([]*testDevice{holder}, nil, nil)
		m.runUntilSynced()
		for _, d := range restored[:2] {
			if !d.IsVoter(0) || !d.hasCommitted(id) {
				t.Errorf("%s: a restored device is a voter: %t, and has the record: %t; expected both", name, d.IsVoter(0), d.hasCommitted(id))
			}
		}
	}
}

func TestSevereRecoveryDoesNotTrustALaterCopy(t *testing.T) {
	m := newTestMesh(t, 3, 3, nil)
	devices := slices.Clone(m.devices)
	survivor, restored := devices[0], devices[1]
	m.changeView(nil, devices[1:], devices[:1])
	m.abandonDevices(devices[2:])
	m.runFor(3 * blockedAfter)

	m.devices = append(m.devices, restored)
	restored.storage = ledgertest.NewStorage()
	restored.restartProcess()
	restored.env.RestoredBefore = m.view.Epoch + 1
	m.changeView(devices[1:2], nil, nil)
	for _, expected := range []bool{false, true} {
		m.runFor(4 * blockedAfter)
		if survivor.IsVoter(0) != expected {
			t.Fatalf("IsVoter is %t in epoch %d; expected %t", !expected, m.view.Epoch, expected)
		}
		m.abandonDevices(devices[2:])
	}
}

func TestDisputeWithALostOutputIsKeptButNotAwaited(t *testing.T) {
	for _, wasCommitted := range []bool{false, true} {
		m, id := newTestMesh(t, 1, 1, nil), ledgertest.ListJobIDs(0, 1)[0]
		d, key, record := m.devices[0], model.HashJobID(id), ledgertest.MakeCommitted(id, 0, model.MaxInlineSize+1)
		d.blobs = record.ListBlobs()
		d.storeRecord(record)
		record.IsCommitted = wasCommitted
		d.ledger.DisputeCommitted(key, record)
		d.scheduleDisputeCheck()
		m.runFor(time.Minute)
		if status := d.getStatus(); !status.HasDisputes || status.HasLostPayload {
			t.Errorf("with the output, HasDisputes is %t and HasLostPayload %t; expected true and false", status.HasDisputes, status.HasLostPayload)
		}
		d.blobs = nil
		if status := d.getStatus(); status.HasDisputes || status.HasLostPayload != wasCommitted {
			t.Errorf("without the output, HasDisputes is %t and HasLostPayload %t; expected false and %t", status.HasDisputes, status.HasLostPayload, wasCommitted)
		}
		other := ledgertest.MakeCommitted(id, 0, 10)
		other.Outcome.ExecutionID[0] = 1
		d.storeRecord(other)
		m.runFor(time.Minute)
		if !slices.Equal(d.supersededIDs, []string{id}) || d.getStatus().HasLostPayload {
			t.Errorf("after another outcome, jobs %q are superseded and HasLostPayload is %t; expected %q and false", d.supersededIDs, d.getStatus().HasLostPayload, id)
		}
	}
}

func TestPlaceholderOfASharedFileIsNotSuperseded(t *testing.T) {
	for _, testCase := range []struct {
		id           string
		arguments    []string
		isSuperseded bool
	}{
		{"ceres/shared/repair/7/1", nil, false},
		{"ceres/shared/name/2", []string{"?"}, false},
		{"ceres/shared/version/roads/2", []string{"?"}, false},
		{"ceres/shared/name/2", []string{"roads"}, true},
		{"repair/7/1", []string{"?"}, true},
	} {
		m := newTestMesh(t, 1, 1, nil)
		d, key := m.devices[0], model.HashJobID(testCase.id)
		makeRecord := func(executionByte byte) *model.Record {
			record := ledgertest.MakeCommitted(testCase.id, 0, 10)
			record.Input, record.Spec.Input = nil, model.MakeBlobRef(nil)
			record.Spec.Parameters = (&model.ParameterValues{Arguments: testCase.arguments}).Encode()
			record.Outcome.ExecutionID[0] = executionByte
			return record
		}
		d.storeRecord(makeRecord(0))
		d.ledger.DisputeCommitted(key, makeRecord(0))
		d.storeRecord(makeRecord(1))
		d.scheduleDisputeCheck()
		m.runFor(time.Minute)
		if isSuperseded := len(d.supersededIDs) > 0; isSuperseded != testCase.isSuperseded || d.ledger.HasDisputed(key.GetShard()) {
			t.Errorf("%+v: superseded is %t, and disputed is %t", testCase, isSuperseded, d.ledger.HasDisputed(key.GetShard()))
		}
	}
}
