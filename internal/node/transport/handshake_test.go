package transport

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestJoinerReachesContactByAddress(t *testing.T) {
	// The relay drops nothing, the first hello, or the confirmation.
	for _, droppedIndexes := range [][]int{nil, {0}, {1}} {
		invite := newInvite()
		member, joiner := startDevice(t, invite), startDevice(t, invite)
		installView(1, member)
		joiner.sendText(&model.Peer{Address: startRelay(t, member, droppedIndexes...).getAddress()}, "join")
		member.sendText(member.expectText(t, joiner, "join"), "welcome")
		joiner.expectText(t, member, "welcome")
	}
}

func TestMemberNewerThanReceiverView(t *testing.T) {
	invite := newInvite()
	a, b := startDevice(t, invite), startDevice(t, invite)
	installView(1, b)
	a.SetMembers(2, listMembers(a, b))
	a.sendText(b.peer, "first message")
	b.expectText(t, a, "first message")
}

func TestSendReachesRestartedDevice(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.sendText(b.peer, "before")
	b.expectText(t, a, "before")
	b.Close()
	restarted := startEndpoint(t, b.device, b.peer.Address, "")
	a.sendText(b.peer, "for the old process")
	a.waitForHandshakes(t, 1)
	a.sendText(b.peer, "retransmission")
	restarted.expectText(t, a, "retransmission")
}

func TestSendReachesDeviceRestartedAtNewAddress(t *testing.T) {
	a, b := startMemberPair(t, "")
	restarted := startEndpoint(t, b.device, "127.0.0.1:0", "")
	b.SetDropFilter(dropEverything)
	restarted.sendText(a.peer, "rejoin")
	a.expectText(t, restarted, "rejoin")
	a.sendText(b.peer, "addressed by the view")
	restarted.expectText(t, a, "addressed by the view")
	// The old process may be the original of a clone, so it is not cut off.
	b.expectText(t, a, "addressed by the view")
}

func TestUnknownIncarnationFindsViewAddress(t *testing.T) {
	a, b := startMemberPair(t, "")
	stale := withAddress(b.peer, startDevice(t, newInvite()).peer.Address)
	stale.Incarnation++
	for range 2 {
		a.sendText(stale, "redirected")
		b.expectText(t, a, "redirected")
	}
	if count := a.GetCounters().Handshakes; count != 1 {
		t.Errorf("completed %d handshakes, expected 1", count)
	}
}

func TestOtherDeviceAtSameAddressReceivesNothing(t *testing.T) {
	invite := newInvite()
	a, b, joiner := startDevice(t, invite), startDevice(t, invite), startDevice(t, invite)
	installView(1, a, b)
	b.Close()
	successor := startEndpoint(t, b.device.WithNewInstance(), b.peer.Address, "")
	for _, sender := range []*endpoint{a, joiner} {
		sender.sendText(b.peer, "for the old device")
		sender.waitForHandshakes(t, 1)
		sender.sendText(b.peer, "retransmission")
		sender.sendText(successor.peer, "for the new device")
		successor.expectText(t, sender, "for the new device")
	}
}

func TestSetIncarnation(t *testing.T) {
	a, b := startMemberPair(t, "")
	old := &endpoint{peer: a.peer}
	a.Send(b.peer, Control, []byte("queued before"))
	a.peer = withAddress(a.peer, a.peer.Address)
	a.peer.Incarnation++
	a.SetIncarnation(a.peer.Incarnation)
	b.expectText(t, old, "queued before")
	a.sendText(b.peer, "after")
	b.expectText(t, a, "after")
	b.sendText(old.peer, "to the old incarnation")
	a.expectText(t, b, "to the old incarnation")
}

func TestSetIncarnationDiscardsMessagesBehindHandshake(t *testing.T) {
	invite := newInvite()
	a, b := startDevice(t, invite), startDevice(t, invite)
	a.SetDropFilter(dropEverything)
	a.sendText(b.peer, "old")
	a.peer.Incarnation++
	a.SetIncarnation(a.peer.Incarnation)
	a.SetDropFilter(nil)
	a.sendText(b.peer, "new")
	b.expectText(t, a, "new")
}

func TestAddressChangeIsFollowed(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.sendText(b.peer, "direct")
	first := b.expectText(t, a, "direct")
	// To b, the relay's address is a new source address of a.
	relay := startRelay(t, b)
	a.sendText(withAddress(b.peer, relay.getAddress()), "moved")
	if from := b.expectText(t, a, "moved"); from.Address != relay.getAddress() || first.Address != a.peer.Address {
		t.Fatalf("source addresses are %s and %s, expected %s and %s", first.Address, from.Address, a.peer.Address, relay.getAddress())
	}
	b.SetDropFilter(func(destination netip.AddrPort) bool { return destination == a.LocalAddress() })
	b.sendText(a.peer, "followed")
	a.expectText(t, b, "followed")
}

func TestSilentAddressFallsBackToAdvertisedOne(t *testing.T) {
	t.Parallel()
	a, b := startMemberPair(t, "")
	relay := startRelay(t, b)
	a.sendText(withAddress(b.peer, relay.getAddress()), "through the relay")
	b.expectText(t, a, "through the relay")
	b.SetDropFilter(func(destination netip.AddrPort) bool { return destination.String() == relay.getAddress() })
	waitUntil(t, "a message at the advertised address", func() bool {
		b.sendText(a.peer, "retransmission")
		return len(a.messages) > 0
	})
}

func TestRejectionNamesCause(t *testing.T) {
	administrator := identity.NewAdministrator()
	memberDevice, device := identity.NewDevice(administrator.IssueInvite(1)), identity.NewDevice(administrator.IssueInvite(1))
	uncertified := identity.NewDevice(newInvite())
	uncertified.Authority = administrator.GetAuthority()
	for _, test := range []struct {
		device   *identity.Device
		reason   error // of the Gatekeeper
		expected error
	}{
		{identity.NewDevice(newInvite()), nil, ErrOtherMesh},
		{uncertified, nil, identity.ErrInvalidCertificate},
		{device, identity.ErrInviteReplaced, identity.ErrInviteReplaced},
		{device.WithNewInstance(), identity.ErrKeyRevoked, identity.ErrKeyRevoked},
	} {
		member, joiner := startEndpoint(t, memberDevice, "127.0.0.1:0", ""), startEndpoint(t, test.device, "127.0.0.1:0", "")
		member.SetMembers(1, listMembers(member))
		member.refuseDevice(test.device.ID, test.reason)
		joiner.sendText(&model.Peer{Address: member.peer.Address}, "join")
		joiner.expectRejection(t, test.expected)
		member.expectNoMessage(t)
		if count := member.GetCounters().Sessions; count != 0 {
			t.Errorf("%v: the member holds %d sessions, expected 0", test.expected, count)
		}
		joiner.Close()
	}
}

func (e *endpoint) expectRejection(t *testing.T, expected error) {
	t.Helper()
	select {
	case reason := <-e.rejections:
		if !errors.Is(reason, expected) {
			t.Fatalf("rejection is %q, expected %q", reason, expected)
		}
	case <-time.After(testTimeout):
		t.Fatalf("no rejection, expected %q", expected)
	}
}

func TestRejectionRequiresOwnChallenge(t *testing.T) {
	a := startDevice(t, newInvite())
	data := make([]byte, rejectionSize)
	data[0], data[1] = kindRejection, WireVersion
	sendDatagrams(t, a, data)
	if len(a.rejections) != 0 {
		t.Fatalf("reported %q, expected nothing", <-a.rejections)
	}
}

func TestOtherWireVersionIsRejected(t *testing.T) {
	invite := newInvite()
	a, b := startDevice(t, invite), startDevice(t, invite)
	a.mutex.Lock()
	a.sendHandshake(route{remote: b.LocalAddress()}, a.issueChallenge(0, a.clock.now()), nil, challenge{})
	a.sealed[classControl].head.data[1]++
	a.unlockAndTransmit()
	a.expectRejection(t, ErrWireVersion)
}

func TestRevocationCutsOffAtOnce(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.sendText(b.peer, "before")
	b.expectText(t, a, "before")
	// The view still lists the revoked device.
	b.refuseDevice(a.peer.Device, identity.ErrKeyRevoked)
	b.sendText(a.peer, "to the revoked device")
	a.sendText(b.peer, "after")
	a.expectRejection(t, identity.ErrKeyRevoked)
	sendDatagrams(t, a)
	sendDatagrams(t, b)
	a.expectNoMessage(t)
	b.expectNoMessage(t)
}

func TestCertificateWithoutPrivateKeyIsUseless(t *testing.T) {
	invite := newInvite()
	member, owner := startDevice(t, invite), identity.NewDevice(invite)
	mismatched := identity.NewDevice(newInvite())
	mismatched.ID, mismatched.Key, mismatched.Instance = owner.ID, owner.Key, owner.Instance
	mismatched.Authority, mismatched.Certificate = owner.Authority, owner.Certificate
	peer := startEndpoint(t, mismatched, "127.0.0.1:0", "")
	member.sendText(peer.peer, "secret")
	member.waitForDrop(t, dropAuthentication)
	if count := member.GetCounters().Sessions; count != 0 {
		t.Errorf("the member holds %d sessions, expected 0", count)
	}
}

func TestOtherMeshDataIsIgnored(t *testing.T) {
	a, b := startDevice(t, newInvite()), startDevice(t, newInvite())
	installView(1, a, b)
	a.sendText(b.peer, "foreign")
	b.waitForDrop(t, dropOtherMesh)
	sendDatagrams(t, b)
	b.expectNoMessage(t)
	if sent := b.GetCounters().DatagramsSent; sent != 0 {
		t.Errorf("sent %d datagrams, expected 0", sent)
	}
}
