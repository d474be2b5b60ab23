package transport

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
)

// otherVersionPeer is a loopback socket through which a test speaks for a device of another wire version.
type otherVersionPeer struct {
	*net.UDPConn
	version byte
}

func dialWithVersion(t *testing.T, e *endpoint, version byte) otherVersionPeer {
	t.Helper()
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(e.LocalAddress()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return otherVersionPeer{connection, version}
}

// exchangeDatagram sends data with the peer's version, and returns the answer, which must be of expectedKind.
func (p otherVersionPeer) exchangeDatagram(t *testing.T, data []byte, expectedKind byte) []byte {
	t.Helper()
	data[1] = p.version
	_, err := p.Write(data)
	if err := errors.Join(err, p.SetReadDeadline(time.Now().Add(testTimeout))); err != nil {
		t.Fatal(err)
	}
	answer := make([]byte, MaxDatagramSize)
	size, err := p.Read(answer)
	if err != nil || answer[0] != expectedKind {
		t.Fatalf("the answer has kind %#x, error %v; expected kind %#x", answer[0], err, expectedKind)
	}
	return answer[:size]
}

func encodeHello(device *identity.Device) []byte {
	hello := handshake{
		challenge: challenge{1}, mesh: device.Authority.MeshID(), key: device.Key, instance: device.Instance,
		incarnation: 1, certificate: device.Certificate,
	}
	return hello.append(nil)[:certificateEnd] // as in version 1
}

// The member of the earlier version has a majority, and so starts no handshake by itself.
func TestBothSidesLearnOfAnEarlierWireVersion(t *testing.T) {
	invite := newInvite()
	upgraded, old := startDevice(t, invite), identity.NewDevice(invite)
	peer, data := dialWithVersion(t, upgraded, WireVersion-1), make([]byte, dataHeaderSize+tagSize)
	(&dataHeader{mesh: meshTag(upgraded.meshID[:]), sender: processID{old.ID, 1}}).encode(data)
	hello := peer.exchangeDatagram(t, data, kindHandshake)

	rejection := append([]byte{kindRejection, 0}, hello[prefixSize:prefixSize+challengeSize]...)
	data = peer.exchangeDatagram(t, append(rejection, encodeRejectionReason(ErrWireVersion)), kindData)
	if header, isValid := decodeDataHeader(data); !isValid || data[1] != peer.version || header.mesh != meshTag(upgraded.meshID[:]) {
		t.Errorf("received %x; expected data of version %d and of this mesh, which causes a hello", data, peer.version)
	}
	if reason := <-upgraded.rejections; !errors.Is(reason, ErrWireVersion) || !strings.HasSuffix(reason.Error(), "upgrade the peer") {
		t.Errorf("the reason is %q; expected it to ask for the peer's upgrade", reason)
	}

	rejection = peer.exchangeDatagram(t, encodeHello(old), kindRejection)
	if reason := decodeRejectionReason(rejection[rejectionSize-1]); !errors.Is(reason, ErrWireVersion) {
		t.Errorf("the peer is told %q; expected %q", reason, ErrWireVersion)
	}
	refused := upgraded.ListRefusedDevices(time.Hour)
	if len(refused) != 1 || refused[0].Device != old.ID || refused[0].WireVersion != peer.version {
		t.Fatalf("the refused devices are %+v; expected %v with version %d", refused, old.ID, peer.version)
	}

	startEndpoint(t, old, "127.0.0.1:0", "").sendText(upgraded.peer, "upgraded")
	upgraded.receiveMessage(t)
	if refused := upgraded.ListRefusedDevices(time.Hour); len(refused) != 0 {
		t.Errorf("after the upgrade, the refused devices are %+v; expected none", refused)
	}
}

func TestOtherWireVersionOfAnotherMeshIsNotListed(t *testing.T) {
	e, uncertified := startDevice(t, newInvite()), identity.NewDevice(newInvite())
	uncertified.Authority = e.device.Authority
	for _, device := range []*identity.Device{identity.NewDevice(newInvite()), uncertified} {
		dialWithVersion(t, e, WireVersion-1).exchangeDatagram(t, encodeHello(device), kindRejection)
	}
	if refused := e.ListRefusedDevices(time.Hour); len(refused) != 0 {
		t.Errorf("the refused devices are %+v; expected none", refused)
	}
}
