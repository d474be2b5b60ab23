package transport

import (
	"hash/maphash"
	"math/bits"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	budgetSlotCount = 1024
	// chargeHalfLife approximates the 3 s after which Linux gives up on a neighbour and frees its queue.
	chargeHalfLife = 3 * time.Second
	// measurementInterval is the most charged bytes between two measurements of the send buffer.
	measurementInterval = 64 << 10
	// freeSpaceFactor is how many times a host's share of the buffer must stay free.
	freeSpaceFactor = 2
)

// sendBudget keeps hosts that have vanished from filling the socket's send buffer, to which Linux
// charges every datagram that waits for ARP or neighbour discovery. A host may occupy a fraction
// of the free space, so any number of them leave some free (journal/network-evidence.md).
type sendBudget struct {
	measure func() (usedSize, capacity int)
	// charges holds, by the hash of a host, the kernel memory of the datagrams sent since it was last heard.
	charges  [budgetSlotCount]atomic.Int32
	halvedAt time.Duration

	capacity     int
	measuredSize int
	// addedSize was charged since the measurement, and pendingSize in the batch that is not yet sent.
	addedSize, pendingSize int
}

func (b *sendBudget) findCharge(host netip.Addr) *atomic.Int32 {
	return &b.charges[maphash.Comparable(addressHashSeed, host.As16())%budgetSlotCount]
}

// recordReceipt may be called concurrently with the other methods.
func (b *sendBudget) recordReceipt(host netip.Addr) { b.findCharge(host).Store(0) }

// estimateKernelSize returns about the truesize of a datagram: an sk_buff and a buffer whose size is a power of two.
func estimateKernelSize(payloadSize int) int { return 256 + 1<<bits.Len(uint(payloadSize+400)) }

// startBatch is called once the previous batch has been sent.
func (b *sendBudget) startBatch(now time.Duration) {
	b.pendingSize = 0
	if halvingCount := (now - b.halvedAt) / chargeHalfLife; halvingCount > 0 {
		b.halvedAt = now
		for index := range b.charges {
			if charge := b.charges[index].Load(); charge != 0 {
				b.charges[index].CompareAndSwap(charge, charge>>halvingCount)
			}
		}
	}
}

// chargeDatagram reports whether the datagram may be sent.
func (b *sendBudget) chargeDatagram(host netip.Addr, payloadSize int) bool {
	charge, size := b.findCharge(host), estimateKernelSize(payloadSize)
	hostSize := int(charge.Load())
	if b.addedSize > measurementInterval+b.pendingSize || !b.hasSpace(hostSize, size) {
		b.measuredSize, b.capacity = b.measure()
		b.addedSize = b.pendingSize
		if !b.hasSpace(hostSize, size) {
			return false
		}
	}
	b.addedSize, b.pendingSize = b.addedSize+size, b.pendingSize+size
	if hostSize < b.capacity {
		charge.Add(int32(size))
	}
	return true
}

// isHalfFull measures again only if the last measurement says so.
func (b *sendBudget) isHalfFull() bool {
	if 2*b.measuredSize > b.capacity {
		b.measuredSize, b.capacity = b.measure()
		b.addedSize = 0
	}
	return 2*b.measuredSize > b.capacity
}

// hasSpace assumes that nothing has left the buffer since the measurement.
func (b *sendBudget) hasSpace(hostSize, size int) bool {
	usedSize := b.measuredSize + b.addedSize
	return freeSpaceFactor*min(hostSize, usedSize)+size <= b.capacity-usedSize
}
