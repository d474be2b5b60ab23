package transport

import (
	"bytes"
	"fmt"
	"testing"
)

func TestLostFragmentsAreRetransmitted(t *testing.T) {
	for _, test := range []struct {
		fragmentCount  int
		droppedIndexes []int
	}{
		{5, []int{0}},
		{5, []int{4}},          // the tail
		{5, []int{1, 2, 3, 4}}, // all but the first
		{5, []int{2, 5}},       // the retransmission too
		{100, []int{63, 99}},   // the end of each window
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			a, b := startMemberPair(t, "")
			text := string(generatePayload(test.fragmentCount*fragmentSize - 7))
			a.sendText(withAddress(b.peer, startRelay(t, b, test.droppedIndexes...).getAddress()), text)
			b.expectText(t, a, text)
			if count := int(a.GetCounters().FragmentsRetransmitted); count < len(test.droppedIndexes) {
				t.Errorf("retransmitted %d fragments, expected at least %d", count, len(test.droppedIndexes))
			}
		})
	}
}

func TestParityRecoversAnyOneFragment(t *testing.T) {
	const fragmentCount = 3
	for dropped := range fragmentCount + 1 {
		a, b := startMemberPair(t, "")
		a.lossRate = 1
		relay := startRelay(t, b, dropped)
		b.SetDropFilter(dropEverything) // no retransmission
		text := string(generatePayload(fragmentCount*fragmentSize - 100))
		a.sendText(withAddress(b.peer, relay.getAddress()), text)
		b.expectText(t, a, text)
		waitUntil(t, "the parity fragment", func() bool { return len(relay.getRecorded()) == fragmentCount+1 })
		sendDatagrams(t, b)
		b.expectNoMessage(t)
	}
}

func TestSenderStopsAtWindowWithoutStatus(t *testing.T) {
	a, b := startMemberPair(t, "")
	b.SetDropFilter(dropEverything)
	a.Send(b.peer, Repair, make([]byte, MaxMessageSize))
	a.Flush()
	b.waitForDrop(t, dropFiltered)
	if sent := a.GetCounters().DatagramsSent; sent != fragmentWindow {
		t.Errorf("sent %d datagrams, expected %d", sent, fragmentWindow)
	}
}

func TestLargestMessageCrossesLossyLink(t *testing.T) {
	t.Parallel()
	a, b := startMemberPair(t, "delay=2ms,jitter=2ms,loss=3%,rate=100mbit")
	payload := generatePayload(MaxMessageSize)
	a.Send(b.peer, Repair, payload)
	a.Flush()
	if !bytes.Equal(b.receiveMessage(t).Payload, payload) {
		t.Error("the payload differs")
	}
}

func TestFragmentMemoryIsBounded(t *testing.T) {
	a, b := startMemberPair(t, "")
	b.SetDropFilter(dropEverything)
	for range maxReassemblyBytes/MaxMessageSize + 1 {
		a.Send(b.peer, Repair, make([]byte, MaxMessageSize))
		a.Flush()
		sendDatagrams(t, b)
	}
	b.waitForDrop(t, dropReassemblyFull)
	// A full repair channel leaves the control channel usable.
	text := string(generatePayload(5000))
	a.sendText(b.peer, text)
	b.expectText(t, a, text)

	a.mutex.Lock()
	defer a.mutex.Unlock()
	retained := &a.retained[Repair]
	if retained.byteCount > maxRetainedBytes {
		t.Errorf("retained %d bytes, limit is %d", retained.byteCount, maxRetainedBytes)
	}
	retained.evict(a.clock.now() + 2*retentionTime)
	if retained.byteCount != 0 || len(retained.byKey) != 0 {
		t.Errorf("retained %d bytes after the timeout, expected 0", retained.byteCount)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for step, now := 0, b.clock.now(); step <= maxRequestCount; step++ {
		now += requestTimeout << maxRequestCount
		b.requestMissingFragments(now)
	}
	if len(b.reassembly.messages) != 0 || b.reassembly.byteCounts != [channelCount]int{} {
		t.Errorf("reassembly holds %v bytes after the timeout, expected 0", b.reassembly.byteCounts)
	}
}
