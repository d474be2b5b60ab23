package repair

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func setShardCount(count int) func(*machine.Tuning) {
	return func(tuning *machine.Tuning) { tuning.ShardCount = count }
}

func makeSaved(id string, round uint64, input model.BlobRef) *model.Record {
	return &model.Record{Job: model.Job{ID: id, Spec: model.Spec{Program: input, Input: input}}, Ballot: model.Ballot{Epoch: 1, Round: round}}
}

var testBlob = model.BlobRef{Digest: model.Digest{1}, Size: 1 << 20}

func TestCatchUpKeepsTheHigherVersionOfEveryRecord(t *testing.T) {
	ids := slices.Concat(ledgertest.ListJobIDs(0, 30), ledgertest.ListJobIDs(1, 10))
	rapid.Check(t, func(t *rapid.T) {
		m := newTestMesh(t, 2, 2, func(tuning *machine.Tuning) {
			tuning.ShardCount = 2
			tuning.RepairPageSize = rapid.SampledFrom([]int{1, 700, 64 << 10}).Draw(t, "page size")
			tuning.RepairKeyCount = rapid.SampledFrom([]int{1, 3, 1024}).Draw(t, "key count")
		})
		m.lossRate = rapid.SampledFrom([]float64{0, 0.1}).Draw(t, "loss")
		expected := map[string]*model.Record{}
		for _, id := range ids {
			committed := ledgertest.MakeCommitted(id, rapid.Uint64Range(0, 200).Draw(t, "sequence"), 10)
			for _, d := range m.devices {
				d.blobs = []model.BlobRef{testBlob}
				record := rapid.SampledFrom([]*model.Record{nil, committed, committed, makeSaved(id, 1, testBlob), makeSaved(id, 2, testBlob)}).Draw(t, "record")
				if record != nil {
					d.storeRecord(record)
				}
				if record.Supersedes(expected[id]) {
					expected[id] = record
				}
			}
		}
		receiver := m.devices[1]
		m.changeView(nil, nil, []*testDevice{receiver})
		m.runUntilSynced()
		pending := map[string]*model.Record{}
		receiver.ledger.LoadPending(func(_ model.JobKey, record *model.Record) { pending[record.ID] = record })
		for _, id := range ids {
			actual := receiver.ledger.GetCommitted(model.HashJobID(id))
			if actual == nil {
				actual = pending[id]
			}
			if actual.Supersedes(expected[id]) || expected[id].Supersedes(actual) {
				t.Fatalf("job %s has record %+v; expected %+v", id, actual, expected[id])
			}
		}
	})
}

func TestSyncCostDoesNotDependOnTheSharedHistory(t *testing.T) {
	const missedCount = 20
	ids := ledgertest.ListJobIDs(0, 1000)
	measure := func(count int) syncCost {
		// The receiver has the newest record, as a member does that has rejoined.
		return measureSync(t, ids[:count], func(index int) bool { return index >= count-1-missedCount && index < count-1 })
	}
	short, long := measure(200), measure(len(ids))
	if long.roundTripCount != short.roundTripCount || long.scannedCount != short.scannedCount {
		t.Errorf("cost is %+v with a long history and %+v with a short one", long, short)
	}
	if transferred := long.requestBytes + long.replyBytes; 2*transferred > 3*long.missedBytes {
		t.Errorf("%d bytes were sent for %d missed ones; expected at most 1.5 times as many", transferred, long.missedBytes)
	}
}

func TestRequestedBytesStayWithinTheWindow(t *testing.T) {
	const shardCount, pageSize = 16, 2 << 10
	m := newTestMesh(t, 8, 15, func(tuning *machine.Tuning) { tuning.ShardCount, tuning.RepairPageSize = shardCount, pageSize })
	m.fillShards(20, testOutputSize)
	outstanding, peak := map[uint64]int{}, 0
	m.onSend = func(_ *testDevice, message wire.Message, _ int) {
		switch message := message.(type) {
		case *wire.SyncRequest:
			outstanding[message.ID] = int(message.PageSize)
		case *wire.SyncReply:
			delete(outstanding, message.ID)
		}
		total := 0
		for _, size := range outstanding {
			total += size
		}
		peak = max(peak, total)
	}
	newcomer := m.addDevice()
	m.changeView([]*testDevice{newcomer}, nil, nil)
	m.runUntilSynced()
	if peak <= pageSize || peak > windowPageCount*pageSize || newcomer.windowUsage != 0 {
		t.Errorf("at most %d bytes were requested, and %d still are; expected several pages of %d, up to %d", peak, newcomer.windowUsage, pageSize, windowPageCount)
	}
}

func TestLeastReplicatedShardIsRequestedFirst(t *testing.T) {
	m := newTestMesh(t, 6, 3, func(tuning *machine.Tuning) { tuning.ShardCount, tuning.RepairPageSize = 64, 1 })
	m.fillShards(1, testOutputSize)
	previous, observed := m.view, m.devices[5]
	// The newcomers that rank before observed make their copies first.
	countNewMembers := func(shard model.Shard) int {
		group := m.view.GetGroup(shard)
		return len(slices.DeleteFunc(group.ListDevices()[group.FindDevice(observed.env.Self.Device):], func(device model.DeviceID) bool { return previous.GetGroup(shard).FindDevice(device) >= 0 }))
	}
	var firstOfRequests []int
	m.onSend = func(from *testDevice, message wire.Message, _ int) {
		if request, isRequest := message.(*wire.SyncRequest); isRequest && from == observed && len(request.Queries) > 0 {
			firstOfRequests = append(firstOfRequests, countNewMembers(request.Queries[0].Shard))
		}
	}
	m.changeView(nil, m.devices[:2], nil)
	m.runUntilSynced()
	// The window admits windowPageCount requests at once, so only those can overtake a more urgent shard.
	firstLesser := slices.Index(firstOfRequests, 1)
	if firstOfRequests[0] != 2 || firstLesser < 0 || slices.Contains(firstOfRequests[len(firstOfRequests)-windowPageCount:], 2) {
		t.Errorf("requests were for shards that lack %v members; expected those that lack 2 first", firstOfRequests)
	}
}

func TestShardWaitsForItsBlobsWithoutDelayingOthers(t *testing.T) {
	id := ledgertest.ListJobIDs(0, 1)[0]
	for name, resolve := range map[string]func(*testDevice){
		"fetched":   func(d *testDevice) { d.finishFetch(d.fetches[0], nil) },
		"committed": func(d *testDevice) { d.storeRecord(ledgertest.MakeCommitted(id, 0, 10)) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMesh(t, 1, 2, setShardCount(2))
			m.devices[0].blobs = []model.BlobRef{testBlob}
			m.devices[0].storeRecord(makeSaved(id, 1, testBlob))
			newcomer := m.addDevice()
			m.changeView([]*testDevice{newcomer}, nil, nil)
			m.runFor(time.Second)
			newcomer.finishFetch(newcomer.fetches[0], errors.New("unavailable"))
			m.runFor(time.Second)
			if newcomer.IsVoter(0) || !newcomer.IsVoter(1) || len(newcomer.fetches) != 1 {
				t.Fatalf("voter in shard 0: %t, in shard 1: %t, with %d fetches", newcomer.IsVoter(0), newcomer.IsVoter(1), len(newcomer.fetches))
			}
			resolve(newcomer)
			m.runUntilSynced()
			if newcomer.register.NeedsRecord(model.HashJobID(id), makeSaved(id, 1, testBlob)) || len(newcomer.fetches) != 0 || newcomer.windowUsage != 0 {
				t.Errorf("the record is missing, or %d fetches and %d bytes of the window remain", len(newcomer.fetches), newcomer.windowUsage)
			}
		})
	}
}

func TestMarkedMembersNeedAMajorityOfTheirGroup(t *testing.T) {
	for _, survivorCount := range []int{2, 3} {
		m := newTestMesh(t, 5, 5, nil)
		id, survivor := ledgertest.ListJobIDs(0, 1)[0], m.devices[0]
		m.devices[survivorCount-1].storeRecord(ledgertest.MakeCommitted(id, 0, 10))
		m.changeView(nil, m.devices[survivorCount:], m.devices)
		m.runFor(3 * blockedAfter)
		hasMajority, awaited := survivorCount == 3, survivor.ListAwaitedDevices(0)
		if survivor.IsVoter(0) != hasMajority || hasMajority != (len(awaited) == 0) || !survivor.hasCommitted(id) {
			t.Errorf("with %d of 5 members: voter %t, waiting for %d devices, has the record %t", survivorCount, survivor.IsVoter(0), len(awaited), survivor.hasCommitted(id))
		}
	}
}

func TestFormerShardIsDroppedOnlyWhenReplicatedAndSpaceIsNeeded(t *testing.T) {
	const shardCount = 8
	m := newTestMesh(t, 1, 1, setShardCount(shardCount))
	founder, newcomer := m.devices[0], m.addDevice()
	m.changeView([]*testDevice{newcomer}, nil, nil)
	shard := model.Shard(0)
	for founder.isInGroup(shard) {
		shard++
	}
	ids := ledgertest.ListJobIDs(shard, 2)
	founder.storeRecord(ledgertest.MakeCommitted(ids[0], 0, 10))
	founder.blobs = []model.BlobRef{testBlob}
	founder.storeRecord(makeSaved(ids[1], 1, testBlob))
	requireCopy := func(isExpected bool, situation string) {
		t.Helper()
		founder.ReleaseFormerShards()
		m.runFor(10 * time.Second)
		if founder.hasCommitted(ids[0]) != isExpected || len(founder.GetCoverage(shard)) > 0 != isExpected {
			t.Fatalf("%s, the former holder has its copy: %t, with coverage %v", situation, !isExpected, founder.GetCoverage(shard))
		}
	}
	founder.isDiskLow = true
	requireCopy(true, "while the group lacks a blob")
	founder.isDiskLow = false
	newcomer.finishFetch(newcomer.fetches[0], nil)
	requireCopy(true, "with enough space")
	founder.isDiskLow = true
	requireCopy(false, "with little space")
	if !newcomer.hasCommitted(ids[0]) || founder.register.GetPendingCount() != 0 {
		t.Error("the group lacks the record, or the former holder has kept an uncommitted one")
	}
}

func TestRecordsSurviveAndStateStaysBoundedUnderTurnover(t *testing.T) {
	const shardCount, replacementCount = 8, 500
	m := newTestMesh(t, 6, 3, setShardCount(shardCount))
	ids := m.fillShards(1, 10)
	oldest := m.devices[0]
	for range replacementCount {
		victim := m.devices[1+m.random.IntN(len(m.devices)-1)]
		m.changeView([]*testDevice{m.addDevice()}, []*testDevice{victim}, []*testDevice{oldest})
		m.runUntilSynced()
	}
	m.runFor(time.Minute)
	for shard, s := range oldest.shards {
		// A former shard keeps the group of the marked epoch in which this device left it (C5).
		if s != nil && (len(s.state.Gaps) > 1 || s.isHeld() && len(s.state.Gaps) > 0 || len(s.state.Coverage) > 1) {
			t.Errorf("shard %d has state %+v; expected one range, and no gap while it is held", shard, s.state)
		}
	}
	if len(oldest.links) > 0 || len(oldest.formerShards) > shardCount {
		t.Errorf("%d links and %d former shards remain", len(oldest.links), len(oldest.formerShards))
	}
	for _, d := range m.devices {
		for shard, id := range ids {
			if d.isInGroup(model.Shard(shard)) && !d.hasCommitted(id) {
				t.Errorf("a member of shard %d lacks its record", shard)
			}
		}
	}
}

func TestLongShardIsCopiedFromSeveralSourcesAndProvenByOne(t *testing.T) {
	ids := ledgertest.ListJobIDs(0, 300)
	for _, emptyCount := range []int{0, 1, 2} {
		m := newTestMesh(t, 3, 4, func(tuning *machine.Tuning) { tuning.RepairPageSize, tuning.RepairKeyCount = 2<<10, 32 })
		holders, newcomer := slices.Clone(m.devices), m.addDevice()
		replyBytes := map[*testDevice]int{}
		m.onSend = func(from *testDevice, _ wire.Message, size int) { replyBytes[from] += size }
		m.changeView([]*testDevice{newcomer}, nil, nil)
		m.step()
		// The transfer's own source goes last, so it has the records even if no source of a prefetch has.
		slices.SortStableFunc(holders, func(left, right *testDevice) int {
			return cmp.Compare(newcomer.countQueued(left), newcomer.countQueued(right))
		})
		for sequence, id := range ids {
			for _, d := range holders[emptyCount:] {
				d.storeRecord(ledgertest.MakeCommitted(id, uint64(sequence), testOutputSize))
			}
		}
		m.runUntilSynced()
		if index := slices.IndexFunc(ids, func(id string) bool { return !newcomer.hasCommitted(id) }); index >= 0 {
			t.Fatalf("with %d empty sources, the newcomer lacks record %d", emptyCount, index)
		}
		for _, d := range holders[emptyCount:] {
			if share := float64(replyBytes[d]) / float64(newcomer.repairedBytes); share < 0.25 || emptyCount == 0 && share > 0.45 {
				t.Errorf("with %d empty sources, one sent %.2f of the shard; expected a third, and more only in place of an empty one", emptyCount, share)
			}
		}
	}
}
