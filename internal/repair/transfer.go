package repair

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/ledger"
	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/mutation"
	"cepheid.example/ceres/internal/wire"
)

const (
	// maxActiveRequests, times the page size, bounds the repair bytes in flight to this device.
	maxActiveRequests = 8
	maxQueriesPerSend = 256
	// pageAllowance is added to the retransmission timeout for the time that a full page takes on a slow link.
	pageAllowance   = 300 * time.Millisecond
	maxSendAttempts = 3
	// silentPeriod is how long a source that did not answer is skipped.
	silentPeriod = 2 * time.Second
	// firstLookback is how many sequences before its newest a receiver first assumes to be equal on both sides.
	firstLookback = 8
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
}

func (t *transfer) isCurrent() bool { return t.shard.catchUp != nil && t.shard.catchUp.transfer == t }

// link batches all transfers from one source.
type link struct {
	peer        *model.Peer
	queue       []*transfer
	inFlight    []*transfer
	request     *wire.SyncRequest // nil unless a reply is awaited
	sendCount   int
	isWaiting   bool
	silentUntil time.Duration
	timer       machine.Timer
}

func (r *Repair) isSilent(device model.DeviceID) bool {
	l := r.links[device]
	return l != nil && r.env.Now() < l.silentUntil
}

func (r *Repair) startTransfer(s *shard, source *model.Peer) {
	t := &transfer{shard: s, lookback: firstLookback}
	if gaps := s.state.Gaps; len(gaps) > 0 && !r.IsVoter(s.id) {
		for _, member := range r.env.View.GetGroup(s.id).Members {
			if !slices.Contains(gaps[len(gaps)-1].Devices, member.Device) {
				t.urgency++
			}
		}
	}
	r.rewindTransfer(t)
	s.catchUp.transfer = t
	l := r.links[source.Device]
	if l == nil {
		l = &link{}
		r.links[source.Device] = l
	}
	l.peer, l.queue = source, append(l.queue, t)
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
	if len(r.waitingLinks) > 0 {
		// The delay lets the transfers of one step share requests.
		r.env.HastenTimer(&r.sendTimer, time.Millisecond, r.sendRequests)
	}
}

func compareUrgency(left, right *transfer) int { return cmp.Compare(right.urgency, left.urgency) }

func (r *Repair) sendRequests() {
	if r.activeRequests == maxActiveRequests {
		return
	}
	for _, l := range r.waitingLinks {
		slices.SortStableFunc(l.queue, compareUrgency)
	}
	slices.SortStableFunc(r.waitingLinks, func(left, right *link) int { return compareUrgency(left.queue[0], right.queue[0]) })
	for len(r.waitingLinks) > 0 && r.activeRequests < maxActiveRequests {
		l := r.waitingLinks[0]
		l.isWaiting, r.waitingLinks = false, r.waitingLinks[1:]
		request, keyCount := &wire.SyncRequest{ID: r.env.AllocateID()}, 0
		for len(l.queue) > 0 && len(request.Queries) < maxQueriesPerSend && keyCount < r.env.Tuning.RepairKeyCount {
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
		r.activeRequests++
		l.request, l.sendCount = request, 0
		r.transmitRequest(l)
	}
}

func (r *Repair) makeQuery(t *transfer) wire.ShardQuery {
	query := wire.ShardQuery{Shard: t.shard.id, Cursor: t.cursor}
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
			if t.isCurrent() {
				r.advanceCatchUp(t.shard)
			}
		}
		return
	}
	r.env.Send(l.peer, l.request)
	l.sendCount++
	r.env.StartTimer(&l.timer, r.env.RoundTrip.GetTimeout()+pageAllowance*time.Duration(l.sendCount-1)+pageAllowance/3, func() { r.transmitRequest(l) })
}

func (r *Repair) finishRequest(l *link) {
	r.activeRequests--
	l.inFlight, l.request = nil, nil
	r.scheduleLink(l)
}

func (r *Repair) handleSyncReply(from *model.Peer, senderEpoch model.Epoch, reply *wire.SyncReply) {
	l := r.links[from.Device]
	if l == nil || l.request == nil || l.request.ID != reply.ID || len(reply.Pages) > len(l.inFlight) {
		return
	}
	l.timer.Stop()
	l.request = nil
	var refs []model.BlobRef
	for _, page := range reply.Pages {
		for _, record := range page.Records {
			refs = append(refs, record.ListBlobs()...)
		}
	}
	mergePages := func(error) {
		transfers := l.inFlight
		l.queue = append(slices.Clone(transfers[len(reply.Pages):]), l.queue...)
		for index := range reply.Pages {
			t, page := transfers[index], &reply.Pages[index]
			if !t.isCurrent() {
				continue
			}
			source := mergedSource{from.Device, senderEpoch, reply.MemberSince, page.State.DroppedBefore}
			if r.mergePage(t, page, source, from.Incarnation) {
				l.queue = append(l.queue, t)
			} else {
				r.advanceCatchUp(t.shard)
			}
		}
		r.finishRequest(l)
	}
	if missing := r.records.ListMissingBlobs(refs); len(missing) > 0 {
		slices.SortFunc(missing, func(left, right model.BlobRef) int { return slices.Compare(left.Digest[:], right.Digest[:]) })
		r.env.Host.FetchBlobs(slices.Compact(missing), []model.Peer{*from}, mergePages)
	} else {
		mergePages(nil)
	}
}

// mergePage stores the page's records and reports whether the transfer goes on.
func (r *Repair) mergePage(t *transfer, page *wire.ShardPage, source mergedSource, incarnation model.Incarnation) bool {
	if t.state == nil || mutation.IsRemoved(mutation.CoverageIsReadFirst) {
		t.state, t.source = &page.State, source
		t.incarnation = cmp.Or(t.incarnation, incarnation)
	}
	isVoid := t.incarnation != incarnation || t.source.droppedBefore != source.droppedBefore
	if page.Shard != t.shard.id || isVoid && !mutation.IsRemoved(mutation.TransferChecksSession) {
		return false
	}
	for _, record := range page.Records {
		if len(r.records.ListMissingBlobs(record.ListBlobs())) > 0 {
			return false
		}
		r.records.MergeRecord(model.HashJobID(record.ID), record)
	}
	t.cursor = page.Cursor
	if page.PrefixDiffers {
		t.lookback *= 4
		r.rewindTransfer(t)
	}
	if page.IsLast {
		r.completeTransfer(t.shard, t.source, t.state)
	}
	return !page.IsLast
}
