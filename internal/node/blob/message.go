package blob

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// wireVersion is the high nibble of each message's first byte. The low nibble is its kind.
const wireVersion = 1

const (
	kindRequest = iota
	kindStatus
	kindChunk
	kindChunkAckNow
	kindCancel
)

const (
	chunkHeaderSize   = 19
	requestHeaderSize = 59
	statusHeaderSize  = 8
	cancelSize        = 5
	maxMessageSize    = chunkHeaderSize + chunkSize
	// maxPathLength bounds the chain of devices between a receiver and a complete copy.
	maxPathLength = 32
	// stalledBit is status.isStalled, in the byte of the state.
	stalledBit = 0x80
)

var errMalformedMessage = errors.New("malformed blob message")

var byteOrder = binary.LittleEndian

// transferID names one receiver's subscription to one source.
type transferID uint32

// timestamp is a device's monotonic clock in microseconds, modulo 2^32.
type timestamp uint32

func makeTimestamp(now time.Duration) timestamp { return timestamp(now / time.Microsecond) }

// isBefore compares two values that are less than 35 minutes apart.
func (t timestamp) isBefore(other timestamp) bool { return int32(t-other) < 0 }

// streamID identifies the bytes that represent a blob on the wire. A stream that
// is shorter than its blob is zstd-compressed. The zero value is no stream.
type streamID struct {
	size     uint32
	checksum uint32 // CRC-32 of a compressed stream, otherwise 0
}

// requestFlags is a set of the following bits.
type requestFlags uint8

const (
	flagSubscribe  requestFlags = 1 << iota // send the missing chunks
	flagPoll                                // reply with a status
	flagSample                              // echo and minDelay are set
	flagBackground                          // the download has Background priority
	rankShift      = iota                   // The remaining bits hold the rank of a background download.
)

// request carries the whole state of a receiver. The same idempotent message
// starts a transfer, resumes it and acknowledges chunks.
type request struct {
	id       transferID
	flags    requestFlags
	ref      model.BlobRef
	stream   streamID  // the stream that received refers to
	echo     timestamp // the latest sentAt among the chunks since the last sample
	minDelay timestamp // the lowest arrival time minus sentAt among those chunks
	received chunkSet
}

// sourceState says what a source can offer. Higher is better.
type sourceState uint8

const (
	stateAbsent    sourceState = iota // is not fetching the blob, receives no chunks, or depends on the requester for it
	stateSearching                    // is fetching the blob, with no known path to a complete copy
	stateSupplied                     // is fetching the blob through a path to a complete copy
	stateComplete
)

// receiveRate says how a source's own download is going.
type receiveRate uint8

const (
	rateSlow      receiveRate = iota // or not yet measured
	rateRerouting                    // slow, and about to try another source
	rateFast
)

// status answers a request that has flagPoll.
type status struct {
	id    transferID
	state sourceState
	rate  receiveRate
	// isStalled means that the source has sent the requester chunks, or is opening the blob for it, without result.
	isStalled bool
	// uploadCount is the source's number of subscriptions, saturated at 255.
	uploadCount uint8
	// path identifies the source's source, that device's source, and so on.
	path []uint32
}

// chunk carries part of a stream.
type chunk struct {
	id           transferID
	shouldAckNow bool
	stream       streamID
	sentAt       timestamp
	index        int
	data         []byte
}

// cancel ends a subscription.
type cancel struct{ id transferID }

func appendHeader(buffer []byte, kind byte, id transferID) []byte {
	return byteOrder.AppendUint32(append(buffer, wireVersion<<4|kind), uint32(id))
}

func appendStreamID(buffer []byte, stream streamID) []byte {
	return byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, stream.size), stream.checksum)
}

func decodeStreamID(data []byte) streamID {
	return streamID{size: byteOrder.Uint32(data), checksum: byteOrder.Uint32(data[4:])}
}

// appendTo encodes received as the number of leading full words, then the
// following words up to the last nonzero one.
func (r *request) appendTo(buffer []byte) []byte {
	buffer = append(appendHeader(buffer, kindRequest, r.id), byte(r.flags))
	buffer = byteOrder.AppendUint32(append(buffer, r.ref.Digest[:]...), r.ref.Size)
	buffer = appendStreamID(buffer, r.stream)
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, uint32(r.echo)), uint32(r.minDelay))
	start, end := 0, len(r.received)
	for start < end && r.received[start] == math.MaxUint64 {
		start++
	}
	for start < end && r.received[end-1] == 0 {
		end--
	}
	buffer = append(buffer, byte(start))
	for _, word := range r.received[start:end] {
		buffer = byteOrder.AppendUint64(buffer, word)
	}
	return buffer
}

func (s *status) appendTo(buffer []byte) []byte {
	state := byte(s.state)
	if s.isStalled {
		state |= stalledBit
	}
	buffer = append(appendHeader(buffer, kindStatus, s.id), state, s.uploadCount, byte(s.rate))
	for _, device := range s.path {
		buffer = byteOrder.AppendUint32(buffer, device)
	}
	return buffer
}

func (c *chunk) appendTo(buffer []byte) []byte {
	kind := byte(kindChunk)
	if c.shouldAckNow {
		kind = kindChunkAckNow
	}
	buffer = appendStreamID(appendHeader(buffer, kind, c.id), c.stream)
	buffer = byteOrder.AppendUint16(byteOrder.AppendUint32(buffer, uint32(c.sentAt)), uint16(c.index))
	return append(buffer, c.data...)
}

func (c cancel) appendTo(buffer []byte) []byte { return appendHeader(buffer, kindCancel, c.id) }

// messageHandler receives decoded messages. A chunk's data aliases the datagram.
type messageHandler interface {
	handleRequest(from *model.Peer, message *request)
	handleStatus(from *model.Peer, message status)
	handleChunk(from *model.Peer, message chunk)
	handleCancel(from *model.Peer, message cancel)
}

// dispatchMessage decodes data and passes it to handler, or returns errMalformedMessage.
func dispatchMessage(handler messageHandler, from *model.Peer, data []byte) error {
	if len(data) < cancelSize || data[0]>>4 != wireVersion {
		return errMalformedMessage
	}
	id := transferID(byteOrder.Uint32(data[1:]))
	switch kind := data[0] & 0xf; kind {
	case kindRequest:
		if message, isValid := decodeRequest(id, data); isValid {
			handler.handleRequest(from, message)
			return nil
		}
	case kindStatus:
		if message, isValid := decodeStatus(id, data); isValid {
			handler.handleStatus(from, message)
			return nil
		}
	case kindChunk, kindChunkAckNow:
		if message, isValid := decodeChunk(id, kind, data); isValid {
			handler.handleChunk(from, message)
			return nil
		}
	case kindCancel:
		if len(data) == cancelSize {
			handler.handleCancel(from, cancel{id: id})
			return nil
		}
	}
	return errMalformedMessage
}

func decodeRequest(id transferID, data []byte) (message *request, isValid bool) {
	if len(data) < requestHeaderSize {
		return nil, false
	}
	message = &request{
		id:       id,
		flags:    requestFlags(data[5]),
		ref:      model.BlobRef{Digest: model.Digest(data[6:38]), Size: byteOrder.Uint32(data[38:])},
		stream:   decodeStreamID(data[42:]),
		echo:     timestamp(byteOrder.Uint32(data[50:])),
		minDelay: timestamp(byteOrder.Uint32(data[54:])),
	}
	start, words := int(data[58]), data[requestHeaderSize:]
	if message.ref.Size == 0 || message.ref.Size > MaxSize ||
		len(words)%8 != 0 || start+len(words)/8 > chunkSetWordCount {
		return nil, false
	}
	for i := range start {
		message.received[i] = math.MaxUint64
	}
	for i := range len(words) / 8 {
		message.received[start+i] = byteOrder.Uint64(words[i*8:])
	}
	return message, true
}

func decodeStatus(id transferID, data []byte) (message status, isValid bool) {
	pathSize := len(data) - statusHeaderSize
	if pathSize < 0 || pathSize%4 != 0 || pathSize/4 > maxPathLength || sourceState(data[5]&^stalledBit) > stateComplete || receiveRate(data[7]) > rateFast {
		return status{}, false
	}
	message = status{id: id, state: sourceState(data[5] &^ stalledBit), isStalled: data[5]&stalledBit != 0, uploadCount: data[6], rate: receiveRate(data[7])}
	for offset := statusHeaderSize; offset < len(data); offset += 4 {
		message.path = append(message.path, byteOrder.Uint32(data[offset:]))
	}
	return message, true
}

func decodeChunk(id transferID, kind byte, data []byte) (message chunk, isValid bool) {
	if len(data) <= chunkHeaderSize {
		return chunk{}, false
	}
	message = chunk{
		id:           id,
		shouldAckNow: kind == kindChunkAckNow,
		stream:       decodeStreamID(data[5:]),
		sentAt:       timestamp(byteOrder.Uint32(data[13:])),
		index:        int(byteOrder.Uint16(data[17:])),
		data:         data[chunkHeaderSize:],
	}
	size := message.stream.size
	return message, size <= MaxSize && len(message.data) == min(chunkSize, int(size)-message.index*chunkSize)
}
