package listing

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// The requests in flight share maxInFlightSize reply bytes, which a field link carries within replyAllowance.
	maxActiveRequests = 128
	maxInFlightSize   = 512 << 10
	replyAllowance    = 250 * time.Millisecond
	maxQueriesPerSend = 2048
	// A device's replies start at minReplySize bytes, may grow to replySizeGrowth times a timely one, and start again after
	// a timeout. A page advances at the pace of a majority, and would otherwise overflow a slower member's uplink.
	minReplySize    = maxInFlightSize / maxActiveRequests
	replySizeGrowth = 4
	// minRateLimit is the wire.CongestionSignal.RateLimit below which pages pause. Each member's reply is about as large as a job.
	minRateLimit = 250
	// sendDelay lets shards share requests, and returns to the event loop between two requests to this device.
	sendDelay = 200 * time.Microsecond
)

// links batches a page's queries by device.
type links struct {
	byDevice    map[model.DeviceID]*link
	waiting     []*link // with queued shards and no request in flight
	activeCount int
	pausedTime  time.Duration
	sendTimer   machine.Timer
}

// link has at most one request in flight to one device.
type link struct {
	peer         *model.Peer
	queue        []queuedShard
	requestID    uint64
	maxReplySize int
	receivedSize int // since the latest request
	timeoutCount int
	isWaiting    bool
	timer        machine.Timer // runs while a request is in flight
}

type queuedShard struct {
	*shard
	position int
}

// queueShard asks every group member about the shard's current segment, until it replies or is no longer needed.
func (p *page) queueShard(s *shard) {
	for position, member := range s.group.Members {
		if s.queued.Contains(position) {
			continue
		}
		l := p.byDevice[member.Device]
		if l == nil {
			l = &link{maxReplySize: minReplySize}
			p.byDevice[member.Device] = l
		}
		l.peer, l.queue = &member.Peer, append(l.queue, queuedShard{s, position})
		p.scheduleLink(l)
	}
	s.queued = s.group.GetFullMask()
}

func (p *page) scheduleLink(l *link) {
	if !l.isWaiting && !l.timer.IsRunning() {
		l.isWaiting, p.waiting = true, append(p.waiting, l)
	}
	if !p.sendTimer.IsRunning() {
		p.env.StartTimer(&p.sendTimer, sendDelay, p.sendRequests)
	}
}

// pauseRequests leaves a congested network to jobs and views. A page is refused once its pauses add up to a request timeout.
func (p *page) pauseRequests() {
	if p.pausedTime >= p.env.Tuning.RequestTimeout {
		p.finish(model.ListPage{Cause: model.CauseOverloaded})
		return
	}
	p.recordProgress()
	p.pausedTime += p.env.Tuning.HeartbeatInterval
	p.env.StartTimer(&p.sendTimer, p.env.Tuning.HeartbeatInterval, p.sendRequests)
}

func (p *page) sendRequests() {
	// A probe lists no record, and ceres leave and ceres recover depend on it.
	if p.env.IsCongested() && p.env.Congestion.RateLimit < minRateLimit && !p.filter.IsProbe && !p.bypassesLoadLimits {
		p.pauseRequests()
		return
	}
	replySize := maxInFlightSize / min(maxActiveRequests, max(1, p.activeCount+len(p.waiting)))
	for len(p.waiting) > 0 && p.activeCount < maxActiveRequests {
		l := p.waiting[0]
		l.isWaiting, p.waiting = false, p.waiting[1:]
		l.queue = slices.DeleteFunc(l.queue, func(queued queuedShard) bool {
			if queued.needsReplyFrom(queued.position) {
				return false
			}
			queued.queued &^= 1 << queued.position
			return true
		})
		if len(l.queue) > 0 {
			p.sendRequest(l, min(replySize, l.maxReplySize))
		}
	}
}

func (p *page) sendRequest(l *link, replySize int) {
	l.requestID, l.receivedSize = p.env.AllocateID(), 0
	request := &wire.ListRequest{PageID: p.id, ID: l.requestID, Filter: p.filter, MaxSize: uint32(replySize)}
	for _, queued := range l.queue[:min(len(l.queue), maxQueriesPerSend, replySize/segmentOverhead)] {
		request.Queries = append(request.Queries, wire.ListQuery{Shard: queued.id, From: queued.next, IsBrief: queued.source != allMembers && queued.source != queued.position})
	}
	p.env.Send(l.peer, request)
	p.activeCount++
	p.env.StartTimer(&l.timer, p.env.RoundTrip.GetBackoff(l.timeoutCount)+replyAllowance, func() {
		l.timeoutCount, l.maxReplySize = l.timeoutCount+1, minReplySize
		for _, queued := range l.queue {
			if queued.source == queued.position && queued.needsReplyFrom(queued.position) {
				queued.askAllForEntries()
			}
		}
		p.releaseLink(l)
	})
}

func (p *page) releaseLink(l *link) {
	l.timer.Stop()
	p.activeCount--
	p.scheduleLink(l)
}

// handleReply also uses a reply that arrives after its timeout, because each segment names its range.
func (p *page) handleReply(from *model.Peer, senderEpoch model.Epoch, reply *wire.ListReply) {
	if l := p.byDevice[from.Device]; l != nil && l.timer.IsRunning() {
		l.receivedSize += estimateReplySize(reply)
		if l.requestID == reply.ID {
			l.timeoutCount, l.maxReplySize = 0, min(max(l.maxReplySize, replySizeGrowth*l.receivedSize), replySizeGrowth*l.maxReplySize, maxInFlightSize)
			p.releaseLink(l)
		}
	}
	for index := range reply.Segments {
		segment := &reply.Segments[index]
		offset := int(segment.Shard) - int(p.from.GetShard())
		if offset < 0 || offset >= len(p.shards) {
			continue
		}
		s := p.shards[offset]
		if position := s.group.FindProcess(from); position >= 0 && senderEpoch >= s.group.IntervalStart {
			s.addReply(position, segment)
		}
	}
	p.advance()
}

func (p *page) stopLinks() {
	p.sendTimer.Stop()
	for _, l := range p.byDevice {
		l.timer.Stop()
	}
}
