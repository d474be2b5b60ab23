package proxy

import (
	"context"
	"sync"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxPingCount bounds the pings that a server handles at once. It drops further ones.
const maxPingCount = 64

// Handler is a Service whose methods may block, and run concurrently.
type Handler interface {
	// HandlePing returns nil if the device is no member, or cannot tell its state.
	HandlePing(ctx context.Context, from *model.Peer, ping *wire.ProxyPing) *wire.ProxyPong
	// HandleRequest returns the response. ctx lasts until the device has released the call, or has fallen silent.
	HandleRequest(ctx context.Context, from *model.Peer, request []byte) []byte
}

// Server answers attached devices, each call on a goroutine of its own. It is safe for concurrent use.
type Server struct {
	host      *lockedHost
	responder *Responder
	handler   Handler
	context   context.Context
	cancel    context.CancelFunc
	pingCount int
	handlers  sync.WaitGroup
}

// NewServer returns a server, to which the caller passes each frame with HandleFrame.
func NewServer(link Link, handler Handler) *Server {
	s := &Server{host: newLockedHost(link), handler: handler}
	s.responder = NewResponder(s.host, (*serverService)(s))
	s.context, s.cancel = context.WithCancel(context.Background())
	return s
}

// Close cancels all calls, and waits for their handlers.
func (s *Server) Close() error {
	s.host.runStep(func() {
		s.cancel()
		for key := range s.responder.calls {
			s.responder.endCall(key)
		}
	})
	s.handlers.Wait()
	return nil
}

// HandleFrame retains from, and copies data.
func (s *Server) HandleFrame(from *model.Peer, data []byte) {
	s.host.runStep(func() {
		if s.context.Err() == nil {
			s.responder.HandleFrame(from, data)
		}
	})
}

type serverService Server

func (s *serverService) StartPing(from *model.Peer, ping *wire.ProxyPing, respond func(*wire.ProxyPong)) {
	if s.pingCount == maxPingCount {
		return
	}
	s.pingCount++
	s.handlers.Go(func() {
		pong := s.handler.HandlePing(s.context, from, ping)
		s.host.runStep(func() {
			s.pingCount--
			if pong != nil {
				respond(pong)
			}
		})
	})
}

func (s *serverService) StartRequest(from *model.Peer, request []byte, respond func([]byte)) (release func()) {
	ctx, cancel := context.WithCancel(s.context)
	s.handlers.Go(func() {
		response := s.handler.HandleRequest(ctx, from, request)
		s.host.runStep(func() { respond(response) })
	})
	return cancel
}
