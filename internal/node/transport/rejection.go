package transport

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/node/identity"
)

// maxExclusionCount bounds exclusionTimes and provenExclusions, whose keys are not authenticated.
const maxExclusionCount = 1024

// Reasons for a rejected handshake, in addition to the admission errors of package identity.
var (
	ErrOtherMesh   = errors.New("the peer belongs to another mesh")
	ErrWireVersion = errors.New("the peer uses another wire version; install the newer of the two releases on both devices")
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
}

type rejection struct {
	source netip.AddrPort
	reason error
}

// exclusionTime is the latest rejection by one peer's policy.
type exclusionTime struct {
	at time.Duration
	// isOutdated means that the peer has no majority, and that its view leads to the installed one.
	isOutdated bool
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
	p.data[rejectionSize-1] = byte(slices.Index(rejectionReasons, reason))
	t.sealed[classControl].push(p)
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
	case answered.getHandshakeID() == unsolicitedHandshakeID && errors.Is(reason, ErrOtherMesh):
		// A short header names no mesh. Its sender addressed an earlier device at this address.
		t.counters.countDrop(dropOtherMesh)
	default:
		t.recordRejection(d.route.remote, reason, false, now)
	}
}

func (t *Transport) recordRejection(source netip.AddrPort, reason error, isOutdated bool, now time.Duration) {
	if t.onRejected != nil {
		t.rejections = append(t.rejections, rejection{source, reason})
	}
	if IsExclusion(reason) {
		if t.exclusionTimes == nil || len(t.exclusionTimes) >= maxExclusionCount {
			t.exclusionTimes = map[netip.AddrPort]exclusionTime{}
		}
		t.exclusionTimes[source] = exclusionTime{now, isOutdated}
	}
}

// IsExclusion reports whether the reason of a rejection is the peer's admission policy.
func IsExclusion(reason error) bool {
	return errors.Is(reason, identity.ErrKeyRevoked) || errors.Is(reason, identity.ErrInviteReplaced)
}

// HasRecentExclusion reports whether a peer's policy has rejected this device within maxAge, and has not admitted it since.
// An outdated peer does not count.
func (t *Transport) HasRecentExclusion(maxAge time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, exclusion := range t.exclusionTimes {
		if t.clock.now()-exclusion.at < maxAge && !exclusion.isOutdated {
			return true
		}
	}
	return false
}

func decodeRejectionReason(code byte) error {
	if int(code) >= len(rejectionReasons) || rejectionReasons[code] == nil {
		return ErrUnknownReason
	}
	return rejectionReasons[code]
}
