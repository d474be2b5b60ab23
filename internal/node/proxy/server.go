package proxy

import (
	"bytes"
	"context"
	"sync"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// The bounds of one member, for all of its attached devices together. Further calls are answered with busy.
const (
	maxCallCount = 4096
	// maxCallMemory bounds the bytes of the requests and responses. A response counts once it exists.
	maxCallMemory = 24 << 20
	maxPingCount  = 64
)

// Handler is the answering side of the calls. Its methods may block, and run concurrently.
type Handler interface {
	// HandlePing returns nil if the device is no member, or cannot tell its state.
	HandlePing(ctx context.Context, from *model.Peer, ping *wire.ProxyPing) *wire.ProxyPong
	// HandleRequest returns the response. ctx lasts until the device has released the call, or has fallen silent.
	HandleRequest(ctx context.Context, from *model.Peer, request []byte) []byte
}

type callKey struct {
	device      model.DeviceID
	incarnation model.Incarnation
	id          uint64
}

type servedCall struct {
	cancel context.CancelFunc
	expiry *time.Timer
	size   int
	// response is the encoded frame, or nil while the handler runs.
	response []byte
	sentAt   time.Time
}

// Server answers attached devices. It has no timer while it has no call.
type Server struct {
	link      Link
	handler   Handler
	context   context.Context
	cancel    context.CancelFunc
	pingSlots chan struct{}
	handlers  sync.WaitGroup

	mutex      sync.Mutex
	calls      map[callKey]*servedCall
	memorySize int
}

// NewServer returns a server, to which the caller passes each frame with HandleFrame.
func NewServer(link Link, handler Handler) *Server {
	s := &Server{link: link, handler: handler, pingSlots: make(chan struct{}, maxPingCount), calls: map[callKey]*servedCall{}}
	s.context, s.cancel = context.WithCancel(context.Background())
	return s
}

// Close cancels all calls, and waits for their handlers.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.handlers.Wait()
	return nil
}

// HandleFrame retains from, copies data, and never blocks.
func (s *Server) HandleFrame(from *model.Peer, data []byte) {
	if received, isValid := decodeFrame(data); isValid {
		if reply := s.applyFrame(from, received); reply != nil {
			s.link(from, reply)
		}
	}
}

func (s *Server) applyFrame(from *model.Peer, received frame) (reply []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := callKey{from.Device, from.Incarnation, received.id}
	call, kind := s.calls[key], kindPending
	switch {
	case s.context.Err() != nil || received.kind > kindRelease:
		return nil
	case received.kind == kindPing:
		s.startPing(from, received)
		return nil
	case received.kind == kindRelease:
		s.endCall(key, call)
		return nil
	case call != nil:
		call.expiry.Reset(callLifetime)
		if received.kind != kindHold && call.response != nil && isOverdue(call.sentAt, len(call.response)) {
			call.sentAt = time.Now()
			return call.response
		}
	case received.kind != kindRequest:
		kind = kindUnknown
	case len(s.calls) >= maxCallCount || s.memorySize+len(received.body) > maxCallMemory:
		kind = kindBusy
	default:
		s.startCall(from, key, bytes.Clone(received.body))
		return nil
	}
	return frame{kind: kind, id: received.id}.encode()
}

func (s *Server) startPing(from *model.Peer, received frame) {
	ping, err := wire.ProxyPingFormat.Decode(received.body)
	if err != nil {
		return
	}
	select {
	case s.pingSlots <- struct{}{}:
	default:
		return
	}
	s.handlers.Go(func() {
		defer func() { <-s.pingSlots }()
		if pong := s.handler.HandlePing(s.context, from, ping); pong != nil {
			s.link(from, frame{kindPong, received.id, wire.ProxyPongFormat.Append(nil, pong)}.encode())
		}
	})
}

func (s *Server) startCall(from *model.Peer, key callKey, request []byte) {
	ctx, cancel := context.WithCancel(s.context)
	call := &servedCall{cancel: cancel, size: len(request)}
	call.expiry = time.AfterFunc(callLifetime, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.endCall(key, call)
	})
	s.calls[key], s.memorySize = call, s.memorySize+call.size
	s.handlers.Go(func() {
		response := frame{kindResponse, key.id, s.handler.HandleRequest(ctx, from, request)}.encode()
		s.mutex.Lock()
		isActive := ctx.Err() == nil
		if isActive {
			s.memorySize += len(response) - call.size
			call.response, call.size, call.sentAt = response, len(response), time.Now()
		}
		s.mutex.Unlock()
		if isActive {
			s.link(from, response)
		}
	})
}

func (s *Server) endCall(key callKey, call *servedCall) {
	if call != nil && s.calls[key] == call {
		delete(s.calls, key)
		s.memorySize -= call.size
		call.expiry.Stop()
		call.cancel()
	}
}
