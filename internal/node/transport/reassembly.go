package transport

import (
	"bytes"
	"crypto/subtle"
	"time"
)

const (
	maxReassemblyBytes = 16 << 20 // for each channel
	// reorderTimeout is the silence after which fragments known to have been sent are requested again.
	reorderTimeout = 15 * time.Millisecond
	// Later requests wait requestTimeout, doubling each time, until maxRequestCount have had no effect.
	requestTimeout  = 100 * time.Millisecond
	maxRequestCount = 6
	// acknowledgementInterval is the progress, in fragments, after which the window is reopened.
	acknowledgementInterval = fragmentWindow / 4
	maxFragmentCount        = (MaxMessageSize + fragmentSize - 1) / fragmentSize
)

type reassemblyTable struct {
	messages   map[messageKey]*incomingMessage
	byteCounts [channelCount]int
}

type incomingMessage struct {
	key           messageKey
	channel       Channel
	payload       []byte
	parity        []byte
	received      [(maxFragmentCount + 63) / 64]uint64
	fragmentCount int
	receivedCount int
	base          int // the first missing fragment
	reportedBase  int
	knownSent     int // the sender has sent at least the fragments below this index
	requestCount  int // since the last progress
	requestAt     time.Duration
}

func (m *incomingMessage) hasFragment(index int) bool { return m.received[index/64]>>(index%64)&1 != 0 }

func (m *incomingMessage) storeFragment(index int, data []byte) {
	copy(sliceFragment(m.payload, index), data)
	m.received[index/64] |= 1 << (index % 64)
	m.receivedCount++
	m.knownSent = max(m.knownSent, index+1)
	for m.base < m.fragmentCount && m.hasFragment(m.base) {
		m.base++
	}
}

// recoverFragment rebuilds the only missing fragment, whose bytes are still zero.
func (m *incomingMessage) recoverFragment() {
	for index := range m.fragmentCount {
		subtle.XORBytes(m.parity, m.parity, sliceFragment(m.payload, index))
	}
	m.storeFragment(m.base, m.parity)
}

// handleFragment reports whether the frame is well formed.
func (t *Transport) handleFragment(s *session, f frame, now time.Duration) bool {
	part, isValid := decodeFragment(f.body)
	if !isValid {
		return false
	}
	message := t.findOrStartReassembly(messageKey{s, part.messageID}, f.channel, part.messageSize)
	switch {
	case message == nil:
		return true
	case len(message.payload) != part.messageSize || message.channel != f.channel:
		return false
	case part.index == message.fragmentCount:
		message.parity = bytes.Clone(part.data)
	case message.hasFragment(part.index):
		return true
	default:
		message.storeFragment(part.index, part.data)
		t.lossRate.recordFragment()
		if message.requestCount > 0 {
			t.lossRate.recordLoss()
		}
	}
	message.requestCount, message.requestAt = 0, now+reorderTimeout
	if message.parity != nil && message.receivedCount == message.fragmentCount-1 {
		message.recoverFragment()
		t.lossRate.recordLoss()
		t.counters.fragmentsRecovered.Add(1)
	}
	isComplete := message.receivedCount == message.fragmentCount
	if message.fragmentCount > fragmentWindow && (isComplete || message.base-message.reportedBase >= acknowledgementInterval) {
		t.sendStatus(message, 0)
	}
	if isComplete {
		t.removeReassembly(message)
		t.deliverMessage(s, message.channel, message.payload)
	}
	return true
}

// findOrStartReassembly returns nil if the message has ended or there is no memory for it.
func (t *Transport) findOrStartReassembly(key messageKey, channel Channel, size int) *incomingMessage {
	if message := t.reassembly.messages[key]; message != nil {
		return message
	}
	if key.id >= key.session.window.highest || !key.session.window.accept(key.id) {
		return nil
	}
	if t.reassembly.byteCounts[channel]+size > maxReassemblyBytes {
		t.counters.countDrop(dropReassemblyFull)
		return nil
	}
	count := countFragments(size)
	message := &incomingMessage{key: key, channel: channel, payload: make([]byte, size), fragmentCount: count, knownSent: min(count, fragmentWindow)}
	t.reassembly.messages[key] = message
	t.reassembly.byteCounts[channel] += size
	return message
}

func (t *Transport) removeReassembly(message *incomingMessage) {
	delete(t.reassembly.messages, message.key)
	t.reassembly.byteCounts[message.channel] -= len(message.payload)
}

// sendStatus reports progress and requests the missing fragments below index end.
func (t *Transport) sendStatus(message *incomingMessage, end int) {
	report := status{messageID: message.key.id, base: message.base}
	for offset := range min(fragmentWindow, end-message.base) {
		if !message.hasFragment(message.base + offset) {
			report.missing |= 1 << offset
		}
	}
	message.reportedBase = message.base
	report.encode(t.queueFrame(message.key.session, classControl, frameStatus, message.channel, statusSize))
}

func (t *Transport) requestMissingFragments(now time.Duration) {
	for _, message := range t.reassembly.messages {
		if message.requestAt <= now {
			if message.requestCount == maxRequestCount || message.key.session.isDropped() {
				t.counters.countDrop(dropReassemblyTimeout)
				t.removeReassembly(message)
				continue
			}
			// The first request leaves out fragments that the last status may have only just released.
			end := message.fragmentCount
			if message.requestCount == 0 {
				end = message.knownSent
			}
			t.sendStatus(message, end)
			message.requestAt = now + requestTimeout<<message.requestCount
			message.requestCount++
		}
		t.timer.schedule(now, message.requestAt)
	}
}
