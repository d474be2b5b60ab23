package proxy

import (
	"errors"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// maxProxiesPerCall bounds the moves of one call.
const maxProxiesPerCall = 5

// Errors of a call. After none of them is it known whether a member has carried the request out.
var (
	ErrNoProxy = errors.New("no member answers this attached device")
	ErrBusy    = errors.New("the member that this device is attached to has too many requests")
	// ErrUnfit is for the result of a response's handler: the proxy has refused for a reason that another member may lack.
	ErrUnfit = errors.New("the member that this device is attached to cannot serve the request")

	errSilent = errors.New("the peer is silent")
)

// IsUnfit reports whether another member may lack the cause of a proxy's refusal.
func IsUnfit(cause model.Cause) bool {
	return cause == model.CauseNotMember || cause == model.CauseNoMajority || cause == model.CauseDiskFull
}

// connection is the time for which calls go to one device.
type connection struct {
	peer *model.Peer
	// heardAt is when its latest frame arrived.
	heardAt   time.Duration
	roundTrip machine.Estimator
}

func (c *connection) getAcknowledgementTimeout() time.Duration {
	return min(max(c.roundTrip.GetTimeout(), minAcknowledgementTimeout), silenceTimeout)
}

// Requester is the calling side. It is deterministic.
type Requester struct {
	host   Host
	lastID uint64
	calls  map[uint64]*Call // by the ID of the current attempt
	// selector is nil on a member.
	selector *Selector
}

// NewRequester returns a requester whose IDs follow firstID. That is random, because a copy of the data directory may receive this process's frames.
func NewRequester(host Host, firstID uint64) *Requester {
	return &Requester{host: host, lastID: firstID, calls: map[uint64]*Call{}}
}

// Call is one request, with its attempts at one device after another. The caller sets the exported fields.
type Call struct {
	// MakeRequest is called for each attempt.
	MakeRequest func() []byte
	// OnResponse must lead to one call of Finish. Until then the peer keeps the call, and interrupt is called if it falls silent.
	OnResponse func(from *model.Peer, response []byte) (interrupt func())
	// OnDone receives the error of the last attempt, unless the call is canceled.
	OnDone func(error)

	requester    *Requester
	selector     *Selector // nil if the call has a fixed peer
	attemptCount int
	isEnded      bool
	attempt
}

type attempt struct {
	id                uint64
	connection        *connection
	encoded           []byte
	startedAt, sentAt time.Duration
	timer             timer
	interrupt         func()
	// isHeld means that OnResponse has been called.
	isAcknowledged, isHeld, isSilent bool
}

// StartCall sends call to peer. It fails after silenceTimeout without a frame.
func (r *Requester) StartCall(peer *model.Peer, call *Call) {
	call.requester = r
	call.startAttempt(&connection{peer: peer})
}

func (r *Requester) allocateID() uint64 {
	r.lastID++
	return r.lastID
}

// HandleFrame retains from, and passes a copy of a response on. It ignores the frames of a Responder.
func (r *Requester) HandleFrame(from *model.Peer, data []byte) {
	received, isValid := decodeFrame(data)
	switch call := r.calls[received.id]; {
	case !isValid:
	case received.kind == kindPong && r.selector != nil:
		r.selector.handlePong(from, received)
	case received.kind > kindPong && call != nil && from.Device == call.connection.peer.Device:
		call.handleFrame(from, received)
	}
}

func (c *Call) sendFrame(kind frameKind) {
	c.requester.host.SendFrame(c.connection.peer, frame{kind: kind, id: c.id}.encode())
}

func (c *Call) startAttempt(target *connection) {
	r, now := c.requester, c.requester.host.Now()
	c.attempt = attempt{id: r.allocateID(), connection: target, startedAt: now, sentAt: now}
	c.attemptCount++
	c.encoded, r.calls[c.id] = frame{kindRequest, c.id, c.MakeRequest()}.encode(), c
	r.host.SendFrame(target.peer, c.encoded)
	delay := pollInterval
	if c.selector != nil {
		delay = target.getAcknowledgementTimeout() + time.Duration(len(c.encoded))*machine.ByteTransferTime
	}
	c.timer.start(r.host, delay, c.sendPoll)
}

func (c *Call) sendPoll() {
	host := c.requester.host
	if host.Now()-max(c.startedAt, c.connection.heardAt) >= silenceTimeout {
		c.isSilent = true
		if !c.isHeld {
			c.Finish(errSilent)
		} else if c.interrupt != nil {
			c.interrupt()
		}
		return
	}
	if c.isHeld {
		c.sendFrame(kindHold)
	} else {
		c.sendFrame(kindPoll)
	}
	c.timer.start(host, pollInterval, c.sendPoll)
	if id := c.id; c.selector != nil && !c.isAcknowledged && c.connection.heardAt <= c.startedAt {
		c.selector.suspectProxy(c.connection, func() {
			// An acknowledged call stays: it may have made progress, such as an upload.
			if current := c.selector.current; c.id == id && !c.isEnded && !c.isAcknowledged && current != nil && current != c.connection && c.attemptCount < maxProxiesPerCall {
				c.endAttempt()
				c.startAttempt(current)
			}
		})
	}
}

func (c *Call) handleFrame(from *model.Peer, received frame) {
	host, now := c.requester.host, c.requester.host.Now()
	c.connection.heardAt = now
	if !c.isAcknowledged && received.kind != kindUnknown {
		c.isAcknowledged = true
		c.connection.roundTrip.AddSample(now - c.sentAt)
		c.timer.start(host, pollInterval, c.sendPoll)
	}
	if c.selector != nil {
		c.selector.endSuspicion(c.connection)
	}
	switch {
	case c.isHeld:
	case received.kind == kindBusy:
		c.Finish(ErrBusy)
	case received.kind == kindUnknown && isOverdue(now-c.sentAt, len(c.encoded)):
		c.sentAt = now
		host.SendFrame(c.connection.peer, c.encoded)
	case received.kind == kindResponse:
		c.isHeld = true
		id, interrupt := c.id, c.OnResponse(from, append([]byte(nil), received.body...))
		if c.id == id {
			c.interrupt = interrupt
		}
	}
}

func (c *Call) endAttempt() {
	if c.requester.calls[c.id] == c {
		delete(c.requester.calls, c.id)
		c.timer.stop()
		c.sendFrame(kindRelease)
	}
	c.id = 0
}

// Finish ends the attempt whose response has been handled with the result err. After ErrUnfit the call tries another proxy.
func (c *Call) Finish(err error) {
	if c.isEnded {
		return
	}
	c.endAttempt()
	if c.isSilent {
		err = errSilent
	}
	switch {
	case c.selector == nil:
		c.end(err)
	case c.isSilent:
		c.selector.dropProxy(c.connection)
		c.moveToNextProxy(ErrNoProxy)
	case errors.Is(err, ErrUnfit) || errors.Is(err, ErrBusy):
		c.moveToNextProxy(err)
	default:
		c.end(err)
	}
}

// moveToNextProxy starts an attempt at another proxy than that of the last, or else ends the call with err.
func (c *Call) moveToNextProxy(err error) {
	if c.attemptCount == maxProxiesPerCall {
		c.end(err)
		return
	}
	c.selector.replaceProxy(c.connection, func() {
		switch next := c.selector.current; {
		case c.isEnded:
		case next == nil || next == c.connection:
			c.end(err)
		default:
			c.startAttempt(next)
		}
	})
}

func (c *Call) end(err error) {
	c.isEnded = true
	c.OnDone(err)
}

// Cancel ends the call, if it has not ended.
func (c *Call) Cancel() {
	c.isEnded = true
	c.endAttempt()
}
