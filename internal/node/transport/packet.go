package transport

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/internal/node/routing"
)

// class is a packet's priority. The two bulk classes share the lowest one.
type class uint8

const (
	classControl class = iota
	classControlFragment
	classRepair
	classBlob
	classCount
)

var (
	messageClasses  = [channelCount]class{Control: classControl, Repair: classRepair, Blob: classBlob, Proxy: classControl}
	fragmentClasses = [channelCount]class{Control: classControlFragment, Repair: classRepair, Blob: classBlob, Proxy: classControlFragment}
	classChannels   = [classCount]Channel{classRepair: Repair, classBlob: Blob}
)

func (c class) isBulk() bool { return c >= classRepair }

// route is the two ends of a datagram's path.
type route struct {
	remote netip.AddrPort
	// local is the address at which the peer reached a wildcard socket. If it is invalid, the system chooses the source.
	local   netip.Addr
	carrier carrier
}

// carrier is what a direct datagram travels on.
type carrier uint8

const (
	carrierFirstPort carrier = iota
	carrierSecondPort
	carrierStream
)

// packet is a pooled outgoing datagram.
type packet struct {
	next        *packet
	destination netip.AddrPort
	source      netip.Addr // see route.local
	carrier     carrier
	// backlog, if set, counts this packet until it has left the rate queue.
	backlog *atomic.Int32
	due     time.Duration // when the link emulator sends it
	class   class
	content content
	flow    flow
	// isRedundant makes sealPacket queue a second copy.
	isRedundant bool
	// isAwaited becomes routing.Header.IsAwaited on a relayed path.
	isAwaited bool
	size      int
	// data has room for a long header in front of the frames of a full datagram with a short one.
	data [MaxDatagramSize + dataHeaderSize + routing.HeaderSize]byte
}

var packetPool = sync.Pool{New: func() any { return new(packet) }}

func newPacket(path route, class class, size int) *packet {
	p := packetPool.Get().(*packet)
	p.destination, p.source, p.class, p.size = path.remote, path.local, class, size
	p.carrier, p.content, p.flow, p.isRedundant, p.isAwaited = path.carrier, contentMessages, 0, false, false
	return p
}

func (p *packet) getRoute() route { return route{p.destination, p.source, p.carrier} }

func (p *packet) leaveBacklog() {
	if p.backlog != nil {
		p.backlog.Add(-1)
		p.backlog = nil
	}
}

func (p *packet) release() {
	p.leaveBacklog()
	packetPool.Put(p)
}

func (p *packet) canFitFrame(bodySize int) bool {
	if p.destination.Port() == relayedPort {
		return p.size-dataHeaderSize+frameHeaderSize+bodySize <= MaxRelayedPayload
	}
	return p.size+frameHeaderSize+bodySize+tagSize <= MaxDatagramSize
}

// appendFrame adds a frame and returns its body for the caller to fill.
func (p *packet) appendFrame(kind frameKind, channel Channel, bodySize int) []byte {
	p.data[p.size] = byte(kind)<<4 | byte(channel)
	binary.BigEndian.PutUint16(p.data[p.size+1:], uint16(bodySize))
	p.size += frameHeaderSize + bodySize
	return p.data[p.size-bodySize : p.size]
}

// packetList is an intrusive FIFO queue.
type packetList struct {
	head, tail *packet
	length     int
}

func (l *packetList) push(p *packet) { l.pushAll(packetList{p, p, 1}) }

func (l *packetList) pushAll(other packetList) {
	if other.length == 0 {
		return
	}
	if l.length == 0 {
		l.head = other.head
	} else {
		l.tail.next = other.head
	}
	l.tail = other.tail
	l.length += other.length
}

// pop returns nil if the list is empty.
func (l *packetList) pop() *packet {
	p := l.head
	if p != nil {
		l.head, p.next = p.next, nil
		l.length--
	}
	return p
}
