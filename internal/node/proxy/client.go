package proxy

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxProxiesPerCall bounds the moves of one call.
const maxProxiesPerCall = 5

// Errors of Call. After none of them is it known whether a member has carried the request out.
var (
	ErrNoProxy = errors.New("no member answers this attached device")
	ErrBusy    = errors.New("the member that this device is attached to has too many requests")
	// ErrUnfit is for the result of a ResponseHandler: the proxy has refused for a reason that another member may lack.
	ErrUnfit = errors.New("the member that this device is attached to cannot serve the request")

	errSilent = errors.New("the proxy is silent")
)

// Config holds the parameters of NewClient. Its functions run on the goroutine of Run.
type Config struct {
	Link Link
	// MakePing returns the fields of the next ping, except RequestsReferrals.
	MakePing func() wire.ProxyPing
	// ListContacts returns the addresses for a search, the preferred ones first.
	ListContacts func() []string
	// OnPong receives each pong of the proxy, before any call goes to a new one.
	OnPong func(proxy *model.Peer, pong *wire.ProxyPong)
	// OnSearch reports whether the device still lacks a member that can serve.
	OnSearch func(isSearching bool)
}

// connection is the time for which the client uses one proxy.
type connection struct {
	peer *model.Peer
	// heardAt is when the latest frame of the proxy arrived, since the start of the client.
	heardAt atomic.Int64
}

type receivedFrame struct {
	frame
	from *model.Peer
}

// Client is the attached device's side. It is safe for concurrent use.
type Client struct {
	config    Config
	startTime time.Time
	lastID    atomic.Uint64
	wakeups   chan struct{}
	// discovered holds the addresses of AddContact.
	discovered chan string

	mutex   sync.Mutex
	inboxes map[uint64]chan receivedFrame // by the ID of a call or ping
	current *connection                   // nil without a proxy
	pong    *wire.ProxyPong               // the latest of current
	// unfit is a proxy that a call asks to replace.
	unfit *connection
	// checkDone is closed when the running or else the next check has ended, and checkedAt is the end of the latest.
	checkDone chan struct{}
	checkedAt time.Time
	// searchedAt is the end of the latest search, or zero if a call has lost the proxy since.
	searchedAt time.Time
	// hasAttached means that some proxy could serve, and isImproving that improveProxy is running.
	hasAttached, isImproving bool
}

// NewClient returns a client. The caller starts Run, and passes each frame to HandleFrame.
func NewClient(config Config) *Client {
	c := &Client{
		config: config, startTime: time.Now(), wakeups: make(chan struct{}, 1), discovered: make(chan string, maxDiscoveredContacts),
		inboxes: map[uint64]chan receivedFrame{}, checkDone: make(chan struct{}),
	}
	c.lastID.Store(rand.Uint64()) // A copy of the data directory may receive this process's frames.
	return c
}

// HandleFrame retains from, copies data, and never blocks.
func (c *Client) HandleFrame(from *model.Peer, data []byte) {
	received, isValid := decodeFrame(data)
	if !isValid || received.kind < kindPong {
		return
	}
	received.body = bytes.Clone(received.body)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case c.inboxes[received.id] <- receivedFrame{received, from}:
	default: // as if it were lost
	}
}

func (c *Client) openInbox(capacity int) (id uint64, inbox <-chan receivedFrame, closeInbox func()) {
	id, frames := c.lastID.Add(1), make(chan receivedFrame, capacity)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inboxes[id] = frames
	return id, frames, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.inboxes, id)
	}
}

// GetProxy returns the proxy and its latest pong, or nil twice.
func (c *Client) GetProxy() (*model.Peer, *wire.ProxyPong) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		return nil, nil
	}
	return c.current.peer, c.pong
}

// ResponseHandler processes a response. Until it returns, the proxy keeps the call, and ctx ends if the proxy falls silent.
type ResponseHandler func(ctx context.Context, proxy *model.Peer, response []byte) error

// Call sends the result of makeRequest, anew for each proxy that it tries, and returns the last result of handle.
func (c *Client) Call(ctx context.Context, makeRequest func() []byte, handle ResponseHandler) error {
	var previous *connection
	err := ErrNoProxy
	for range maxProxiesPerCall {
		next := c.acquireProxy(ctx, previous)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if next == nil || next == previous {
			break
		}
		previous, err = next, c.callProxy(ctx, next, makeRequest(), handle)
		switch {
		case errors.Is(err, errSilent):
			c.dropProxy(next)
			err = ErrNoProxy
		case !errors.Is(err, ErrUnfit) && !errors.Is(err, ErrBusy):
			return err
		}
	}
	return err
}

func (c *Client) callProxy(ctx context.Context, proxy *connection, request []byte, handle ResponseHandler) error {
	id, inbox, closeInbox := c.openInbox(4)
	defer closeInbox()
	encoded, sentAt, startedAt := frame{kindRequest, id, request}.encode(), time.Now(), time.Since(c.startTime)
	c.config.Link(proxy.peer, encoded)
	defer c.config.Link(proxy.peer, frame{kind: kindRelease, id: id}.encode())

	handlerContext, cancel := context.WithCancel(ctx)
	var handler sync.WaitGroup
	defer handler.Wait()
	defer cancel()
	results, pollKind := make(chan error, 1), kindPoll
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-results:
			return err
		case <-ticker.C:
			if time.Since(c.startTime)-max(startedAt, time.Duration(proxy.heardAt.Load())) >= silenceTimeout {
				return errSilent
			}
			c.config.Link(proxy.peer, frame{kind: pollKind, id: id}.encode())
		case received := <-inbox:
			if received.from.Device != proxy.peer.Device {
				continue
			}
			proxy.heardAt.Store(int64(time.Since(c.startTime)))
			switch {
			case pollKind == kindHold:
			case received.kind == kindBusy:
				return ErrBusy
			case received.kind == kindUnknown && isOverdue(sentAt, len(encoded)):
				sentAt = time.Now()
				c.config.Link(proxy.peer, encoded)
			case received.kind == kindResponse:
				pollKind = kindHold
				handler.Go(func() { results <- handle(handlerContext, received.from, received.body) })
			}
		}
	}
}
