package transport

import (
	"bytes"
	"crypto/subtle"
	"sync/atomic"
	"time"
)

const (
	// fragmentWindow is how many fragments may be sent beyond the first
	// unacknowledged one. It is the width of status.missing.
	fragmentWindow = 64
	// A sent message can be retransmitted for retentionTime after its last use.
	retentionTime    = 3 * time.Second
	maxRetainedBytes = 8 << 20 // for each channel
	// Control messages carry a parity fragment while the loss estimate exceeds parityThreshold.
	parityThreshold = 0.001
	lossSampleCount = 2048
)

// lossEstimate is a moving average, over about lossSampleCount fragments in
// either direction, of the share that was lost or overtaken by its parity.
type lossEstimate float64

func (e *lossEstimate) recordFragment() { *e -= *e / lossSampleCount }

func (e *lossEstimate) recordLoss() { *e += 1.0 / lossSampleCount }

// messageKey identifies a fragmented message. Its ID is a sequence number of
// the session that no datagram uses.
type messageKey struct {
	session *session
	id      uint64
}

// outgoingMessage is kept for retransmission. The receiver drives all of it, so the sender has no timer.
type outgoingMessage struct {
	key        messageKey
	channel    Channel
	payload    []byte // nil once released
	sentCount  int    // fragments sent at least once
	lastUsedAt time.Duration
	queuedAt   time.Duration // when it entered retainedMessages.queue
	backlog    atomic.Int32  // its packets that have not left this device
}

type retainedMessages struct {
	byKey     map[messageKey]*outgoingMessage
	queue     []*outgoingMessage // in order of queuedAt
	byteCount int
}

func (r *retainedMessages) add(message *outgoingMessage, now time.Duration) {
	if r.byKey == nil {
		r.byKey = map[messageKey]*outgoingMessage{}
	}
	message.lastUsedAt, message.queuedAt = now, now
	r.byKey[message.key] = message
	r.queue = append(r.queue, message)
	r.byteCount += len(message.payload)
	r.evict(now)
}

func (r *retainedMessages) release(message *outgoingMessage) {
	delete(r.byKey, message.key)
	r.byteCount -= len(message.payload)
	message.payload = nil
}

// evict gives a message that was used since it was queued a second chance.
func (r *retainedMessages) evict(now time.Duration) {
	for len(r.queue) > 0 && (r.byteCount > maxRetainedBytes || now-r.queue[0].queuedAt > retentionTime) {
		oldest := r.queue[0]
		r.queue[0] = nil
		r.queue = r.queue[1:]
		if oldest.payload != nil && oldest.lastUsedAt > oldest.queuedAt && now-oldest.lastUsedAt <= retentionTime {
			oldest.queuedAt = now
			r.queue = append(r.queue, oldest)
		} else {
			r.release(oldest)
		}
	}
}

func (t *Transport) sendLargeMessage(s *session, channel Channel, payload []byte, now time.Duration) {
	message := &outgoingMessage{key: messageKey{s, t.allocateSequence(s)}, channel: channel, payload: bytes.Clone(payload)}
	t.sendNewFragments(message, 0)
	count := countFragments(len(payload))
	if channel == Control && count <= fragmentWindow && t.lossRate > parityThreshold {
		var parity [fragmentSize]byte
		for index := range count {
			subtle.XORBytes(parity[:], parity[:], sliceFragment(payload, index))
		}
		t.sendFragment(message, count, parity[:])
	}
	t.retained[channel].add(message, now)
}

// sendNewFragments fills the window that starts at base.
func (t *Transport) sendNewFragments(message *outgoingMessage, base int) {
	for end := min(base+fragmentWindow, countFragments(len(message.payload))); message.sentCount < end; message.sentCount++ {
		t.sendFragment(message, message.sentCount, sliceFragment(message.payload, message.sentCount))
	}
}

func (t *Transport) sendFragment(message *outgoingMessage, index int, data []byte) {
	s := message.key.session
	p := newPacket(s.getRoute(), fragmentClasses[message.channel], dataHeaderSize)
	p.content, p.backlog = contentFragment, &message.backlog
	if index == countFragments(len(message.payload)) {
		p.content = contentParity
	}
	p.backlog.Add(1)
	t.lossRate.recordFragment()
	part := fragment{messageID: message.key.id, messageSize: len(message.payload), index: index, data: data}
	part.encode(p.appendFrame(frameFragment, message.channel, fragmentHeaderSize+len(data)))
	t.sealPacket(s, p)
}

// handleStatus reports whether the frame is well formed.
func (t *Transport) handleStatus(s *session, f frame, now time.Duration) bool {
	report, isValid := decodeStatus(f.body)
	message := t.retained[f.channel].byKey[messageKey{s, report.messageID}]
	if !isValid || message == nil {
		return isValid
	}
	if report.base >= countFragments(len(message.payload)) {
		t.retained[f.channel].release(message)
		return true
	}
	message.lastUsedAt = now
	// While fragments wait in the local queue, the missing ones may be among them.
	if message.backlog.Load() == 0 {
		for offset := range min(fragmentWindow, message.sentCount-report.base) {
			if report.missing>>offset&1 != 0 {
				t.lossRate.recordLoss()
				t.counters.fragmentsRetransmitted.Add(1)
				t.sendFragment(message, report.base+offset, sliceFragment(message.payload, report.base+offset))
			}
		}
	}
	t.sendNewFragments(message, report.base)
	return true
}
