package transport

import (
	"cmp"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	maxNonmemberSessions = 2048 // in addition to one for each member
	maxSessionsPerDevice = 8
	// A nonmember's session is dropped after idleSessionTimeout without use. The
	// check runs during SetMembers, at most once every sweepInterval.
	idleSessionTimeout = 2 * time.Minute
	sweepInterval      = 30 * time.Second

	sessionKeyDomain = "ceres transport key v2\x00"
)

// remoteDevice is a device whose key the view or a certificate vouches for.
type remoteDevice struct {
	id     model.DeviceID
	key    model.PublicKey
	secret [32]byte
	// certificate is the latest that has been verified. The generations are those of Credentials.
	certificate                 identity.Certificate
	generation, guestGeneration uint32
	statement                   string // of its latest proven handshake
	isAttached, isGuest         bool   // see classifyDevice
	sessions                    []*session
	// newest answered the most recent challenge, which was issued at provenAt.
	newest   *session
	provenAt time.Duration
}

// session is the state shared with one incarnation of a device.
type session struct {
	id          sessionID
	device      *remoteDevice
	incarnation model.Incarnation
	aead        cipher.AEAD // nil once dropped
	direction   byte        // first nonce byte of sent datagrams; the peer uses the other value

	nextSequence uint64
	open         [classCount]*packet // partly filled, not yet sealed
	isUnflushed  bool

	// address is the source of the newest authenticated direct datagram, which had directSequence. Until there is
	// one, directPeer is nil and address is the one that the caller of Send named.
	address        netip.AddrPort
	directPeer     *model.Peer
	directSequence uint64
	// localAddress is the destination of that datagram. A stateful firewall accepts replies from no other address.
	localAddress netip.Addr
	carrier      carrier
	isSplitting  bool // as that datagram asked

	// peer is the sender of the latest datagram: directPeer, or relayedPeer as of relayedPeerEpoch.
	peer, relayedPeer *model.Peer
	relayedPeerEpoch  uint32
	// isRelayed is the router's choice for the latest message or, if that is later, how the latest datagram came.
	isRelayed bool

	lastUsedAt      time.Duration
	lastReceivedAt  time.Duration
	unansweredSince time.Duration // the first send after lastReceivedAt, or zero
	supersededAt    time.Duration // when another incarnation of the device proved to be running, or zero

	// The window knows nothing of datagrams that a dropped predecessor accepted.
	// Those all had an epoch below epochFloor and a sequence below provenSequence.
	epochFloor     uint64
	provenSequence uint64
	nextEpoch      uint64 // above the epoch of every accepted datagram
	window         replayWindow
}

type sessionTable struct {
	sessions     map[processID]*session
	sessionsByID map[sessionID][]*session
	devices      map[model.DeviceID]*remoteDevice // those with a session
	// sequenceCount is the number of sequence numbers allocated by all sessions.
	// A new session starts there, so it repeats no nonce of a dropped one.
	sequenceCount uint64
	// These two summarize all dropped sessions: the maximum of their nextEpoch and of their lastReceivedAt.
	epochFloor     uint64
	challengeFloor time.Duration
	lastSweepAt    time.Duration
}

func (s *session) getProcessID() processID { return processID{s.device.id, s.incarnation} }

func (s *session) isDropped() bool { return s.aead == nil }

func (s *session) hasReceivedData() bool { return s.nextEpoch > 0 }

func (s *session) getDirectRoute() route { return route{s.address, s.localAddress, s.carrier} }

func (s *session) getRoute() route {
	if s.isRelayed {
		return makeRelayedRoute(routing.GetNodeID(s.device.id))
	}
	return s.getDirectRoute()
}

// recordReceipt follows the addresses of the newest authenticated direct datagram.
func (t *Transport) recordReceipt(s *session, sequence uint64, path route, now time.Duration) {
	s.lastUsedAt, s.lastReceivedAt, s.unansweredSince = now, now, 0
	delete(t.exclusions, path.remote)
	s.isRelayed = path.isRelayed()
	if s.isRelayed {
		s.peer = t.getRelayedPeer(s)
		return
	}
	t.recordCarrier(path)
	if s.directPeer == nil || sequence > s.directSequence {
		s.directSequence, s.localAddress, s.carrier = sequence, path.local, path.carrier
		if s.directPeer == nil || path.remote != s.address {
			s.address = path.remote
			s.directPeer = &model.Peer{Device: s.device.id, Key: s.device.key, Incarnation: s.incarnation, Address: path.remote.String()}
			t.resolver.recordZone(path.remote.Addr())
		}
	}
	s.peer = s.directPeer
}

func (t *Transport) allocateSequence(s *session) uint64 {
	t.sequenceCount++
	s.nextSequence++
	return s.nextSequence - 1
}

// buildNonce returns a slice that is valid until the next call.
func (t *Transport) buildNonce(direction byte, sequence uint64) []byte {
	t.nonce[0] = direction
	binary.BigEndian.PutUint64(t.nonce[4:], sequence)
	return t.nonce[:]
}

// deriveSession returns a session that is not yet in the table. No session with
// the same process may be in the table while the result allocates sequence numbers.
func (t *Transport) deriveSession(device *remoteDevice, incarnation model.Incarnation) *session {
	s := &session{
		device:         device,
		incarnation:    incarnation,
		nextSequence:   t.sequenceCount,
		epochFloor:     t.epochFloor,
		provenSequence: math.MaxUint64,
	}
	ends := [2]processID{{t.device.ID, t.incarnation}, {device.id, incarnation}}
	if cmp.Or(t.device.ID.Compare(device.id), cmp.Compare(t.incarnation, incarnation)) > 0 {
		ends[0], ends[1], s.direction = ends[1], ends[0], 1
	}
	info := []byte(sessionKeyDomain)
	for _, end := range ends {
		info = binary.BigEndian.AppendUint64(append(info, end.device[:]...), uint64(end.incarnation))
	}
	material, err := hkdf.Key(sha256.New, device.secret[:], t.meshID[:], string(info), sessionIDSize+chacha20poly1305.KeySize)
	if err == nil {
		s.id = sessionID(binary.BigEndian.Uint32(material) >> 1)
		s.aead, err = chacha20poly1305.New(material[sessionIDSize:])
	}
	if err != nil {
		panic(err) // both fail only on an invalid key size
	}
	return s
}

func (t *Transport) addSession(s *session, now time.Duration) {
	s.lastUsedAt = now
	device := s.device
	device.sessions = append(device.sessions, s)
	t.devices[device.id] = device
	t.sessions[s.getProcessID()] = s
	t.sessionsByID[s.id] = append(t.sessionsByID[s.id], s)
	if len(device.sessions) > maxSessionsPerDevice {
		t.dropLeastRecentlyUsed(slices.Clone(device.sessions), s, 1)
	}
	if len(t.sessions) > len(t.view.members)+maxNonmemberSessions {
		t.dropLeastRecentlyUsed(t.listNonmemberSessions(), s, maxNonmemberSessions/4)
	}
}

// openMemberSession returns a new session if the view lists process, and otherwise nil.
func (t *Transport) openMemberSession(process processID, now time.Duration) *session {
	member := t.view.findMember(process.device)
	if member == nil || member.Incarnation != process.incarnation || member.Device == t.device.ID ||
		t.gatekeeper.CheckAdmission(Credentials{Device: member.Device, Key: member.Key}) != nil {
		return nil
	}
	device := t.devices[member.Device]
	if device == nil {
		secret, err := t.device.ComputeSharedSecret(member.Key)
		if err != nil {
			return nil
		}
		device = &remoteDevice{id: member.Device, key: member.Key, secret: secret}
	}
	s := t.deriveSession(device, process.incarnation)
	t.addSession(s, now)
	return s
}

func (t *Transport) dropSession(s *session) {
	t.epochFloor = max(t.epochFloor, s.nextEpoch)
	t.challengeFloor = max(t.challengeFloor, s.lastReceivedAt)
	s.aead = nil
	for class, p := range s.open {
		if p != nil {
			p.release()
			s.open[class] = nil
		}
	}
	delete(t.sessions, s.getProcessID())
	t.sessionsByID[s.id] = slices.DeleteFunc(t.sessionsByID[s.id], (*session).isDropped)
	if len(t.sessionsByID[s.id]) == 0 {
		delete(t.sessionsByID, s.id)
	}
	device := s.device
	device.sessions = slices.DeleteFunc(device.sessions, (*session).isDropped)
	if device.newest == s {
		device.newest = nil
	}
	if len(device.sessions) == 0 {
		delete(t.devices, device.id)
	}
}

func (t *Transport) listNonmemberSessions() []*session {
	var sessions []*session
	for process, s := range t.sessions {
		if !t.view.isMember(process) {
			sessions = append(sessions, s)
		}
	}
	return sessions
}

func (t *Transport) dropLeastRecentlyUsed(sessions []*session, exempt *session, count int) {
	sessions = slices.DeleteFunc(sessions, func(s *session) bool { return s == exempt })
	slices.SortFunc(sessions, func(a, b *session) int { return cmp.Compare(a.lastUsedAt, b.lastUsedAt) })
	for _, s := range sessions[:count] {
		t.dropSession(s)
	}
}

// dropIdleSessions keeps any session whose removal would raise epochFloor close
// to the current epoch, because first contacts would then need a handshake.
func (t *Transport) dropIdleSessions(now time.Duration) {
	if now-t.lastSweepAt < sweepInterval {
		return
	}
	t.lastSweepAt = now
	for _, s := range t.listNonmemberSessions() {
		if now-s.lastUsedAt > idleSessionTimeout && s.nextEpoch < uint64(t.view.epoch) {
			t.dropSession(s)
		}
	}
}
