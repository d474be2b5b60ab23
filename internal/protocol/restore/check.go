package restore

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// checkBatchSize is the number of blobs after which a check lets the next one proceed.
	checkBatchSize = 16
	// checkLifetime is how long a finished check is valid. It exceeds the interval of its requester's queries.
	checkLifetime = time.Minute
)

type checkKey struct {
	shard     model.Shard
	requester model.DeviceID
}

// blobCheck reads the blobs of one shard from the disk, for a device that is about to give up its copy.
type blobCheck struct {
	checkKey
	cursor blobCursor
	isDone bool
	timer  machine.Timer
}

// CheckShardBlobs reports whether this device has read the blobs of shard since requester first asked, and otherwise
// starts to. Afterwards a damaged blob counts as missing.
func (r *Restorer) CheckShardBlobs(shard model.Shard, requester model.DeviceID) (isDone bool) {
	key := checkKey{shard, requester}
	if r.checks[key] == nil {
		r.checks[key] = &blobCheck{checkKey: key}
		r.checkQueue = append(r.checkQueue, r.checks[key])
		if len(r.checkQueue) == 1 {
			r.continueChecks()
		}
	}
	return r.checks[key].isDone
}

// continueChecks verifies the next batch of the first check in checkQueue.
func (r *Restorer) continueChecks() {
	check := r.checkQueue[0]
	var batch []model.BlobRef
	r.scanBlobs(check.shard, &check.cursor, func(refs []model.BlobRef) bool {
		batch = append(batch, refs...)
		return len(batch) < checkBatchSize
	})
	r.env.Host.VerifyBlobs(batch, func() {
		r.checkQueue, check.isDone = r.checkQueue[1:], len(batch) < checkBatchSize
		if check.isDone {
			r.env.StartTimer(&check.timer, checkLifetime, func() { delete(r.checks, check.checkKey) })
		} else {
			r.checkQueue = append(r.checkQueue, check)
		}
		if len(r.checkQueue) > 0 {
			r.continueChecks()
		}
	})
}
