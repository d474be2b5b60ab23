package transport

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestReplayWindowMatchesSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window replayWindow
		isSeen, highest := map[uint64]bool{}, uint64(0)
		steps := rapid.OneOf(rapid.Int64Range(-70, 70), rapid.Int64Range(-2200, 2200), rapid.SampledFrom([]int64{-replayWindowSize - 1, -replayWindowSize, 2048, 1 << 40}))
		for _, step := range rapid.SliceOf(steps).Draw(t, "steps") {
			sequence := uint64(max(0, int64(highest)+step))
			expected := !isSeen[sequence] && sequence+replayWindowSize >= highest
			if window.contains(sequence) != (isSeen[sequence] && sequence+replayWindowSize >= highest) {
				t.Fatalf("contains(%d) = %v with highest %d", sequence, window.contains(sequence), highest)
			}
			if actual := window.accept(sequence); actual != expected {
				t.Fatalf("accept(%d) = %v with highest %d, expected %v", sequence, actual, highest, expected)
			}
			isSeen[sequence], highest = true, max(highest, sequence)
		}
	})
}

func (e *endpoint) dropAllSessions() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, s := range e.sessions {
		e.dropSession(s)
	}
}

func TestReplayDeliversNothing(t *testing.T) {
	disturbances := map[string]func(*testing.T, *endpoint) *endpoint{
		"same session": func(_ *testing.T, b *endpoint) *endpoint { return b },
		"dropped session": func(_ *testing.T, b *endpoint) *endpoint {
			b.dropAllSessions()
			return b
		},
		"restart": func(t *testing.T, b *endpoint) *endpoint {
			b.Close()
			return startEndpoint(t, b.device, b.peer.Address, "")
		},
	}
	for name, disturb := range disturbances {
		for _, sender := range []string{"member", "joiner"} {
			t.Run(name+"/"+sender, func(t *testing.T) {
				invite := newInvite()
				a, b := startDevice(t, invite), startDevice(t, invite)
				if sender == "member" {
					installView(5, a, b)
				}
				relay := startRelay(t, b)
				for _, text := range []string{"small", string(generatePayload(3000))} {
					a.sendText(withAddress(b.peer, relay.getAddress()), text)
					b.expectText(t, a, text)
				}
				recorded := relay.getRecorded()
				b = disturb(t, b)
				installView(6, a, b)
				sendDatagrams(t, b, recorded...)
				b.expectNoMessage(t)

				// The replays stay harmless when the sender completes a new handshake.
				a.sendText(&model.Peer{Address: b.peer.Address}, "fresh")
				b.expectText(t, a, "fresh")
				sendDatagrams(t, b, recorded...)
				b.expectNoMessage(t)
			})
		}
	}
}

func TestFirstContactNeedsNoHandshakeAfterUnrelatedDrop(t *testing.T) {
	invite := newInvite()
	a, b, departed := startDevice(t, invite), startDevice(t, invite), startDevice(t, invite)
	installView(1, a, b, departed)
	departed.sendText(b.peer, "last")
	b.expectText(t, departed, "last")
	installView(3, a, b)
	b.mutex.Lock()
	b.dropIdleSessions(b.clock.now() + 2*idleSessionTimeout)
	b.mutex.Unlock()
	a.sendText(b.peer, "first")
	b.expectText(t, a, "first")
	if counters := b.GetCounters(); counters.Sessions != 1 || counters.DatagramsSent != 0 {
		t.Errorf("counters are %+v, expected 1 session and no datagram sent", counters)
	}
}

func TestNoncesAreUniqueAcrossDroppedSessions(t *testing.T) {
	a, b := startMemberPair(t, "")
	relay := startRelay(t, b)
	for range 20 {
		a.sendText(withAddress(b.peer, relay.getAddress()), "message")
		b.expectText(t, a, "message")
		a.dropAllSessions()
	}
	isUsed := map[uint64]bool{}
	for _, data := range relay.getRecorded() {
		header, _ := decodeDataHeader(data)
		isUsed[header.sequence] = true
	}
	if len(isUsed) != 20 {
		t.Errorf("20 datagrams used %d sequence numbers", len(isUsed))
	}
}

func TestModifiedOrReflectedDatagramDeliversNothing(t *testing.T) {
	a, b := startMemberPair(t, "")
	relay := startRelay(t, b, 0)
	a.sendText(withAddress(b.peer, relay.getAddress()), "original")
	waitUntil(t, "the recorded datagram", func() bool { return len(relay.getRecorded()) == 1 })
	requireOnlyOriginalIsDelivered(t, a, b, relay.getRecorded()[0], prefixSize)
}

// requireOnlyOriginalIsDelivered modifies and truncates an undelivered datagram from a to b at each index from firstIndex on.
func requireOnlyOriginalIsDelivered(t *testing.T, a, b *endpoint, original []byte, firstIndex int) {
	t.Helper()
	for index := firstIndex; index < len(original); index++ {
		modified := bytes.Clone(original)
		modified[index] ^= 1
		sendDatagrams(t, b, modified, original[:index])
	}
	b.expectNoMessage(t)
	sendDatagrams(t, a, original)
	a.expectNoMessage(t)
	sendDatagrams(t, b, original)
	b.expectText(t, a, "original")
}

func TestSessionCountIsBounded(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.sendText(b.peer, "member")
	b.expectText(t, a, "member")
	b.mutex.Lock()
	defer b.mutex.Unlock()
	restarting := &remoteDevice{id: model.DeviceID{1}}
	for index := range 2 * maxNonmemberSessions {
		b.addSession(b.deriveSession(&remoteDevice{id: model.DeriveDeviceID(model.PublicKey{}, uint64(index))}, 1), b.clock.now())
		b.addSession(b.deriveSession(restarting, identity.NewIncarnation()), b.clock.now())
	}
	if limit := maxNonmemberSessions + 2; len(b.sessions) > limit || len(b.devices) > limit || len(restarting.sessions) > maxSessionsPerDevice {
		t.Errorf("%d sessions, %d devices and %d sessions of one device exceed their bounds", len(b.sessions), len(b.devices), len(restarting.sessions))
	}
	if b.sessions[processID{a.peer.Device, a.peer.Incarnation}] == nil {
		t.Error("the member's session was dropped")
	}
}
