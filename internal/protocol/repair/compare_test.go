package repair

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestEqualShardsCostOneExchangePerPeer(t *testing.T) {
	const deviceCount, maxMessageSize = 5, 1700
	for _, recordCount := range []int{0, 1} {
		m := newTestMesh(t, deviceCount, 7, setShardCount(1024))
		m.fillShards(recordCount, 10)
		messageCount := 0
		m.onSend = func(_ *testDevice, message wire.Message, size int) {
			messageCount++
			if size > maxMessageSize {
				t.Errorf("%T has %d bytes; expected at most %d", message, size, maxMessageSize)
			}
		}
		m.changeView(nil, nil, m.devices)
		m.runUntilSynced()
		if expected := 2 * deviceCount * (deviceCount - 1); messageCount > expected {
			t.Errorf("with %d records per shard, the catch-up took %d messages; expected at most %d", recordCount, messageCount, expected)
		}
	}
}

func TestShardsWithWaitingJobsAreCopiedFirst(t *testing.T) {
	const shardCount, requested, stalled = 64, 50, 60
	m := newTestMesh(t, 1, 2, setShardCount(shardCount))
	m.fillShards(20, testOutputSize)
	founder := m.devices[0]
	founder.blobs = []model.BlobRef{testBlob}
	founder.storeRecord(makeSaved(ledgertest.ListJobIDs(stalled, 21)[20], 1, testBlob))
	newcomer := m.addDevice()
	newcomer.blobs = founder.blobs
	m.changeView([]*testDevice{newcomer}, nil, nil)
	newcomer.HandleMessage(&founder.env.Self.Peer, m.view.Epoch, &wire.ReadRequest{Key: model.HashJobID(ledgertest.ListJobIDs(requested, 1)[0])})
	for range 1000 {
		m.step()
		if newcomer.IsVoter(requested) && newcomer.IsVoter(stalled) {
			break
		}
	}
	if count := newcomer.getStatus().UnsyncedShards; count < shardCount*3/4 {
		t.Errorf("%d of %d shards were unsynced when the two in demand were complete; expected most", count, shardCount)
	}
}
