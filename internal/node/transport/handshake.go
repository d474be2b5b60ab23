package transport

import (
	"bytes"
	"hash/maphash"
	"math"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxHandshakeRate bounds, per second, the work and the replies that unauthenticated datagrams cause.
	maxHandshakeRate = 2000
	// challengeInterval is the least time between unsolicited hellos to one address.
	challengeInterval  = 100 * time.Millisecond
	challengeSlotCount = 64
	maxCandidates      = 1024
	maxHeldDatagrams   = 256
	// unsolicitedHandshakeID marks the challenges of challengeSource. No pending handshake has it.
	unsolicitedHandshakeID = math.MaxUint64
)

var addressHashSeed = maphash.MakeSeed()

type handshakeTable struct {
	challengeKey     [32]byte
	handshakeLimiter *rate.Limiter
	// candidates have shown a valid certificate but no proof. They save verifying it twice.
	candidates map[model.DeviceID]*remoteDevice
	// challenged is a direct-mapped cache of recent unsolicited hellos.
	challenged [challengeSlotCount]struct {
		address netip.AddrPort
		at      time.Duration
	}
	held []heldDatagram // oldest first

	pending         map[destination]*pendingHandshake
	pendingBytes    int
	lastHandshakeID uint64

	refusalTable
}

// heldDatagram waits for its sender's proof.
type heldDatagram struct {
	datagram
	receivedAt time.Duration
}

// challengeSource starts a handshake with the sender of a datagram that could not be opened.
func (t *Transport) challengeSource(path route, now time.Duration) {
	source := path.remote
	slot := &t.challenged[maphash.Comparable(addressHashSeed, source)%challengeSlotCount]
	if (slot.address == source && now-slot.at < challengeInterval) || !t.allowHandshake() {
		return
	}
	slot.address, slot.at = source, now
	t.sendHandshake(path, t.issueChallenge(unsolicitedHandshakeID, now), nil, challenge{})
}

func (t *Transport) allowHandshake() bool {
	isAllowed := t.handshakeLimiter.Allow()
	if !isAllowed {
		t.counters.countDrop(dropHandshakeRate)
	}
	return isAllowed
}

// sendHandshake sends the local certificate, with a proof for answered if prover is set.
func (t *Transport) sendHandshake(path route, issued challenge, prover *session, answered challenge) {
	t.sendCertificate(path, issued, prover, answered, nil)
}

// SetCertificate replaces the certificate in this device's handshakes.
func (t *Transport) SetCertificate(certificate identity.Certificate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.certificate = certificate
}

// sendCertificate sends a handshake, or a proven rejection if reason is not nil.
func (t *Transport) sendCertificate(path route, issued challenge, prover *session, answered challenge, reason error) {
	message := handshake{
		challenge:   issued,
		mesh:        t.meshID,
		key:         t.device.Key,
		instance:    t.device.Instance,
		incarnation: t.incarnation,
		certificate: t.certificate,
		statement:   t.gatekeeper.GetStatement(),
	}
	kind := byte(kindHandshake)
	if reason != nil {
		kind, message.reasonCode = kindProvenRejection, encodeRejectionReason(reason)
	}
	if prover != nil {
		message.answered, message.sequence = answered, t.allocateSequence(prover)
	}
	p := newPacket(path, classControl, 0)
	p.content, p.size = contentHandshake, len(message.append(p.data[:0]))
	p.data[0] = kind
	if prover != nil {
		prover.aead.Seal(p.data[p.size:p.size], t.buildNonce(prover.direction, message.sequence), nil, p.data[:p.size])
		p.size += tagSize
	}
	t.queuePacket(p)
}

func (t *Transport) handleHandshake(d datagram, now time.Duration) {
	if !t.allowHandshake() {
		return
	}
	if d.data[1] != WireVersion && len(d.data) >= rejectionSize {
		t.rejectOtherVersion(d, now)
		return
	}
	message, isValid := decodeHandshake(d.data)
	if !isValid {
		t.counters.countDrop(dropMalformed)
		return
	}
	process := processID{model.DeriveDeviceID(message.key, message.instance), message.incarnation}
	if process == (processID{t.device.ID, t.incarnation}) {
		return // a contact address is this process
	}
	device, err := t.verifyCertificate(&message)
	if err != nil {
		t.counters.countDrop(dropNotAdmitted)
		t.sendRejection(d.route, message.challenge, err)
		return
	}
	if err := t.gatekeeper.CheckAdmission(message.getCredentials(device)); err != nil {
		t.counters.countDrop(dropNotAdmitted)
		t.excludeDevice(device, &message, makeRefusal(device, &message, d, err, now), d.route)
		return
	}
	// A session enters the table only with a proof, so replayed hellos displace nothing.
	s, isKnown := t.findOrDeriveSession(device, process.incarnation)
	if message.answered.isZero() {
		t.reportHandshake(device, d.route, false)
		if !message.challenge.isZero() {
			t.sendHandshake(d.route, t.issueChallenge(0, now), s, message.challenge)
		}
		return
	}
	if !t.verifyProof(s, &message, d, now) {
		return
	}
	t.reportHandshake(device, d.route, true)
	delete(t.refusedDevices, device.id)
	if !isKnown {
		delete(t.candidates, device.id)
		t.addSession(s, now)
	}
	if !message.challenge.isZero() {
		t.sendHandshake(d.route, challenge{}, s, message.challenge)
	}
	t.openHeldDatagrams(s, now)
	if s.isDropped() {
		return
	}
	t.recordRunningProcess(s, message.answered.getIssueTime(), now)
	t.completeHandshakes(s, message.answered.getHandshakeID(), now)
}

func (t *Transport) reportHandshake(device *remoteDevice, path route, isProven bool) {
	if t.onHandshake != nil {
		t.onHandshake(model.Peer{Device: device.id, Address: path.remote.String()}, isProven)
	}
}

func (t *Transport) findOrDeriveSession(device *remoteDevice, incarnation model.Incarnation) (s *session, isKnown bool) {
	s, isKnown = t.sessions[processID{device.id, incarnation}]
	if !isKnown {
		s = t.deriveSession(device, incarnation)
	}
	return s, isKnown
}

// verifyCertificate returns the sender's record, or an element of rejectionReasons.
func (t *Transport) verifyCertificate(message *handshake) (*remoteDevice, error) {
	if message.mesh != t.meshID {
		return nil, ErrOtherMesh
	}
	id := model.DeriveDeviceID(message.key, message.instance)
	device := t.devices[id]
	if device == nil {
		device = t.candidates[id]
	}
	if device != nil && message.certificate == device.certificate && message.certificate.Generation != 0 {
		return device, nil
	}
	isGuest, err := t.device.Authority.VerifyCertificate(message.key, &message.certificate)
	if err != nil {
		return nil, err
	}
	if device == nil {
		secret, err := t.device.ComputeSharedSecret(message.key)
		if err != nil {
			return nil, identity.ErrInvalidCertificate
		}
		if len(t.candidates) >= maxCandidates {
			clear(t.candidates)
		}
		device = &remoteDevice{id: id, key: message.key, secret: secret}
		t.candidates[id] = device
	}
	if device.certificate = message.certificate; isGuest {
		device.guestGeneration = max(device.guestGeneration, message.certificate.Generation)
	} else {
		device.generation = max(device.generation, message.certificate.Generation)
	}
	return device, nil
}

// getCredentials returns those of device, the sender, with the statement of this handshake.
func (h *handshake) getCredentials(device *remoteDevice) Credentials {
	credentials := device.getCredentials()
	credentials.Statement = h.statement
	return credentials
}

// hasValidTag reports whether the peer of s has sent d, which is the encoding of message and has a proof.
func (t *Transport) hasValidTag(s *session, message *handshake, d datagram) bool {
	signed, tag := d.data[:len(d.data)-tagSize], d.data[len(d.data)-tagSize:]
	_, err := s.aead.Open(nil, t.buildNonce(s.direction^1, message.sequence), tag, signed)
	return err == nil
}

func (t *Transport) verifyProof(s *session, message *handshake, d datagram, now time.Duration) bool {
	if !t.hasValidTag(s, message, d) {
		t.counters.countDrop(dropAuthentication)
		return false
	}
	if !t.isChallengeValid(&message.answered, now) || !s.window.accept(message.sequence) {
		t.counters.countDrop(dropReplay)
		return false
	}
	t.counters.handshakes.Add(1)
	s.provenSequence = min(s.provenSequence, message.sequence)
	t.recordReceipt(s, message.sequence, d.route, now)
	s.device.statement = message.statement
	t.classifyDevice(s.device)
	if !d.route.isRelayed() && t.isRouted(s) {
		t.router.RecordData(s.directPeer, now)
	}
	return true
}

// recordRunningProcess redirects sends for the device's other incarnations to s.
// Incarnations are unordered, so the proof for the latest challenge decides.
func (t *Transport) recordRunningProcess(s *session, issuedAt, now time.Duration) {
	device := s.device
	if issuedAt < device.provenAt {
		return
	}
	device.newest, device.provenAt = s, issuedAt
	for _, other := range device.sessions {
		other.supersededAt = now
	}
	s.supersededAt = 0
	if member := t.view.findMember(device.id); member != nil {
		t.addSupersededSession(s, member.Incarnation, now)
	}
}

// addSupersededSession records that sends to incarnation belong to active, unless it has a session.
func (t *Transport) addSupersededSession(active *session, incarnation model.Incarnation, now time.Duration) {
	if !active.isDropped() && t.sessions[processID{active.device.id, incarnation}] == nil {
		s := t.deriveSession(active.device, incarnation)
		s.supersededAt = now
		t.addSession(s, now)
	}
}

func (t *Transport) holdDatagram(d datagram, now time.Duration) {
	for len(t.held) > 0 && (len(t.held) == maxHeldDatagrams || now-t.held[0].receivedAt > maxPacketLifetime) {
		t.counters.countDrop(dropUnknownSender)
		t.held[0] = heldDatagram{}
		t.held = t.held[1:]
	}
	t.held = append(t.held, heldDatagram{datagram{bytes.Clone(d.data), d.route}, now})
}

// openHeldDatagrams removes the datagrams of s before it opens any, because one that was relayed inside them
// may be held in turn, or complete another handshake.
func (t *Transport) openHeldDatagrams(s *session, now time.Duration) {
	var matching []datagram
	t.held = slices.DeleteFunc(t.held, func(held heldDatagram) bool {
		if now-held.receivedAt > maxPacketLifetime {
			t.counters.countDrop(dropUnknownSender)
			return true
		}
		_, isMatch := s.matchHeader(held.data)
		if isMatch {
			matching = append(matching, held.datagram)
		}
		return isMatch
	})
	for _, d := range matching {
		if header, _ := s.matchHeader(d.data); !s.isDropped() && s.isAfterPredecessors(&header) {
			t.openData(s, &header, d, now)
		} else {
			t.counters.countDrop(dropReplay)
		}
	}
}
