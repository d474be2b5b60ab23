package proxy

import (
	"context"
	"math/rand/v2"

	"cepheid.example/ceres/internal/protocol/model"
)

// Caller makes calls to given devices. It is safe for concurrent use.
type Caller struct {
	host      *lockedHost
	requester *Requester
}

// NewCaller returns a caller, to whose HandleFrame each frame must be passed.
func NewCaller(link Link) *Caller {
	host := newLockedHost(link)
	return &Caller{host, NewRequester(host, 1+rand.Uint64()>>1)}
}

// ResponseHandler processes a response. Until it returns, the proxy keeps the call, and ctx ends if the proxy falls silent.
type ResponseHandler func(ctx context.Context, proxy *model.Peer, response []byte) error

// CallPeer makes one call to peer, which fails after silenceTimeout without a frame.
func (c *Caller) CallPeer(ctx context.Context, peer *model.Peer, request []byte, handle ResponseHandler) error {
	return c.runCall(ctx, func(call *Call) { c.requester.StartCall(peer, call) }, func() []byte { return request }, handle)
}

// HandleFrame retains from, and copies data.
func (c *Caller) HandleFrame(from *model.Peer, data []byte) {
	c.host.runStep(func() { c.requester.HandleFrame(from, data) })
}

// runCall runs handle on the calling goroutine, and never at the same time as makeRequest.
func (c *Caller) runCall(ctx context.Context, start func(*Call), makeRequest func() []byte, handle ResponseHandler) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	handlers, results := make(chan func() error, 1), make(chan error, 1)
	call := &Call{MakeRequest: makeRequest, OnDone: func(err error) { results <- err }}
	call.OnResponse = func(from *model.Peer, response []byte) (interrupt func()) {
		handlerContext, cancel := context.WithCancel(ctx)
		handlers <- func() error {
			defer cancel()
			return handle(handlerContext, from, response)
		}
		return cancel
	}
	c.host.runStep(func() { start(call) })
	for {
		select {
		case <-ctx.Done():
			c.host.runStep(call.Cancel)
			return ctx.Err()
		case err := <-results:
			return err
		case handler := <-handlers:
			err := handler()
			c.host.runStep(func() { call.Finish(err) })
		}
	}
}
