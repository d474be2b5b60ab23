package transport

import (
	"bytes"
	"slices"
	"testing"
)

func TestSplittingDeviceExchangesOnlySmallDatagrams(t *testing.T) {
	a, b := startMemberPair(t, "jitter=2ms")
	a.SetSplitting(true)
	for _, size := range []int{1, MaxPieceSize - dataHeaderSize, 2*pieceDataSize - dataHeaderSize - tagSize - frameHeaderSize, MaxDatagramPayload, 100_000} {
		for _, pair := range [][2]*endpoint{{a, b}, {b, a}} {
			payload := generatePayload(size)
			pair[0].Send(pair[1].peer, Control, payload)
			pair[0].Flush()
			if !bytes.Equal(pair[1].receiveMessage(t).Payload, payload) {
				t.Fatalf("the message of %d bytes changed", size)
			}
		}
	}
	for _, e := range []*endpoint{a, b} {
		if counters := e.GetCounters(); counters.FullSizeDatagramsReceived > 0 || counters.BytesSent > counters.DatagramsSent*MaxPieceSize {
			t.Errorf("counters are %+v, expected no datagram above %d bytes", counters, MaxPieceSize)
		}
	}

	a.SetSplitting(false)
	a.sendText(b.peer, "whole")
	b.expectText(t, a, "whole")
	b.Send(a.peer, Control, generatePayload(MaxDatagramPayload))
	b.Flush()
	a.receiveMessage(t)
	if count := a.GetCounters().FullSizeDatagramsReceived; count != 1 {
		t.Errorf("%d full-size datagrams after splitting ended, expected 1", count)
	}
}

func TestModifiedOrRepeatedPiecesDeliverNothing(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.SetSplitting(true)
	recorder := startRelay(t, b, 0, 1, 2)
	a.Send(withAddress(b.peer, recorder.getAddress()), Control, generatePayload(MaxDatagramPayload))
	a.Flush()
	waitUntil(t, "three pieces", func() bool { return len(recorder.getRecorded()) == 3 })
	pieces := recorder.getRecorded()
	for offset := range pieces[1] {
		modified := slices.Clone(pieces)
		modified[1] = bytes.Clone(pieces[1])
		modified[1][offset] ^= 0x80
		b.mutex.Lock()
		for _, piece := range append(modified, pieces[0][:offset%pieceHeaderSize]) {
			b.handleDatagram(datagram{piece, route{remote: a.LocalAddress()}}, b.clock.now())
		}
		b.pieces = pieceTable{}
		b.mutex.Unlock()
	}
	a.sendText(b.peer, "nothing precedes this")
	b.expectText(t, a, "nothing precedes this")
	sendDatagrams(t, b, pieces[2], pieces[0], pieces[0], pieces[1])
	b.receiveMessage(t)
	sendDatagrams(t, b, pieces...)
	b.waitForDrop(t, dropReplay)
	b.expectNoMessage(t)
}
