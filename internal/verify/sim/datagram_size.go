package sim

import (
	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	udpOverhead         = 28 // with the IPv4 header
	datagramPayloadSize = transport.MaxDatagramPayload
	datagramOverhead    = transport.LongOverhead + udpOverhead
)

// processFilter is a set of processes in constant space. It holds 16 bits of each incarnation,
// so with 4,000 elements it also contains 6% of all others.
type processFilter [1 << 16 / 64]uint64

func getFilterIndex(peer *model.Peer) uint16 { return uint16(peer.Incarnation >> 1) }

func (f *processFilter) add(peer *model.Peer) {
	index := getFilterIndex(peer)
	f[index/64] |= 1 << (index % 64)
}

func (f *processFilter) contains(peer *model.Peer) bool {
	index := getFilterIndex(peer)
	return f[index/64]>>(index%64)&1 != 0
}

// getLastDatagramOverhead returns the overhead of a datagram that is not full.
func (p *process) getLastDatagramOverhead(to *model.Peer) int {
	if p.heardProcesses.contains(to) {
		return transport.ShortOverhead + udpOverhead
	}
	return datagramOverhead
}
