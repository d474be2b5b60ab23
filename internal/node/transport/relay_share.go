package transport

import (
	"time"

	"cepheid.example/ceres/internal/node/routing"
)

const (
	flowCount    = 256
	flowHalfLife = 100 * time.Millisecond
	// maxForwardedQueueLength is the length of an emulated link's queue from which it counts as backlogged.
	maxForwardedQueueLength = maxRateQueueLength / 8
)

// flow is 0 for this device's own packets, and otherwise a hash of the device whose packet it forwards.
type flow uint8

func getFlow(source routing.NodeID) flow { return flow(1 + source%(flowCount-1)) }

// relayShare divides a backlogged uplink among this device and those that it forwards for, in constant space.
// It drops the forwarded packets of every flow that has lately sent more than the mean. So the backlog stays
// short, no own packet is dropped for a forwarded one, and a heavy source does not displace a light one.
type relayShare struct {
	sizes     [flowCount]int
	totalSize int
	usedCount int // of flows with a size
	halvedAt  time.Duration
}

func (s *relayShare) admitPacket(p *packet, isBacklogged bool, now time.Duration) bool {
	if halvingCount := (now - s.halvedAt) / flowHalfLife; halvingCount > 0 {
		s.halvedAt, s.totalSize, s.usedCount = now, 0, 0
		for index := range s.sizes {
			s.sizes[index] >>= halvingCount
			s.totalSize, s.usedCount = s.totalSize+s.sizes[index], s.usedCount+min(s.sizes[index], 1)
		}
	}
	size := &s.sizes[p.flow]
	if p.flow != 0 && isBacklogged && *size > 0 && *size*s.usedCount >= s.totalSize {
		return false
	}
	s.usedCount += 1 - min(*size, 1)
	*size += p.size
	s.totalSize += p.size
	return true
}

// isWithinShare reports whether p may be queued. Until it has forwarded a packet, a device keeps no account.
func (l *link) isWithinShare(p *packet, now time.Duration) bool {
	if p.flow == 0 {
		return l.share == nil || l.share.admitPacket(p, false, now)
	}
	if l.share == nil {
		l.share = new(relayShare)
	}
	isBacklogged := l.budget.isHalfFull() || l.shaper != nil && l.shaper.queues[p.class].length >= maxForwardedQueueLength
	return l.share.admitPacket(p, isBacklogged, now)
}
