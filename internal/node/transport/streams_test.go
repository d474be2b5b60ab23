package transport

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// startTCPPair returns a device, and a contact at an address where only TCP reaches the other device.
func startTCPPair(t *testing.T) (dialer, acceptor *endpoint, contact *model.Peer) {
	t.Helper()
	invite := newInvite()
	dialer, acceptor = startDevice(t, invite), startDevice(t, invite)
	dialer.dialsLoopback = true
	for attempt := 0; contact == nil; attempt++ {
		silent, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { silent.Close() })
		address := silent.LocalAddr().String()
		if err := acceptor.link.streams.Listen(netip.MustParseAddrPort(address)); err == nil {
			contact = &model.Peer{Address: address}
		} else if attempt == 10 {
			t.Fatal(err)
		}
	}
	return dialer, acceptor, contact
}

func TestContactWithoutUDPIsReachedOverAStream(t *testing.T) {
	dialer, acceptor, contact := startTCPPair(t)
	waitUntil(t, "a message over the stream", func() bool {
		dialer.sendText(contact, "text")
		time.Sleep(100 * time.Millisecond)
		return len(acceptor.messages) > 0
	})
	sender, payload := acceptor.expectText(t, dialer, "text"), generatePayload(300_000)
	acceptor.Send(sender, Repair, payload)
	acceptor.Flush()
	if message := dialer.receiveMessage(t); !bytes.Equal(message.Payload, payload) {
		t.Errorf("received %d bytes; expected the %d that were sent", len(message.Payload), len(payload))
	}
	if report := dialer.GetRoutingReport(); !report.IsUDPBlocked || !report.IsClosed {
		t.Errorf("report is %+v; expected IsUDPBlocked and IsClosed", report)
	}

	// The dialer reaches no listed address, so it must not let the check of one fail.
	members := []*model.Member{{Peer: *withAddress(acceptor.peer, "127.0.0.1:9"), Site: 1}, {Peer: *dialer.peer, Site: 2}}
	dialer.SetDropFilter(func(destination netip.AddrPort) bool { return destination.Port() == 9 })
	slices.SortFunc(members, func(left, right *model.Member) int { return left.Device.Compare(right.Device) })
	dialer.SetMembers(1, members)
	waitUntil(t, "the echo", func() bool {
		acceptor.SendProbe(sender, ProbeListedAddress)
		acceptor.Flush()
		return len(acceptor.TakeEchoes()) > 0
	})
}

func TestStreamClosesIfUDPAnswers(t *testing.T) {
	invite := newInvite()
	dialer, acceptor := startDevice(t, invite), startDevice(t, invite)
	for attempt := 0; acceptor.AcceptStreams() != nil && attempt < 10; attempt++ {
		acceptor = startDevice(t, invite) // Another program has that TCP port.
	}
	dialer.link.streams.Dial(acceptor.LocalAddress())
	dialer.waitForHandshakes(t, 1)
	waitUntil(t, "the end of the stream", func() bool { return dialer.link.streams.Send(acceptor.LocalAddress(), []byte{0}, false) != nil })
	if dialer.GetRoutingReport().IsUDPBlocked {
		t.Error("IsUDPBlocked is true; expected false")
	}
}
