package restore

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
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
	// retryRank puts a pass that is likely to fail behind all others.
	retryRank = machine.MaxFetchRank + 1
	// hashMultiplier is 2⁶⁴ divided by the golden ratio.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// Records is the register, as the restorer sees it.
type Records interface {
	// VisitRecordBlobs calls visit for every blob that a stored record needs.
	VisitRecordBlobs(visit func(model.JobKey, model.BlobRef))
	// ListSources returns the peers to fetch a job's blobs from, given one that has them (or nil).
	ListSources(key model.JobKey, origin *model.Peer) []model.Peer
}

// Restorer is one device's state machine for missing blobs.
type Restorer struct {
	env     *machine.Env
	ledger  *ledger.Ledger
	records Records

	// shards holds the shards that lack a blob, or have one that this process has not verified.
	shards                  map[model.Shard]*shardRestore
	queues                  [restoreQueueCount]restoreQueue
	startTimer, censusTimer machine.Timer
	// formerHolders has the devices that have sent or offered a shard with blobs, newest first.
	formerHolders map[model.Shard][]model.Peer

	// sizePerShard is the mean size of the blobs in this device's groups, as of the latest RestoreBlobs.
	sizePerShard float64
	// outputQueries holds the queries that this device has yet to answer.
	outputQueries []outputQuery

	checks     map[checkKey]*blobCheck
	checkQueue []*blobCheck // the unfinished checks; a batch of the first is being read
}

// restoreQueue paces the passes that begin with the same source.
type restoreQueue struct {
	// scanning holds the shards whose pass has records left, by rank.
	scanning []*shardRestore
	// active holds the fetches in progress.
	active []*restoreFetch
}

type restoreFetch struct{ rank, size int }

// sumActive counts the fetches in progress up to maxRank. Those of higher ranks wait at their sources, and so must not keep rarer blobs out.
func (q *restoreQueue) sumActive(maxRank int) (count, size int) {
	for _, fetch := range q.active {
		if fetch.rank <= maxRank {
			count, size = count+1, size+fetch.size
		}
	}
	return count, size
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
	pass           *restorePass   // nil between passes
	missing        MissingOutputs // after the latest pass
	// unfittedSize is that of the latest output that has not fitted on the disk.
	unfittedSize int
	// completeHolders have reported that they have all blobs of the shard, oldest first.
	completeHolders []model.DeviceID
	nextCensusAt    time.Duration
	// hasCensus means that the replies to the first census have had time to arrive.
	hasCensus bool
}

// MissingOutputs counts the committed outputs that could not be fetched. AwaitingSpaceCount of them did not fit on the disk.
type MissingOutputs struct{ Count, AwaitingSpaceCount int }

type restorePass struct {
	// rank orders the passes, the lowest first. It is the result of getRank, or retryRank.
	rank            int
	cursor          blobCursor
	hasUntriedBlobs bool
	isScanOver      bool
	activeCount     int
	hasFailed       bool
	missing         MissingOutputs
	// isOutdated means that a record or a source was added after the pass began.
	isOutdated bool
}

// blobCursor is a position among a shard's records, of which the uncommitted ones come first.
type blobCursor struct {
	isPastPending bool
	lastKey       model.JobKey
}

// New returns a restorer that does nothing until Start.
func New(env *machine.Env, store *ledger.Ledger, records Records) *Restorer {
	return &Restorer{
		env: env, ledger: store, records: records,
		shards: make(map[model.Shard]*shardRestore), formerHolders: make(map[model.Shard][]model.Peer), checks: make(map[checkKey]*blobCheck),
	}
}

// Start resumes the fetches of the blobs that have no file.
func (r *Restorer) Start() { r.restoreAllShards(r.env.Host.HasBlobFile) }

// IsIdle reports whether no shard is known to lack a blob.
func (r *Restorer) IsIdle() bool { return len(r.shards) == 0 }

// IsFailing reports whether the latest pass over shard has left a blob missing.
func (r *Restorer) IsFailing(shard model.Shard) bool {
	s := r.shards[shard]
	return s != nil && s.isFailing
}

// OnShardDropped ends the work on shard with a pass that finds nothing missing.
func (r *Restorer) OnShardDropped(shard model.Shard) {
	delete(r.formerHolders, shard)
	if s := r.shards[shard]; s != nil {
		r.requestPass(s)
	}
}

// scanMissingBlobs calls visit for each record of shard after cursor that lacks blobs, until visit returns false. It advances cursor.
func (r *Restorer) scanMissingBlobs(shard model.Shard, cursor *blobCursor, visit func(missing []model.BlobRef) bool) {
	r.scanBlobs(shard, cursor, func(refs []model.BlobRef) bool {
		missing := slices.DeleteFunc(refs, r.env.Host.HasBlob)
		return len(missing) == 0 || visit(missing)
	})
}

// HasShardBlobs reports whether any record of shard needs a blob.
func (r *Restorer) HasShardBlobs(shard model.Shard) (hasBlobs bool) {
	if r.ledger.HasRecords(shard) {
		r.scanBlobs(shard, &blobCursor{}, func([]model.BlobRef) bool {
			hasBlobs = true
			return false
		})
	}
	return hasBlobs
}

// scanBlobs calls visit for each record of shard after cursor that needs blobs, until visit returns false. It advances cursor.
func (r *Restorer) scanBlobs(shard model.Shard, cursor *blobCursor, visit func(refs []model.BlobRef) bool) {
	shouldContinue := true
	visitRecord := func(key model.JobKey, refs []model.BlobRef) bool {
		if key != cursor.lastKey {
			cursor.lastKey = key
			shouldContinue = len(refs) == 0 || visit(refs)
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
func (r *Restorer) ListMissingShardBlobs(shard model.Shard, limit int) (refs []model.BlobRef) {
	r.scanMissingBlobs(shard, &blobCursor{}, func(missing []model.BlobRef) bool {
		refs = append(refs, missing...)
		return len(refs) <= limit
	})
	return refs
}

// ListShardsCopyingBlobs returns, in any order, the shards that lack blobs which this device has not yet failed to fetch.
func (r *Restorer) ListShardsCopyingBlobs() (shards []model.Shard) {
	for shard := range r.shards {
		if r.IsCopyingBlobs(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// IsCopyingBlobs reports whether shard lacks blobs which this device has not yet failed to fetch.
func (r *Restorer) IsCopyingBlobs(shard model.Shard) bool {
	s := r.shards[shard]
	return s != nil && (s.hasUntriedBlobs || s.pass != nil && s.pass.hasUntriedBlobs)
}

// LacksSpace reports whether an output of shard has not fitted on the disk, and still would not.
func (r *Restorer) LacksSpace(shard model.Shard) bool {
	s := r.shards[shard]
	return s != nil && s.missing.AwaitingSpaceCount > 0 && r.env.Host.IsDiskLow(s.unfittedSize)
}

// RetryFittingOutputs starts a pass over each shard of this device's groups for which the disk has gained space.
func (r *Restorer) RetryFittingOutputs() {
	for _, shard := range slices.Sorted(maps.Keys(r.shards)) {
		if s := r.shards[shard]; s.pass == nil && s.missing.AwaitingSpaceCount > 0 && r.env.IsInGroup(shard) && !r.LacksSpace(shard) {
			r.RestoreShardBlobs(shard, nil)
		}
	}
}

// CountMissingOutputs sums the results of the latest passes over the shards of this device's groups.
func (r *Restorer) CountMissingOutputs() (total MissingOutputs) {
	for shard, s := range r.shards {
		if s.missing.Count > 0 && r.env.IsInGroup(shard) {
			total.Count += s.missing.Count
			total.AwaitingSpaceCount += s.missing.AwaitingSpaceCount
		}
	}
	return total
}

func (r *Restorer) lacksBlobFile(ref model.BlobRef) bool { return !r.env.Host.HasBlobFile(ref) }

// RestoreBlobs fetches from their groups the blobs of stored records for which HasBlob is false.
// That also verifies the files of earlier processes.
func (r *Restorer) RestoreBlobs() { r.restoreAllShards(r.env.Host.HasBlob) }

// restoreAllShards starts a pass in each shard with a blob for which isPresent is false.
func (r *Restorer) restoreAllShards(isPresent func(model.BlobRef) bool) {
	incomplete, heldSizes := map[model.Shard]struct{}{}, map[model.Digest]uint32{}
	r.records.VisitRecordBlobs(func(key model.JobKey, ref model.BlobRef) {
		if r.env.View != nil && r.env.IsInGroup(key.GetShard()) {
			heldSizes[ref.Digest] = ref.Size
		}
		if !isPresent(ref) {
			incomplete[key.GetShard()] = struct{}{}
		}
	})
	r.recordHeldSize(heldSizes)
	for _, shard := range slices.Sorted(maps.Keys(incomplete)) {
		r.requestPass(r.obtainRestore(shard))
	}
}

// RestoreShardBlobs follows the merge of a record without its blobs. Source, which may be nil, sent the record.
func (r *Restorer) RestoreShardBlobs(shard model.Shard, source *model.Peer) {
	r.obtainRestore(shard).hasUntriedBlobs = true
	r.AddBlobSource(shard, source)
}

// AddBlobSource tries again to fetch the blobs that the records of shard lack, and asks source first unless it is nil.
func (r *Restorer) AddBlobSource(shard model.Shard, source *model.Peer) {
	s := r.obtainRestore(shard)
	if source != nil {
		if !slices.ContainsFunc(s.sources, func(known model.Peer) bool { return known.Device == source.Device }) {
			s.nextCensusAt = 0
			r.scheduleCensus()
		}
		s.sources = prependSource(s.sources, source)
		r.AddFormerHolder(shard, source)
	}
	r.requestPass(s)
}

func prependSource(sources []model.Peer, source *model.Peer) []model.Peer {
	others := slices.DeleteFunc(sources, func(known model.Peer) bool { return known.Device == source.Device })
	return append([]model.Peer{*source}, others[:min(len(others), maxRestoreSources-1)]...)
}

// AddFormerHolder remembers holder as a source for the blobs of shard that the group may lose.
func (r *Restorer) AddFormerHolder(shard model.Shard, holder *model.Peer) {
	r.formerHolders[shard] = prependSource(r.formerHolders[shard], holder)
}

// ListFormerHolders returns the latest devices that have sent or offered shard to this one.
func (r *Restorer) ListFormerHolders(shard model.Shard) []model.Peer {
	return slices.Clone(r.formerHolders[shard])
}

func (r *Restorer) obtainRestore(shard model.Shard) *shardRestore {
	if r.shards[shard] == nil {
		r.shards[shard] = &shardRestore{shard: shard}
	}
	return r.shards[shard]
}

// OnViewInstalled repeats the passes of the shards whose group has changed.
func (r *Restorer) OnViewInstalled() {
	for _, shard := range slices.Sorted(maps.Keys(r.shards)) {
		if s := r.shards[shard]; s.intervalStart != r.env.View.GetGroup(shard).IntervalStart {
			s.hasUntriedBlobs, s.nextCensusAt = s.hasUntriedBlobs || !s.wasMember, 0
			r.scheduleCensus()
			r.requestPass(s)
			if s.pass != nil {
				s.pass.rank = r.getRank(s)
			}
		}
	}
	r.rankPasses()
}

// insertShard adds s behind the shards of its rank.
func (q *restoreQueue) insertShard(s *shardRestore) {
	index := sort.Search(len(q.scanning), func(index int) bool { return q.scanning[index].pass.rank > s.pass.rank })
	q.scanning = slices.Insert(q.scanning, index, s)
}

// requestPass starts a pass after the current step's other work, or after the pass in progress.
func (r *Restorer) requestPass(s *shardRestore) {
	if s.pass != nil {
		s.pass.isOutdated = true
	} else if r.env.View != nil {
		r.env.AdvanceTimer(&s.timer, 0, func() { r.startPass(s, r.getRank(s)) })
	}
}

func (r *Restorer) startPass(s *shardRestore, rank int) {
	s.pass, s.hasUntriedBlobs = &restorePass{rank: rank, hasUntriedBlobs: s.hasUntriedBlobs}, false
	s.intervalStart, s.wasMember = r.env.View.GetGroup(s.shard).IntervalStart, r.env.IsMember && r.env.IsInGroup(s.shard)
	q := &r.queues[0]
	if len(s.sources) > 0 {
		q = &r.queues[s.sources[0].Device[0]%restoreQueueCount]
	}
	q.insertShard(s)
	r.scheduleCensus()
	r.env.AdvanceTimer(&r.startTimer, 0, r.startRestores) // The passes of one step start in the order of their ranks.
}

// selectQueue returns the queue with the lowest rank that may start a fetch, or nil. While a lower rank
// waits in another queue, all queues together have the window of one, because they may share a source. So they have before
// the census of the next shard, because a source keeps the rank with which a fetch has begun.
func (r *Restorer) selectQueue() (selected *restoreQueue) {
	minRank := retryRank
	for index := range r.queues {
		q := &r.queues[index]
		if len(q.scanning) == 0 {
			continue
		}
		minRank = min(minRank, q.getRank())
		count, size := q.sumActive(q.getRank())
		if count < maxActiveRestores && size <= maxActiveRestoreSize && (selected == nil || q.getRank() < selected.getRank()) {
			selected = q
		}
	}
	if selected != nil && (selected.getRank() > minRank || !selected.scanning[0].hasCensus) && r.getActiveSize(retryRank) > maxActiveRestoreSize {
		return nil
	}
	return selected
}

func (q *restoreQueue) getRank() int { return q.scanning[0].pass.rank }

func (r *Restorer) startRestores() {
	for q := r.selectQueue(); q != nil; q = r.selectQueue() {
		s := q.scanning[0]
		refs := r.findNextRestore(s)
		if len(refs) == 0 {
			q.scanning, s.pass.isScanOver = q.scanning[1:], true
			r.finishPass(s)
			continue
		}
		r.fetchForRestore(q, s, refs)
		if s.isFailing && !r.hasCompleteHolder(s) {
			// Each lost blob takes seconds to fail, so the other shards go first.
			q.scanning, s.pass.rank = append(q.scanning[1:], s), retryRank
		}
	}
}

// findNextRestore returns the next record's blobs to fetch. Without space, or outside the group, files are only verified.
func (r *Restorer) findNextRestore(s *shardRestore) (refs []model.BlobRef) {
	r.scanMissingBlobs(s.shard, &s.pass.cursor, func(missing []model.BlobRef) bool {
		size := sumBlobSizes(missing)
		// Committed outputs must leave the remaining space to jobs.
		canAddBlobs := r.env.IsInGroup(s.shard) && r.env.Host.HasDiskSpace() && (!s.pass.cursor.isPastPending || !r.env.Host.IsDiskLow(r.getActiveSize(retryRank)+size))
		refs = missing
		if !canAddBlobs && slices.ContainsFunc(missing, r.lacksBlobFile) {
			refs, s.pass.hasFailed = slices.DeleteFunc(missing, r.lacksBlobFile), true
			if s.pass.cursor.isPastPending && r.env.IsInGroup(s.shard) {
				s.pass.missing.Count++
				s.pass.missing.AwaitingSpaceCount++
				s.unfittedSize = size
			}
		}
		return len(refs) == 0
	})
	return refs
}

// getActiveSize returns the size of the fetches in progress, which no measurement of the disk shows yet.
func (r *Restorer) getActiveSize(maxRank int) (size int) {
	for index := range r.queues {
		_, queueSize := r.queues[index].sumActive(maxRank)
		size += queueSize
	}
	return size
}

func sumBlobSizes(refs []model.BlobRef) (size int) {
	for _, ref := range refs {
		size += int(ref.Size)
	}
	return size
}

// listSources orders the sources of the record at the cursor of s, which needs ref. The preceding members come first, so that the
// group forms a chain. All members order the senders of the shard alike, so that the same one gets all other requests for ref.
func (r *Restorer) listSources(s *shardRestore, ref model.BlobRef) []model.Peer {
	key := s.pass.cursor.lastKey
	var origin *model.Peer
	if len(s.sources) > 0 {
		origin = new(slices.MinFunc(s.sources, func(left, right model.Peer) int {
			return cmp.Compare(r.computeDistance(left.Device, ref), r.computeDistance(right.Device, ref))
		}))
	}
	return appendNewSources(appendNewSources(r.records.ListSources(key, origin), s.sources), r.formerHolders[s.shard])
}

func appendNewSources(sources, peers []model.Peer) []model.Peer {
	for _, peer := range peers {
		if !slices.ContainsFunc(sources, func(known model.Peer) bool { return known.Device == peer.Device }) {
			sources = append(sources, peer)
		}
	}
	return sources
}

// computeDistance is a rendezvous hash that is lower for the present members of this site, and highest for other devices than members.
func (r *Restorer) computeDistance(device model.DeviceID, ref model.BlobRef) uint64 {
	distance := (binary.LittleEndian.Uint64(device[:]) ^ binary.LittleEndian.Uint64(ref.Digest[:])) * hashMultiplier >> 2
	switch member := r.env.View.FindPresentMember(device); {
	case member == nil:
		return distance | 1<<63
	case member.GetSiteID() != r.env.Self.GetSiteID():
		return distance | 1<<62
	}
	return distance
}

func (r *Restorer) fetchForRestore(q *restoreQueue, s *shardRestore, refs []model.BlobRef) {
	fetch := &restoreFetch{rank: s.pass.rank, size: sumBlobSizes(refs)}
	q.active = append(q.active, fetch)
	s.pass.activeCount++
	isCommitted := s.pass.cursor.isPastPending
	r.env.Host.FetchBlobsInBackground(refs, r.listSources(s, refs[0]), max(0, r.getRank(s)), func(err error) {
		q.active = slices.DeleteFunc(q.active, func(other *restoreFetch) bool { return other == fetch })
		s.pass.activeCount--
		s.pass.hasFailed = s.pass.hasFailed || err != nil
		if err != nil && isCommitted {
			s.pass.missing.Count++
		}
		r.finishPass(s)
		r.startRestores()
	})
}

// finishPass ends the pass of s if its scan and all its fetches are over.
func (r *Restorer) finishPass(s *shardRestore) {
	pass, now := s.pass, r.env.Now()
	if !pass.isScanOver || pass.activeCount > 0 {
		return
	}
	if !s.isFailing {
		s.firstFailureAt = now
	}
	s.pass, s.isFailing, s.missing = nil, pass.hasFailed, pass.missing
	if pass.hasFailed {
		s.completeHolders, s.nextCensusAt = nil, 0 // Their reports may be outdated.
	}
	switch {
	case pass.isOutdated:
		r.requestPass(s)
	case !pass.hasFailed:
		delete(r.shards, s.shard)
	case r.env.IsInGroup(s.shard):
		r.env.StartTimer(&s.timer, min(maxRestoreDelay, minRestoreDelay+(now-s.firstFailureAt)/4), func() { r.startPass(s, retryRank) })
	}
}
