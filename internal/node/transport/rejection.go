package transport

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

// maxRefusalCount bounds each map of a refusalTable, whose keys are not authenticated.
const maxRefusalCount = 1024

// Reasons for a rejected handshake, in addition to the admission errors of package identity.
var (
	ErrOtherMesh    = errors.New("the peer belongs to another mesh")
	ErrWireVersion  = errors.New("the peer uses another wire version")
	ErrFeatureLevel = errors.New("the mesh uses a feature level that this release does not support; upgrade this device")
	// ErrMeshFull tells a joiner to attach instead.
	ErrMeshFull = errors.New("the mesh has as many members as it can keep in one view")
	// ErrUnknownReason stands for a code that a later release has added.
	ErrUnknownReason = errors.New("the peer gave a reason that this release does not know; upgrade this device")
)

// rejectionReasons is indexed by wire code. Only append to it. Nil stands for a code that is no longer sent.
var rejectionReasons = []error{
	ErrWireVersion,
	ErrOtherMesh,
	nil,
	identity.ErrInvalidCertificate,
	identity.ErrKeyRevoked,
	nil,
	identity.ErrInviteReplaced,
	ErrFeatureLevel,
	ErrMeshFull,
}

// IsExclusion reports whether the reason of a rejection comes from the peer's Gatekeeper.
func IsExclusion(reason error) bool {
	return errors.Is(reason, identity.ErrKeyRevoked) || errors.Is(reason, identity.ErrInviteReplaced) ||
		errors.Is(reason, ErrFeatureLevel)
}

// Refusal is a failed handshake with a device whose certificate is valid.
type Refusal struct {
	Credentials
	Address     netip.AddrPort
	Reason      error
	WireVersion uint8 // of the other device

	at time.Duration
}

// refusalTable holds each Refusal until a handshake or a datagram of that peer is accepted.
type refusalTable struct {
	// refusedDevices has the devices that this one has refused. A replayed hello can add one.
	refusedDevices map[model.DeviceID]Refusal
	// exclusions has the peers whose Gatekeepers have proven that they refuse this device.
	exclusions map[netip.AddrPort]Refusal
}

func addRefusal[K comparable](refusals *map[K]Refusal, key K, refusal Refusal) {
	if *refusals == nil || len(*refusals) >= maxRefusalCount {
		*refusals = map[K]Refusal{}
	}
	(*refusals)[key] = refusal
}

func listRefusals[K comparable](refusals map[K]Refusal, since time.Duration) (recent []Refusal) {
	for key, refusal := range refusals {
		if refusal.at > since {
			recent = append(recent, refusal)
		} else if since-refusal.at > time.Hour {
			delete(refusals, key)
		}
	}
	slices.SortFunc(recent, func(left, right Refusal) int { return left.Device.Compare(right.Device) })
	return recent
}

// ListRefusedDevices returns, by ID, the certified devices that this one has refused within maxAge for their wire
// version or by its Gatekeeper, and has not admitted since. Those handshakes are not authenticated.
func (t *Transport) ListRefusedDevices(maxAge time.Duration) []Refusal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return listRefusals(t.refusedDevices, t.clock.now()-maxAge)
}

// ListExclusions returns, by ID, the certified devices whose Gatekeepers have refused this one within maxAge, and have
// not admitted it since. Those rejections are authenticated, but this device's Gatekeeper may refuse their senders.
func (t *Transport) ListExclusions(maxAge time.Duration) []Refusal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return listRefusals(t.exclusions, t.clock.now()-maxAge)
}

// rejection is a pending call of Config.OnRejected.
type rejection struct {
	source netip.AddrPort
	reason error
}

func (t *Transport) reportRejection(source netip.AddrPort, reason error) {
	if t.onRejected != nil {
		t.rejections = append(t.rejections, rejection{source, reason})
	}
}

// sendRejection echoes the challenge, so that only a host that saw the handshake can reject it.
func (t *Transport) sendRejection(path route, answered challenge, reason error) {
	if answered.isZero() {
		return
	}
	p := newPacket(path, classControl, rejectionSize)
	p.content = contentHandshake
	p.data[0], p.data[1] = kindRejection, WireVersion
	copy(p.data[prefixSize:], answered[:])
	p.data[rejectionSize-1] = encodeRejectionReason(reason)
	t.queuePacket(p)
}

// handleRejection changes no state, because a rejection is not authenticated.
func (t *Transport) handleRejection(d datagram, now time.Duration) {
	if len(d.data) != rejectionSize {
		t.counters.countDrop(dropMalformed)
		return
	}
	answered, reason := challenge(d.data[prefixSize:]), decodeRejectionReason(d.data[rejectionSize-1])
	switch {
	case !t.isChallengeValid(&answered, now):
		t.counters.countDrop(dropAuthentication)
	case errors.Is(reason, ErrWireVersion):
		t.handleVersionRejection(d)
	case answered.getHandshakeID() == unsolicitedHandshakeID && errors.Is(reason, ErrOtherMesh):
		// A short header names no mesh. Its sender addressed an earlier device at this address.
		t.counters.countDrop(dropOtherMesh)
	default:
		t.reportRejection(d.route.remote, reason)
	}
}

// excludeDevice answers message, whose sender the Gatekeeper has refused, with a proven rejection.
func (t *Transport) excludeDevice(device *remoteDevice, message *handshake, refusal Refusal, path route) {
	addRefusal(&t.refusedDevices, device.id, refusal)
	if !message.challenge.isZero() {
		prover, _ := t.findOrDeriveSession(device, message.incarnation)
		t.sendCertificate(path, challenge{}, prover, message.challenge, refusal.Reason)
	}
}

// handleProvenRejection adds no session.
func (t *Transport) handleProvenRejection(d datagram, now time.Duration) {
	if !t.allowHandshake() {
		return
	}
	message, isValid := decodeHandshake(d.data)
	if !isValid || d.data[1] != WireVersion {
		t.counters.countDrop(dropMalformed)
		return
	}
	if !t.isChallengeValid(&message.answered, now) {
		t.counters.countDrop(dropAuthentication)
		return
	}
	reason := decodeRejectionReason(message.reasonCode)
	t.reportRejection(d.route.remote, reason)
	device, err := t.verifyCertificate(&message)
	if err != nil {
		t.counters.countDrop(dropNotAdmitted)
		return
	}
	if s, _ := t.findOrDeriveSession(device, message.incarnation); !t.hasValidTag(s, &message, d) {
		t.counters.countDrop(dropAuthentication)
		return
	}
	addRefusal(&t.exclusions, d.route.remote, makeRefusal(device, &message, d, reason, now))
}

// makeRefusal describes the sender of d, which holds message.
func makeRefusal(device *remoteDevice, message *handshake, d datagram, reason error, now time.Duration) Refusal {
	return Refusal{message.getCredentials(device), d.route.remote, reason, d.data[1], now}
}

func encodeRejectionReason(reason error) byte { return byte(slices.Index(rejectionReasons, reason)) }

func decodeRejectionReason(code byte) error {
	if int(code) >= len(rejectionReasons) || rejectionReasons[code] == nil {
		return ErrUnknownReason
	}
	return rejectionReasons[code]
}
