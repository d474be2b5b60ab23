package transport

import (
	"maps"
	"testing"
)

func TestSentDatagramsAreCountedByContent(t *testing.T) {
	a, b := startMemberPair(t, "")
	b.link.shouldDrop.Store(new(dropEverything)) // No status causes a retransmission.
	a.mutex.Lock()
	a.lossRate = 1
	a.mutex.Unlock()
	a.SendRedundantly(b.peer, Control, []byte("text"))
	a.Send(b.peer, Control, generatePayload(3*fragmentSize))
	a.SendProbe(b.peer, ProbeFullSize)
	a.Flush()
	counters := a.GetCounters()
	expected := map[string]uint64{
		"messages": 1, "second_copy": 1, "fragment": 3, "parity": 1, "status": 0, "handshake": 0, "probe": 1, "routing": 0, "forwarded": 0,
	}
	if !maps.Equal(counters.DatagramsSentByContent, expected) || counters.DatagramsSent != 7 || counters.BytesSentByContent["probe"] != MaxDatagramSize {
		t.Errorf("counters are %+v; expected the datagrams %v, and a probe of %d bytes", counters, expected, MaxDatagramSize)
	}
}
