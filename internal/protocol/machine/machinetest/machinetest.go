// Package machinetest drives one device's state machines from a script, which plays all other devices, the clock and the disk.
package machinetest

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Epoch is the epoch of MakeSnapshot.
const Epoch = 10

// Sent is a message to another device.
type Sent[M wire.Message] struct {
	To      model.DeviceID
	Message M
}

// Device is a machine.Host with one shard, disk space and every blob. Its other methods panic.
type Device struct {
	machine.Host
	Env     *machine.Env
	Storage *ledgertest.Storage
	// Deliver receives the messages to this device.
	Deliver func(from *model.Peer, envelope wire.Envelope)
	// ForkReportCount counts the calls of OnForkReported.
	ForkReportCount int
	// ForkResolutionCount counts the calls of OnForkResolved.
	ForkResolutionCount int

	now  time.Duration
	sent []Sent[wire.Message]
}

// MakeSnapshot returns a flat view of memberCount members, of a field of fieldSize devices.
func MakeSnapshot(memberCount, fieldSize, groupSize int) *model.Snapshot {
	tuning := machine.DefaultTuning()
	snapshot := &model.Snapshot{Epoch: Epoch, GroupSize: uint8(groupSize), Parameters: tuning.GetViewParameters()}
	for index := range memberCount {
		key := model.PublicKey{byte(index + 1)}
		peer := model.Peer{Device: model.DeriveDeviceID(key, 0), Key: key, Incarnation: 1, Address: "192.0.2." + strconv.Itoa(index+1) + ":7400"}
		snapshot.Members = append(snapshot.Members, &model.Member{Peer: peer})
	}
	slices.SortFunc(snapshot.Members, func(left, right *model.Member) int { return left.Device.Compare(right.Device) })
	snapshot.Peaks = snapshot.Peaks.Advance(0, fieldSize)
	return snapshot
}

// NewDevice returns a process of self on storage, without a view.
func NewDevice(self model.Member, storage *ledgertest.Storage) *Device {
	d := &Device{Storage: storage, now: time.Hour}
	d.Env = &machine.Env{
		Host: d, Storage: storage, Tuning: machine.DefaultTuning(), Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler), Self: &self,
	}
	d.Env.Tuning.ShardCount = 1
	return d
}

// NewMember returns the first member of snapshot, with that view installed and a quorum.
func NewMember(snapshot *model.Snapshot) *Device {
	d := NewDevice(*snapshot.Members[0], ledgertest.NewStorage())
	d.Env.View, d.Env.IsMember, d.Env.MemberSince, d.Env.QuorumUntil = placement.BuildView(snapshot, 1), true, Epoch, d.now+time.Hour
	return d
}

// GetPeer returns the member at index of the installed view.
func (d *Device) GetPeer(index int) *model.Peer { return &d.Env.View.Members[index].Peer }

// Receive delivers message from the member at index, and finishes the step.
func (d *Device) Receive(index int, message wire.Message) {
	d.Deliver(d.GetPeer(index), wire.Envelope{Epoch: d.Env.View.Epoch, BranchHash: d.Env.View.GetBranchHash(), Message: message})
	d.RunFor(0)
}

// RunFor finishes the step and fires the timers of the next duration. It finishes no sync.
func (d *Device) RunFor(duration time.Duration) {
	endTime := d.now + duration
	deadline, hasDeadline := d.Env.RunPending(d.Deliver)
	for hasDeadline && deadline <= endTime {
		d.now = deadline
		deadline, hasDeadline = d.Env.RunPending(d.Deliver)
	}
	d.now = endTime
}

// FinishSyncs finishes the step and every sync, including those that follow.
func (d *Device) FinishSyncs() {
	d.RunFor(0)
	for len(d.Storage.SyncCallbacks) > 0 {
		done := d.Storage.SyncCallbacks[0]
		d.Storage.SyncCallbacks = d.Storage.SyncCallbacks[1:]
		done()
		d.RunFor(0)
	}
}

// TakeSent removes and returns the messages of type M that d has sent.
func TakeSent[M wire.Message](d *Device) (taken []Sent[M]) {
	d.sent = slices.DeleteFunc(d.sent, func(sent Sent[wire.Message]) bool {
		message, isMatch := sent.Message.(M)
		if isMatch {
			taken = append(taken, Sent[M]{sent.To, message})
		}
		return isMatch
	})
	return taken
}

// TakeLast returns the last message of TakeSent, and fails the test if there is none.
func TakeLast[M wire.Message](t *testing.T, d *Device) (message M) {
	t.Helper()
	taken := TakeSent[M](d)
	if len(taken) == 0 {
		t.Fatalf("the device has sent no %T", message)
	}
	return taken[len(taken)-1].Message
}

// RequireNoneSent fails the test if d has sent a message of type M.
func RequireNoneSent[M wire.Message](t *testing.T, d *Device) {
	t.Helper()
	taken := TakeSent[M](d)
	if len(taken) > 0 {
		t.Fatalf("the device has sent %T%+v; expected none", taken[0].Message, taken[0].Message)
	}
}

// Now implements machine.Host.
func (d *Device) Now() time.Duration { return d.now }

// Send implements machine.Host.
func (d *Device) Send(to *model.Peer, envelope wire.Envelope) {
	d.sent = append(d.sent, Sent[wire.Message]{to.Device, envelope.Message})
}

// OnForkReported implements machine.Host.
func (d *Device) OnForkReported() { d.ForkReportCount++ }

// OnForkResolved implements machine.Host.
func (d *Device) OnForkResolved() { d.ForkResolutionCount++ }

// HasBlob implements machine.Host.
func (*Device) HasBlob(model.BlobRef) bool { return true }

// HasBlobFile implements machine.Host.
func (*Device) HasBlobFile(model.BlobRef) bool { return true }

// HasDiskSpace implements machine.Host.
func (*Device) HasDiskSpace() bool { return true }

// GetDiskHeadroom implements machine.Host.
func (*Device) GetDiskHeadroom() float64 { return 1 }

// IsDiskLow implements machine.Host.
func (*Device) IsDiskLow(int) bool { return false }

// OnViewInstalled implements machine.Host.
func (*Device) OnViewInstalled(*placement.View) {}

// OnIncarnationChanged implements machine.Host.
func (*Device) OnIncarnationChanged(model.Incarnation) {}
