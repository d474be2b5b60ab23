package proxy

import (
	"context"
	"errors"
	"sync"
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

// Config holds the parameters of NewClient. Its functions, except MakePing, run on the goroutine of Run.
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

// Client is the attached device's side. It is safe for concurrent use.
type Client struct {
	*Caller
	config  Config
	wakeups chan struct{}
	// discovered holds the addresses of AddContact.
	discovered chan string

	mutex   sync.Mutex
	current *connection     // nil without a proxy
	pong    *wire.ProxyPong // the latest of current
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
	return &Client{
		Caller: NewCaller(config.Link), config: config, wakeups: make(chan struct{}, 1),
		discovered: make(chan string, maxDiscoveredContacts), checkDone: make(chan struct{}),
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
		previous, err = next, c.callConnection(ctx, next, makeRequest(), handle)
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
