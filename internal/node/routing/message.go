package routing

import (
	"encoding/binary"
	"net/netip"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// HeaderSize is the size of an encoded Header.
	HeaderSize = 8 + 8 + 1
	// MaxHopCount is the most hops of a relayed datagram.
	MaxHopCount = 16
	// MaxMessageSize bounds the messages of Host.SendMessage.
	MaxMessageSize = maxProbeHeaderSize + maxUpdateSize

	maxAddressSize     = 1 + 16 + 2
	maxProbeHeaderSize = 3 + 4 + 5*binary.MaxVarintLen64 + 2*maxAddressSize + 1
	maxUpdateSize      = 1050
)

// The first byte of a message.
const (
	kindProbe = iota
	kindNotice
)

// Header precedes a relayed datagram on each hop.
type Header struct {
	Source, Destination NodeID
	// HopLimit is the number of relays that may still pass the datagram on.
	HopLimit uint8
	// IsAwaited means that a job waits for the datagram; see NeedsSecondCopy.
	IsAwaited bool
}

// NeedsSecondCopy reports whether a relayed datagram is sent to hop twice. Gateways add two hops inside sites to a
// path, which would triple its loss, and a second copy there costs no backhaul.
func (r *Router) NeedsSecondCopy(header Header, hop model.DeviceID) bool {
	return header.IsAwaited && r.isInOwnSite(GetNodeID(hop))
}

// Append appends HeaderSize bytes.
func (h Header) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.Source))
	return append(binary.BigEndian.AppendUint64(buffer, uint64(h.Destination)), h.HopLimit<<1|packFlags(&h.IsAwaited))
}

// DecodeHeader returns the header at the start of data, and the bytes after it.
func DecodeHeader(data []byte) (header Header, rest []byte, isValid bool) {
	d := decoder{data: data}
	header = Header{Source: d.readNodeID(), Destination: d.readNodeID(), HopLimit: d.readByte()}
	header.HopLimit, header.IsAwaited = header.HopLimit>>1, header.HopLimit&1 != 0
	return header, d.data, !d.isMalformed && header.HopLimit < MaxHopCount
}

// probe is a request for a reply over a direct path, or that reply. On a link it also carries the table's changes.
type probe struct {
	isReply         bool
	isActive        bool // in a reply: before the request
	hasClosedDevice bool
	isUplink        bool // the sender has chosen the receiver
	isLeaf          bool // or waiting
	isWaiting       bool
	isMuted         bool // see link.isMuted
	isNominee       bool // in a reply: the receiver is one
	site            model.SiteID
	isUDPBlocked    bool
	tableID         uint32
	// A reply repeats timestamp and version. With updates, the receiver has the requester's table up to version.
	timestamp time.Duration
	version   uint64
	// observed is the address to which the message was sent. It is invalid for a host name.
	observed netip.AddrPort
	siteClaim
	updates []update
}

func (p *probe) listFlags() []*bool {
	return []*bool{&p.isReply, &p.isActive, &p.hasClosedDevice, &p.isUplink, &p.isLeaf, &p.isAtOwnAddress, &p.reachesFirstGateway, &p.isUDPBlocked}
}

func packFlags(flags ...*bool) (packed byte) {
	for index, flag := range flags {
		if *flag {
			packed |= 1 << index
		}
	}
	return packed
}

// append measures lifetimes from the timestamp, because only a request has updates.
func (p *probe) append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, kindProbe, packFlags(p.listFlags()...), packFlags(&p.isWaiting, &p.isNominee, &p.isMuted)), p.tableID)
	buffer = binary.AppendUvarint(buffer, uint64(p.site))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(p.timestamp)), p.version)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(p.token)), uint64(p.rejectedToken))
	buffer = append(appendAddress(appendAddress(buffer, p.observed), p.publicAddress), byte(len(p.updates)))
	for _, change := range p.updates {
		// Rounding down keeps an advertisement from living on in a cycle.
		buffer = change.append(binary.AppendUvarint(buffer, uint64((change.expiresAt-p.timestamp)/time.Second)))
	}
	return buffer
}

// decodeProbe ignores trailing bytes, which a later release may add.
func decodeProbe(data []byte, now time.Duration) (message probe, isValid bool) {
	d := decoder{data: data[1:]}
	d.readFlags(message.listFlags()...)
	d.readFlags(&message.isWaiting, &message.isNominee, &message.isMuted)
	message.tableID, message.site = binary.BigEndian.Uint32(d.readBytes(4)), model.SiteID(d.readUvarint())
	message.timestamp, message.version = time.Duration(d.readUvarint()), d.readUvarint()
	message.token, message.rejectedToken = uint32(d.readUvarint()), uint32(d.readUvarint())
	message.observed, message.publicAddress = d.readAddress(), d.readAddress()
	for count := d.readByte(); count > 0 && !d.isMalformed; count-- {
		lifetime := time.Duration(min(d.readUvarint(), uint64(memberLifetime/time.Second))) * time.Second
		message.updates = append(message.updates, update{d.readAdvertisement(), now + lifetime})
	}
	return message, !d.isMalformed && message.timestamp >= 0
}

func (a *advertisement) getMaxSize() int {
	return 2 + 8 + 8 + 2*binary.MaxVarintLen64 + 6 + maxAddressSize + 1 + 9*len(a.uplinks) + 1 + 8*len(a.suspects)
}

func (a *advertisement) append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(a.origin)), uint64(a.incarnation))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, a.sequence), uint64(a.site))
	buffer = appendAddress(append(buffer, byte(a.role), packFlags(&a.isClosed, &a.isIsolated)), a.publicAddress)
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, a.secondPort), a.mappedPort)
	buffer = append(buffer, byte(len(a.uplinks)))
	for _, uplink := range a.uplinks {
		buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(uplink.neighbor)), uplink.cost)
	}
	buffer = append(buffer, byte(len(a.suspects)))
	for _, suspect := range a.suspects {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(suspect))
	}
	return buffer
}

func (d *decoder) readAdvertisement() *advertisement {
	a := &advertisement{origin: d.readNodeID(), incarnation: model.Incarnation(d.readNodeID()), sequence: d.readUvarint()}
	a.site, a.role = model.SiteID(d.readUvarint()), role(d.readCount(int(roleLeaf)))
	d.readFlags(&a.isClosed, &a.isIsolated)
	a.publicAddress, a.secondPort, a.mappedPort = d.readAddress(), d.readPort(), d.readPort()
	for range d.readCount(maxUplinkCount) {
		a.uplinks = append(a.uplinks, edge{d.readNodeID(), max(d.readByte(), 1)})
	}
	for range d.readCount(maxSuspectCount) {
		a.suspects = append(a.suspects, d.readNodeID())
	}
	return a
}

// appendAddress omits the zone, which means nothing on another machine.
func appendAddress(buffer []byte, address netip.AddrPort) []byte {
	ip := address.Addr().AsSlice()
	return binary.BigEndian.AppendUint16(append(append(buffer, byte(len(ip))), ip...), address.Port())
}

// decoder returns zeros after the end of its data.
type decoder struct {
	data        []byte
	isMalformed bool
}

func (d *decoder) readBytes(size int) (bytes []byte) {
	if len(d.data) < size {
		d.data, d.isMalformed = nil, true
		return make([]byte, size)
	}
	bytes, d.data = d.data[:size], d.data[size:]
	return bytes
}

func (d *decoder) readByte() byte { return d.readBytes(1)[0] }

func (d *decoder) readPort() uint16 { return binary.BigEndian.Uint16(d.readBytes(2)) }

func (d *decoder) readNodeID() NodeID { return NodeID(binary.BigEndian.Uint64(d.readBytes(8))) }

func (d *decoder) readFlags(flags ...*bool) {
	packed := d.readByte()
	for index, flag := range flags {
		*flag = packed>>index&1 != 0
	}
}

func (d *decoder) readCount(limit int) int {
	count := int(d.readByte())
	d.isMalformed = d.isMalformed || count > limit
	return min(count, limit)
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.isMalformed = nil, true
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readAddress() netip.AddrPort {
	size := d.readCount(16)
	ip, isValid := netip.AddrFromSlice(d.readBytes(size))
	d.isMalformed = d.isMalformed || !isValid && size > 0
	return netip.AddrPortFrom(ip, d.readPort())
}
