package scheduler

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/barrier"
	"cepheid.example/ceres/internal/protocol/congestion"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/presence"
	"cepheid.example/ceres/internal/protocol/register"
	"cepheid.example/ceres/internal/protocol/wire"
)

// fakeDriver has an empty store and a network that loses every message.
type fakeDriver struct {
	machine.Host
	machine.Storage
	now time.Duration
}

func (d *fakeDriver) Now() time.Duration            { return d.now }
func (*fakeDriver) Send(*model.Peer, wire.Envelope) {}
func (*fakeDriver) PreloadProgram(model.BlobRef)    {}
func (*fakeDriver) GetRunQueueLength() float64      { return 0 }
func (*fakeDriver) HasDiskSpace() bool              { return true }
func (*fakeDriver) Get([]byte) []byte               { return nil }

// makeScheduler returns the scheduler of self, in a view with three other workers of the reference speed.
func makeScheduler(self model.Member) (*Scheduler, *fakeDriver) {
	snapshot := &model.Snapshot{Epoch: 1, GroupSize: 3, Members: []*model.Member{&self}}
	for index := range byte(3) {
		snapshot.Members = append(snapshot.Members, &model.Member{Peer: model.Peer{Device: model.DeviceID{index + 1}}, Workers: 1, Speed: model.ReferenceSpeed})
	}
	driver := &fakeDriver{}
	env := &machine.Env{
		Host: driver, Storage: driver, Tuning: machine.DefaultTuning(), Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		Self: &self, View: placement.BuildView(snapshot, model.ShardCount), IsMember: true, QuorumUntil: time.Hour,
	}
	barriers := barrier.NewClient(env, nil)
	return New(env, register.New(env, ledger.New(driver), barriers, presence.New(env, barriers, nil), congestion.New(env, nil, nil))), driver
}

func TestDeclinedJobWaitsForTheUplinkWithoutPolling(t *testing.T) {
	s, driver := makeScheduler(model.Member{})
	submitLargeJob := func(id string) *task {
		s.Submit(&model.Job{ID: id, Spec: model.Spec{Input: model.BlobRef{Size: model.MaxPayloadSize}}}, time.Minute, func(model.Answer) {})
		return s.tasks[model.HashJobID(id)]
	}
	declined := submitLargeJob("declined")
	declined.handleDispatchStatus(&wire.DispatchStatus{State: wire.DispatchObserved}) // releases the uplink
	uploading := submitLargeJob("uploading")
	declined.handleDispatchStatus(&wire.DispatchStatus{State: wire.DispatchDeclined})

	driver.now += dispatchPollInterval
	s.env.RunPending(func(*model.Peer, wire.Envelope) {})
	if declined.remote != nil {
		t.Fatal("the declined job was dispatched while another input occupied the uplink")
	}
	uploading.end()
	s.env.RunPending(func(*model.Peer, wire.Envelope) {})
	if declined.remote == nil {
		t.Fatal("the declined job was not dispatched after the uplink became free")
	}
}

func TestInputsOfTasksAreBounded(t *testing.T) {
	s, _ := makeScheduler(model.Member{})
	input := make([]byte, model.MaxInlineSize)
	var last *task
	for index := range maxTaskInputSize / len(input) {
		last = s.addTask(model.HashJobID(strconv.Itoa(index)), &model.Job{Input: input}, roleSubmitter)
	}
	if _, reason := s.admitJob(&model.Job{}, 0, false); reason != model.RefusalMemoryLimit {
		t.Errorf("a job was admitted with %d bytes of inputs in memory", s.taskInputSize)
	}
	last.end()
	if _, reason := s.admitJob(&model.Job{}, 0, false); reason != model.RefusalNone {
		t.Errorf("a job was refused with %d bytes of inputs in memory", s.taskInputSize)
	}
}

func TestTakeoverLimitIsLiftedWithoutClients(t *testing.T) {
	const jobCount = 3
	s, driver := makeScheduler(model.Member{})
	s.concurrency.limit = 1 // as after an overload
	driver.now += 2 * congestionWindow
	for index := range byte(jobCount) {
		s.OnLeaseLapsed(model.JobKey{index}, &model.Record{})
	}
	if s.recoveryCount != jobCount {
		t.Errorf("recoveryCount is %d; expected %d", s.recoveryCount, jobCount)
	}
}

func TestOutputsOfSavedJobsLeaveFirst(t *testing.T) {
	s, _ := makeScheduler(model.Member{Workers: 1})
	uploads := make([]upload, 5)
	for index, priority := range []uploadPriority{priorityInput, priorityInput, priorityUnsavedOutput, prioritySavedOutput, prioritySavedOutput} {
		s.uploads.acquire(&uploads[index], model.MaxOutputSize, priority, nil)
	}
	if expected := []*upload{&uploads[3], &uploads[4], &uploads[2], &uploads[1]}; !slices.Equal(s.uploads.waiting, expected) {
		t.Errorf("the waiting uploads are %v; expected %v", s.uploads.waiting, expected)
	}
}

func TestTimeoutOfADispatchedJobNamesItsInputUpload(t *testing.T) {
	for size, expected := range map[uint32]model.RefusalReason{100: model.RefusalQueueWait, model.MaxPayloadSize: model.RefusalUploadBacklog} {
		s, _ := makeScheduler(model.Member{})
		s.Submit(&model.Job{ID: "a", Spec: model.Spec{Input: model.BlobRef{Size: size}}}, 0, func(model.Answer) {})
		dispatched := s.tasks[model.HashJobID("a")]
		dispatched.handleDispatchStatus(&wire.DispatchStatus{State: wire.DispatchRunning, Load: wire.Load{IsAccepting: true}})
		if actual := dispatched.explainTimeout().RefusalReason; actual != expected {
			t.Errorf("with an input of %d bytes, the reason is %v; expected %v", size, actual, expected)
		}
	}
}
