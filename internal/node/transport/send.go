package transport

import (
	"cmp"
	"net/netip"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// Send flushes by itself at either bound.
	maxUnflushedSessions = 256
	maxSealedPackets     = 256
	// probeInterval is how long sends stay unanswered before a peer's other known addresses are tried.
	probeInterval = 2 * time.Second
)

// Send copies payload and queues it until the next Flush. It never blocks and
// guarantees no delivery. The message goes to the process that now runs
// to.Device. If only to.Address is set, it goes to any admitted device there.
func (t *Transport) Send(to *model.Peer, channel Channel, payload []byte) {
	t.sendMessage(to, channel, payload, false, false)
}

// SendRedundantly is Send, but transmits the datagram twice if payload fits one and needs no handshake.
// The receiver's replay window drops the later copy.
func (t *Transport) SendRedundantly(to *model.Peer, channel Channel, payload []byte) {
	t.sendMessage(to, channel, payload, true, false)
}

// SendAwaited is Send, but a relayed path transmits the datagram twice on its hops inside sites.
func (t *Transport) SendAwaited(to *model.Peer, channel Channel, payload []byte) {
	t.sendMessage(to, channel, payload, false, true)
}

func (t *Transport) sendMessage(to *model.Peer, channel Channel, payload []byte, isRedundant, isAwaited bool) {
	if len(payload) > MaxMessageSize {
		t.counters.countDrop(dropTooLarge)
		return
	}
	t.mutex.Lock()
	if t.isClosed {
		t.mutex.Unlock()
		return
	}
	now := t.clock.now()
	if s := t.selectSession(to, now); s != nil {
		t.queueForDevice(s, channel, payload, now)
		if len(payload) <= MaxDatagramPayload {
			p := s.getActiveSession().open[messageClasses[channel]]
			p.isRedundant, p.isAwaited = p.isRedundant || isRedundant, p.isAwaited || isAwaited
		}
	} else if to.Device != (model.DeviceID{}) || !t.router.SkipsContact(to.Address, now) {
		t.queueBehindHandshake(to, channel, payload, now)
	}
	sealedCount := 0
	for class := range t.sealed {
		sealedCount += t.sealed[class].length
	}
	isFull := len(t.unflushed) >= maxUnflushedSessions || sealedCount >= maxSealedPackets
	t.mutex.Unlock()
	if isFull {
		t.Flush()
	}
}

// Flush transmits everything queued, on all channels. Call it once after each batch of Send calls.
func (t *Transport) Flush() {
	t.mutex.Lock()
	defer t.unlockAndTransmit()
	t.sealOpenPackets()
	for channel := range t.retained {
		if len(t.retained[channel].queue) > 0 {
			t.retained[channel].evict(t.clock.now())
		}
	}
}

// findSession returns the session with the process of to, or nil if that needs a handshake.
func (t *Transport) findSession(to *model.Peer, now time.Duration) *session {
	process := processID{to.Device, to.Incarnation}
	s := t.sessions[process]
	if s == nil && t.view.hasSelf {
		s = t.openMemberSession(process, now)
	}
	return s
}

// selectSession also selects the path. It returns nil if the message must wait for a handshake or a name lookup.
func (t *Transport) selectSession(to *model.Peer, now time.Duration) *session {
	if to.Device == (model.DeviceID{}) {
		return nil
	}
	s := t.findSession(to, now)
	choice := t.selectPath(to, s, now)
	if s == nil {
		return nil
	}
	active := s.getActiveSession()
	if s.directPeer == nil {
		s.address = t.resolver.resolve(cmp.Or(choice.Address, to.Address), now)
	}
	if active.directPeer == nil {
		active.address = s.address
	}
	if !choice.IsRelayed && !active.address.IsValid() {
		return nil
	}
	s.isRelayed, active.isRelayed = false, choice.IsRelayed
	s.lastUsedAt, active.lastUsedAt = now, now
	if active.unansweredSince == 0 {
		active.unansweredSince = now
	} else if now-active.unansweredSince > probeInterval && !choice.IsRelayed {
		active.unansweredSince, active.localAddress = now, netip.Addr{}
		t.sendHellos(to, 0, active.address, now)
	}
	return s
}

// getActiveSession returns the session of the process that now runs the device.
func (s *session) getActiveSession() *session {
	if s.supersededAt != 0 && s.device.newest != nil {
		return s.device.newest
	}
	return s
}

func (t *Transport) queueForDevice(s *session, channel Channel, payload []byte, now time.Duration) {
	active := s.getActiveSession()
	t.queueMessage(active, channel, payload, now)
	// At another address, the superseded process may be the running original of a clone.
	if active != s && !active.isRelayed && s.address.IsValid() && s.address != active.address {
		t.queueMessage(s, channel, payload, now)
	}
}

func (t *Transport) queueMessage(s *session, channel Channel, payload []byte, now time.Duration) {
	if len(payload) > MaxDatagramPayload {
		t.sendLargeMessage(s, channel, payload, now)
		return
	}
	copy(t.queueFrame(s, messageClasses[channel], frameMessage, channel, len(payload)), payload)
}

// queueFrame adds a frame to an open packet of s, and returns its body for the caller to fill.
func (t *Transport) queueFrame(s *session, class class, kind frameKind, channel Channel, bodySize int) []byte {
	p := s.open[class]
	if p != nil && !p.canFitFrame(bodySize) {
		t.sealPacket(s, p)
		p = nil
	}
	if p == nil {
		p = newPacket(s.getRoute(), class, dataHeaderSize)
		p.content, s.open[class] = contentStatus, p
	}
	if kind != frameStatus {
		p.content = contentMessages
	}
	if !s.isUnflushed {
		s.isUnflushed = true
		t.unflushed = append(t.unflushed, s)
	}
	return p.appendFrame(kind, channel, bodySize)
}

func (t *Transport) sealOpenPackets() {
	for _, s := range t.unflushed {
		for class, p := range s.open {
			if p != nil {
				t.sealPacket(s, p)
				s.open[class] = nil
			}
		}
		s.isUnflushed = false
	}
	clear(t.unflushed)
	t.unflushed = t.unflushed[:0]
}

func (t *Transport) sealPacket(s *session, p *packet) {
	t.encryptPacket(s, p, s.hasReceivedData() && !t.isSplitting)
	if p.isRedundant {
		p.isAwaited = false
		t.queueSecondCopy(s, p)
	}
	t.queueSealedPacket(s, p)
}

func (t *Transport) queueSecondCopy(s *session, p *packet) {
	duplicate := newPacket(p.getRoute(), p.class, p.size)
	duplicate.content, duplicate.flow = contentSecondCopy, p.flow
	copy(duplicate.data[:], p.data[:p.size])
	t.queueSealedPacket(s, duplicate)
}

func (t *Transport) queueSealedPacket(s *session, p *packet) {
	// Each hop of a relayed path splits for itself.
	if p.size > MaxPieceSize && (t.isSplitting || s.isSplitting) && !p.getRoute().isRelayed() {
		splitPacket(p, t.queuePacket)
	} else {
		t.queuePacket(p)
	}
}

func (t *Transport) encryptPacket(s *session, p *packet, usesShortHeader bool) {
	headerSize, sequence := dataHeaderSize, t.allocateSequence(s)
	if usesShortHeader {
		headerSize = p.writeShortHeader(shortHeader{session: s.id, epoch: t.view.epoch, sequence: sequence})
	} else {
		header := dataHeader{
			mesh:        meshTag(t.meshID[:]),
			sender:      processID{t.device.ID, t.incarnation},
			epoch:       t.view.epoch,
			sequence:    sequence,
			isSplitting: t.isSplitting,
		}
		header.encode(p.data[:])
	}
	frames := p.data[headerSize:p.size]
	s.aead.Seal(frames[:0], t.buildNonce(s.direction, sequence), frames, p.data[:headerSize])
	p.size += tagSize
}

// unlockAndTransmit hands the sealed packets to the link in order of priority, outside the mutex.
func (t *Transport) unlockAndTransmit() {
	t.advanceRouter()
	var packets packetList
	for class := range t.sealed {
		packets.pushAll(t.sealed[class])
		t.sealed[class] = packetList{}
	}
	t.mutex.Unlock()
	if packets.length > 0 {
		t.link.transmit(packets)
	}
}
