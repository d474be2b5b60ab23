package outbox

import (
	"bytes"
	"context"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// congestedDevice refuses every request that is subject to the load limits.
type congestedDevice struct {
	meshDevice
	bypassCount atomic.Int32
}

func (d *congestedDevice) GetStatus() node.Status {
	status := d.meshDevice.GetStatus()
	status.HasMajority = true
	return status
}

func (d *congestedDevice) admitRequest(ctx context.Context) bool {
	return node.IsBypassingLoadLimits(ctx) && d.bypassCount.Add(1) > 0
}

func (d *congestedDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if !d.admitRequest(ctx) {
		_, err := io.ReadAll(submission.Input)
		return model.MakeRefusal(model.RefusalRateLimit), model.Spec{}, err
	}
	return d.meshDevice.Submit(ctx, submission)
}

func (d *congestedDevice) Get(ctx context.Context, id string, wait time.Duration) (model.Answer, error) {
	if !d.admitRequest(ctx) {
		return model.MakeRefusal(model.RefusalConcurrencyLimit), nil
	}
	return d.meshDevice.Get(ctx, id, wait)
}

func (d *congestedDevice) ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	if !d.admitRequest(ctx) {
		return model.ListPage{Cause: model.CauseOverloaded}, nil
	}
	return d.meshDevice.ListPage(ctx, filter, from)
}

func TestQueuedSheetIsSavedUnderALoadLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := &congestedDevice{meshDevice: newMeshDevice()}
		outbox := openOutbox(t, t.TempDir(), device)
		addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		outbox.Run(ctx)
		t.Logf("%d requests bypassed the limits", device.bypassCount.Load())
		requireCounts(t, outbox, 0, 0)
		requireCountedOutputs(t, device.meshDevice, "A,Rice,100,kg")
		if _, _, err := outbox.GetSheetService().Sum(t.Context(), "", "tally/"); err == nil {
			t.Error("a client's sum bypassed the load limits; expected a refusal")
		}
	})
}

func TestQueuedJobsDoNotDelayASheetUnderALoadLimit(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			device := &congestedDevice{meshDevice: newMeshDevice()}
			outbox := openOutbox(t, t.TempDir(), device)
			for index := range 300 {
				if _, err := outbox.Add(Job{ID: strconv.Itoa(index), Program: testProgram.Digest}); err != nil {
					t.Fatal(err)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
			defer cancel()
			var group sync.WaitGroup
			group.Go(func() { outbox.Run(ctx) })
			time.Sleep(delay)
			addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
			group.Wait()
			requireCountedOutputs(t, device.meshDevice, "A,Rice,100,kg")
		})
	}
}

func (*congestedDevice) OpenProgram(model.Digest) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(testModule)), nil
}

// busyDevice refuses every second submission, as if its workers had twice the load that they can take.
type busyDevice struct {
	meshDevice
	submissionCount atomic.Int32
}

func (d *busyDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if d.submissionCount.Add(1)%2 == 1 {
		return model.MakeRefusal(model.RefusalQueueWait), model.Spec{}, nil
	}
	return d.meshDevice.Submit(ctx, submission)
}

func TestQueuedSheetIsSavedBesideBusyWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := &busyDevice{meshDevice: newMeshDevice()}
		outbox := openOutbox(t, t.TempDir(), device)
		addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
		outbox.flushSheets(markFlush(t.Context()), true)
		requireCounts(t, outbox, 0, 0)
	})
}
