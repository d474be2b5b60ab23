package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"cepheid.example/ceres/internal/node/proxy"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// distantUploadFactor is how many times longer a large input waits for its own device if the proxy is in another site.
const distantUploadFactor = 16

var errWorkersBusy = errors.New("all workers are busy, or the device is paused")

// startWorker measures the sandbox in the background, and then offers it in each ping.
func (a *attachment) startWorker() error {
	workerCount := a.node.config.Workers
	if workerCount == 0 {
		return nil
	}
	if err := a.openSandbox(); err != nil {
		return err
	}
	// A slot is also held during the round trips of its job.
	a.ownJobSlots = make(chan struct{}, 2*workerCount)
	a.goroutines.Go(func() {
		var self model.Member
		a.measureWorker(&self)
		a.measuredOffer.Store(&model.WorkerOffer{Workers: uint32(workerCount), Speed: self.Speed, Platform: self.Platform})
		a.client.AnnounceChange()
	})
	return nil
}

// getOffer keeps the speed while the device is paused, so that its proxy drops the earlier offer.
func (a *attachment) getOffer() model.WorkerOffer {
	offer := *cmp.Or(a.measuredOffer.Load(), &model.WorkerOffer{})
	if a.node.isRejectingJobs.Load() || a.hasLeft.Load() {
		offer.Workers = 0
	}
	return offer
}

// claimOwnRun returns the offer with which a job with a large input runs on this device, or the zero one if uploading it is faster.
func (a *attachment) claimOwnRun(ctx context.Context, job *model.Job) (offer model.WorkerOffer, release func()) {
	size := job.Spec.Input.Size
	// The output of a job that stores a shared file is as large as its input.
	if a.getOffer().Workers == 0 || int(size) < machine.DefaultTuning().MinUploadSize || strings.HasPrefix(job.ID, model.SharedFilePrefix) {
		return offer, func() {}
	}
	uploadTime := time.Duration(size) * machine.ByteTransferTime
	if _, pong := a.client.GetProxy(); pong != nil && !pong.IsNear {
		uploadTime *= distantUploadFactor
	}
	select {
	case a.ownJobSlots <- struct{}{}:
		return a.getOffer(), func() { <-a.ownJobSlots }
	case <-time.After(uploadTime):
	case <-ctx.Done():
	}
	return offer, func() {}
}

// runForMember answers wire.ProxyRun. The blobs stay pinned until the member has released the call, and so has any output.
func (a *attachment) runForMember(ctx context.Context, member *model.Peer, job *model.Job) (outcome *model.Outcome, err error) {
	runCount, workerCount := a.runCount.Add(1), int64(a.getOffer().Workers)
	defer a.runCount.Add(-1)
	if workerCount == 0 || runCount > workerCount && job.Origin.Device != a.device.ID {
		return nil, errWorkersBusy
	}
	defer time.AfterFunc(slowCallTime, a.slowCalls.notify).Stop()
	refs := job.ListBlobs()
	for _, ref := range refs {
		context.AfterFunc(ctx, a.blobs.Pin(ref))
	}
	if err := a.fetchMissingBlobs(ctx, member, refs); err != nil {
		return nil, err
	}
	a.executeJobs(ctx, execution{jobs: []*model.Job{job}, counter: &a.node.counters.executions}, func(_ int, result *model.Outcome, runErr error) {
		outcome, err = result, runErr
	})
	if outcome != nil && !outcome.OutputRef.IsInline() {
		context.AfterFunc(ctx, a.blobs.Pin(outcome.OutputRef))
	}
	return outcome, err
}

func (h host) ExecuteAttached(worker *model.Peer, job *model.Job, done func(*model.Outcome, error)) (cancel func()) {
	ctx, cancel := context.WithCancel(h.context)
	request, peer := wire.ProxyRequestFormat.Append(nil, &wire.ProxyRequest{Operation: wire.ProxyRun, Job: *job}), *worker
	h.goroutines.Go(func() {
		defer cancel()
		var outcome *model.Outcome
		err := h.caller.CallPeer(ctx, &peer, request, func(ctx context.Context, from *model.Peer, encoded []byte) (err error) {
			if from.Device != job.Origin.Device && h.transport.IsGuest(from.Device) {
				return ErrForbidden // Its invite has been replaced since its offer.
			}
			var executionID [16]byte
			_, _ = rand.Read(executionID[:]) // never fails
			if outcome, err = proxy.DecodeRun(encoded, executionID); err != nil || outcome.OutputRef.IsInline() {
				return err
			}
			return h.fetchAttachedOutput(ctx, from, outcome.OutputRef)
		})
		if err != nil {
			outcome = nil
		}
		h.loop.post(func() { done(outcome, err) })
	})
	return cancel
}

// fetchAttachedOutput refuses a guest's output that this member has already. The guest could otherwise name any blob, and then read that.
func (d *driver) fetchAttachedOutput(ctx context.Context, worker *model.Peer, output model.BlobRef) error {
	if d.blobs.Has(output) && d.transport.IsGuest(worker.Device) {
		return fmt.Errorf("%w: the output %s is not known to be its own", ErrForbidden, output.Digest)
	}
	return d.fetchMissingBlobs(ctx, worker, []model.BlobRef{output})
}
