package transport

import (
	"testing"

	"cepheid.example/ceres/internal/node/identity"
)

// exchangeFirstMessages makes both ends use short headers. Datagram 0 of the relay is the greeting.
func exchangeFirstMessages(t testing.TB, a, b *endpoint, droppedIndexes ...int) *relay {
	t.Helper()
	relay := startRelay(t, b, droppedIndexes...)
	a.sendText(withAddress(b.peer, relay.getAddress()), "greeting")
	b.sendText(b.expectText(t, a, "greeting"), "answer")
	a.expectText(t, b, "answer")
	return relay
}

func TestOnlyTheFirstContactHasALongHeader(t *testing.T) {
	a, b := startMemberPair(t, "")
	relay := exchangeFirstMessages(t, a, b)
	a.sendText(b.peer, "single")
	b.expectText(t, a, "single")
	a.Send(b.peer, Control, []byte("first"))
	a.sendText(b.peer, "second")
	b.expectText(t, a, "first")
	b.expectText(t, a, "second")
	recorded, answerSize := relay.getRecorded(), int(a.GetCounters().BytesReceived)
	if len(recorded[0]) != len("greeting")+LongOverhead || answerSize > len("answer")+ShortOverhead ||
		len(recorded[1]) > len("single")+ShortOverhead || !hasShortHeader(recorded[2]) {
		t.Errorf("sent %x and received %d bytes, expected a long header only at first", recorded, answerSize)
	}
}

func TestModifiedOrReflectedShortDatagramDeliversNothing(t *testing.T) {
	a, b := startMemberPair(t, "")
	relay := exchangeFirstMessages(t, a, b, 1)
	a.sendText(b.peer, "original")
	waitUntil(t, "the recorded datagram", func() bool { return len(relay.getRecorded()) == 2 })
	requireOnlyOriginalIsDelivered(t, a, b, relay.getRecorded()[1], 0)
}

func TestDuplicateIsDroppedBeforeDecryption(t *testing.T) {
	a, b := startMemberPair(t, "")
	relay := exchangeFirstMessages(t, a, b)
	a.sendText(b.peer, "original")
	b.expectText(t, a, "original")
	duplicate := relay.getRecorded()[1]
	duplicate[len(duplicate)-1] ^= 1 // Decryption would fail.
	sendDatagrams(t, b, duplicate)
	b.expectNoMessage(t)
	if drops := b.GetCounters().Drops; drops["replay"] != 1 || drops["authentication"] != 0 {
		t.Errorf("drops are %v, expected one replay", drops)
	}
}

// A long datagram that arrives late opens a new session, which must refuse the short ones that the dropped session accepted.
func TestShortDatagramIsNotReplayedAfterDroppedSession(t *testing.T) {
	a, b := startMemberPair(t, "")
	relay := exchangeFirstMessages(t, a, b, 1)
	installView(2, a, b)
	a.sendText(b.peer, string(generatePayload(MaxDatagramPayload)))
	a.sendText(b.peer, "short")
	b.expectText(t, a, "short")
	recorded := relay.getRecorded()
	b.dropAllSessions()
	sendDatagrams(t, b, recorded...)
	b.expectNoMessage(t)

	// A datagram of a later epoch is held until the handshake has restored the session.
	b.dropAllSessions()
	installView(3, a, b)
	a.sendText(b.peer, "fresh")
	b.expectText(t, a, "fresh")
	sendDatagrams(t, b, relay.getRecorded()...)
	b.expectNoMessage(t)
}

func TestShortDatagramToRestartedPeerStartsAHandshake(t *testing.T) {
	a, b := startMemberPair(t, "")
	exchangeFirstMessages(t, a, b)
	b.Close()
	restarted := startEndpoint(t, b.device, b.peer.Address, "")
	a.sendText(b.peer, "lost")
	a.waitForHandshakes(t, 1)
	a.sendText(b.peer, "redirected")
	restarted.expectText(t, a, "redirected")
}

func TestShortDatagramOfOtherMeshReportsNoRejection(t *testing.T) {
	a, b := startMemberPair(t, "")
	exchangeFirstMessages(t, a, b)
	b.Close()
	foreign := startEndpoint(t, identity.NewDevice(newInvite()), b.peer.Address, "")
	a.sendText(b.peer, "lost")
	waitUntil(t, "the rejection", func() bool { return foreign.GetCounters().DatagramsReceived == 2 })
	sendDatagrams(t, foreign)
	foreign.expectNoMessage(t)
	if len(foreign.rejections) != 0 {
		t.Errorf("reported %q, expected nothing", <-foreign.rejections)
	}
}

func (e *endpoint) setSessionIDs(id sessionID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	clear(e.sessionsByID)
	for _, s := range e.sessions {
		s.id, e.sessionsByID[id] = id, append(e.sessionsByID[id], s)
	}
}

func TestSessionsWithOneIDStayApart(t *testing.T) {
	invite := newInvite()
	first, second, receiver := startDevice(t, invite), startDevice(t, invite), startDevice(t, invite)
	installView(1, first, second, receiver)
	exchangeFirstMessages(t, first, receiver)
	exchangeFirstMessages(t, second, receiver)
	receiver.setSessionIDs(7)
	for _, sender := range []*endpoint{first, second, second, first} {
		sender.setSessionIDs(7)
		sender.sendText(receiver.peer, "message")
		receiver.expectText(t, sender, "message")
	}
	receiver.dropAllSessions()
	if len(receiver.sessionsByID) != 0 {
		t.Errorf("dropped sessions remain: %v", receiver.sessionsByID)
	}
}
