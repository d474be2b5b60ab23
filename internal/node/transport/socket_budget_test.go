package transport

import (
	"net/netip"
	"testing"
	"time"
)

// smallBufferSize is what Linux grants with a wmem_max of 212,992.
const smallBufferSize = 2 * 212992

func TestVanishedHostsLeaveSpaceForOthers(t *testing.T) {
	for _, vanishedCount := range []int{1, 3, 30} {
		usedSize := 0
		budget := &sendBudget{measure: func() (int, int) { return usedSize, smallBufferSize }}
		live := netip.MustParseAddr("198.51.100.1")
		for round := range 500 {
			for index := range vanishedCount {
				host := netip.AddrFrom4([4]byte{192, 0, 2, byte(index)})
				budget.startBatch(0)
				if budget.findCharge(host) != budget.findCharge(live) && budget.chargeDatagram(host, MaxDatagramSize) {
					usedSize += estimateKernelSize(MaxDatagramSize)
				}
			}
			budget.startBatch(0)
			if !budget.chargeDatagram(live, MaxDatagramSize) || usedSize >= smallBufferSize {
				t.Fatalf("%d vanished hosts block a live one in round %d, with %d bytes in use", vanishedCount, round, usedSize)
			}
			budget.recordReceipt(live)
		}
	}
}

func TestEmptyBufferLimitsNoHostAndIsRarelyMeasured(t *testing.T) {
	const datagramCount = 10000
	measurementCount := 0
	budget := &sendBudget{measure: func() (int, int) { measurementCount++; return 0, smallBufferSize }}
	for index := range datagramCount {
		if index%batchSize == 0 {
			budget.startBatch(0)
		}
		if !budget.chargeDatagram(netip.MustParseAddr("192.0.2.1"), MaxDatagramSize) {
			t.Fatalf("datagram %d was refused", index)
		}
	}
	if measurementCount > datagramCount/10 {
		t.Errorf("%d measurements for %d datagrams", measurementCount, datagramCount)
	}
}

func TestSilentHostIsTriedAgain(t *testing.T) {
	budget, host := &sendBudget{measure: func() (int, int) { return smallBufferSize * 3 / 4, smallBufferSize }}, netip.MustParseAddr("192.0.2.1")
	for budget.chargeDatagram(host, MaxDatagramSize) {
		budget.startBatch(0)
	}
	budget.startBatch(chargeHalfLife + time.Millisecond)
	if !budget.chargeDatagram(host, MaxDatagramSize) {
		t.Error("the host is still refused after chargeHalfLife")
	}
}
