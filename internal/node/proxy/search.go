package proxy

import (
	"context"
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
	// minCheckInterval is the least time between two checks that requests start. Within it they use the last result.
	minCheckInterval = time.Second
	// maxSearchBackoff bounds how long an outbox waits after a member has come into range.
	maxSearchBackoff = 10 * time.Second
	// referralInterval is how often a device renews its contacts, and looks for a proxy in its own site.
	referralInterval = 5 * time.Minute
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

// Run finds a proxy and sends the keepalives, until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var referredAt time.Time
	for backoff := minCheckInterval; ctx.Err() == nil; {
		delay := keepaliveInterval
		if c.checkProxy(ctx, &referredAt) >= rankMajority {
			backoff = minCheckInterval
		} else {
			delay, backoff = backoff, min(2*backoff, maxSearchBackoff)
		}
		select {
		case <-ctx.Done():
		case <-c.wakeups:
		case <-time.After(delay):
		}
	}
}

// checkProxy pings the proxy, searches if that cannot serve, and returns the rank of the result.
func (c *Client) checkProxy(ctx context.Context, referredAt *time.Time) (rank int) {
	c.mutex.Lock()
	previous, isUnfit, isFirst := c.current, c.current != nil && c.current == c.unfit, !c.hasAttached
	hasSearchedLately := time.Since(c.searchedAt) < referralInterval
	c.unfit = nil
	c.mutex.Unlock()
	defer c.finishCheck(false)

	if previous != nil && !isUnfit {
		keepalive := probe{contacts: []*model.Peer{previous.peer}, requestsReferrals: time.Since(*referredAt) >= referralInterval, targetRank: rankMember}
		peer, pong := c.pingContacts(ctx, keepalive)
		c.adoptProxy(peer, pong)
		rank = rankPong(pong)
		if rank >= rankCanServe && keepalive.requestsReferrals {
			*referredAt = time.Now()
			c.improveProxy(ctx, pong, false)
		}
		// While disks are full everywhere, only a refused request is worth a search.
		if rank >= rankCanServe || rank == rankMajority && hasSearchedLately {
			return rank
		}
	}
	search := probe{requestsReferrals: true, targetRank: rankCanServe, discovered: c.discovered}
	if isUnfit {
		search.avoided, search.contacts = previous.peer, []*model.Peer{previous.peer}
	}
	search.addContacts(c.config.ListContacts())
	c.config.OnSearch(true)
	peer, pong := c.pingContacts(ctx, search)
	c.adoptProxy(peer, pong)
	rank, *referredAt = rankPong(pong), time.Now()
	c.config.OnSearch(rank < rankMajority)
	c.mutex.Lock()
	c.searchedAt, c.hasAttached = time.Now(), c.hasAttached || rank >= rankCanServe
	c.mutex.Unlock()
	// The nearby member that a call has just left would answer first.
	if rank >= rankCanServe && !isUnfit {
		c.improveProxy(ctx, pong, isFirst)
	}
	return rank
}

// improveProxy looks for a member in the device's site, while calls go on. Behind a NAT, only discovery finds one.
// If spreads is set, it also leaves an equal proxy for a preferred one: many devices may be started with one member's address.
func (c *Client) improveProxy(ctx context.Context, pong *wire.ProxyPong, spreads bool) {
	if pong.IsNear && (!spreads || pong.NearCount == 0) {
		return
	}
	count := int(pong.NearCount)
	if count == 0 && spreads {
		count = searchBatchSize
	}
	search := probe{requestsReferrals: true, targetRank: rankNear, discovered: c.discovered, awaitsDiscovery: true, interrupts: c.wakeups}
	search.addContacts(pong.Referrals[:min(count, len(pong.Referrals))])
	c.finishCheck(true)
	c.config.OnSearch(!pong.IsNear)
	defer c.config.OnSearch(false)
	if peer, other := c.pingContacts(ctx, search); rankPong(other) > rankPong(pong) || spreads && rankPong(other) == rankPong(pong) {
		c.adoptProxy(peer, other)
	}
}

// probe is the argument of pingContacts.
type probe struct {
	contacts          []*model.Peer
	requestsReferrals bool
	// The first answer of targetRank ends the probe. That of avoided, which may be nil, counts as rankMajority at most.
	targetRank int
	avoided    *model.Peer
	// discovered adds contacts. With awaitsDiscovery, the probe goes on after all others have answered.
	discovered      <-chan string
	awaitsDiscovery bool
	interrupts      <-chan struct{}
}

func (p *probe) addContacts(addresses []string) {
	for _, address := range addresses {
		if !slices.ContainsFunc(p.contacts, func(contact *model.Peer) bool { return contact.Address == address }) {
			p.contacts = append(p.contacts, &model.Peer{Address: address})
		}
	}
}

// pingContacts returns the best member that answers, or nil twice. It waits silenceTimeout for the last contact.
func (c *Client) pingContacts(ctx context.Context, p probe) (best *model.Peer, bestPong *wire.ProxyPong) {
	maxContactCount, ping := len(p.contacts)+maxDiscoveredContacts, c.config.MakePing()
	id, inbox, closeInbox := c.openInbox(maxContactCount)
	defer closeInbox()
	ping.RequestsReferrals = p.requestsReferrals
	encoded := frame{kindPing, id, wire.ProxyPingFormat.Append(nil, &ping)}.encode()
	sentTimes, answered := map[*model.Peer]time.Time{}, map[string]bool{}
	deadline, bestRank := time.Now().Add(silenceTimeout), rankNone
	sendPings := func(newCount int) {
		for _, contact := range p.contacts {
			sentAt, isSent := sentTimes[contact]
			if !isSent && newCount > 0 {
				newCount, deadline = newCount-1, time.Now().Add(silenceTimeout)
			} else if !isSent || answered[contact.Address] || time.Since(sentAt) < pingRepeatInterval {
				continue
			}
			sentTimes[contact] = time.Now()
			c.link(contact, encoded)
		}
	}
	sendPings(searchBatchSize)
	ticker := time.NewTicker(searchInterval)
	defer ticker.Stop()
	for bestRank < p.targetRank && (len(answered) < max(len(p.contacts), 1) || p.awaitsDiscovery) && time.Now().Before(deadline) {
		select {
		case <-ctx.Done():
			return nil, nil
		case <-p.interrupts:
			return best, bestPong
		case <-ticker.C:
			sendPings(searchBatchSize)
		case address := <-p.discovered:
			if count := len(p.contacts); count < maxContactCount {
				p.addContacts([]string{address})
				p.contacts = slices.Concat(p.contacts[count:], p.contacts[:count])
				sendPings(len(p.contacts) - count)
			}
		case received := <-inbox:
			pong, err := wire.ProxyPongFormat.Decode(received.body)
			if err != nil || received.kind != kindPong {
				continue
			}
			answered[received.from.Address] = true
			rank, isAvoided := rankPong(pong), p.avoided != nil && received.from.Device == p.avoided.Device
			if isAvoided {
				rank = min(rank, rankMajority)
			}
			// Among equals the proxy stays, so that a call does not repeat a refusal at each of them.
			if rank > bestRank || rank == bestRank && rank != rankNone && isAvoided {
				best, bestPong, bestRank = received.from, pong, rank
			}
		}
	}
	return best, bestPong
}

// adoptProxy makes peer the proxy. With nil there is none.
func (c *Client) adoptProxy(peer *model.Peer, pong *wire.ProxyPong) {
	if peer != nil {
		c.config.OnPong(peer, pong)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.pong = pong; {
	case peer == nil:
		c.current = nil
	case c.current == nil || *c.current.peer != *peer:
		c.current = &connection{peer: peer}
	}
}

func (c *Client) dropProxy(silent *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == silent {
		c.current, c.pong, c.searchedAt = nil, nil, time.Time{}
	}
}

func (c *Client) finishCheck(isImproving bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.checkDone)
	c.checkDone, c.isImproving = make(chan struct{}), isImproving
	c.checkedAt = time.Now()
	select {
	case <-c.wakeups: // Its sender has waited for this check.
	default:
	}
}

// waitForCheck starts a check unless one is running. It releases the mutex meanwhile.
func (c *Client) waitForCheck(ctx context.Context) {
	done := c.checkDone
	c.wake()
	c.mutex.Unlock()
	defer c.mutex.Lock()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func (c *Client) wake() {
	select {
	case c.wakeups <- struct{}{}:
	default:
	}
}

// acquireProxy returns the proxy or nil, after a search if there is none or it is still failed, which may be nil.
func (c *Client) acquireProxy(ctx context.Context, failed *connection) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The first waits may be for a check that has started before the failure, and for its improveProxy.
	for waitCount := 0; waitCount < 3 && ctx.Err() == nil && (c.current == nil || c.current == failed); waitCount++ {
		if time.Since(c.searchedAt) < minCheckInterval {
			break
		}
		c.unfit = c.current
		c.waitForCheck(ctx)
	}
	return c.current
}

// RefreshProxy returns once the result of GetProxy is recent. It does not wait while the device is known to be cut off.
func (c *Client) RefreshProxy(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case time.Since(c.checkedAt) < minCheckInterval || c.isImproving:
	case rankPong(c.pong) < rankMajority && !c.searchedAt.IsZero():
		c.wake()
	default:
		c.waitForCheck(ctx)
	}
}

// AddContact passes an address that discovery has found to the running search, or to the next.
func (c *Client) AddContact(address string) {
	select {
	case c.discovered <- address:
	default:
	}
}

// AnnounceChange sends a ping at once, so that the proxy learns of a change in its fields. If that is lost, the keepalive repeats it.
func (c *Client) AnnounceChange() {
	if peer, _ := c.GetProxy(); peer != nil {
		c.link(peer, frame{kind: kindPing, body: wire.ProxyPingFormat.Append(nil, new(c.config.MakePing()))}.encode())
	}
}
