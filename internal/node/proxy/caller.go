package proxy

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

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

// Caller makes calls to given devices. It is safe for concurrent use.
type Caller struct {
	link      Link
	startTime time.Time
	lastID    atomic.Uint64

	mutex   sync.Mutex
	inboxes map[uint64]chan receivedFrame // by the ID of a call or ping
}

// NewCaller returns a caller, to whose HandleFrame each frame must be passed.
func NewCaller(link Link) *Caller {
	c := &Caller{link: link, startTime: time.Now(), inboxes: map[uint64]chan receivedFrame{}}
	c.lastID.Store(rand.Uint64()) // A copy of the data directory may receive this process's frames.
	return c
}

// CallPeer makes one call to peer, which fails after silenceTimeout without a frame.
func (c *Caller) CallPeer(ctx context.Context, peer *model.Peer, request []byte, handle ResponseHandler) error {
	return c.callConnection(ctx, &connection{peer: peer}, request, handle)
}

// HandleFrame retains from, copies data, and never blocks.
func (c *Caller) HandleFrame(from *model.Peer, data []byte) {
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

func (c *Caller) openInbox(capacity int) (id uint64, inbox <-chan receivedFrame, closeInbox func()) {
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

// ResponseHandler processes a response. Until it returns, the proxy keeps the call, and ctx ends if the proxy falls silent.
type ResponseHandler func(ctx context.Context, proxy *model.Peer, response []byte) error

func (c *Caller) callConnection(ctx context.Context, proxy *connection, request []byte, handle ResponseHandler) error {
	id, inbox, closeInbox := c.openInbox(4)
	defer closeInbox()
	encoded, sentAt, startedAt := frame{kindRequest, id, request}.encode(), time.Now(), time.Since(c.startTime)
	c.link(proxy.peer, encoded)
	defer c.link(proxy.peer, frame{kind: kindRelease, id: id}.encode())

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
			c.link(proxy.peer, frame{kind: pollKind, id: id}.encode())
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
				c.link(proxy.peer, encoded)
			case received.kind == kindResponse:
				pollKind = kindHold
				handler.Go(func() { results <- handle(handlerContext, received.from, received.body) })
			}
		}
	}
}
