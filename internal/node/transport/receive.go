package transport

import (
	"cmp"
	"time"
)

// maxPacketLifetime is how long a datagram can plausibly be in flight. A later
// one from a superseded incarnation shows that its process still runs.
const maxPacketLifetime = 2 * time.Second

// datagram is a received UDP payload.
type datagram struct {
	data  []byte
	route route
}

// handleDatagrams processes one batch from the socket, and then calls the handlers outside the mutex.
func (t *Transport) handleDatagrams(datagrams []datagram) {
	byteCount, fullSizeCount := 0, 0
	t.receiveMutex.Lock()
	defer t.receiveMutex.Unlock()
	t.mutex.Lock()
	if t.isClosed {
		t.mutex.Unlock()
		return
	}
	now := t.clock.now()
	unflushedCount := len(t.unflushed)
	for _, d := range datagrams {
		byteCount += len(d.data)
		fullSizeCount += len(d.data) / minFullSize
		t.link.budget.recordReceipt(d.route.remote.Addr())
		if d.route.isRelayed() {
			t.counters.countDrop(dropMalformed) // No network delivers that source address.
			continue
		}
		t.handleDatagram(d, now)
	}
	t.counters.datagramsReceived.Add(uint64(len(datagrams)))
	t.counters.bytesReceived.Add(uint64(byteCount))
	t.counters.fullSizeDatagramsReceived.Add(uint64(fullSizeCount))
	if len(t.reassembly.messages) > 0 {
		t.timer.schedule(now, now+reorderTimeout)
	} else if len(t.pending) == 0 {
		t.timer.stop()
	}
	// Otherwise every open packet is the caller's, or joins one that the caller will flush.
	if len(t.unflushed) != unflushedCount {
		t.sealOpenPackets()
	}
	t.unlockAndTransmit()
	t.callHandlers()
}

func (t *Transport) callHandlers() {
	for channel, messages := range t.inbox {
		if len(messages) == 0 {
			continue
		}
		if handler := t.handlers[channel].Load(); handler != nil && *handler != nil {
			(*handler)(messages)
		} else {
			t.counters.drops[dropNoHandler].Add(uint64(len(messages)))
		}
		clear(messages)
		t.inbox[channel] = messages[:0]
	}
	for _, rejection := range t.rejections {
		t.onRejected(rejection.source, rejection.reason)
	}
	t.rejections = nil
}

func (t *Transport) handleDatagram(d datagram, now time.Duration) {
	if len(d.data) < prefixSize || len(d.data) > MaxDatagramSize {
		t.counters.countDrop(dropMalformed)
		return
	}
	switch d.data[0] {
	case kindPiece:
		t.handlePiece(d, now)
	case kindHandshake:
		t.handleHandshake(d, now)
	case kindRejection:
		t.handleRejection(d, now)
	case kindProvenRejection:
		t.handleProvenRejection(d, now)
	default:
		t.handleData(d, now)
	}
}

func (t *Transport) handleData(d datagram, now time.Duration) {
	switch {
	case hasShortHeader(d.data):
		t.handleShortData(d, now)
	case d.data[0] == kindData || d.data[0] == kindSplittingData:
		t.handleLongData(d, now)
	default:
		t.counters.countDrop(dropMalformed)
	}
}

func (t *Transport) handleLongData(d datagram, now time.Duration) {
	header, isValid := decodeDataHeader(d.data)
	switch {
	case d.data[1] != WireVersion:
		t.counters.countDrop(dropWireVersion)
		if isValid && header.mesh == meshTag(t.meshID[:]) {
			t.challengeSource(d.route, now)
		}
		return
	case !isValid:
		t.counters.countDrop(dropMalformed)
		return
	case header.mesh != meshTag(t.meshID[:]):
		t.counters.countDrop(dropOtherMesh)
		return
	}
	s := t.sessions[header.sender]
	if s == nil {
		s = t.openMemberSession(header.sender, now)
	}
	if s == nil || !s.isAfterPredecessors(&header) {
		t.holdDatagram(d, now)
		t.challengeSource(d.route, now)
		return
	}
	if !t.openData(s, &header, d, now) {
		// Usually the sender addressed an earlier incarnation, or an earlier device at this address.
		t.challengeSource(d.route, now)
	}
}

// isAfterPredecessors reports whether no dropped session can have accepted the datagram.
func (s *session) isAfterPredecessors(header *dataHeader) bool {
	return uint64(header.epoch) >= s.epochFloor || header.sequence > s.provenSequence
}

// openData decrypts in place and handles the frames. It reports whether the datagram is authentic.
func (t *Transport) openData(s *session, header *dataHeader, d datagram, now time.Duration) bool {
	ciphertext := d.data[header.size:]
	frames, err := s.aead.Open(ciphertext[:0], t.buildNonce(s.direction^1, header.sequence), ciphertext, d.data[:header.size])
	if err != nil {
		t.counters.countDrop(dropAuthentication)
		return false
	}
	if !s.window.accept(header.sequence) {
		t.counters.countDrop(dropReplay)
		return true
	}
	s.nextEpoch = max(s.nextEpoch, uint64(header.epoch)+1)
	t.recordReceipt(s, header.sequence, d.route, now)
	if header.sequence == s.window.highest {
		s.isSplitting = header.isSplitting
	}
	if s.supersededAt != 0 && now-s.supersededAt > maxPacketLifetime {
		s.supersededAt = 0
	}
	// A routing message has a datagram of its own, and is no evidence that the peer relies on this path.
	if !s.isRelayed && len(frames) > 0 && frameKind(frames[0]>>4) != frameRouting && t.isRouted(s) {
		t.router.RecordData(s.directPeer, now)
	}
	if !t.handleFrames(s, frames, d.route, now) {
		t.counters.countDrop(dropMalformed)
	}
	return true
}

// handleFrames stops and returns false at the first malformed frame. It skips the kinds and channels of later releases.
func (t *Transport) handleFrames(s *session, frames []byte, path route, now time.Duration) bool {
	for len(frames) > 0 {
		f, rest, isValid := decodeFrame(frames)
		if !isValid {
			return false
		}
		frames = rest
		if f.channel >= channelCount {
			continue
		}
		switch f.kind {
		case frameMessage:
			t.deliverMessage(s, f.channel, f.body)
		case frameFragment:
			isValid = t.handleFragment(s, f, now)
		case frameStatus:
			isValid = t.handleStatus(s, f, now)
		case frameProbe:
			isValid = t.handleProbe(s, f, now)
		case frameEcho:
			isValid = t.handleEcho(s, f)
		case frameRouting:
			isValid = !path.isRelayed() && t.isRouted(s) && t.router.HandleMessage(s.directPeer, cmp.Or(path.local, t.boundAddress), f.body, now)
		case frameRelay:
			isValid = !path.isRelayed() && t.isRouted(s) && t.handleRelayFrame(s, f, now)
		}
		if !isValid {
			return false
		}
	}
	return true
}

func (t *Transport) deliverMessage(s *session, channel Channel, payload []byte) {
	if s.device.isGuest && channel != Proxy && channel != Blob {
		t.counters.countDrop(dropNotAdmitted)
		return
	}
	t.inbox[channel] = append(t.inbox[channel], Message{From: s.peer, Payload: payload, IsGuest: s.device.isGuest})
}
