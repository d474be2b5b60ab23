package node

import (
	"time"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// Garbage collection runs minCollectInterval after a blob was added. The
	// interval then doubles, because references also end without new blobs: when a
	// slow job commits, or a shard is dropped.
	minCollectInterval = 20 * time.Second
	maxCollectInterval = time.Hour
	// pressureCollectInterval is the shortest interval under disk pressure.
	pressureCollectInterval = 2 * time.Second
)

// signal is a channel that coalesces notifications.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// runCollector deletes unreferenced blobs and restores lost ones. After its first
// pass it has no timer while there are no blobs.
func (d *driver) runCollector() {
	interval := minCollectInterval
	for isFirstPass := true; ; isFirstPass = false {
		var deadline <-chan time.Time
		if isFirstPass || d.blobs.GetTotalSize() > 0 {
			deadline = time.After(interval)
		}
		blobAdded := d.blobAdded
		if deadline != nil && interval == minCollectInterval {
			blobAdded = nil // The earliest pass is scheduled already.
		}
		select {
		case <-d.context.Done():
			return
		case <-blobAdded:
			interval = minCollectInterval
		case <-deadline:
			d.collectBlobs(blob.CollectExpired)
			d.restoreBlobs()
			interval = min(2*interval, maxCollectInterval)
		case <-d.diskPressure:
			d.retryBlobWrite()
			d.reclaimSpace()
			select {
			case <-d.context.Done():
			case <-time.After(pressureCollectInterval):
			}
		}
	}
}

func (d *driver) reclaimSpace() {
	if d.attachment != nil {
		d.collectBlobs(blob.CollectAll)
		return
	}
	d.loop.post(func() { d.core.ReleaseFormerShards() })
	d.collectBlobs(blob.CollectAll)
	d.storage.ReclaimSpace(d.context, func() {
		d.loop.post(d.storage.ReleaseTables)
		d.disk.expire()
	})
}

// retryBlobWrite ends the time for which a failed write makes the disk count as full.
func (d *driver) retryBlobWrite() {
	if err := d.blobs.GetWriteError(); err != nil && d.blobs.RetryWrite() == nil {
		d.node.logger.Warn("blobs can be written again", "previous_error", err)
		d.disk.expire()
		d.restoreBlobs()
	}
}

func (d *driver) collectBlobs(mode blob.CollectMode) {
	// The only error is a stopped core, after which nothing is deleted.
	freedSize, _ := d.blobs.Collect(func() (map[model.Digest]struct{}, error) {
		if d.attachment != nil {
			return map[model.Digest]struct{}{}, nil // No saved job depends on an attached device.
		}
		return call(d.context, d, func(done func(map[model.Digest]struct{})) {
			referenced := d.core.ListReferencedBlobs()
			// The write that ended a reference must be durable before the blob is deleted.
			d.storage.Sync(func() { done(referenced) })
		})
	}, mode)
	if freedSize > 0 {
		d.disk.expire()
	}
}

func (d *driver) restoreBlobs() {
	if d.attachment != nil {
		return
	}
	d.loop.post(func() {
		if d.core != nil { // The exchange serves peers before the core exists.
			d.core.RestoreBlobs()
		}
	})
}
