package repair

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/coverage"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// windowPageCount full pages bound the repair bytes in flight to this device. On a field
	// link two of them fill the path, and the third queues for 26 ms ahead of job traffic.
	windowPageCount = 3
	// minPageDivisor gives the page size until a source has shown that it has more to send,
	// so that many sources with little to send can be asked at once.
	minPageDivisor = 16
	// Pages grow by pageGrowthFactor while a full one adds less than fastPageDelay to the shortest round trip,
	// and shrink beyond slowPageDelay. On a slow link a large page would time out, and hold up urgent shards.
	pageGrowthFactor = 4
	fastPageDelay    = 200 * time.Millisecond
	slowPageDelay    = time.Second
	// querySize is the estimated size of a query without known keys, in bytes.
	querySize         = 32
	minQueriesPerSend = 4
	maxQueriesPerSend = 1024
	// The timeout of each attempt grows by replyAllowance, and by byteAllowance (2 Mbit/s) for the page.
	replyAllowance  = 100 * time.Millisecond
	byteAllowance   = 4 * time.Microsecond
	maxSendAttempts = 3
	// silentPeriod is how long a source that did not answer is skipped.
	silentPeriod = 2 * time.Second
)

// link batches all transfers from one source.
type link struct {
	peer          *model.Peer
	queue         []*transfer
	inFlight      []*transfer
	request       *wire.SyncRequest // nil unless a reply is awaited
	compared      []comparedShard   // of request.ComparedShards
	attempts      []attempt
	pageSize      int
	answeredCount int // pages in the last reply
	windowUsage   int
	isWaiting     bool
	isStarved     bool // see starvation.go
	backoff       starvationBackoff
	silentUntil   time.Duration
	timer         machine.Timer
}

// attempt is one transmission of a request. Each has its own ID, so that loss does not count as latency.
type attempt struct {
	id     uint64
	sentAt time.Duration
}

// getMaxQueryCount keeps a request from naming many more shards than its reply can answer.
func (l *link) getMaxQueryCount() int {
	return min(maxQueriesPerSend, max(minQueriesPerSend, min(2*l.answeredCount, l.pageSize/querySize)))
}

func (r *Repair) isSilent(device model.DeviceID) bool {
	l := r.links[device]
	return l != nil && r.env.Now() < l.silentUntil
}

func (r *Repair) getMinPageSize() int { return max(1, r.env.Tuning.RepairPageSize/minPageDivisor) }

// queueTransfer puts a transfer that has begun first, so that shards finish one after another.
func (r *Repair) queueTransfer(t *transfer, source *model.Peer) {
	l := r.links[source.Device]
	if l == nil {
		l = &link{pageSize: r.getMinPageSize(), answeredCount: maxQueriesPerSend / 16}
		r.links[source.Device] = l
	}
	l.peer = source
	if t.state == nil {
		l.queue = append(l.queue, t)
	} else {
		l.queue = slices.Insert(l.queue, 0, t)
	}
	r.scheduleLink(l)
}

func (r *Repair) scheduleLink(l *link) {
	switch {
	case l.request != nil || l.isWaiting:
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
	if r.env.IsCongested() {
		window = r.env.Tuning.RepairPageSize
	}
	if r.windowUsage >= window {
		return
	}
	for _, l := range r.waitingLinks {
		slices.SortStableFunc(l.queue, compareUrgency)
	}
	slices.SortStableFunc(r.waitingLinks, func(left, right *link) int { return compareUrgency(left.queue[0], right.queue[0]) })
	for len(r.waitingLinks) > 0 {
		index := r.selectLink()
		if index < 0 || r.windowUsage+r.waitingLinks[index].pageSize > window {
			return
		}
		l := r.waitingLinks[index]
		l.isWaiting, r.waitingLinks = false, slices.Delete(r.waitingLinks, index, index+1)
		request, skipped := r.makeRequest(l)
		if len(request.Queries) > 0 {
			r.pacer.nextRequestAt = r.env.Now() + r.getPageInterval()
		}
		if len(request.Queries)+len(request.ComparedShards) > 0 {
			r.windowUsage += l.pageSize
			l.request, l.windowUsage = request, l.pageSize
			r.transmitRequest(l)
		}
		r.scheduleLink(l)
		r.abortTransfers(skipped)
	}
}

// makeRequest moves transfers from the queue of l into a request. It also returns those for which the disk has no space.
func (r *Repair) makeRequest(l *link) (request *wire.SyncRequest, skipped []*transfer) {
	request = &wire.SyncRequest{}
	queue, keyCount, needsComparison := l.queue, 0, false
	l.queue = queue[:0]
	for _, t := range queue {
		switch {
		case !t.isCurrent():
		case t.needsComparison || len(request.Queries) == l.getMaxQueryCount() || keyCount >= r.env.Tuning.RepairKeyCount:
			l.queue, needsComparison = append(l.queue, t), needsComparison || t.needsComparison
		case !r.canRequestRecords(t.shard):
			skipped = append(skipped, t)
		default:
			query := r.makeQuery(t)
			l.inFlight, request.Queries, keyCount = append(l.inFlight, t), append(request.Queries, query), keyCount+len(query.KnownKeys)
		}
	}
	if needsComparison {
		l.compared = r.addComparison(request, l.peer.Device)
	}
	return request, skipped
}

func (r *Repair) transmitRequest(l *link) {
	if len(l.attempts) == maxSendAttempts {
		l.silentUntil = r.env.Now() + silentPeriod
		failed := slices.Concat(l.inFlight, l.queue)
		l.queue = nil
		r.finishRequest(l)
		r.abortTransfers(failed)
		return
	}
	if len(l.attempts) == 1 {
		r.hedgeTransfers(l)
	}
	r.detectStarvation(l)
	request := *l.request
	request.ID, request.PageSize, request.NeedsExpeditedReply = r.env.AllocateID(), uint32(l.pageSize), l.isStarved
	r.env.SendBulk(l.peer, &request, l.isStarved)
	l.attempts = append(l.attempts, attempt{request.ID, r.env.Now()})
	r.env.StartTimer(&l.timer, r.computeReplyTimeout(len(l.attempts), l.pageSize), func() { r.transmitRequest(l) })
}

func (r *Repair) computeReplyTimeout(attemptCount, size int) time.Duration {
	allowance := replyAllowance + time.Duration(size)*byteAllowance
	return r.env.StretchTimeout(max(r.env.RoundTrip.GetBackoff(attemptCount), r.replyLatency.GetBackoff(attemptCount))) + allowance*time.Duration(min(attemptCount, maxSendAttempts))
}

// hedgeTransfers moves the shards that have received nothing yet from l to their next source, once per catch-up.
// The source may be dead and not yet evicted, and waiting for all attempts would take four times as long.
func (r *Repair) hedgeTransfers(l *link) {
	for _, t := range slices.Clone(l.queue) {
		if c := t.shard.catchUp; t.needsComparison && t.isCurrent() && !c.isHedged && len(c.merged) == 0 {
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
	l.inFlight, l.request, l.compared, l.attempts, l.windowUsage = nil, nil, nil, nil, 0
	r.scheduleLink(l)
}

func (r *Repair) handleSyncReply(from *model.Peer, senderEpoch model.Epoch, reply *wire.SyncReply) {
	l := r.links[from.Device]
	if l == nil || len(reply.Pages) > len(l.inFlight) {
		return
	}
	answered := slices.IndexFunc(l.attempts, func(sent attempt) bool { return sent.id == reply.ID })
	if answered < 0 {
		return
	}
	l.timer.Stop()
	// A busy source must not be asked again, because it would send the page twice.
	latency := r.env.Now() - l.attempts[answered].sentAt
	r.replyLatency.AddSample(latency)
	source := coverage.Source{Device: from.Device, Epoch: senderEpoch, MemberSince: reply.MemberSince, FormerMemberSince: reply.FormerMemberSince, FormerMemberEpoch: reply.FormerMemberEpoch, RestoredBefore: reply.RestoredBefore, Former: reply.Former}
	r.applyComparison(l, from, source, reply)
	transfers := l.inFlight
	l.queue = append(slices.Clone(transfers[len(reply.Pages):]), l.queue...)
	isFull := len(reply.Pages) < len(transfers)
	for index, page := range reply.Pages {
		isFull = isFull || !page.IsLast && !page.PrefixDiffers
		if t := transfers[index]; t.isCurrent() {
			source.DroppedBefore = page.State.DroppedBefore
			if query := &l.request.Queries[index]; !query.Cursor.IsPastPrefix && (page.IsLast || page.Cursor.IsPastPrefix) {
				r.addHolder(t.shard, source, query.PrefixFingerprint, page.State.VerifiedEpoch)
			}
			r.admitPage(t, page, from, source)
		}
	}
	if len(transfers) > 0 {
		l.answeredCount = len(reply.Pages)
		r.resizePages(l, isFull, latency-r.replyLatency.GetMinimum())
	}
	r.finishRequest(l)
}

func (r *Repair) resizePages(l *link, isFull bool, pageDelay time.Duration) {
	if !l.isStarved && len(l.attempts) == 1 {
		l.backoff = starvationBackoff{}
	}
	switch {
	case l.isStarved:
		r.resizeStarvedPages(l, isFull, pageDelay)
	case !isFull || r.getPageInterval() > 0:
		l.pageSize = r.getMinPageSize()
	case pageDelay < fastPageDelay:
		l.pageSize = min(r.env.Tuning.RepairPageSize, l.pageSize*pageGrowthFactor)
	case pageDelay > slowPageDelay:
		l.pageSize = max(r.getMinPageSize(), l.pageSize/2)
	}
}
