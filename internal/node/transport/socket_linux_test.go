package transport

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestBulkDatagramsAreMarked(t *testing.T) {
	connection, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	raw, err := connection.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_RECVTOS, 1)
	})
	if err := errors.Join(err, controlErr, connection.SetReadDeadline(time.Now().Add(testTimeout))); err != nil {
		t.Fatal(err)
	}
	a, b := startMemberPair(t, "")
	for _, channel := range []Channel{Blob, Repair, Control} {
		a.Send(withAddress(b.peer, connection.LocalAddr().String()), channel, nil)
	}
	a.Flush()
	// The control datagram leaves first, although it was queued last.
	for index, expected := range []byte{0, bulkTrafficClass, bulkTrafficClass} {
		control := make([]byte, 64)
		if _, _, _, _, err := connection.ReadMsgUDP(make([]byte, MaxDatagramSize), control); err != nil {
			t.Fatal(err)
		}
		if actual := control[unix.CmsgLen(0)]; actual != expected {
			t.Errorf("datagram %d has traffic class %#x, expected %#x", index, actual, expected)
		}
	}
}

func TestWildcardSocketRepliesFromAddressThatWasReached(t *testing.T) {
	invite := newInvite()
	client, server := startDevice(t, invite), startEndpoint(t, identity.NewDevice(invite), ":0", "")
	secondary := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), server.LocalAddress().Port())
	client.sendText(&model.Peer{Address: secondary.String()}, "request")
	from := server.expectText(t, client, "request")
	for _, channel := range []Channel{Control, Blob} {
		server.Send(from, channel, []byte("reply"))
		server.Flush()
		if source := client.expectText(t, server, "reply").Address; source != secondary.String() {
			t.Errorf("the reply on channel %d came from %s, expected %s", channel, source, secondary)
		}
	}
	if paths := server.ListPaths(time.Minute, 8); len(paths) != 1 || paths[0].LocalAddress != secondary.Addr() {
		t.Errorf("paths are %+v, expected one that ends at %s", paths, secondary.Addr())
	}

	server.mutex.Lock()
	server.sessions[processID{from.Device, from.Incarnation}].localAddress = netip.MustParseAddr("192.0.2.77")
	server.mutex.Unlock()
	server.sendText(from, "after the address has left the machine")
	client.expectText(t, server, "after the address has left the machine")
}

func TestConfirmNeighborSendsNoDatagram(t *testing.T) {
	a, b := startMemberPair(t, "")
	connection, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	a.socket.confirmNeighbor(connection.LocalAddr().(*net.UDPAddr).AddrPort())
	a.Send(withAddress(b.peer, connection.LocalAddr().String()), Control, nil)
	a.Flush()
	if err := connection.SetReadDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	if size, err := connection.Read(make([]byte, MaxDatagramSize)); size == 0 {
		t.Errorf("the first datagram is empty (err = %v); expected the message", err)
	}
}
