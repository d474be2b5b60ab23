package transport

import (
	"cmp"
	"net/netip"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxEchoes bounds the echoes that wait for TakeEchoes.
	maxEchoes = 256
	// echoHeaderSize is the probe's options and the size of the address that follows them.
	echoHeaderSize = 2
)

// Probe is a set of options for a request that the peer's transport echoes. The zero value tests only the round trip.
type Probe uint8

// The options of a Probe.
const (
	// ProbeFullSize pads the request and the echo to MaxDatagramSize.
	ProbeFullSize Probe = 1 << iota
	// ProbeListedAddress sends the echo to the address that the peer's view lists, as a first contact would be sent.
	ProbeListedAddress
	// ProbeInPieces splits a full-size request and its echo into pieces.
	ProbeInPieces
)

// Echo is the answer to a probe.
type Echo struct {
	Device model.DeviceID
	Probe  Probe
	// ObservedAddress is the probe's source address as the peer saw it. It is invalid without a direct path.
	ObservedAddress netip.AddrPort
}

// SendProbe queues a probe until the next Flush. Without a session it starts the handshake for a later one.
func (t *Transport) SendProbe(to *model.Peer, probe Probe) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.now()
	if s := t.selectSession(to, now); s != nil {
		t.sendProbeFrame(s.getActiveSession(), s.getActiveSession().getRoute(), frameProbe, []byte{byte(probe)})
	} else {
		t.sendHellos(to, 0, netip.AddrPort{}, now)
	}
}

// sendProbeFrame uses a datagram of its own. Only the options in body[0] decide its size and whether it is split.
func (t *Transport) sendProbeFrame(s *session, path route, kind frameKind, body []byte) {
	size := len(body)
	if Probe(body[0])&ProbeFullSize != 0 {
		size = MaxDatagramPayload
	}
	isRelayed := path.isRelayed()
	if isRelayed {
		size = min(size, MaxRelayedPayload)
	}
	p := newPacket(path, classControl, dataHeaderSize)
	p.content = contentProbe
	padded := p.appendFrame(kind, Control, size)
	clear(padded[copy(padded, body):])
	t.encryptPacket(s, p, isRelayed && s.hasReceivedData())
	if Probe(body[0])&ProbeInPieces != 0 && p.size > MaxPieceSize {
		splitPacket(p, t.queuePacket)
	} else {
		t.queuePacket(p)
	}
}

// handleProbe reports whether the frame is well formed.
func (t *Transport) handleProbe(s *session, f frame, now time.Duration) bool {
	if len(f.body) == 0 {
		return false
	}
	path := s.getRoute()
	// A device that this view does not list has no listed address to fail.
	if member := t.view.findMember(s.device.id); member != nil && Probe(f.body[0])&ProbeListedAddress != 0 &&
		t.router.ContactsFirst(member.Device) {
		if listed := t.resolver.resolve(member.Address, now); listed != path.remote {
			path = route{remote: listed}
		}
	}
	var source netip.AddrPort
	if s.directPeer != nil {
		source = netip.AddrPortFrom(s.address.Addr().WithZone(""), s.address.Port())
	}
	observed, _ := source.MarshalBinary() // never fails
	if path.remote.IsValid() {
		t.sendProbeFrame(s, path, frameEcho, append([]byte{f.body[0], byte(len(observed))}, observed...))
	}
	return true
}

// handleEcho reports whether the frame is well formed.
func (t *Transport) handleEcho(s *session, f frame) bool {
	if len(f.body) < echoHeaderSize || len(f.body) < echoHeaderSize+int(f.body[1]) {
		return false
	}
	echo := Echo{Device: s.device.id, Probe: Probe(f.body[0])}
	err := echo.ObservedAddress.UnmarshalBinary(f.body[echoHeaderSize:][:f.body[1]])
	if err != nil || echo.ObservedAddress.Addr().Zone() != "" {
		return false
	}
	if len(t.echoes) < maxEchoes {
		t.echoes = append(t.echoes, echo)
	}
	return true
}

// TakeEchoes returns the echoes that have arrived since the previous call.
func (t *Transport) TakeEchoes() (echoes []Echo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	echoes, t.echoes = t.echoes, nil
	return echoes
}

// Path is the state of the exchange with one peer process.
type Path struct {
	// Peer has the source address of the last datagram. It is nil if none has arrived.
	Peer *model.Peer
	// LocalAddress is that datagram's destination. It is valid only for a wildcard socket on Linux.
	LocalAddress netip.Addr
	// IsRelayed means that this datagram, or the last one sent, did not travel directly.
	IsRelayed bool
	// IsHeard means that a datagram arrived at most one period before the last use.
	IsHeard bool
	// UnansweredTime has passed since the first send after that datagram. It restarts every few seconds.
	UnansweredTime time.Duration
}

// ListPaths returns up to limit arbitrary paths that were used within the last period.
func (t *Transport) ListPaths(period time.Duration, limit int) (paths []Path) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.now()
	for _, s := range t.sessions {
		if len(paths) == limit {
			break
		}
		if now-s.lastUsedAt <= period && s.supersededAt == 0 {
			paths = append(paths, Path{
				Peer: s.peer, LocalAddress: s.localAddress, IsRelayed: s.isRelayed || s.peer != s.directPeer,
				IsHeard:        s.peer != nil && s.lastUsedAt-s.lastReceivedAt <= period,
				UnansweredTime: now - cmp.Or(s.unansweredSince, now),
			})
		}
	}
	return paths
}
