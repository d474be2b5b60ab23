package proxy

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// A search pings searchBatchSize further contacts in each searchInterval, and each silent one again after pingRepeatInterval.
	searchBatchSize       = 4
	searchInterval        = 200 * time.Millisecond
	pingRepeatInterval    = time.Second
	maxDiscoveredContacts = 16
	maxProbeContacts      = 128
)

// The ranks of a member as a proxy. A search ends at the first that can serve, and otherwise takes the best.
const (
	rankNone = iota
	rankMember
	rankMajority
	rankCanServe
	rankNear
)

func rankPong(pong *wire.ProxyPong) int {
	switch {
	case pong == nil || !pong.IsMember:
		return rankNone
	case !pong.HasMajority:
		return rankMember
	case !pong.HasDiskSpace:
		return rankMajority
	case !pong.IsNear:
		return rankCanServe
	}
	return rankNear
}

// probe pings contacts, and passes the best answer to done.
type probe struct {
	// The first answer of targetRank ends the probe. That of avoided, which may be nil, counts as rankMajority at most.
	targetRank int
	avoided    *model.Peer
	// timeout counts from the first ping of the last contact.
	timeout time.Duration
	// isSearch adds the contacts of discovery.
	requestsReferrals, isSearch bool
	done                        func(answer)

	id       uint64
	encoded  []byte
	contacts []contact
	deadline time.Duration
	best     answer
}

type contact struct {
	peer       *model.Peer
	sentAt     time.Duration
	sentCount  int
	isAnswered bool
}

// answer is a pong and its sender. Its zero value means that no member has answered.
type answer struct {
	peer *model.Peer
	pong *wire.ProxyPong
	rank int
	// roundTrip is 0 if the ping was repeated.
	roundTrip time.Duration
}

func makeContacts(addresses []string) []*model.Peer {
	peers := make([]*model.Peer, len(addresses))
	for index, address := range addresses {
		peers[index] = &model.Peer{Address: address}
	}
	return peers
}

func (p *probe) findContact(address string) int {
	return slices.IndexFunc(p.contacts, func(other contact) bool { return other.peer.Address == address })
}

func (s *Selector) encodePing(id uint64, requestsReferrals bool) []byte {
	ping := s.hooks.MakePing()
	ping.RequestsReferrals = requestsReferrals
	return frame{kindPing, id, wire.ProxyPingFormat.Append(nil, &ping)}.encode()
}

// startProbe replaces the running probe, if any.
func (s *Selector) startProbe(p *probe, peers ...*model.Peer) {
	s.probe, p.id, p.deadline = p, s.allocateID(), s.host.Now()+p.timeout
	p.encoded = s.encodePing(p.id, p.requestsReferrals)
	for _, peer := range peers {
		if p.findContact(peer.Address) < 0 {
			p.contacts = append(p.contacts, contact{peer: peer})
		}
	}
	if p.isSearch {
		s.pingDiscovered()
	}
	s.continueProbe()
}

func (s *Selector) pingContact(target *contact) {
	if target.sentCount == 0 {
		s.probe.deadline = s.host.Now() + s.probe.timeout
	}
	target.sentAt, target.sentCount = s.host.Now(), target.sentCount+1
	s.host.SendFrame(target.peer, s.probe.encoded)
}

// pingDiscovered pings the addresses of discovery at once, because they are the nearest.
func (s *Selector) pingDiscovered() {
	p := s.probe
	for _, peer := range makeContacts(s.discovered) {
		if p.findContact(peer.Address) < 0 && len(p.contacts) < maxProbeContacts {
			p.contacts = append(p.contacts, contact{peer: peer})
		}
		if index := p.findContact(peer.Address); index >= 0 && p.contacts[index].sentCount == 0 {
			s.pingContact(&p.contacts[index])
		}
	}
	s.discovered = nil
}

func (s *Selector) continueProbe() {
	p, now, newCount := s.probe, s.host.Now(), 0
	if now >= p.deadline {
		s.endProbe()
		return
	}
	for index := range p.contacts {
		switch target := &p.contacts[index]; {
		case target.sentCount == 0 && newCount < searchBatchSize:
			newCount++
			s.pingContact(target)
		case target.sentCount > 0 && !target.isAnswered && now-target.sentAt >= pingRepeatInterval:
			s.pingContact(target)
		}
	}
	delay := pingRepeatInterval
	if p.isSearch {
		delay = searchInterval
	}
	s.timer.start(s.host, min(delay, p.deadline-now), s.continueProbe)
}

func (s *Selector) endProbe() {
	p := s.probe
	s.probe = nil
	p.done(p.best)
}

func (s *Selector) handlePong(from *model.Peer, received frame) {
	p := s.probe
	pong, err := wire.ProxyPongFormat.Decode(received.body)
	if p == nil || received.id != p.id || err != nil {
		return
	}
	given, isAvoided := answer{peer: from, pong: pong, rank: rankPong(pong)}, p.avoided != nil && from.Device == p.avoided.Device
	if index := p.findContact(from.Address); index >= 0 {
		if p.contacts[index].isAnswered = true; p.contacts[index].sentCount == 1 {
			given.roundTrip = s.host.Now() - p.contacts[index].sentAt
		}
	}
	if isAvoided {
		given.rank = min(given.rank, rankMajority)
	}
	// Among equals the proxy stays, so that a call does not repeat a refusal at each of them.
	if given.rank > p.best.rank || given.rank == p.best.rank && given.rank != rankNone && isAvoided {
		p.best = given
	}
	// Only discovery may find a nearby member, so a search for one outlasts the last answer.
	if p.best.rank >= p.targetRank || p.targetRank < rankNear && !slices.ContainsFunc(p.contacts, func(other contact) bool { return !other.isAnswered }) {
		s.endProbe()
	}
}
