package repair

import (
	"slices"
	"testing"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
)

// abandonDevices installs the view of a severe recovery step.
func (m *testMesh) abandonDevices(abandoned []*testDevice) {
	policy := model.Policy{TrustedBefore: m.view.Epoch + 1, AbandonedBefore: m.view.Epoch + 1}
	for _, d := range abandoned {
		policy.AbandonedDevices = append(policy.AbandonedDevices, d.env.Self.Device)
	}
	slices.SortFunc(policy.AbandonedDevices, model.DeviceID.Compare)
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
