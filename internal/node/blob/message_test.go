package blob

import (
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

type encodable interface{ appendTo(buffer []byte) []byte }

// messageRecorder keeps the last decoded message.
type messageRecorder struct{ message encodable }

func (r *messageRecorder) handleRequest(_ *model.Peer, message *request) { r.message = message }
func (r *messageRecorder) handleStatus(_ *model.Peer, message status)    { r.message = &message }
func (r *messageRecorder) handleChunk(_ *model.Peer, message chunk)      { r.message = &message }
func (r *messageRecorder) handleCancel(_ *model.Peer, message cancel)    { r.message = message }

// listSampleMessages includes the largest message of each kind.
func listSampleMessages(ref model.BlobRef) []encodable {
	sparse := &request{id: 1, flags: flagSubscribe | flagPoll | flagSample | flagBackground | maxRank<<rankShift, ref: ref, stream: streamID{size: ref.Size}, echo: 5, minDelay: 6}
	sparse.received.add(1)
	sparse.received.add(countChunks(MaxSize) - 1)
	dense := &request{id: 1, flags: flagSubscribe, ref: ref}
	for index := range 200 {
		dense.received.add(index)
	}
	return []encodable{
		sparse,
		dense,
		&status{id: 2, state: stateSupplied, rate: rateFast, uploadCount: 7, path: slices.Repeat([]uint32{9}, maxPathLength)},
		&chunk{id: 3, shouldAckNow: true, stream: streamID{size: ref.Size}, sentAt: 8, index: 1, data: make([]byte, chunkSize)},
		&chunk{id: 3, stream: streamID{size: 2, checksum: 4}, data: []byte{1, 2}},
		cancel{id: 4},
	}
}

func requireRoundTrip(t *testing.T, message encodable) {
	t.Helper()
	var recorder messageRecorder
	encoded := message.appendTo(nil)
	requireNoError(t, dispatchMessage(&recorder, nil, encoded))
	if !reflect.DeepEqual(recorder.message, message) {
		t.Fatalf("decoded %+v; expected %+v", recorder.message, message)
	}
	if len(encoded) > transport.MaxRelayedPayload {
		t.Fatalf("%T has %d bytes; a datagram holds %d", message, len(encoded), transport.MaxRelayedPayload)
	}
}

func TestMessagesRoundTripInOneDatagram(t *testing.T) {
	for _, message := range listSampleMessages(model.BlobRef{Size: MaxSize}) {
		requireRoundTrip(t, message)
	}
}

func TestMalformedMessagesAreRejected(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty":                  nil,
		"other version":          {(wireVersion+1)<<4 | kindCancel, 0, 0, 0, 0},
		"unknown kind":           appendHeader(nil, 15, 1),
		"truncated request":      (&request{ref: model.BlobRef{Size: 1}}).appendTo(nil)[:requestHeaderSize-1],
		"oversized blob":         (&request{ref: model.BlobRef{Size: MaxSize + 1}}).appendTo(nil),
		"oversized bitmap":       append((&request{ref: model.BlobRef{Size: 1}}).appendTo(nil), make([]byte, 8*chunkSetWordCount+8)...),
		"unknown state":          (&status{state: stateComplete + 1}).appendTo(nil),
		"oversized path":         (&status{path: make([]uint32, maxPathLength+1)}).appendTo(nil),
		"chunk beyond the end":   (&chunk{stream: streamID{size: chunkSize}, index: 1, data: []byte{1}}).appendTo(nil),
		"chunk of wrong length":  (&chunk{stream: streamID{size: 2}, data: []byte{1}}).appendTo(nil),
		"chunk of a huge stream": (&chunk{stream: streamID{size: MaxSize + 1}, data: make([]byte, chunkSize)}).appendTo(nil),
	} {
		t.Run(name, func(t *testing.T) {
			requireErrorIs(t, dispatchMessage(&messageRecorder{}, nil, data), errMalformedMessage)
		})
	}
}

func FuzzDispatchMessage(f *testing.F) {
	for _, message := range listSampleMessages(model.BlobRef{Size: MaxSize}) {
		f.Add(message.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var recorder messageRecorder
		if dispatchMessage(&recorder, nil, data) == nil {
			requireRoundTrip(t, recorder.message)
		}
	})
}

// FuzzExchange injects a datagram into both ends of a running transfer, under
// that transfer's ID. The fetch must end, and succeed only with the right content.
func FuzzExchange(f *testing.F) {
	content := makeRandomBytes(100*chunkSize, 1)
	for _, message := range listSampleMessages(model.MakeBlobRef(content)) {
		f.Add(message.appendTo(nil), uint8(70))
	}
	f.Fuzz(func(t *testing.T, data []byte, delayMillis uint8) {
		synctest.Test(t, func(t *testing.T) {
			devices := newTestNetwork(t, 2, fieldLink, 1)
			datagram := slices.Clone(data)
			devices[1].modify = func(payload []byte) { copy(datagram[min(1, len(datagram)):], payload[1:cancelSize]) }
			ref := devices[0].put(content)
			pending := devices[1].startFetch(ref, devices[0])
			time.Sleep(time.Duration(delayMillis) * time.Millisecond)
			devices[0].configure(func() {
				devices[0].exchange.HandleDatagram(&devices[1].peer, datagram)
				devices[1].exchange.HandleDatagram(&devices[0].peer, datagram)
			})
			if result := <-pending; result.err == nil && !slices.Equal(readBlob(t, devices[1].store, ref), content) {
				t.Fatal("the fetch stored other content")
			}
		})
	})
}
