package outbox

import (
	"context"
	"io"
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
