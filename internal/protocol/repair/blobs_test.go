package repair

import (
	"errors"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/congestion"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/presence"
	"cepheid.example/ceres/internal/protocol/register"
)

var errUnavailable = errors.New("unavailable")

// startHandoverOfOutputs moves a shard with outputCount blob outputs from a founder that needs its space to a newcomer.
func startHandoverOfOutputs(t *testing.T, outputCount, outputSize int) (m *testMesh, founder, newcomer *testDevice, shard model.Shard, ids []string) {
	m = newTestMesh(t, 1, 1, setShardCount(8))
	founder, newcomer = m.devices[0], m.addDevice()
	m.changeView([]*testDevice{newcomer}, nil, nil)
	for founder.isInGroup(shard) {
		shard++
	}
	founder.isDiskLow, ids = true, ledgertest.ListJobIDs(shard, outputCount)
	for sequence, id := range ids {
		record := ledgertest.MakeCommitted(id, uint64(sequence), outputSize)
		founder.blobs = append(founder.blobs, record.Outcome.OutputRef)
		founder.storeRecord(record)
	}
	return m, founder, newcomer, shard, ids
}

// serveFetches ends each fetch of d for duration. One succeeds if it names source, and source has the blobs.
func (d *testDevice) serveFetches(source *testDevice, duration time.Duration) {
	for end := d.mesh.now + duration; d.mesh.now < end; d.mesh.step() {
		for _, fetch := range slices.Clone(d.fetches) {
			if slices.Contains(fetch.sources, source.env.Self.Peer) && len(source.register.ListMissingBlobs(slices.Clone(fetch.refs))) == 0 {
				d.finishFetch(fetch, nil)
			} else {
				d.finishFetch(fetch, errUnavailable)
			}
		}
	}
}

func TestMemberVotesBeforeOutputsArriveAndFormerHolderWaitsForThem(t *testing.T) {
	for _, outputCount := range []int{1, maxReportedBlobs + 10} {
		m, founder, newcomer, shard, ids := startHandoverOfOutputs(t, outputCount, 40<<10)
		m.runFor(time.Minute)
		if status := newcomer.getStatus(); !newcomer.IsVoter(shard) || status.IsReady || status.UnsyncedShards != 1 || !founder.hasCommitted(ids[0]) {
			t.Fatalf("without %d outputs: voter %t, status %+v, former holder has its copy: %t", outputCount, newcomer.IsVoter(shard), status, founder.hasCommitted(ids[0]))
		}
		newcomer.serveFetches(founder, 10*time.Second)
		if !newcomer.getStatus().IsReady || len(newcomer.blobs) != outputCount || founder.hasCommitted(ids[0]) {
			t.Errorf("with %d of %d outputs: ready %t, former holder has its copy: %t", len(newcomer.blobs), outputCount, newcomer.getStatus().IsReady, founder.hasCommitted(ids[0]))
		}
	}
}

func TestOutputFetchesStayWithinTheirWindow(t *testing.T) {
	for outputSize, expectedCount := range map[int]int{40 << 10: 16, 512 << 10: 3, 2 << 20: 1} {
		m, _, newcomer, _, _ := startHandoverOfOutputs(t, 20, outputSize)
		m.runFor(10 * time.Second)
		if len(newcomer.fetches) != expectedCount {
			t.Errorf("%d outputs of %d bytes are being fetched; expected %d", len(newcomer.fetches), outputSize, expectedCount)
		}
	}
}

func TestNewProcessResumesOutputFetches(t *testing.T) {
	m, founder, newcomer, _, ids := startHandoverOfOutputs(t, 3, 40<<10)
	m.runFor(time.Second)
	m.devices, newcomer.fetches = []*testDevice{newcomer}, nil // Without the founder's queries, only the records show what is missing.
	newcomer.blobs = founder.blobs[:1:1]
	register.New(newcomer.env, ledger.New(newcomer.storage), nil, presence.New(newcomer.env, nil, nil), congestion.New(newcomer.env, nil, nil)).Start(newcomer.Repair, newcomer)
	m.runFor(time.Second)
	if len(newcomer.fetches) != len(ids)-1 {
		t.Errorf("%d outputs are being fetched; expected %d", len(newcomer.fetches), len(ids)-1)
	}
}

func TestLostBlobsDelayNeitherCatchUpNorHandover(t *testing.T) {
	m, founder, newcomer, shard, ids := startHandoverOfOutputs(t, 3, 40<<10)
	pendingID := ledgertest.ListJobIDs(shard, len(ids)+1)[len(ids)]
	founder.storeRecord(makeSaved(pendingID, 1, testBlob))
	founder.blobs = founder.blobs[1:]
	newcomer.serveFetches(founder, 20*time.Second)
	if !newcomer.getStatus().IsReady || len(newcomer.blobs) != 2 || founder.hasCommitted(ids[0]) {
		t.Errorf("ready %t with %d outputs; former holder has its copy: %t", newcomer.getStatus().IsReady, len(newcomer.blobs), founder.hasCommitted(ids[0]))
	}
	if !newcomer.hasCommitted(ids[0]) || newcomer.register.GetPendingCount() != 1 {
		t.Error("a record whose blob is lost was not copied")
	}
	founder.blobs = append(founder.blobs, testBlob)
	newcomer.serveFetches(founder, m.now)
	if !newcomer.HasBlob(testBlob) {
		t.Error("a blob that has reappeared was not fetched")
	}
}

func TestMemberVotesBeforeTheOutputOfAnUncommittedRecordWithItsInput(t *testing.T) {
	m, founder, newcomer, shard, ids := startHandoverOfOutputs(t, 1, 40<<10)
	record := makeUncommitted(ledgertest.MakeCommitted(ledgertest.ListJobIDs(shard, len(ids)+1)[len(ids)], 1, 80<<10))
	record.Spec, record.KeepsInput = model.Spec{Program: testBlob, Input: testBlob}, true
	founder.blobs, newcomer.blobs = append(founder.blobs, record.ListBlobs()...), []model.BlobRef{testBlob}
	founder.storeRecord(record)
	m.runFor(10 * time.Second)
	if !newcomer.IsVoter(shard) {
		t.Fatal("the member waits for an output that a run can recreate")
	}
	newcomer.serveFetches(founder, 10*time.Second)
	if !newcomer.HasBlob(record.Outcome.OutputRef) {
		t.Error("the member has not fetched the output afterwards")
	}
}
