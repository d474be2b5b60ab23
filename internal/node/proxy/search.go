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
)

func rankPong(pong *wire.ProxyPong) int {
	switch {
	case pong == nil || !pong.IsMember:
		return rankNone
	case !pong.HasMajority:
		return rankMember
	case !pong.HasDiskSpace:
		return rankMajority
	}
	return rankCanServe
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
	current, isUnfit, hasSearched := c.current, c.current != nil && c.current == c.unfit, !c.searchedAt.IsZero()
	isRecent := time.Since(c.searchedAt) < referralInterval
	c.unfit = nil
	c.mutex.Unlock()
	defer c.finishCheck()

	ping := c.config.MakePing()
	var avoided *model.Peer
	switch {
	case isUnfit:
		avoided = current.peer
	case current != nil:
		ping.RequestsReferrals = time.Since(*referredAt) >= referralInterval
		peer, pong := c.pingContacts(ctx, []*model.Peer{current.peer}, &ping, nil, nil)
		c.adoptProxy(peer, pong)
		if rank = rankPong(pong); rank != rankNone && ping.RequestsReferrals {
			*referredAt = time.Now()
		}
		// While disks are full everywhere, only a refused request is worth a search.
		if rank == rankCanServe && (pong.IsNear || pong.NearCount == 0) || rank == rankMajority && isRecent {
			return rank
		}
	}
	knownContacts := c.config.ListContacts()
	rank, *referredAt = c.searchProxy(ctx, avoided), time.Now()
	// Many devices may be started with the address of one member. Its referrals spread them over their sites.
	if rank == rankCanServe && !hasSearched && !slices.Equal(knownContacts, c.config.ListContacts()) {
		c.finishCheck()
		rank = c.searchProxy(ctx, nil)
	}
	return rank
}

// searchProxy prefers any other member that can serve to avoided, which may be nil.
func (c *Client) searchProxy(ctx context.Context, avoided *model.Peer) (rank int) {
	ping := c.config.MakePing()
	ping.RequestsReferrals = true
	var contacts []*model.Peer
	if current, _ := c.GetProxy(); current != nil && avoided != nil {
		contacts = append(contacts, current)
	}
	for _, address := range c.config.ListContacts() {
		if !slices.ContainsFunc(contacts, func(contact *model.Peer) bool { return contact.Address == address }) {
			contacts = append(contacts, &model.Peer{Address: address})
		}
	}
	c.config.OnSearch(true)
	peer, pong := c.pingContacts(ctx, contacts, &ping, avoided, c.discovered)
	c.adoptProxy(peer, pong)
	c.config.OnSearch(rankPong(pong) < rankMajority)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.searchedAt = time.Now()
	return rankPong(pong)
}

// pingContacts returns the best member that answers, or nil twice. It waits silenceTimeout for the last contact.
func (c *Client) pingContacts(ctx context.Context, contacts []*model.Peer, ping *wire.ProxyPing, avoided *model.Peer,
	discovered <-chan string,
) (best *model.Peer, bestPong *wire.ProxyPong) {
	id, inbox, closeInbox := c.openInbox(len(contacts) + maxDiscoveredContacts)
	defer closeInbox()
	encoded := frame{kindPing, id, wire.ProxyPingFormat.Append(nil, ping)}.encode()
	sentTimes, answered := map[*model.Peer]time.Time{}, map[string]bool{}
	deadline, bestRank, maxContactCount := time.Now().Add(silenceTimeout), rankNone, len(contacts)+maxDiscoveredContacts
	sendPings := func() {
		newCount := 0
		for _, contact := range contacts {
			sentAt, isSent := sentTimes[contact]
			if !isSent && newCount < searchBatchSize {
				newCount, deadline = newCount+1, time.Now().Add(silenceTimeout)
			} else if !isSent || answered[contact.Address] || time.Since(sentAt) < pingRepeatInterval {
				continue
			}
			sentTimes[contact] = time.Now()
			c.config.Link(contact, encoded)
		}
	}
	sendPings()
	ticker := time.NewTicker(searchInterval)
	defer ticker.Stop()
	for bestRank < rankCanServe && (len(answered) < len(contacts) || len(contacts) == 0) && time.Now().Before(deadline) {
		select {
		case <-ctx.Done():
			return nil, nil
		case <-ticker.C:
			sendPings()
		case address := <-discovered:
			if len(contacts) < maxContactCount && !slices.ContainsFunc(contacts, func(contact *model.Peer) bool { return contact.Address == address }) {
				contacts = slices.Insert(contacts, 0, &model.Peer{Address: address})
			}
		case received := <-inbox:
			pong, err := wire.ProxyPongFormat.Decode(received.body)
			if err != nil || received.kind != kindPong {
				continue
			}
			answered[received.from.Address] = true
			rank, isAvoided := rankPong(pong), avoided != nil && received.from.Device == avoided.Device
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
		c.current, c.pong, c.checkedAt = nil, nil, time.Time{}
	}
}

func (c *Client) finishCheck() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.checkDone)
	c.checkDone, c.checkedAt = make(chan struct{}), time.Now()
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
	// The first wait may be for a check that has started before the failure.
	for waitCount := 0; waitCount < 2 && ctx.Err() == nil && (c.current == nil || c.current == failed); waitCount++ {
		if time.Since(c.searchedAt) < minCheckInterval && !c.checkedAt.IsZero() {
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
	case time.Since(c.checkedAt) < minCheckInterval:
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
