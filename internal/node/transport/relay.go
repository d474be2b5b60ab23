package transport

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"time"

	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/protocol/model"
)

// A relayed path has an address of its own, the peer's routing.NodeID in the discard prefix 100::/64 (RFC 6666).
// Handshakes and sessions therefore treat it like any other, and only queuePacket and handleRelayFrame differ.
const (
	relayedPrefix = 0x0100 << 48
	relayedPort   = 1
)

func makeRelayedRoute(id routing.NodeID) route {
	var octets [16]byte
	binary.BigEndian.PutUint64(octets[:], relayedPrefix)
	binary.BigEndian.PutUint64(octets[8:], uint64(id))
	return route{remote: netip.AddrPortFrom(netip.AddrFrom16(octets), relayedPort)}
}

// decodeRelayedAddress returns the device that a relayed address names.
func decodeRelayedAddress(address netip.AddrPort) (id routing.NodeID, isRelayed bool) {
	if address.Port() != relayedPort {
		return 0, false
	}
	octets := address.Addr().As16()
	return routing.NodeID(binary.BigEndian.Uint64(octets[8:])), binary.BigEndian.Uint64(octets[:]) == relayedPrefix
}

func (r route) isRelayed() bool {
	_, isRelayed := decodeRelayedAddress(r.remote)
	return isRelayed
}

// SetLocation sets the advertised address and the site label of this device.
func (t *Transport) SetLocation(address string, site uint32) {
	t.mutex.Lock()
	defer t.unlockAndTransmit()
	t.self.Address, t.self.Site = address, site
	t.router.SetSelf(t.self, t.clock.now())
}

// SetSubnets sets those of this device's interfaces.
func (t *Transport) SetSubnets(subnets []netip.Prefix) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.router.SetSubnets(subnets)
}

// NeedsPortMapping returns the result of routing.Router.NeedsPortMapping.
func (t *Transport) NeedsPortMapping() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.router.NeedsPortMapping()
}

// SetMappedAddress sets the external address, or an invalid one, that the router forwards to the first port.
func (t *Transport) SetMappedAddress(address netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.router.SetMappedAddress(address)
}

// MarkClosed reports that members cannot reach the advertised address, so that they start on a relay.
func (t *Transport) MarkClosed() {
	t.mutex.Lock()
	defer t.unlockAndTransmit()
	t.router.MarkClosed(t.clock.now())
}

// IsClosed reports whether some members cannot contact this device first.
func (t *Transport) IsClosed() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.router.IsClosed(t.clock.now())
}

// ListRelays returns the result of routing.Router.ListRelays.
func (t *Transport) ListRelays() map[model.DeviceID]model.DeviceID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.router.ListRelays(t.clock.now())
}

// GetRoutingReport returns the position of this device among relays.
func (t *Transport) GetRoutingReport() routing.Report {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.router.GetReport(t.clock.now())
}

// advanceRouter runs the router's timeouts that are due, and sets its timer.
func (t *Transport) advanceRouter() {
	if t.router.GetDeadline() == 0 || t.isClosed {
		return
	}
	now := t.clock.now()
	t.router.Advance(now)
	if deadline := t.router.GetDeadline(); deadline != 0 {
		t.routerTimer.schedule(now, deadline)
	}
}

func (t *Transport) handleRouterTimeout() {
	t.mutex.Lock()
	defer t.unlockAndTransmit()
	t.routerTimer.deadline = 0
}

// routerHost implements routing.Host. The transport's mutex is held.
type routerHost struct{ *Transport }

func (h routerHost) SendMessage(to *model.Peer, message []byte, usesSecondPort bool) {
	if s, path := h.findHopSession(to, usesSecondPort, h.clock.now()); s != nil {
		p := newPacket(path, classControl, dataHeaderSize)
		p.content = contentRouting
		copy(p.appendFrame(frameRouting, Control, len(message)), message)
		h.encryptPacket(s, p, s.hasReceivedData() && !h.isSplitting)
		h.queueSealedPacket(s, p)
	}
}

func (h routerHost) SetSite(site uint32) {
	if h.onSiteDetected != nil {
		h.detectedSite.Store(site)
		go h.onSiteDetected()
	}
}

func (h routerHost) ReportClone() {
	if h.onCloned != nil {
		go h.onCloned()
	}
}

// GetDetectedSite returns the value of model.Member.Site that a device without a label has found. It is 0 without a NAT.
func (t *Transport) GetDetectedSite() uint32 { return t.detectedSite.Load() }

// ListContacts returns the result of routing.Router.ListContacts.
func (t *Transport) ListContacts() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.router.ListContacts()
}

// findHopSession returns the session and the direct route for to. Without a session, it starts a handshake and returns nil.
func (t *Transport) findHopSession(to *model.Peer, usesSecondPort bool, now time.Duration) (*session, route) {
	s := t.findSession(to, now)
	if device := t.devices[to.Device]; s == nil && device != nil {
		s = device.newest
	}
	var path route
	if s != nil {
		s.lastUsedAt = now
		s = s.getActiveSession()
		s.lastUsedAt, path = now, s.getDirectRoute()
	}
	if s == nil || s.directPeer == nil || s.directPeer.Address != to.Address {
		path = t.makeDirectRoute(t.resolver.resolve(to.Address, now))
	}
	if usesSecondPort {
		path.carrier = carrierSecondPort
	}
	if !path.remote.IsValid() || path.isRelayed() {
		return nil, route{}
	}
	if s == nil {
		t.challengeSource(path, now)
	}
	return s, path
}

// queuePacket queues a finished datagram for the link or, if its path is relayed, inside one for the first hop.
func (t *Transport) queuePacket(p *packet) {
	destination, isRelayed := decodeRelayedAddress(p.destination)
	if !isRelayed {
		t.sealed[p.class].push(p)
		return
	}
	now, header := t.clock.now(), t.router.MakeHeader(destination)
	header.IsAwaited = p.isAwaited
	t.sendToHop(t.router.SelectFirstHop(destination, now), header, p, now)
}

// sendToHop sends the datagram in inner to hop, which may be nil, behind header. It releases inner.
func (t *Transport) sendToHop(hop *model.Peer, header routing.Header, inner *packet, now time.Duration) {
	var s *session
	var path route
	if hop != nil {
		s, path = t.findHopSession(hop, false, now)
	}
	if s == nil {
		t.counters.countDrop(dropNoRoute)
		inner.release()
		return
	}
	usesShortHeader, overhead := s.hasReceivedData() && !t.isSplitting, LongOverhead
	if usesShortHeader {
		overhead = shortHeader{epoch: t.view.epoch, sequence: s.nextSequence}.getOverhead()
	}
	if overhead+routing.HeaderSize+inner.size > MaxDatagramSize {
		splitPacket(inner, func(piece *packet) { t.sendToHop(hop, header, piece, now) })
		return
	}
	outer := newPacket(path, inner.class, dataHeaderSize)
	outer.content, outer.flow, outer.backlog, inner.backlog = inner.content, inner.flow, inner.backlog, nil
	body := outer.appendFrame(frameRelay, classChannels[inner.class], routing.HeaderSize+inner.size)
	copy(body[len(header.Append(body[:0])):], inner.data[:inner.size])
	inner.release()
	t.encryptPacket(s, outer, usesShortHeader)
	if t.router.NeedsSecondCopy(header, hop.Device) {
		t.queueSecondCopy(s, outer)
	}
	t.queueSealedPacket(s, outer)
}

// handleRelayFrame opens or passes on a datagram that the peer of s has relayed. It reports whether the frame is well formed.
func (t *Transport) handleRelayFrame(s *session, f frame, now time.Duration) bool {
	header, data, isValid := routing.DecodeHeader(f.body)
	if !isValid || len(data) < prefixSize {
		return false
	}
	isLocal, hop := t.router.AcceptRelayed(s.device.id, &header, now)
	if isLocal {
		t.handleDatagram(datagram{data, makeRelayedRoute(header.Source)}, now)
		return true
	}
	class := messageClasses[f.channel]
	if len(data) >= minFullSize {
		class = fragmentClasses[f.channel]
	}
	inner := newPacket(route{}, class, len(data))
	inner.content, inner.flow = contentForwarded, getFlow(header.Source)
	copy(inner.data[:], data)
	t.sendToHop(hop, header, inner, now)
	return true
}

// getRelayedPeer returns the sender of a relayed datagram. It has the listed address if the view lists its process.
func (t *Transport) getRelayedPeer(s *session) *model.Peer {
	if s.relayedPeer == nil || s.relayedPeerEpoch != t.view.epoch {
		peer := model.Peer{Device: s.device.id, Key: s.device.key, Incarnation: s.incarnation}
		if member := t.view.findMember(peer.Device); member != nil && member.Incarnation == peer.Incarnation {
			peer.Address = member.Address
		}
		peer.Address = cmp.Or(peer.Address, makeRelayedRoute(routing.GetNodeID(peer.Device)).remote.String())
		s.relayedPeer, s.relayedPeerEpoch = &peer, t.view.epoch
	}
	return s.relayedPeer
}
