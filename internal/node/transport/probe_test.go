package transport

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func (e *endpoint) receiveEcho(t *testing.T) Echo {
	t.Helper()
	var echoes []Echo
	waitUntil(t, "an echo", func() bool { echoes = e.TakeEchoes(); return len(echoes) > 0 })
	if len(echoes) != 1 {
		t.Fatalf("received %+v, expected one echo", echoes)
	}
	return echoes[0]
}

func TestProbeIsEchoedAtItsSize(t *testing.T) {
	a, b := startMemberPair(t, "")
	for expectedCount, probe := range []Probe{0, ProbeFullSize, ProbeFullSize | ProbeListedAddress} {
		a.SendProbe(b.peer, probe)
		a.Flush()
		if echo, expected := a.receiveEcho(t), (Echo{b.peer.Device, probe, a.LocalAddress()}); echo != expected {
			t.Errorf("echo is %+v, expected %+v", echo, expected)
		}
		for _, e := range []*endpoint{a, b} {
			if count := e.GetCounters().FullSizeDatagramsReceived; count != uint64(expectedCount) {
				t.Errorf("%d full-size datagrams after probe %d, expected %d", count, probe, expectedCount)
			}
		}
	}
	b.expectNoMessage(t)
}

func TestProbeInPiecesUsesNoFullSizeDatagram(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.SendProbe(b.peer, ProbeFullSize|ProbeInPieces)
	a.Flush()
	a.receiveEcho(t)
	for _, e := range []*endpoint{a, b} {
		if counters := e.GetCounters(); counters.FullSizeDatagramsReceived != 0 || counters.BytesReceived < MaxDatagramSize {
			t.Errorf("counters are %+v; expected at least %d bytes and no full-size datagram", counters, MaxDatagramSize)
		}
	}
}

func TestProbeOfWrongListedAddressIsNotEchoed(t *testing.T) {
	a, b := startMemberPair(t, "")
	other := startDevice(t, newInvite())
	b.SetMembers(1, listMembers(&endpoint{peer: withAddress(a.peer, other.peer.Address)}, b))
	a.SendProbe(b.peer, ProbeListedAddress)
	a.SendProbe(b.peer, 0)
	a.Flush()
	other.waitForDrop(t, dropOtherMesh)
	if echo := a.receiveEcho(t); echo.Probe != 0 {
		t.Errorf("received %+v, expected only the echo of the plain probe", echo)
	}
}

func TestListPathsSeparatesSilentPeers(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.sendText(b.peer, "request")
	b.expectText(t, a, "request")
	if sent, heard := a.ListPaths(time.Minute, 8), b.ListPaths(time.Minute, 8); len(sent) != 1 || sent[0].IsHeard || len(heard) != 1 || !heard[0].IsHeard {
		t.Errorf("the sender lists %+v and the receiver %+v, expected one silent and one heard path", sent, heard)
	}
}

func TestLinkLocalAddressGetsZoneOfLastPeer(t *testing.T) {
	r := newResolver(t.Context(), netip.IPv6Unspecified(), newClock(), nil)
	r.recordZone(netip.MustParseAddr("fe80::1%7"))
	r.recordZone(netip.MustParseAddr("192.0.2.1"))
	for address, expected := range map[string]string{
		"[fe80::2]:1": "[fe80::2%7]:1", "[fe80::2%eth0]:1": "[fe80::2%eth0]:1", "[2001:db8::2]:1": "[2001:db8::2]:1", "169.254.0.2:1": "169.254.0.2:1",
	} {
		if actual := r.resolve(address, 0); actual.String() != expected {
			t.Errorf("%s resolves to %s, expected %s", address, actual, expected)
		}
	}
}

func TestLookupFailureIsReported(t *testing.T) {
	a, expected := startDevice(t, newInvite()), errors.New("the name server does not answer")
	a.resolver.lookupHost = func(context.Context, string, string) ([]netip.Addr, error) { return nil, expected }
	a.sendText(&model.Peer{Address: "peer.invalid:1"}, "request")
	waitUntil(t, "the failure", func() bool { return errors.Is(a.GetLookupFailure("peer.invalid:1"), expected) })
}
