package repair

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestFullDevicesVoteAgainAfterAllWereMarked(t *testing.T) {
	for _, test := range []struct {
		missedCount             int
		isReserveUsed, expected bool
	}{{0, true, true}, {1, false, true}, {1, true, false}, {20 * maxReserveLag, false, false}} {
		m := newTestMesh(t, 3, 3, nil)
		m.fillShards(1, 10)
		m.changeView(nil, nil, nil)
		for sequence, id := range ledgertest.ListJobIDs(0, 1+test.missedCount) {
			for _, d := range m.devices[1:] {
				d.storeRecord(ledgertest.MakeCommitted(id, uint64(sequence), 10))
			}
		}
		for _, d := range m.devices {
			d.isDiskFull, d.isReserveUsed = true, test.isReserveUsed
		}
		m.changeView(nil, nil, m.devices)
		m.runFor(3 * blockedAfter)
		for index, d := range m.devices {
			status, expected := d.getStatus(), test.expected || index > 0
			if (status.UnsyncedShards == 0) != expected || (status.ShardsAwaitingSpace == 0) != expected || len(status.BlockedShards) > 0 {
				t.Errorf("%+v: device %d has status %+v; expected it to be in sync: %t", test, index, status, expected)
			}
		}
	}
}

func TestFullNewcomerCopiesOnlyShardsWithStalledJobs(t *testing.T) {
	m := newTestMesh(t, 1, 2, setShardCount(2))
	ids := m.fillShards(1, 10)
	m.devices[0].blobs = []model.BlobRef{testBlob}
	m.devices[0].storeRecord(makeSaved(ledgertest.ListJobIDs(1, 2)[1], 1, testBlob))
	newcomer := m.addDevice()
	newcomer.isDiskFull, newcomer.blobs = true, m.devices[0].blobs
	m.onSend = func(_ *testDevice, message wire.Message, _ int) {
		if reply, isReply := message.(*wire.SyncReply); isReply && newcomer.isDiskFull && slices.ContainsFunc(reply.Pages, func(page wire.ShardPage) bool { return page.Shard == 0 }) {
			t.Error("a page was sent that the newcomer cannot store")
		}
	}
	m.changeView([]*testDevice{newcomer}, nil, nil)
	m.runFor(3 * blockedAfter)
	if status := newcomer.getStatus(); newcomer.hasCommitted(ids[0]) || !newcomer.IsVoter(1) || status.ShardsAwaitingSpace != 1 || len(status.BlockedShards) > 0 {
		t.Errorf("the full newcomer has status %+v; expected only shard 0 to await space", status)
	}
	newcomer.isDiskFull = false
	m.runUntilSynced()
}

func TestLowDiskFetchesNoCommittedOutput(t *testing.T) {
	_, founder, newcomer, shard, _ := startHandoverOfOutputs(t, 3, 40<<10)
	newcomer.isDiskLow = true
	newcomer.serveFetches(founder, 10*time.Second)
	if !newcomer.IsVoter(shard) || len(newcomer.blobs) > 0 || founder.ledger.GetNextSequence(shard) == 0 {
		t.Errorf("voter %t with %d outputs; expected a voter without any, and the former holder to keep its copy", newcomer.IsVoter(shard), len(newcomer.blobs))
	}
	newcomer.isDiskLow = false
	newcomer.serveFetches(founder, 10*time.Second)
	if len(newcomer.blobs) != 3 {
		t.Errorf("%d outputs were fetched once there was space; expected 3", len(newcomer.blobs))
	}
}

func TestLowDiskDropsAFormerShardOnlyOnceAMajorityHasIt(t *testing.T) {
	for _, fullCount := range []int{1, 2} {
		m := newTestMesh(t, 1, 3, setShardCount(32))
		founder, ids := m.devices[0], m.fillShards(1, 10)
		newcomers := []*testDevice{m.addDevice(), m.addDevice(), m.addDevice()}
		for _, d := range newcomers[:fullCount] {
			d.isDiskFull = true
		}
		m.changeView(newcomers, nil, nil)
		shard := model.Shard(0)
		for founder.isInGroup(shard) {
			shard++
		}
		m.runFor(10 * time.Second)
		if !founder.hasCommitted(ids[shard]) {
			t.Errorf("with %d full members, a former holder with space has dropped its copy", fullCount)
		}
		founder.isDiskFull = true
		m.runFor(10 * time.Second)
		if founder.hasCommitted(ids[shard]) != (fullCount == 2) {
			t.Errorf("with %d of 3 members full, a full former holder has its copy: %t", fullCount, founder.hasCommitted(ids[shard]))
		}
	}
}
