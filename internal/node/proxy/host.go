package proxy

import (
	"sync"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Host is the clock and the link of the deterministic types, which it calls from one goroutine at a time.
type Host interface {
	Now() time.Duration
	// SendFrame is a Link.
	SendFrame(to *model.Peer, frame []byte)
	// StartTimer calls fire after delay, unless stop is called first.
	StartTimer(delay time.Duration, fire func()) (stop func())
}

// timer holds at most one pending call of Host.StartTimer.
type timer struct{ cancel func() }

func (t *timer) start(host Host, delay time.Duration, fire func()) {
	t.stop()
	t.cancel = host.StartTimer(delay, fire)
}

func (t *timer) stop() {
	if t.cancel != nil {
		t.cancel()
		t.cancel = nil
	}
}

// lockedHost is the Host of a real process. Each step holds its mutex.
type lockedHost struct {
	link      Link
	startTime time.Time
	mutex     sync.Mutex
}

func newLockedHost(link Link) *lockedHost { return &lockedHost{link: link, startTime: time.Now()} }

func (h *lockedHost) runStep(step func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	step()
}

func (h *lockedHost) Now() time.Duration { return time.Since(h.startTime) }

func (h *lockedHost) SendFrame(to *model.Peer, frame []byte) { h.link(to, frame) }

func (h *lockedHost) StartTimer(delay time.Duration, fire func()) (stop func()) {
	isStopped := false
	pending := time.AfterFunc(delay, func() {
		h.runStep(func() {
			if !isStopped {
				fire()
			}
		})
	})
	return func() {
		isStopped = true
		pending.Stop()
	}
}
