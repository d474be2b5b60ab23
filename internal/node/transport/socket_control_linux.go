package transport

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// bulkTrafficClass is DSCP AF11. Linux maps it to the bulk band of a priority qdisc.
	bulkTrafficClass = 0x28
	// controlBufferSize holds a traffic class and an in6_pktinfo.
	controlBufferSize = 64
)

// controlBuffer holds the control messages of one datagram.
type controlBuffer struct {
	_    [0]unix.Cmsghdr // for alignment
	data [controlBufferSize]byte
}

func (b *controlBuffer) getHeader(offset int) *unix.Cmsghdr {
	return (*unix.Cmsghdr)(unsafe.Pointer(&b.data[offset]))
}

// putControlMessage writes a message at offset and returns the offset after it.
func putControlMessage[Body int32 | unix.Inet4Pktinfo | unix.Inet6Pktinfo](b *controlBuffer, offset int, level, kind int32, body Body) int {
	header, size := b.getHeader(offset), int(unsafe.Sizeof(body))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	*(*Body)(unsafe.Pointer(&b.data[offset+unix.CmsgLen(0)])) = body
	return offset + unix.CmsgSpace(size)
}

// encodeOptions sets the traffic class and the source address of p, and returns the size that they take.
func (b *controlBuffer) encodeOptions(p *packet) (size int) {
	switch {
	case !p.class.isBulk():
	case p.destination.Addr().Is4():
		size = putControlMessage(b, size, unix.IPPROTO_IP, unix.IP_TOS, int32(bulkTrafficClass))
	default:
		size = putControlMessage(b, size, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, int32(bulkTrafficClass))
	}
	switch {
	case p.source.Is4():
		size = putControlMessage(b, size, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: p.source.As4()})
	case p.source.Is6():
		size = putControlMessage(b, size, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: p.source.As16()})
	}
	return size
}

// decodeDestination returns the address in the size bytes that the kernel wrote, or the invalid address.
func (b *controlBuffer) decodeDestination(size int) netip.Addr {
	header, body := b.getHeader(0), unsafe.Pointer(&b.data[unix.CmsgLen(0)])
	switch {
	case size == 0:
	case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
		return netip.AddrFrom4((*unix.Inet4Pktinfo)(body).Spec_dst)
	case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
		return netip.AddrFrom16((*unix.Inet6Pktinfo)(body).Addr).Unmap()
	}
	return netip.Addr{}
}
