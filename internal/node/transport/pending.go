package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	maxPendingHandshakes = 4096
	maxPendingMessages   = 64 // for one destination
	maxPendingBytes      = 4 << 20
	// Hellos are sent at 0, 0.2, 0.6 and 1.4 s, and the messages are dropped at 3 s.
	helloTimeout     = 200 * time.Millisecond
	maxHelloAttempts = 4
)

// destination is a device or, for a contact of unknown identity, an address.
type destination struct {
	device  model.DeviceID
	address string
}

func getDestination(peer *model.Peer) destination {
	if peer.Device == (model.DeviceID{}) {
		return destination{address: peer.Address}
	}
	return destination{device: peer.Device}
}

// pendingHandshake holds the messages for a destination without a usable session.
type pendingHandshake struct {
	id           uint64
	target       model.Peer
	messages     []pendingMessage
	attemptCount int
	retryAt      time.Duration
}

type pendingMessage struct {
	channel Channel
	payload []byte
}

func (t *Transport) queueBehindHandshake(to *model.Peer, channel Channel, payload []byte, now time.Duration) {
	handshake := t.pending[getDestination(to)]
	if t.pendingBytes+len(payload) > maxPendingBytes ||
		(handshake == nil && len(t.pending) >= maxPendingHandshakes) ||
		(handshake != nil && len(handshake.messages) >= maxPendingMessages) {
		t.counters.countDrop(dropQueueFull)
		return
	}
	if handshake == nil {
		t.lastHandshakeID++
		handshake = &pendingHandshake{id: t.lastHandshakeID}
		t.pending[getDestination(to)] = handshake
	}
	handshake.messages = append(handshake.messages, pendingMessage{channel, bytes.Clone(payload)})
	t.pendingBytes += len(payload)

	// Repeating the hello for a retransmitted request keeps the backoff from delaying it.
	isRetransmission := handshake.attemptCount > 2
	hasNewAddress := handshake.target.Address != to.Address
	handshake.target = *to
	if handshake.attemptCount == 0 {
		t.attemptHandshake(handshake, now)
	} else if isRetransmission || hasNewAddress {
		t.sendHellos(to, handshake.id, netip.AddrPort{}, now)
	}
}

func (t *Transport) attemptHandshake(handshake *pendingHandshake, now time.Duration) {
	t.sendHellos(&handshake.target, handshake.id, netip.AddrPort{}, now)
	if handshake.attemptCount >= dialAttemptCount && handshake.target.Device == (model.DeviceID{}) {
		t.dialStream(t.resolver.resolve(handshake.target.Address, now))
	}
	handshake.retryAt = now + helloTimeout<<handshake.attemptCount
	handshake.attemptCount++
	t.timer.schedule(now, handshake.retryAt)
}

// sendHellos challenges every known address of a peer except excluded.
func (t *Transport) sendHellos(to *model.Peer, handshakeID uint64, excluded netip.AddrPort, now time.Duration) {
	addresses := [...]netip.AddrPort{excluded, t.resolver.resolve(to.Address, now), {}, {}, {}}
	if to.Device != (model.DeviceID{}) && t.router.IsRelayed(to.Device, now) {
		addresses[4] = makeRelayedRoute(routing.GetNodeID(to.Device)).remote
	}
	if member := t.view.findMember(to.Device); member != nil {
		addresses[2] = t.resolver.resolve(member.Address, now)
		if addresses[4].IsValid() {
			addresses[0] = addresses[2] // The router probes the listed address, if this device should.
		}
	}
	if device := t.devices[to.Device]; device != nil && device.newest != nil {
		addresses[3] = device.newest.address
	}
	for index, address := range addresses {
		if index > 0 && address.IsValid() && !slices.Contains(addresses[:index], address) {
			t.sendHandshake(t.makeDirectRoute(address), t.issueChallenge(handshakeID, now), nil, challenge{})
		}
	}
}

func (t *Transport) retryHandshakes(now time.Duration) {
	for _, handshake := range t.pending {
		switch {
		case handshake.retryAt > now:
			t.timer.schedule(now, handshake.retryAt)
		case handshake.attemptCount == maxHelloAttempts:
			t.abandonHandshake(handshake)
		default:
			t.attemptHandshake(handshake, now)
		}
	}
}

// resumeHandshakes continues the sends that waited for the lookup of address.
func (t *Transport) resumeHandshakes(address string) {
	t.mutex.Lock()
	defer t.unlockAndTransmit()
	now := t.clock.now()
	for _, handshake := range t.pending {
		if handshake.target.Address != address || t.isClosed {
			continue
		}
		if s := t.selectSession(&handshake.target, now); s != nil {
			t.sendPendingMessages(handshake, s, now)
		} else {
			t.sendHellos(&handshake.target, handshake.id, netip.AddrPort{}, now)
		}
	}
	t.sealOpenPackets()
}

// completeHandshakes sends the messages that waited for the device of s, and
// those for the contact whose hello s answered.
func (t *Transport) completeHandshakes(s *session, handshakeID uint64, now time.Duration) {
	if s.isDropped() {
		return
	}
	if handshakeID != 0 {
		for key, handshake := range t.pending {
			if handshake.id == handshakeID && key.address != "" {
				t.sendPendingMessages(handshake, s, now)
			}
		}
	}
	if handshake := t.pending[destination{device: s.device.id}]; handshake != nil {
		t.sendPendingMessages(handshake, s, now)
		t.addSupersededSession(s, handshake.target.Incarnation, now)
	}
}

func (t *Transport) sendPendingMessages(handshake *pendingHandshake, s *session, now time.Duration) {
	for _, message := range handshake.messages {
		t.queueForDevice(s, message.channel, message.payload, now)
	}
	t.removeHandshake(handshake)
}

func (t *Transport) abandonHandshake(handshake *pendingHandshake) {
	t.counters.drops[dropHandshakeFailed].Add(uint64(len(handshake.messages)))
	t.removeHandshake(handshake)
}

func (t *Transport) removeHandshake(handshake *pendingHandshake) {
	for _, message := range handshake.messages {
		t.pendingBytes -= len(message.payload)
	}
	delete(t.pending, getDestination(&handshake.target))
}
