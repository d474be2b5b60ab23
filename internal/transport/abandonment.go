package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"cepheid.example/ceres/internal/identity"
	"cepheid.example/ceres/internal/model"
)

// ErrAbandonmentProven is the only authenticated rejection: it comes from a
// device that the local policy admits, and answers a challenge of this process.
// It wraps identity.ErrDeviceAbandoned, which alone stands for an unauthenticated notice.
var ErrAbandonmentProven = fmt.Errorf("%w", identity.ErrDeviceAbandoned)

// refuseHandshake proves an abandonment, because its receiver must stop voting.
func (t *Transport) refuseHandshake(destination netip.AddrPort, device *remoteDevice, refused *handshake, reason error) {
	if !errors.Is(reason, identity.ErrDeviceAbandoned) || refused.challenge.isZero() {
		t.sendRejection(destination, refused.challenge, reason)
		return
	}
	s, _ := t.findOrDeriveSession(device, refused.incarnation)
	t.sendCertificate(kindAbandonment, destination, challenge{}, s, refused.challenge)
}

// handleAbandonment treats a notice without a valid proof as an ordinary rejection.
func (t *Transport) handleAbandonment(d datagram, now time.Duration) {
	message, isValid := decodeHandshake(d.data)
	switch {
	case !isValid || d.data[1] != WireVersion:
		t.counters.countDrop(dropMalformed)
	case !t.isChallengeValid(&message.answered, now):
		t.counters.countDrop(dropAuthentication)
	case t.onRejected != nil && t.allowHandshake():
		reason := identity.ErrDeviceAbandoned
		if device, err := t.admitDevice(model.DeriveDeviceID(message.key, message.instance), &message); err == nil {
			if s, _ := t.findOrDeriveSession(device, message.incarnation); t.verifyProof(s, &message, d, now) {
				reason = ErrAbandonmentProven
			}
		}
		t.rejections = append(t.rejections, rejection{d.source, reason})
	}
}
