package transport

import (
	"fmt"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Devices with different wire versions exchange no message, so they are a partition. Each must learn that the other
// runs, and which device it is, because an operator would otherwise take it for lost. A hello tells both: its receiver
// reads the certificate, and its sender gets a rejection. So each side must send one.

// SendHello starts a handshake with address. If a device of this mesh there has an earlier wire version,
// ListRefusedDevices has it after two round trips.
func (t *Transport) SendHello(address string) {
	t.mutex.Lock()
	defer t.unlockAndTransmit()
	if !t.isClosed {
		t.sendHellos(&model.Peer{Address: address}, unsolicitedHandshakeID, route{}.remote, t.clock.now())
	}
}

// rejectOtherVersion answers a handshake of another wire version.
func (t *Transport) rejectOtherVersion(d datagram, now time.Duration) {
	t.counters.countDrop(dropWireVersion)
	t.sendRejection(d.route, challenge(d.data[prefixSize:]), ErrWireVersion)
	if len(d.data) < certificateEnd {
		return
	}
	message := decodeHandshakeIdentity(d.data)
	if device, err := t.verifyCertificate(&message); err == nil {
		addRefusal(&t.refusedDevices, device.id, makeRefusal(device, &message, d, ErrWireVersion, now))
	}
}

// handleVersionRejection reports which device needs the upgrade. A member of an earlier version may send only data,
// so it gets a datagram of its version that it cannot open, which every release answers with a hello.
// Only the later version sends one, so the exchange ends.
func (t *Transport) handleVersionRejection(d datagram) {
	version, outdated := d.data[1], "this device"
	if version < WireVersion {
		outdated = "the peer"
		p := newPacket(d.route, classControl, dataHeaderSize+tagSize)
		clear(p.data[:p.size])
		header := dataHeader{mesh: meshTag(t.meshID[:]), sender: processID{t.device.ID, t.incarnation}}
		header.encode(p.data[:])
		p.content, p.data[1] = contentHandshake, version
		t.queuePacket(p)
	}
	t.reportRejection(d.route.remote,
		fmt.Errorf("%w: it has %d and this device %d, so upgrade %s", ErrWireVersion, version, WireVersion, outdated))
}
