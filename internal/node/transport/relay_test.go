package transport

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/routing"
)

// startRelayedPair returns two members that reach each other only through a third, once that path works.
func startRelayedPair(t *testing.T) (a, relay, b *endpoint) {
	t.Helper()
	invite := newInvite()
	a, relay, b = startDevice(t, invite), startDevice(t, invite), startDevice(t, invite)
	installView(1, a, relay, b)
	a.SetDropFilter(func(destination netip.AddrPort) bool { return destination == b.LocalAddress() })
	b.SetDropFilter(func(destination netip.AddrPort) bool { return destination == a.LocalAddress() })
	waitUntil(t, "a route through the relay", func() bool {
		for _, pair := range [][2]*endpoint{{relay, a}, {relay, b}, {a, b}, {b, a}} {
			pair[0].sendText(pair[1].peer, "probe")
		}
		time.Sleep(10 * time.Millisecond)
		return a.ListRelays()[b.peer.Device] == relay.peer.Device && b.ListRelays()[a.peer.Device] == relay.peer.Device
	})
	for _, pair := range [][2]*endpoint{{a, b}, {b, a}} {
		pair[0].sendText(pair[1].peer, "last")
		for string(pair[1].receiveMessage(t).Payload) != "last" {
		}
	}
	return a, relay, b
}

func TestRelayedMessagesOfEverySizeArriveFromTheirOrigin(t *testing.T) {
	a, relay, b := startRelayedPair(t)
	for _, size := range []int{1, MaxRelayedPayload, MaxRelayedPayload + 1, MaxDatagramPayload, MaxDatagramPayload + 1, 200_000} {
		for channel := range channelCount {
			payload := generatePayload(size)
			a.Send(b.peer, channel, payload)
			a.Flush()
			if message := b.receiveMessage(t); !bytes.Equal(message.Payload, payload) || *message.From != *a.peer || message.channel != channel {
				t.Fatalf("received %d bytes from %+v on channel %d; expected %d from %+v on %d",
					len(message.Payload), message.From, message.channel, size, a.peer, channel)
			}
		}
	}
	relay.expectNoMessage(t)
	if count := b.GetCounters().Drops["malformed"] + relay.GetCounters().Drops["malformed"]; count > 0 {
		t.Errorf("%d datagrams were malformed or too large; expected 0", count)
	}
}

func TestFullRelayedMessageTakesOneDatagram(t *testing.T) {
	a, relay, b := startRelayedPair(t)
	a.Send(b.peer, Blob, generatePayload(MaxRelayedPayload))
	a.Flush()
	b.receiveMessage(t)
	for _, e := range []*endpoint{relay, b} {
		if count := e.GetCounters().FullSizeDatagramsReceived; count != 1 {
			t.Errorf("a hop has carried %d full datagrams; expected 1", count)
		}
	}
}

// All three devices are in one site.
func TestAwaitedMessageCrossesEachLocalHopTwiceAndArrivesOnce(t *testing.T) {
	a, relay, b := startRelayedPair(t)
	a.SendAwaited(b.peer, Control, []byte("text"))
	a.Flush()
	b.expectText(t, a, "text")
	waitUntil(t, "each hop has dropped one copy", func() bool {
		return relay.GetCounters().Drops["replay"] == 1 && b.GetCounters().Drops["replay"] == 1
	})
	b.expectNoMessage(t)
}

func TestRestartedDeviceIsReachedThroughTheRelay(t *testing.T) {
	a, _, b := startRelayedPair(t)
	b.SetIncarnation(identity.NewIncarnation())
	waitUntil(t, "a message for the earlier incarnation arrives", func() bool {
		a.sendText(b.peer, "text")
		time.Sleep(10 * time.Millisecond)
		return len(b.messages) > 0
	})
	b.expectText(t, a, "text")
}

// The relay holds the keys of both hops, but not that of the session between the ends.
func TestRelayCannotSpeakForAnotherDevice(t *testing.T) {
	a, relay, b := startRelayedPair(t)
	relay.mutex.Lock()
	now := relay.clock.now()
	forged := newPacket(route{}, classControl, dataHeaderSize)
	copy(forged.appendFrame(frameMessage, Control, 6), "forged")
	relay.encryptPacket(relay.findSession(b.peer, now), forged, false)
	header := dataHeader{mesh: meshTag(relay.meshID[:]), sender: processID{a.peer.Device, a.peer.Incarnation}, epoch: 1, sequence: 1 << 20}
	header.encode(forged.data[:])
	relay.sendToHop(b.peer, routing.Header{Source: routing.GetNodeID(a.peer.Device), Destination: routing.GetNodeID(b.peer.Device)}, forged, now)
	relay.unlockAndTransmit()
	b.waitForDrop(t, dropAuthentication)
	b.expectNoMessage(t)
}

// The outer datagram waits for the relay's handshake, and the inner one must then wait for its origin's.
func TestHeldDatagramMayCarryAnotherThatIsHeld(t *testing.T) {
	invite := newInvite()
	a, relay, b := startDevice(t, invite), startDevice(t, invite), startDevice(t, invite)
	for _, e := range []*endpoint{a, relay} {
		e.SetMembers(1, listMembers(a, relay, b))
	}
	a.mutex.Lock()
	inner := newPacket(route{}, classControl, dataHeaderSize)
	copy(inner.appendFrame(frameMessage, Control, 4), "text")
	a.encryptPacket(a.findSession(b.peer, a.clock.now()), inner, false)
	a.mutex.Unlock()
	relay.mutex.Lock()
	header := routing.Header{Source: routing.GetNodeID(a.peer.Device), Destination: routing.GetNodeID(b.peer.Device)}
	relay.sendToHop(b.peer, header, inner, relay.clock.now())
	relay.unlockAndTransmit()
	b.expectText(t, a, "text")
}

func TestRelayForwardsNothingForARefusedDevice(t *testing.T) {
	a, relay, b := startRelayedPair(t)
	relay.refuseDevice(a.peer.Device, identity.ErrKeyRevoked)
	a.sendText(b.peer, "text")
	relay.waitForDrop(t, dropNotAdmitted)
	b.expectNoMessage(t)
}

func TestBackloggedRelayDropsOnlyItsHeaviestSource(t *testing.T) {
	const own, light, heavy = 0, 1, 2
	var share relayShare
	var admittedCounts [3]int
	for step := range 10_000 {
		now := time.Hour + time.Duration(step)*100*time.Microsecond
		for source, period := range [...]int{own: 5, light: 20, heavy: 1} {
			if step%period == 0 && share.admitPacket(&packet{flow: flow(source), size: 1000}, true, now) {
				admittedCounts[source]++
			}
		}
	}
	if admittedCounts[own] != 2000 || admittedCounts[light] < 495 || admittedCounts[heavy] < 500 || admittedCounts[heavy] > 2000 {
		t.Errorf("admitted %v of 2,000, 500 and 10,000 packets; expected all of the first two, and between them for the last", admittedCounts)
	}
}
