package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Two histories exchange no message if the policy of one excludes the devices of the other, so their handshakes detect that fork (V7).

const (
	// historyClaimTag is the extension of a handshake that holds a historyClaim. A device adds it once a policy has rejected it.
	historyClaimTag model.ExtensionTag = 4
	// rejectionReasonTag is the extension of a proven rejection that holds an index of rejectionReasons.
	rejectionReasonTag model.ExtensionTag = 5
	// noMajorityTag is the extension of a proven rejection whose sender has no majority. Such a rejection stops no device.
	noMajorityTag model.ExtensionTag = 6
)

// historyClaim is the epoch of a device's view, and the hash of its last branch. It is zero without a view.
type historyClaim struct {
	epoch      model.Epoch
	branchHash uint64
}

// forkContact is a rejection of or by a device that may belong to another history.
type forkContact struct {
	device  *remoteDevice
	claim   historyClaim
	address netip.AddrPort
	at      time.Duration
}

type forkTable struct {
	history     model.History
	hasMajority bool
	// forkedCaller is the latest device of another history that the policy has rejected. It is not authenticated.
	forkedCaller forkContact
	// provenExclusions holds the authenticated subset of exclusionTimes.
	provenExclusions map[netip.AddrPort]forkContact
}

// SetHistory sets the history of the installed view.
func (t *Transport) SetHistory(history model.History) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history = history
}

// SetHasMajority sets whether that history can commit. Only then do the rejections of this device stop others.
func (t *Transport) SetHasMajority(hasMajority bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasMajority = hasMajority
}

func (t *Transport) encodeHistoryClaim() model.Extensions {
	branchHash, _ := t.history.Lineage.GetBranchHash(t.history.Epoch)
	value := binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, branchHash), uint64(t.history.Epoch))
	return model.ExtensionFields{historyClaimTag: string(value)}.Encode()
}

func decodeHistoryClaim(message *handshake) historyClaim {
	const hashSize = 8
	value := []byte(message.extensions.Decode()[historyClaimTag])
	if len(value) < hashSize {
		return historyClaim{}
	}
	epoch, _ := binary.Uvarint(value[hashSize:]) // 0 if malformed
	return historyClaim{model.Epoch(epoch), binary.BigEndian.Uint64(value)}
}

// isOutsideHistory reports whether claim names a view that does not lead to the installed one.
func (t *Transport) isOutsideHistory(claim historyClaim) bool {
	branchHash, isKnown := t.history.Lineage.GetBranchHash(claim.epoch)
	return claim.epoch > t.history.Epoch || claim.epoch != 0 && isKnown && branchHash != claim.branchHash
}

// isWithinHistory reports whether claim names a view that is known to lead to the installed one.
func (t *Transport) isWithinHistory(claim historyClaim) bool {
	branchHash, isKnown := t.history.Lineage.GetBranchHash(claim.epoch)
	return claim.epoch != 0 && claim.epoch < t.history.Epoch && isKnown && branchHash == claim.branchHash
}

// rejectHandshake answers message with one datagram. device is nil unless reason is an exclusion.
func (t *Transport) rejectHandshake(device *remoteDevice, message *handshake, path route, reason error, now time.Duration) {
	claim := decodeHistoryClaim(message)
	mayBeForked := device != nil && claim.epoch != 0
	if mayBeForked && t.hasMajority && t.isOutsideHistory(claim) || device != nil && t.view.policy.IsAbandoned(device.id) {
		t.forkedCaller = forkContact{device, claim, path.remote, now}
	}
	if !mayBeForked || message.challenge.isZero() {
		t.sendRejection(path, message.challenge, reason)
		return
	}
	prover, _ := t.findOrDeriveSession(device, message.incarnation)
	extensions := t.encodeHistoryClaim().WithField(rejectionReasonTag, string([]byte{byte(slices.Index(rejectionReasons, reason))}))
	if !t.hasMajority {
		extensions = extensions.WithField(noMajorityTag, "\x01")
	}
	t.sendCertificate(kindProvenRejection, path, challenge{}, prover, message.challenge, extensions)
}

// handleProvenRejection adds no session. A rejection by a device that this one's policy excludes counts as an unproven one.
func (t *Transport) handleProvenRejection(d datagram, now time.Duration) {
	if !t.allowHandshake() {
		return
	}
	message, isValid := decodeHandshake(d.data)
	code := message.extensions.Decode()[rejectionReasonTag]
	if !isValid || d.data[1] != WireVersion || len(code) != 1 {
		t.counters.countDrop(dropMalformed)
		return
	}
	if !t.isChallengeValid(&message.answered, now) {
		t.counters.countDrop(dropAuthentication)
		return
	}
	hasMajority := message.extensions.Decode()[noMajorityTag] == ""
	t.recordRejection(d.route.remote, decodeRejectionReason(code[0]), !hasMajority && t.isWithinHistory(decodeHistoryClaim(&message)), now)
	if !hasMajority {
		return
	}
	device, err := t.admitDevice(model.DeriveDeviceID(message.key, message.instance), &message)
	if err != nil {
		t.counters.countDrop(dropNotAdmitted)
		return
	}
	if s, _ := t.findOrDeriveSession(device, message.incarnation); !t.hasValidTag(s, &message, d) {
		t.counters.countDrop(dropAuthentication)
		return
	}
	if t.provenExclusions == nil || len(t.provenExclusions) >= maxExclusionCount {
		t.provenExclusions = map[netip.AddrPort]forkContact{}
	}
	t.provenExclusions[d.route.remote] = forkContact{device, decodeHistoryClaim(&message), d.route.remote, now}
}

// HasProvenExclusion reports whether a device of another history with a majority has rejected this one within maxAge, and has
// not admitted it since. Only a device that the installed policy admits counts, so neither an outsider nor a revoked device does.
func (t *Transport) HasProvenExclusion(maxAge time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, contact := range t.provenExclusions {
		if t.clock.now()-contact.at < maxAge && t.view.checkPolicy(contact.device) == nil && t.isOutsideHistory(contact.claim) {
			return true
		}
	}
	return false
}

// FindRejectedAbandonedDevice returns the address of an abandoned device, or one of another
// history, that the policy has rejected within maxAge and still rejects, or the zero value.
func (t *Transport) FindRejectedAbandonedDevice(maxAge time.Duration) netip.AddrPort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	caller := &t.forkedCaller
	if caller.device == nil || t.clock.now()-caller.at > maxAge || t.view.checkPolicy(caller.device) == nil {
		return netip.AddrPort{}
	}
	return caller.address
}
