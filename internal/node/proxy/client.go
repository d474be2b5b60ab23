package proxy

import (
	"context"
	"sync/atomic"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Config holds the parameters of NewClient, with the meanings of Hooks. OnSearch runs on the goroutine of Run. The
// other functions run one at a time, and must not call the client.
type Config struct {
	Link         Link
	MakePing     func() wire.ProxyPing
	ListContacts func() []string
	OnPong       func(proxy *model.Peer, pong *wire.ProxyPong)
	OnSearch     func(isSearching bool)
}

// Client is the attached device's side. It is safe for concurrent use.
type Client struct {
	*Caller
	selector      *Selector
	onSearch      func(isSearching bool)
	isSearching   atomic.Bool
	searchChanges chan struct{}
}

// NewClient returns a client. The caller starts Run, and passes each frame to HandleFrame.
func NewClient(config Config) *Client {
	c := &Client{Caller: NewCaller(config.Link), onSearch: config.OnSearch, searchChanges: make(chan struct{}, 1)}
	c.selector = NewSelector(c.requester, Hooks{MakePing: config.MakePing, ListContacts: config.ListContacts, OnPong: config.OnPong, OnSearch: c.setSearching})
	return c
}

func (c *Client) setSearching(isSearching bool) {
	if c.isSearching.Swap(isSearching) != isSearching || isSearching {
		select {
		case c.searchChanges <- struct{}{}:
		default:
		}
	}
}

// Run finds a proxy and sends the keepalives, until ctx ends.
func (c *Client) Run(ctx context.Context) {
	c.host.runStep(func() { c.selector.Refresh(func() {}) })
	defer c.host.runStep(c.selector.Stop)
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.searchChanges:
			c.onSearch(c.isSearching.Load())
		}
	}
}

// GetProxy returns the proxy and its latest pong, or nil twice.
func (c *Client) GetProxy() (proxy *model.Peer, pong *wire.ProxyPong) {
	c.host.runStep(func() { proxy, pong = c.selector.GetProxy() })
	return proxy, pong
}

// Call sends the result of makeRequest, anew for each proxy that it tries, and returns the last result of handle.
func (c *Client) Call(ctx context.Context, makeRequest func() []byte, handle ResponseHandler) error {
	return c.runCall(ctx, c.selector.StartProxyCall, makeRequest, handle)
}

// RefreshProxy waits for Selector.Refresh, or until ctx ends.
func (c *Client) RefreshProxy(ctx context.Context) {
	done := make(chan struct{})
	c.host.runStep(func() { c.selector.Refresh(func() { close(done) }) })
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// AddContact calls Selector.AddContact.
func (c *Client) AddContact(address string) {
	c.host.runStep(func() { c.selector.AddContact(address) })
}

// AnnounceChange calls Selector.AnnounceChange.
func (c *Client) AnnounceChange() { c.host.runStep(c.selector.AnnounceChange) }
