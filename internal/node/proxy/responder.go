package proxy

import (
	"bytes"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// The bounds of one member, for all of its attached devices together. Further calls are answered with busy.
const (
	maxCallCount = 4096
	// maxCallMemory bounds the bytes of the requests and responses. A response counts once it exists.
	maxCallMemory = 24 << 20
)

// Service answers what a Responder receives. It calls respond at most once, at once or in a later step.
type Service interface {
	StartPing(from *model.Peer, ping *wire.ProxyPing, respond func(*wire.ProxyPong))
	// StartRequest returns the function that is called once the device has released the call, or has fallen silent.
	StartRequest(from *model.Peer, request []byte, respond func([]byte)) (release func())
}

type callKey struct {
	device      model.DeviceID
	incarnation model.Incarnation
	id          uint64
}

type servedCall struct {
	release func()
	expiry  timer
	size    int
	// response is the encoded frame, or nil while the service runs.
	response []byte
	sentAt   time.Duration
}

// Responder is the answering side. It is deterministic, and has no timer while it has no call.
type Responder struct {
	host       Host
	service    Service
	calls      map[callKey]*servedCall
	memorySize int
}

// NewResponder returns a responder without calls.
func NewResponder(host Host, service Service) *Responder {
	return &Responder{host: host, service: service, calls: map[callKey]*servedCall{}}
}

// HandleFrame retains from, and copies data. It ignores the frames of a Requester.
func (r *Responder) HandleFrame(from *model.Peer, data []byte) {
	received, isValid := decodeFrame(data)
	key := callKey{from.Device, from.Incarnation, received.id}
	reply := func(kind frameKind) { r.host.SendFrame(from, frame{kind: kind, id: received.id}.encode()) }
	switch call := r.calls[key]; {
	case !isValid || received.kind > kindRelease:
	case received.kind == kindPing:
		if ping, err := wire.ProxyPingFormat.Decode(received.body); err == nil {
			r.service.StartPing(from, ping, func(pong *wire.ProxyPong) {
				r.host.SendFrame(from, frame{kindPong, key.id, wire.ProxyPongFormat.Append(nil, pong)}.encode())
			})
		}
	case received.kind == kindRelease:
		r.endCall(key)
	case call != nil:
		r.renewCall(key, call)
		if received.kind != kindHold && call.response != nil && isOverdue(r.host.Now()-call.sentAt, len(call.response)) {
			r.sendResponse(from, call)
		} else {
			reply(kindPending)
		}
	case received.kind != kindRequest:
		reply(kindUnknown)
	case len(r.calls) >= maxCallCount || r.memorySize+len(received.body) > maxCallMemory:
		reply(kindBusy)
	default:
		reply(kindPending)
		r.startCall(from, key, bytes.Clone(received.body))
	}
}

func (r *Responder) renewCall(key callKey, call *servedCall) {
	call.expiry.start(r.host, callLifetime, func() { r.endCall(key) })
}

func (r *Responder) sendResponse(to *model.Peer, call *servedCall) {
	call.sentAt = r.host.Now()
	r.host.SendFrame(to, call.response)
}

func (r *Responder) startCall(from *model.Peer, key callKey, request []byte) {
	call := &servedCall{size: len(request)}
	r.calls[key], r.memorySize = call, r.memorySize+call.size
	r.renewCall(key, call)
	call.release = r.service.StartRequest(from, request, func(response []byte) {
		if r.calls[key] == call {
			call.response = frame{kindResponse, key.id, response}.encode()
			r.memorySize, call.size = r.memorySize+len(call.response)-call.size, len(call.response)
			r.sendResponse(from, call)
		}
	})
}

func (r *Responder) endCall(key callKey) {
	if call := r.calls[key]; call != nil {
		delete(r.calls, key)
		r.memorySize -= call.size
		call.expiry.stop()
		call.release()
	}
}
