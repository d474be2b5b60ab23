package repair

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/ledger"
	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
)

const (
	// windowPageCount full pages bound the repair bytes in flight to this device. On a field
	// link two of them fill the path, and the third queues for 26 ms ahead of job traffic.
	windowPageCount = 3
	// minPageDivisor gives the page size until a source has shown that it has more to send,
	// so that many sources with little to send can be asked at once.
	minPageDivisor    = 16
	minQueriesPerSend = 4
	maxQueriesPerSend = 1024
	// The timeout of each attempt grows by replyAllowance, and by byteAllowance (2 Mbit/s) for the page.
	replyAllowance  = 100 * time.Millisecond
	byteAllowance   = 4 * time.Microsecond
	maxSendAttempts = 3
	// silentPeriod is how long a source that did not answer is skipped.
	silentPeriod = 2 * time.Second
	// firstLookback is how many sequences before its newest a receiver first assumes to be equal on both sides.
	firstLookback  = 8
	lookbackFactor = 4
)

// transfer merges one shard from one source.
type transfer struct {
	shard    *shard
	cursor   wire.Cursor
	lookback uint64
	// urgency orders the transfers: the more members a group is missing, the sooner.
	urgency int
	// The following describe the source at the first page.
	state       *wire.ShardState
	source      mergedSource
	incarnation model.Incarnation

	hasPrefetches bool
	// A prefetch has a parent, and ends before endSequence.
	parent      *transfer
	endSequence uint64
}

func (t *transfer) isCurrent() bool {
	if t.parent != nil {
		return t.isPrefetchUseful()
	}
	return t.shard.catchUp != nil && t.shard.catchUp.transfer == t
}

// link batches all transfers from one source.
type link struct {
	peer          *model.Peer
	queue         []*transfer
	inFlight      []*transfer
	request       *wire.SyncRequest // nil unless a reply is awaited
	sendCount     int
	pageSize      int
	answeredCount int // pages in the last reply
	windowUsage   int
	isWaiting     bool
	requestedAt   time.Duration
	silentUntil   time.Duration
	timer         machine.Timer
}

// getMaxQueryCount keeps a request from naming many more shards than its reply can answer.
func (l *link) getMaxQueryCount() int {
	return min(maxQueriesPerSend, max(minQueriesPerSend, 2*l.answeredCount))
}

func (r *Repair) isSilent(device model.DeviceID) bool {
	l := r.links[device]
	return l != nil && r.env.Now() < l.silentUntil
}

func (r *Repair) getMinPageSize() int { return max(1, r.env.Tuning.RepairPageSize/minPageDivisor) }

// computeUrgency counts the members that have entered the shard's group since this device's latest gap.
func (r *Repair) computeUrgency(s *shard) (urgency int) {
	if gaps := s.state.Gaps; len(gaps) > 0 && !r.IsVoter(s.id) {
		for _, member := range r.env.View.GetGroup(s.id).Members {
			if !slices.Contains(gaps[len(gaps)-1].Devices, member.Device) {
				urgency++
			}
		}
	}
	return urgency
}

func (r *Repair) startTransfer(s *shard, source *model.Peer) {
	t := &transfer{shard: s, lookback: firstLookback, urgency: r.computeUrgency(s)}
	if len(s.catchUp.merged) > 0 {
		t.lookback = 0 // A further source usually has nothing new, which the summaries show without a scan.
	}
	r.rewindTransfer(t)
	s.catchUp.transfer = t
	r.queueTransfer(t, source)
}

// queueTransfer puts a transfer that has begun first, so that shards finish one after another.
func (r *Repair) queueTransfer(t *transfer, source *model.Peer) {
	l := r.links[source.Device]
	if l == nil {
		l = &link{pageSize: r.getMinPageSize(), answeredCount: maxQueriesPerSend / 16}
		r.links[source.Device] = l
	}
	if l.peer = source; t.state == nil {
		l.queue = append(l.queue, t)
	} else {
		l.queue = slices.Insert(l.queue, 0, t)
	}
	r.scheduleLink(l)
}

// rewindTransfer makes the transfer compare the last lookback sequences key by key, and the earlier ones by fingerprint.
func (r *Repair) rewindTransfer(t *transfer) {
	next := r.ledger.GetNextSequence(t.shard.id)
	t.cursor.NextCommitted = model.Position{Sequence: next - min(next, t.lookback)}
}

func (r *Repair) scheduleLink(l *link) {
	switch {
	case l.inFlight != nil || l.isWaiting:
	case len(l.queue) > 0:
		l.timer.Stop()
		l.isWaiting, r.waitingLinks = true, append(r.waitingLinks, l)
	default:
		r.env.StartTimer(&l.timer, max(0, l.silentUntil-r.env.Now()), func() { delete(r.links, l.peer.Device) })
	}
	r.scheduleSend()
}

func (r *Repair) scheduleSend() {
	if len(r.waitingLinks) > 0 {
		// The delay lets the transfers of one step share requests.
		r.env.AdvanceTimer(&r.sendTimer, time.Millisecond, r.sendRequests)
	}
}

func compareUrgency(left, right *transfer) int { return cmp.Compare(right.urgency, left.urgency) }

func (r *Repair) sendRequests() {
	window := windowPageCount * r.env.Tuning.RepairPageSize
	if r.windowUsage >= window {
		return
	}
	for _, l := range r.waitingLinks {
		slices.SortStableFunc(l.queue, compareUrgency)
	}
	slices.SortStableFunc(r.waitingLinks, func(left, right *link) int { return compareUrgency(left.queue[0], right.queue[0]) })
	for len(r.waitingLinks) > 0 && r.windowUsage+r.waitingLinks[0].pageSize <= window {
		l := r.waitingLinks[0]
		l.isWaiting, r.waitingLinks = false, r.waitingLinks[1:]
		request, keyCount := &wire.SyncRequest{ID: r.env.AllocateID(), PageSize: uint32(l.pageSize)}, 0
		for len(l.queue) > 0 && len(request.Queries) < l.getMaxQueryCount() && keyCount < r.env.Tuning.RepairKeyCount {
			t := l.queue[0]
			if l.queue = l.queue[1:]; t.isCurrent() {
				query := r.makeQuery(t)
				l.inFlight, request.Queries, keyCount = append(l.inFlight, t), append(request.Queries, query), keyCount+len(query.KnownKeys)
			}
		}
		if l.inFlight == nil {
			r.scheduleLink(l)
			continue
		}
		r.windowUsage += l.pageSize
		l.request, l.sendCount, l.windowUsage, l.requestedAt = request, 0, l.pageSize, r.env.Now()
		r.transmitRequest(l)
	}
}

func (r *Repair) makeQuery(t *transfer) wire.ShardQuery {
	query := wire.ShardQuery{Shard: t.shard.id, Cursor: t.cursor, NeedsGaps: t.state == nil && len(r.findUnknownEpochs(t.shard)) > 0}
	if !t.cursor.IsPastPrefix {
		query.PrefixFingerprint = r.ledger.ComputePrefixFingerprint(t.shard.id, t.cursor.NextCommitted)
	}
	r.ledger.ScanCommitted(t.shard.id, t.cursor.NextCommitted, func(entry ledger.Entry) bool {
		if len(query.KnownKeys) == r.env.Tuning.RepairKeyCount {
			query.KnownUntil = &entry.Position
			return false
		}
		query.KnownKeys = append(query.KnownKeys, entry.Position.Key)
		return true
	})
	return query
}

func (r *Repair) transmitRequest(l *link) {
	if l.sendCount == maxSendAttempts {
		l.silentUntil = r.env.Now() + silentPeriod
		failed := slices.Concat(l.inFlight, l.queue)
		l.queue = nil
		r.finishRequest(l)
		for _, t := range failed {
			if t.parent == nil && t.isCurrent() {
				r.advanceCatchUp(t.shard)
			}
		}
		return
	}
	if l.sendCount == 1 {
		r.hedgeTransfers(l)
	}
	r.env.Send(l.peer, l.request)
	l.sendCount++
	allowance := replyAllowance + time.Duration(l.pageSize)*byteAllowance
	r.env.StartTimer(&l.timer, max(r.env.RoundTrip.GetTimeout(), r.replyLatency.GetTimeout())+allowance*time.Duration(l.sendCount), func() { r.transmitRequest(l) })
}

// hedgeTransfers moves the shards that have received nothing yet from l to their next source, once per catch-up.
// The source may be dead and not yet evicted, and waiting for all attempts would take four times as long.
func (r *Repair) hedgeTransfers(l *link) {
	for _, t := range l.inFlight {
		if c := t.shard.catchUp; t.parent == nil && t.state == nil && t.isCurrent() && !c.isHedged && len(c.merged) == 0 {
			c.isHedged = true
			r.advanceCatchUp(t.shard)
		}
	}
}

// releaseWindow makes size bytes available to the waiting links.
func (r *Repair) releaseWindow(size int) {
	r.windowUsage -= size
	r.scheduleSend()
}

func (r *Repair) finishRequest(l *link) {
	r.releaseWindow(l.windowUsage)
	l.inFlight, l.request, l.windowUsage = nil, nil, 0
	r.scheduleLink(l)
}

func (r *Repair) handleSyncReply(from *model.Peer, senderEpoch model.Epoch, reply *wire.SyncReply) {
	l := r.links[from.Device]
	if l == nil || l.request == nil || l.request.ID != reply.ID || len(reply.Pages) > len(l.inFlight) {
		return
	}
	l.timer.Stop()
	// A busy source must not be asked again, because it would send the page twice.
	r.replyLatency.AddSample(r.env.Now() - l.requestedAt)
	transfers := l.inFlight
	l.answeredCount = len(reply.Pages)
	l.queue = append(slices.Clone(transfers[len(reply.Pages):]), l.queue...)
	isFull := len(reply.Pages) < len(transfers)
	for index := range reply.Pages {
		page := &reply.Pages[index]
		isFull = isFull || !page.IsLast && !page.PrefixDiffers
		if t := transfers[index]; t.isCurrent() {
			r.receivePage(t, receivedPage{page, from, mergedSource{from.Device, senderEpoch, reply.MemberSince, page.State.DroppedBefore, reply.FormerMemberEpoch}})
		}
	}
	if l.pageSize = r.getMinPageSize(); isFull {
		l.pageSize = r.env.Tuning.RepairPageSize
	}
	r.finishRequest(l)
}
