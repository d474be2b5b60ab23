package transport

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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
