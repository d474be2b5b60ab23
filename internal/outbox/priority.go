package outbox

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// The mean delays before a refused request of a flush bypasses the load limits. They bound the load that an outbox adds to a
// congested mesh. A listing asks every device, so those of the outboxes that a healed partition releases are spread further.
const (
	requestBypassDelay = 500 * time.Millisecond
	listingBypassDelay = 10 * time.Second
)

// maxSheetAttempts bounds the attempts at one request of a sheet that a limit without a bypass refuses, such as that of busy workers.
const maxSheetAttempts = 20

type (
	flushKey      struct{}
	sheetFlushKey struct{}
)

// markFlush returns a context whose requests a priorityDevice repeats.
func markFlush(ctx context.Context) context.Context { return context.WithValue(ctx, flushKey{}, true) }

// markSheetFlush returns a context whose submissions a priorityDevice repeats after any refusal, because an error restarts the whole sequence.
func markSheetFlush(ctx context.Context) context.Context {
	return context.WithValue(ctx, sheetFlushKey{}, true)
}

// priorityDevice gives a flush a minimum rate of requests. A sheet needs several in sequence,
// so it would starve if each had to compete with other clients for a low rate limit.
type priorityDevice struct {
	Device
	mutex          sync.Mutex
	nextBypassTime time.Time
}

// waitForBypass reports whether a request that was refused for reason may now be repeated without the load limits.
func (d *priorityDevice) waitForBypass(ctx context.Context, reason model.RefusalReason, meanDelay time.Duration) bool {
	isRepeatable := reason == model.RefusalRateLimit || reason == model.RefusalConcurrencyLimit || reason != model.RefusalNone && ctx.Value(sheetFlushKey{}) != nil
	if ctx.Value(flushKey{}) == nil || !isRepeatable {
		return false
	}
	d.mutex.Lock()
	d.nextBypassTime = time.Now().Add(max(0, time.Until(d.nextBypassTime)) + rand.N(2*meanDelay))
	delay := time.Until(d.nextBypassTime)
	d.mutex.Unlock()
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}

func (d *priorityDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	answer, spec, err := d.Device.Submit(ctx, submission)
	input, canRewind := submission.Input.(io.Seeker)
	for attempt := 1; attempt < maxSheetAttempts && err == nil && canRewind && d.waitForBypass(ctx, answer.RefusalReason, requestBypassDelay); attempt++ {
		if _, err := input.Seek(0, io.SeekStart); err != nil {
			return answer, spec, err
		}
		answer, spec, err = d.Device.Submit(node.BypassLoadLimits(ctx), submission)
	}
	return answer, spec, err
}

func (d *priorityDevice) Get(ctx context.Context, id string, wait time.Duration) (model.Answer, error) {
	answer, err := d.Device.Get(ctx, id, wait)
	if err != nil || !d.waitForBypass(ctx, answer.RefusalReason, requestBypassDelay) {
		return answer, err
	}
	return d.Device.Get(node.BypassLoadLimits(ctx), id, wait)
}

func (d *priorityDevice) ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	page, err := d.Device.ListPage(ctx, filter, from)
	if err != nil || page.Cause != model.CauseOverloaded || !d.waitForBypass(ctx, model.RefusalRateLimit, listingBypassDelay) {
		return page, err
	}
	return d.Device.ListPage(node.BypassLoadLimits(ctx), filter, from)
}
