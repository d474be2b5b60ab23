package repair

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/barrier"
	"cepheid.example/ceres/internal/protocol/congestion"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/presence"
	"cepheid.example/ceres/internal/protocol/register"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	stepTime = 5 * time.Millisecond // also the delay of a message
	// testOutputSize makes a record about 300 bytes long.
	testOutputSize = 130
)

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// testMesh runs repair and the register on devices whose views the test decides.
type testMesh struct {
	t        failer
	tuning   machine.Tuning
	random   *rand.Rand
	lossRate float64
	// isSaturated drops what has a lower priority than quorum traffic.
	isSaturated bool
	now         time.Duration
	view        *placement.View
	devices     []*testDevice // running ones
	inFlight    []testMessage
	onSend      func(from *testDevice, message wire.Message, size int)
}

type testMessage struct {
	from    *model.Peer
	to      model.DeviceID
	encoded []byte
}

type testFetch struct {
	refs    []model.BlobRef
	sources []model.Peer
	done    func(error)
}

// testDevice is a machine.Host whose fetches end only when the test says so.
type testDevice struct {
	machine.Host
	*Repair
	mesh          *testMesh
	storage       *ledgertest.Storage
	register      *register.Register
	blobs         []model.BlobRef
	supersededIDs []string
	marks         []model.Mark
	fetches       []*testFetch
	// A full disk has its reserve, unless isReserveUsed.
	isDiskLow, isDiskFull, isReserveUsed bool
}

func newTestMesh(t failer, deviceCount, groupSize int, tune func(*machine.Tuning)) *testMesh {
	m := &testMesh{t: t, tuning: machine.DefaultTuning(), random: rand.New(rand.NewPCG(1, 2))}
	m.tuning.ShardCount = 1
	if tune != nil {
		tune(&m.tuning)
	}
	snapshot := &model.Snapshot{Epoch: 1, GroupSize: uint8(groupSize)}
	for range deviceCount {
		snapshot.Members = append(snapshot.Members, m.addDevice().env.Self)
	}
	slices.SortFunc(snapshot.Members, func(left, right *model.Member) int { return left.Device.Compare(right.Device) })
	m.view = placement.BuildView(snapshot, m.tuning.ShardCount)
	for _, d := range m.devices {
		d.installView(nil)
	}
	return m
}

// addDevice starts a device that knows the view and is not a member.
func (m *testMesh) addDevice() *testDevice {
	d := &testDevice{mesh: m, storage: ledgertest.NewStorage()}
	d.startProcess(model.Peer{Device: model.DeriveDeviceID(model.PublicKey{}, m.random.Uint64()), Incarnation: 1}, m.view)
	m.devices = append(m.devices, d)
	return d
}

func (d *testDevice) startProcess(self model.Peer, view *placement.View) {
	m := d.mesh
	env := &machine.Env{Host: d, Storage: d.storage, Tuning: m.tuning, Random: m.random, Logger: slog.New(slog.DiscardHandler), Self: &model.Member{Peer: self}, View: view}
	records := ledger.New(d.storage)
	d.register = register.New(env, records, nil, presence.New(env, nil, nil), congestion.New(env, nil, nil))
	d.Repair = New(env, records, d.register, d.register.Restorer, d)
	d.register.Start(d.Repair, d)
}

// restartProcess starts the next incarnation on the stored view.
func (d *testDevice) restartProcess() {
	self := d.env.Self.Peer
	self.Incarnation++
	d.startProcess(self, nil)
	d.installView(nil)
}

func (d *testDevice) installView(decision *model.Decision) {
	previous, wasMember := d.env.View, d.env.IsMember
	d.env.View, d.env.IsMember = d.mesh.view, d.mesh.view.ListsProcess(&d.env.Self.Peer)
	if d.env.IsMember && !wasMember {
		d.env.MemberSince = d.env.View.Epoch
	}
	d.StoreTransition(previous, decision, wasMember)
	d.register.OnViewInstalled()
}

// changeView stops the removed devices, and closes the epoch with a mark in every shard for each marked one.
func (m *testMesh) changeView(admitted, removed, marked []*testDevice) {
	decision := &model.Decision{Change: &model.ViewChange{}}
	for _, d := range admitted {
		decision.Change.Admitted = append(decision.Change.Admitted, d.env.Self)
	}
	for _, d := range removed {
		decision.Change.Removed = append(decision.Change.Removed, d.env.Self.Device)
	}
	for shard := range model.Shard(m.tuning.ShardCount) {
		mark := model.Mark{Shard: shard}
		for _, d := range marked {
			if position := m.view.GetGroup(shard).FindDevice(d.env.Self.Device); position >= 0 {
				mark.Positions |= 1 << position
			}
		}
		decision.Marks = append(decision.Marks, mark)
	}
	m.devices = slices.DeleteFunc(slices.Clone(m.devices), func(d *testDevice) bool { return slices.Contains(removed, d) })
	m.view = m.view.ApplyChange(decision.Change)
	for _, d := range m.devices {
		d.installView(decision)
	}
}

// fillShards stores recordCount committed records of each shard on its group, with their outputs, and returns their IDs in shard order.
func (m *testMesh) fillShards(recordCount, outputSize int) (ids []string) {
	for shard := range model.Shard(m.tuning.ShardCount) {
		for sequence, id := range ledgertest.ListJobIDs(shard, recordCount) {
			record := ledgertest.MakeCommitted(id, uint64(sequence), outputSize)
			for _, d := range m.devices {
				if d.isInGroup(shard) {
					d.blobs = append(d.blobs, record.ListBlobs()...)
					d.storeRecord(record)
				}
			}
			ids = append(ids, id)
		}
	}
	return ids
}

func (m *testMesh) step() {
	m.now += stepTime
	arrived := m.inFlight
	m.inFlight = nil
	for _, d := range m.devices {
		for _, message := range arrived {
			if message.to != d.env.Self.Device {
				continue
			}
			envelope, err := wire.DecodeEnvelope(message.from, message.encoded)
			if err != nil {
				m.t.Fatalf("decode a message: %v", err)
			}
			d.HandleMessage(message.from, envelope.Epoch, envelope.Message)
		}
		d.env.RunPending(func(*model.Peer, wire.Envelope) { m.t.Fatalf("repair sent a message to its own device") })
		callbacks := d.storage.SyncCallbacks
		d.storage.SyncCallbacks = nil
		for _, callback := range callbacks {
			callback()
		}
	}
}

func (m *testMesh) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; {
		m.step()
	}
}

func (m *testMesh) runUntilSynced() {
	m.t.Helper()
	for end := m.now + 10*time.Minute; slices.ContainsFunc(m.devices, func(d *testDevice) bool { return d.getStatus().UnsyncedShards > 0 }); m.step() {
		if m.now > end {
			m.t.Fatalf("shards are still unsynced at %v", m.now)
		}
	}
}

func (d *testDevice) getStatus() (status model.Status) {
	d.FillStatus(&status)
	return status
}

func (d *testDevice) storeRecord(record *model.Record) {
	d.register.MergeRecord(model.HashJobID(record.ID), record)
}

func (d *testDevice) hasCommitted(id string) bool { return d.ledger.HasCommitted(model.HashJobID(id)) }

func (d *testDevice) isInGroup(shard model.Shard) bool {
	return d.mesh.view.GetGroup(shard).FindDevice(d.env.Self.Device) >= 0
}

// countQueued returns the number of transfers from source that have not been requested yet.
func (d *testDevice) countQueued(source *testDevice) int {
	if l := d.links[source.env.Self.Device]; l != nil {
		return len(l.queue)
	}
	return 0
}

func (d *testDevice) finishFetch(fetch *testFetch, err error) {
	if index := slices.Index(d.fetches, fetch); index >= 0 {
		d.fetches = slices.Delete(d.fetches, index, index+1)
		if err == nil {
			d.blobs = append(d.blobs, fetch.refs...)
		}
		d.storage.Sync(func() { fetch.done(err) })
	}
}

func (d *testDevice) Now() time.Duration                                 { return d.mesh.now }
func (d *testDevice) HasBlob(ref model.BlobRef) bool                     { return slices.Contains(d.blobs, ref) }
func (d *testDevice) HasBlobFile(ref model.BlobRef) bool                 { return d.HasBlob(ref) }
func (d *testDevice) VerifyBlobs(_ []model.BlobRef, done func())         { d.storage.Sync(done) }
func (d *testDevice) HasDiskSpace() bool                                 { return !d.isDiskFull }
func (d *testDevice) IsDiskLow(int) bool                                 { return d.isDiskLow || d.isDiskFull }
func (*testDevice) OnCommitted(model.JobKey, *model.Record, *model.Peer) {}
func (*testDevice) OnLeaseLapsed(model.JobKey, *model.Record)            {}

// Request confirms every barrier, and keeps its mark.
func (d *testDevice) Request(mark model.Mark, done func(model.Epoch)) *barrier.PendingRequest {
	d.marks = append(d.marks, mark)
	d.storage.Sync(func() { done(d.env.View.Epoch) })
	return &barrier.PendingRequest{}
}

func (d *testDevice) KeepSuperseded(record *model.Record, done func(error)) {
	d.supersededIDs = append(d.supersededIDs, record.ID)
	d.storage.Sync(func() { done(nil) })
}

func (d *testDevice) ClaimRepairSpace(_ int, canUseReserve bool) bool {
	return !d.isDiskFull || canUseReserve && !d.isReserveUsed
}

func (d *testDevice) FetchBlobsInBackground(refs []model.BlobRef, sources []model.Peer, _ int, done func(error)) (cancel func()) {
	return d.FetchBlobs(refs, sources, done)
}

func (d *testDevice) FetchBlobs(refs []model.BlobRef, sources []model.Peer, done func(error)) (cancel func()) {
	fetch := &testFetch{refs, sources, done}
	d.fetches = append(d.fetches, fetch)
	return func() { d.finishFetch(fetch, context.Canceled) }
}

func (d *testDevice) Send(to *model.Peer, envelope wire.Envelope) {
	m, encoded := d.mesh, wire.AppendEnvelope(nil, &d.env.Self.Peer, envelope)
	if m.onSend != nil {
		m.onSend(d, envelope.Message, len(encoded))
	}
	if m.random.Float64() >= m.lossRate && (!m.isSaturated || !envelope.HasLowPriority()) {
		m.inFlight = append(m.inFlight, testMessage{&d.env.Self.Peer, to.Device, encoded})
	}
}

// syncCost is what one receiver's catch-up took.
type syncCost struct{ roundTripCount, requestBytes, replyBytes, missedBytes, scannedCount int }

// makeReplicas returns a mesh of a source with all of ids, and a receiver without those that isMissing selects.
func makeReplicas(t failer, ids []string, isMissing func(index int) bool) (m *testMesh, source, receiver *testDevice) {
	m = newTestMesh(t, 2, 2, nil)
	source, receiver = m.devices[0], m.devices[1]
	for index, id := range ids {
		record := ledgertest.MakeCommitted(id, uint64(index), testOutputSize)
		source.storeRecord(record)
		if !isMissing(index) {
			receiver.storeRecord(record)
		}
	}
	return m, source, receiver
}

func measureSync(t failer, ids []string, isMissing func(index int) bool) (cost syncCost) {
	t.Helper()
	m, source, receiver := makeReplicas(t, ids, isMissing)
	m.onSend = func(from *testDevice, _ wire.Message, size int) {
		if from == receiver {
			cost.roundTripCount, cost.requestBytes = cost.roundTripCount+1, cost.requestBytes+size
		} else {
			cost.replyBytes += size
		}
	}
	m.changeView(nil, nil, []*testDevice{receiver})
	m.runUntilSynced()
	if index := slices.IndexFunc(ids, func(id string) bool { return !receiver.hasCommitted(id) }); index >= 0 {
		t.Fatalf("the receiver lacks record %d", index)
	}
	cost.missedBytes, cost.scannedCount = int(receiver.repairedBytes), source.storage.ScannedCount+receiver.storage.ScannedCount
	return cost
}
