package proxy

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// minCheckInterval is the least time between two checks that calls start. Within it they use the last result.
	minCheckInterval = time.Second
	// maxSearchBackoff bounds how long an outbox waits after a member has come into range.
	maxSearchBackoff = 10 * time.Second
	// referralInterval is how often a device renews its contacts, and looks for a proxy in its own site.
	referralInterval = 5 * time.Minute
	// longAgo precedes every value of Host.Now by more than these intervals.
	longAgo = -time.Hour
)

// Hooks connect a Selector to its device. They must not call it.
type Hooks struct {
	// MakePing returns the fields of the next ping, except RequestsReferrals.
	MakePing func() wire.ProxyPing
	// ListContacts returns the addresses for a search, the preferred ones first.
	ListContacts func() []string
	// OnPong receives each pong of the proxy, before any call goes to a new one.
	OnPong func(proxy *model.Peer, pong *wire.ProxyPong)
	// OnSearch reports whether the device still lacks a member that can serve.
	OnSearch func(isSearching bool)
}

// Selector chooses the proxy of an attached device, and keeps it alive. It is deterministic.
type Selector struct {
	*Requester
	hooks   Hooks
	current *connection     // nil without a proxy
	pong    *wire.ProxyPong // the latest of current
	probe   *probe          // nil between checks
	timer   timer           // of the probe, or else of the next check
	// waiters are called at the end of the running check.
	waiters []func()
	// discovered holds the addresses of AddContact until a search takes them.
	discovered []string
	// referralCount and referralEpoch describe the latest pong with referrals.
	referralCount int
	referralEpoch model.Epoch
	// backoff is the time until the next check. It doubles after each.
	backoff time.Duration
	// checkedAt and searchedAt are the ends of the latest check and search. A call that loses the proxy resets the latter.
	checkedAt, searchedAt, suspectedAt, referredAt time.Duration
	// hasAttached means that some proxy could serve, and isSuspecting that suspectProxy has started the running check.
	hasAttached, isSuspecting bool
	// wasServed means that the proxy had a majority at the end of the last check.
	wasServed bool
}

// NewSelector returns a selector without a proxy, which receives its frames through requester. Refresh starts it.
func NewSelector(requester *Requester, hooks Hooks) *Selector {
	requester.selector = &Selector{
		Requester: requester, hooks: hooks, backoff: minCheckInterval, checkedAt: longAgo, searchedAt: longAgo, suspectedAt: longAgo, referredAt: longAgo,
	}
	return requester.selector
}

// Stop ends the keepalives, until the next call.
func (s *Selector) Stop() {
	s.timer.stop()
	s.probe, s.waiters = nil, nil
}

// GetProxy returns the proxy and its latest pong, or nil twice.
func (s *Selector) GetProxy() (*model.Peer, *wire.ProxyPong) {
	if s.current == nil {
		return nil, nil
	}
	return s.current.peer, s.pong
}

// StartProxyCall sends call to the proxy, and to others if that fails.
func (s *Selector) StartProxyCall(call *Call) {
	call.requester, call.selector = s.Requester, s
	call.moveToNextProxy(ErrNoProxy)
}

// Refresh calls done once the result of GetProxy is recent. It does not wait while the device is known to be cut off.
func (s *Selector) Refresh(done func()) {
	if s.host.Now()-s.checkedAt < minCheckInterval || s.probe != nil && !s.isChecking() {
		done()
		return
	}
	if !s.isChecking() {
		s.sendKeepalive()
	}
	if rankPong(s.pong) < rankMajority && s.searchedAt != longAgo {
		done()
	} else {
		s.waiters = append(s.waiters, done)
	}
}

// AnnounceChange sends a ping at once, so that the proxy learns of a change in its fields. If that is lost, the keepalive repeats it.
func (s *Selector) AnnounceChange() {
	if s.current != nil {
		s.host.SendFrame(s.current.peer, s.encodePing(0, false))
	}
}

// AddContact passes an address that discovery has found to the running search, or to the next.
func (s *Selector) AddContact(address string) {
	if len(s.discovered) < maxDiscoveredContacts && !slices.Contains(s.discovered, address) {
		s.discovered = append(s.discovered, address)
	}
	if s.probe != nil && s.probe.isSearch {
		s.pingDiscovered()
	}
}

// isChecking is false during improveProxy, for which nothing waits.
func (s *Selector) isChecking() bool { return s.probe != nil && s.probe.targetRank < rankNear }

func (s *Selector) sendKeepalive() { s.startCheck(silenceTimeout) }

// startCheck pings the proxy, and searches unless that answers within timeout and can serve.
func (s *Selector) startCheck(timeout time.Duration) {
	if s.current == nil {
		s.startSearch(nil)
		return
	}
	isReferralDue := s.host.Now()-s.referredAt >= referralInterval || s.lacksReferrals()
	s.startProbe(&probe{targetRank: rankMember, requestsReferrals: isReferralDue, timeout: timeout, done: func(best answer) {
		// While disks are full everywhere, only a refused request is worth a search.
		if rank := rankPong(best.pong); rank < rankMajority || rank == rankMajority && s.host.Now()-s.searchedAt >= referralInterval {
			s.startSearch(nil)
			return
		}
		s.adoptProxy(best)
		if isReferralDue {
			s.referredAt = s.host.Now()
		}
		s.finishCheck()
		if isReferralDue {
			s.improveProxy(false)
		}
	}}, s.current.peer)
}

// lacksReferrals reports whether a mesh has changed that was too small for a full list of referrals.
func (s *Selector) lacksReferrals() bool {
	return s.pong != nil && s.referralCount < maxReferrals && s.pong.Epoch != s.referralEpoch
}

// startSearch pings the proxy and the contacts, and takes the first that can serve. avoided, unless nil, has refused a request.
func (s *Selector) startSearch(avoided *model.Peer) {
	search := &probe{targetRank: rankCanServe, requestsReferrals: true, timeout: silenceTimeout, isSearch: true, avoided: avoided}
	search.done = func(best answer) {
		s.adoptProxy(best)
		isFirst := !s.hasAttached
		s.searchedAt, s.referredAt, s.hasAttached = s.host.Now(), s.host.Now(), s.hasAttached || rankPong(best.pong) >= rankCanServe
		s.finishCheck()
		if search.avoided == nil { // The nearby member that a call has just left would answer first.
			s.improveProxy(isFirst)
		}
	}
	var contacts []*model.Peer
	if s.current != nil {
		contacts = append(contacts, s.current.peer)
	}
	s.hooks.OnSearch(true)
	s.startProbe(search, append(contacts, makeContacts(s.hooks.ListContacts())...)...)
}

// improveProxy looks for a member in the device's site, while calls go on. Behind a NAT, only discovery finds one.
// If spreads is set, it also leaves an equal proxy for a preferred one: many devices may be started with one member's address.
func (s *Selector) improveProxy(spreads bool) {
	pong := s.pong
	if s.probe != nil || rankPong(pong) < rankCanServe || pong.IsNear && (!spreads || pong.NearCount == 0) {
		return
	}
	count := int(pong.NearCount)
	if count == 0 && spreads {
		count = searchBatchSize
	}
	s.hooks.OnSearch(!pong.IsNear)
	s.startProbe(&probe{targetRank: rankNear, requestsReferrals: true, timeout: silenceTimeout, isSearch: true, done: func(best answer) {
		if rankPong(best.pong) > rankPong(s.pong) || spreads && rankPong(best.pong) == rankPong(pong) {
			s.adoptProxy(best)
		}
		s.scheduleCheck()
	}}, makeContacts(pong.Referrals[:min(count, len(pong.Referrals))])...)
}

// adoptProxy makes the sender of best the proxy. Without one there is none.
func (s *Selector) adoptProxy(best answer) {
	peer, pong := best.peer, best.pong
	if s.pong = pong; peer == nil {
		s.current = nil
		return
	}
	s.hooks.OnPong(peer, pong)
	if len(pong.Referrals) > 0 {
		s.referralCount, s.referralEpoch = len(pong.Referrals), pong.Epoch
	}
	if s.current == nil || *s.current.peer != *peer {
		s.current = &connection{peer: peer}
	}
	s.current.heardAt = s.host.Now()
	if best.roundTrip > 0 {
		s.current.roundTrip.AddSample(best.roundTrip)
	}
}

// scheduleCheck starts with short intervals, because a mesh that is still forming soon has other members to refer to.
func (s *Selector) scheduleCheck() {
	isServed, limit := rankPong(s.pong) >= rankMajority, maxSearchBackoff
	if isServed {
		limit = keepaliveInterval
	}
	if isServed != s.wasServed {
		s.backoff, s.wasServed = minCheckInterval, isServed
	}
	if isServed && s.referralCount == maxReferrals {
		s.backoff = keepaliveInterval
	}
	delay := s.backoff
	if isServed && s.lacksReferrals() && s.host.Now()-s.referredAt >= minCheckInterval {
		delay = 0 // The radio is still awake.
	}
	s.backoff = min(2*s.backoff, limit)
	s.hooks.OnSearch(!isServed)
	s.timer.start(s.host, delay, s.sendKeepalive)
}

func (s *Selector) finishCheck() {
	waiters := s.waiters
	s.probe, s.waiters, s.checkedAt, s.isSuspecting = nil, nil, s.host.Now(), false
	s.scheduleCheck()
	for _, done := range waiters {
		done()
	}
}

// suspectProxy checks a proxy that has not acknowledged a request, and calls done once another may have replaced it.
func (s *Selector) suspectProxy(suspect *connection, done func()) {
	now := s.host.Now()
	switch {
	case s.current != suspect && s.current != nil:
		done()
		return
	case s.isChecking() && s.probe.isSearch:
	case s.current == nil || now-s.suspectedAt < minCheckInterval && !s.isChecking():
		return
	case !s.isSuspecting:
		s.suspectedAt = now
		s.startCheck(suspect.getAcknowledgementTimeout())
		s.isSuspecting = true
	}
	s.waiters = append(s.waiters, done)
}

// endSuspicion keeps a proxy that answers a call, even if its pongs are late.
func (s *Selector) endSuspicion(heard *connection) {
	if s.isSuspecting && s.current == heard {
		s.finishCheck()
	}
}

func (s *Selector) dropProxy(silent *connection) {
	if s.current == silent {
		s.current, s.pong, s.searchedAt = nil, nil, longAgo
	}
}

// replaceProxy calls done after a search, unless there is a proxy other than failed, which may be nil.
func (s *Selector) replaceProxy(failed *connection, done func()) {
	isSearching := s.isChecking() && s.probe.isSearch
	if s.current != nil && s.current != failed || s.host.Now()-s.searchedAt < minCheckInterval && !isSearching {
		done()
		return
	}
	s.waiters, s.isSuspecting = append(s.waiters, done), false
	avoided, _ := s.GetProxy()
	if isSearching {
		s.probe.avoided = avoided
	} else {
		s.startSearch(avoided)
	}
}
