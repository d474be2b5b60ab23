package register

import (
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// restoreQueueCount bounds the sources that are asked first at the same time.
	restoreQueueCount = 8
	// A queue starts a further fetch while fewer than maxActiveRestores, of at most maxActiveRestoreSize
	// bytes in all, are in progress.
	maxActiveRestores    = 16
	maxActiveRestoreSize = 1 << 20
	// maxRestoreSources bounds the devices that one shard remembers as sources, besides its group.
	maxRestoreSources = 8
	// A failed pass is repeated after minRestoreDelay plus a quarter of the time since the first failure, up to maxRestoreDelay.
	minRestoreDelay = 500 * time.Millisecond
	maxRestoreDelay = 10 * time.Minute
)

// restorer fetches the blobs that stored records need and this device lacks (C6). The
// records are its durable work list: a new process finds the missing blobs by scanning them.
type restorer struct {
	// shards holds the shards that lack a blob, or have one that this process has not verified.
	shards map[model.Shard]*shardRestore
	queues [restoreQueueCount]restoreQueue
}

// restoreQueue paces the passes that begin with the same source.
type restoreQueue struct {
	// scanning holds the shards whose pass has records left.
	scanning                []*shardRestore
	activeCount, activeSize int
}

// shardRestore makes passes over the records of one shard until none lacks a blob.
type shardRestore struct {
	shard   model.Shard
	sources []model.Peer // newest first
	// hasUntriedBlobs means that the next pass is the first attempt at some blob, and no retry or verification.
	hasUntriedBlobs bool
	// intervalStart identifies the group at the start of the latest pass, and wasMember says that this process was in it.
	intervalStart model.Epoch
	wasMember     bool
	// isFailing means that every pass since firstFailureAt has left a blob missing.
	isFailing      bool
	firstFailureAt time.Duration
	timer          machine.Timer
	pass           *restorePass // nil between passes
}

type restorePass struct {
	cursor          blobCursor
	hasUntriedBlobs bool
	isScanOver      bool
	activeCount     int
	hasFailed       bool
	// isOutdated means that a record or a source was added after the pass began.
	isOutdated bool
}

// blobCursor is a position among a shard's records, of which the uncommitted ones come first.
type blobCursor struct {
	isPastPending bool
	lastKey       model.JobKey
}

// scanMissingBlobs calls visit for each record of shard after cursor that lacks blobs, until visit returns false. It advances cursor.
func (r *Register) scanMissingBlobs(shard model.Shard, cursor *blobCursor, visit func(missing []model.BlobRef) bool) {
	shouldContinue := true
	visitRecord := func(key model.JobKey, refs []model.BlobRef) bool {
		if key != cursor.lastKey {
			cursor.lastKey = key
			missing := r.ListMissingBlobs(refs)
			shouldContinue = len(missing) == 0 || visit(missing)
		}
		return shouldContinue
	}
	if !cursor.isPastPending {
		r.ledger.ScanPending(shard, cursor.lastKey, func(entry ledger.Entry) bool {
			return visitRecord(entry.Position.Key, entry.DecodeRecord().ListBlobs())
		})
		if !shouldContinue {
			return
		}
		*cursor = blobCursor{isPastPending: true}
	}
	r.ledger.ScanOutputBlobs(shard, cursor.lastKey, func(key model.JobKey, ref model.BlobRef) bool {
		return visitRecord(key, []model.BlobRef{ref})
	})
}

// ListMissingShardBlobs returns the blobs that the records of shard lack. It stops once it has more than limit.
func (r *Register) ListMissingShardBlobs(shard model.Shard, limit int) (refs []model.BlobRef) {
	r.scanMissingBlobs(shard, &blobCursor{}, func(missing []model.BlobRef) bool {
		refs = append(refs, missing...)
		return len(refs) <= limit
	})
	return refs
}

// ListShardsCopyingBlobs returns, in any order, the shards that lack blobs which this device has not yet failed to fetch.
func (r *Register) ListShardsCopyingBlobs() (shards []model.Shard) {
	for shard, s := range r.restorer.shards {
		if s.hasUntriedBlobs || s.pass != nil && s.pass.hasUntriedBlobs {
			shards = append(shards, shard)
		}
	}
	return shards
}

// isPayloadLost reports whether this device can neither supply nor compute the output of e's job, in a shard whose blobs could not all be fetched.
func (r *Register) isPayloadLost(e *entry) bool {
	s, record := r.restorer.shards[e.key.GetShard()], e.record
	return s != nil && s.isFailing && record != nil && slices.ContainsFunc(record.ListRequiredBlobs(), r.lacksBlobFile) && (!record.IsDone() || r.lacksOutput(record))
}

// CountLostOutputs returns the number of uncommitted records without their output, in shards whose blobs could not all be fetched.
func (r *Register) CountLostOutputs() (count int) {
	if len(r.restorer.shards) == 0 {
		return 0
	}
	for key, e := range r.entries {
		if s := r.restorer.shards[key.GetShard()]; s != nil && s.isFailing && e.record != nil && r.lacksOutput(e.record) && r.isInGroup(s.shard) {
			count++
		}
	}
	return count
}

// lacksOutput reports whether the output of record is a blob that this device does not have.
func (r *Register) lacksOutput(record *model.Record) bool {
	return record.HasBlobOutput() && r.lacksBlobFile(record.Outcome.OutputRef)
}

func (r *Register) lacksBlobFile(ref model.BlobRef) bool { return !r.env.Host.HasBlobFile(ref) }

// RestoreBlobs fetches from their groups the blobs of stored records for which HasBlob is false.
// That also verifies the files of earlier processes.
func (r *Register) RestoreBlobs() { r.restoreAllShards(r.env.Host.HasBlob) }

// restoreAllShards starts a pass in each shard with a blob for which isPresent is false.
func (r *Register) restoreAllShards(isPresent func(model.BlobRef) bool) {
	incomplete := map[model.Shard]struct{}{}
	r.visitRecordBlobs(func(key model.JobKey, ref model.BlobRef) {
		if !isPresent(ref) {
			incomplete[key.GetShard()] = struct{}{}
		}
	})
	for _, shard := range slices.Sorted(maps.Keys(incomplete)) {
		r.requestPass(r.obtainRestore(shard))
	}
}

// RestoreShardBlobs follows the merge of a record without its blobs. Source, which may be nil, sent the record.
func (r *Register) RestoreShardBlobs(shard model.Shard, source *model.Peer) {
	r.obtainRestore(shard).hasUntriedBlobs = true
	r.AddBlobSource(shard, source)
}

// AddBlobSource tries again to fetch the blobs that the records of shard lack, and asks source first unless it is nil.
func (r *Register) AddBlobSource(shard model.Shard, source *model.Peer) {
	s := r.obtainRestore(shard)
	if source != nil {
		others := slices.DeleteFunc(s.sources, func(known model.Peer) bool { return known.Device == source.Device })
		s.sources = append([]model.Peer{*source}, others[:min(len(others), maxRestoreSources-1)]...)
	}
	r.requestPass(s)
}

func (r *Register) obtainRestore(shard model.Shard) *shardRestore {
	if r.restorer.shards[shard] == nil {
		r.restorer.shards[shard] = &shardRestore{shard: shard}
	}
	return r.restorer.shards[shard]
}

// resumeRestores repeats the passes of the shards whose group has changed.
func (r *Register) resumeRestores() {
	for _, shard := range slices.Sorted(maps.Keys(r.restorer.shards)) {
		if s := r.restorer.shards[shard]; s.intervalStart != r.env.View.GetGroup(shard).IntervalStart {
			s.hasUntriedBlobs = s.hasUntriedBlobs || !s.wasMember
			r.requestPass(s)
		}
	}
}

// requestPass starts a pass after the current step's other work, or after the pass in progress.
func (r *Register) requestPass(s *shardRestore) {
	if s.pass != nil {
		s.pass.isOutdated = true
	} else if r.env.View != nil {
		r.env.AdvanceTimer(&s.timer, 0, func() { r.startPass(s) })
	}
}

func (r *Register) startPass(s *shardRestore) {
	s.pass, s.hasUntriedBlobs = &restorePass{hasUntriedBlobs: s.hasUntriedBlobs}, false
	s.intervalStart, s.wasMember = r.env.View.GetGroup(s.shard).IntervalStart, r.env.IsMember && r.isInGroup(s.shard)
	q := &r.restorer.queues[0]
	if len(s.sources) > 0 {
		q = &r.restorer.queues[s.sources[0].Device[0]%restoreQueueCount]
	}
	q.scanning = append(q.scanning, s)
	r.startRestores(q)
}

func (r *Register) startRestores(q *restoreQueue) {
	for len(q.scanning) > 0 && q.activeCount < maxActiveRestores && q.activeSize <= maxActiveRestoreSize {
		s := q.scanning[0]
		if refs := r.findNextRestore(s); len(refs) == 0 {
			q.scanning, s.pass.isScanOver = q.scanning[1:], true
			r.finishPass(s)
		} else if r.fetchForRestore(q, s, refs); s.isFailing {
			// Each lost blob takes seconds to fail, so the other shards go first.
			q.scanning = append(q.scanning[1:], s)
		}
	}
}

// findNextRestore returns the next record's blobs to fetch. Without space, or outside the group, files are only verified.
func (r *Register) findNextRestore(s *shardRestore) (refs []model.BlobRef) {
	r.scanMissingBlobs(s.shard, &s.pass.cursor, func(missing []model.BlobRef) bool {
		// Committed outputs must leave the remaining space to jobs.
		canAddBlobs := r.isInGroup(s.shard) && r.env.Host.HasDiskSpace() && (!s.pass.cursor.isPastPending || !r.env.Host.IsDiskLow(r.restorer.getActiveSize()+sumBlobSizes(missing)))
		if refs = missing; !canAddBlobs && slices.ContainsFunc(missing, r.lacksBlobFile) {
			refs, s.pass.hasFailed = slices.DeleteFunc(missing, r.lacksBlobFile), true
		}
		return len(refs) == 0
	})
	return refs
}

// getActiveSize returns the size of the fetches in progress, which no measurement of the disk shows yet.
func (r *restorer) getActiveSize() (size int) {
	for index := range r.queues {
		size += r.queues[index].activeSize
	}
	return size
}

func sumBlobSizes(refs []model.BlobRef) (size int) {
	for _, ref := range refs {
		size += int(ref.Size)
	}
	return size
}

func (r *Register) fetchForRestore(q *restoreQueue, s *shardRestore, refs []model.BlobRef) {
	size := sumBlobSizes(refs)
	q.activeCount, q.activeSize = q.activeCount+1, q.activeSize+size
	s.pass.activeCount++
	sources := slices.Clone(s.sources)
	for _, member := range r.ListSources(s.pass.cursor.lastKey, nil) {
		if !slices.ContainsFunc(s.sources, func(known model.Peer) bool { return known.Device == member.Device }) {
			sources = append(sources, member)
		}
	}
	r.env.Host.FetchBlobsInBackground(refs, sources, func(err error) {
		q.activeCount, q.activeSize = q.activeCount-1, q.activeSize-size
		s.pass.activeCount--
		s.pass.hasFailed = s.pass.hasFailed || err != nil
		r.finishPass(s)
		r.startRestores(q)
	})
}

// finishPass ends the pass of s if its scan and all its fetches are over.
func (r *Register) finishPass(s *shardRestore) {
	pass, now := s.pass, r.env.Now()
	if !pass.isScanOver || pass.activeCount > 0 {
		return
	}
	if !s.isFailing {
		s.firstFailureAt = now
	}
	switch s.pass, s.isFailing = nil, pass.hasFailed; {
	case pass.isOutdated:
		r.requestPass(s)
	case !pass.hasFailed:
		delete(r.restorer.shards, s.shard)
	case r.isInGroup(s.shard):
		r.env.StartTimer(&s.timer, min(maxRestoreDelay, minRestoreDelay+(now-s.firstFailureAt)/4), func() { r.startPass(s) })
	}
}
