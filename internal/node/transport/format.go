package transport

import (
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

// WireVersion is the version of the datagrams and of the messages in them. Releases that can share a mesh have the same one.
const WireVersion = 3

// A datagram without a short header starts with its kind and WireVersion. Those two bytes, the long data header,
// a handshake up to certificateEnd and the rejection format are the same in all versions; see version.go.
const (
	kindData      = 0xC1
	kindHandshake = 0xC2
	kindRejection = 0xC3
	// kindSplittingData is kindData from a sender that asks for large datagrams in pieces.
	kindSplittingData = 0xC4
	kindPiece         = 0xC5
	// kindProvenRejection has the format of kindHandshake, with a proof.
	kindProvenRejection = 0xC6

	prefixSize     = 2
	tagSize        = chacha20poly1305.Overhead
	meshTagSize    = 4
	dataHeaderSize = prefixSize + meshTagSize + 16 + 8 + 4 + 8
	challengeSize  = 32
	certificateEnd = prefixSize + challengeSize + 16 + 32 + 8 + 8 + identity.CertificateSize
	helloSize      = certificateEnd + 2 // without a statement
	proofSize      = challengeSize + 8 + tagSize
	rejectionSize  = prefixSize + challengeSize + 1
)

// processID identifies one incarnation of a device.
type processID struct {
	device      model.DeviceID
	incarnation model.Incarnation
}

// meshTag is a prefix of the mesh ID. It only saves work; the keys are bound to the whole ID.
type meshTag [meshTagSize]byte

// dataHeader is the authenticated plaintext part of a data datagram.
type dataHeader struct {
	mesh        meshTag
	sender      processID
	epoch       uint32 // of the sender's view
	sequence    uint64
	isSplitting bool
	size        int // as received
}

func (h *dataHeader) encode(data []byte) {
	data[0], data[1] = kindData, WireVersion
	if h.isSplitting {
		data[0] = kindSplittingData
	}
	copy(data[2:6], h.mesh[:])
	copy(data[6:22], h.sender.device[:])
	binary.BigEndian.PutUint64(data[22:], uint64(h.sender.incarnation))
	binary.BigEndian.PutUint32(data[30:], h.epoch)
	binary.BigEndian.PutUint64(data[34:], h.sequence)
}

func decodeDataHeader(data []byte) (header dataHeader, isValid bool) {
	if len(data) < dataHeaderSize+tagSize {
		return dataHeader{}, false
	}
	return dataHeader{
		mesh:        meshTag(data[2:6]),
		sender:      processID{model.DeviceID(data[6:22]), model.Incarnation(binary.BigEndian.Uint64(data[22:]))},
		epoch:       binary.BigEndian.Uint32(data[30:]),
		sequence:    binary.BigEndian.Uint64(data[34:]),
		isSplitting: data[0] == kindSplittingData,
		size:        dataHeaderSize,
	}, true
}

// handshake is a hello (challenge only), a reply (challenge and proof) or a
// confirmation (proof only). A proof is the peer's challenge, a sequence number
// and a tag over the whole datagram under the pairwise key.
type handshake struct {
	challenge   challenge // zero if the sender expects no answer
	mesh        identity.MeshID
	key         model.PublicKey
	instance    uint64
	incarnation model.Incarnation
	certificate identity.Certificate
	reasonCode  byte      // of a proven rejection
	statement   string    // see Gatekeeper.GetStatement
	answered    challenge // zero if there is no proof
	sequence    uint64
}

// append appends everything but the tag of the proof.
func (h *handshake) append(buffer []byte) []byte {
	buffer = append(buffer, kindHandshake, WireVersion)
	buffer = append(buffer, h.challenge[:]...)
	buffer = append(buffer, h.mesh[:]...)
	buffer = append(buffer, h.key[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, h.instance)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.incarnation))
	buffer = h.certificate.Append(buffer)
	buffer = append(append(buffer, h.reasonCode, byte(len(h.statement))), h.statement...)
	if h.answered.isZero() {
		return buffer
	}
	return binary.BigEndian.AppendUint64(append(buffer, h.answered[:]...), h.sequence)
}

// decodeHandshakeIdentity decodes the first certificateEnd bytes.
func decodeHandshakeIdentity(data []byte) handshake {
	return handshake{
		challenge:   challenge(data[2:34]),
		mesh:        identity.MeshID(data[34:50]),
		key:         model.PublicKey(data[50:82]),
		instance:    binary.BigEndian.Uint64(data[82:]),
		incarnation: model.Incarnation(binary.BigEndian.Uint64(data[90:])),
		certificate: identity.DecodeCertificate([identity.CertificateSize]byte(data[98:certificateEnd])),
	}
}

func decodeHandshake(data []byte) (h handshake, isValid bool) {
	if len(data) < helloSize {
		return handshake{}, false
	}
	proofStart := helloSize + int(data[helloSize-1])
	if len(data) != proofStart && len(data) != proofStart+proofSize {
		return handshake{}, false
	}
	h = decodeHandshakeIdentity(data)
	h.reasonCode, h.statement = data[certificateEnd], string(data[helloSize:proofStart])
	if proof := data[proofStart:]; len(proof) > 0 {
		h.answered, h.sequence = challenge(proof), binary.BigEndian.Uint64(proof[challengeSize:])
	}
	return h, h.incarnation != 0 && h.answered.isZero() == (len(data) == proofStart)
}

// The plaintext of a data datagram is a sequence of frames. A frame starts with
// its kind (high nibble), frameIsLast, its channel (3 bits) and the size of its body.
type frameKind uint8

const (
	frameMessage frameKind = iota
	frameFragment
	frameStatus
	frameProbe
	frameEcho
	frameRouting
	frameRelay

	// frameIsLast means that the size is omitted, and the body takes the rest of the datagram.
	frameIsLast = 0x08

	frameHeaderSize    = 3
	fragmentHeaderSize = 8 + 4 + 2
	statusSize         = 8 + 2 + 8
	fragmentSize       = MaxRelayedPayload - fragmentHeaderSize
	// minFullSize is the least size of a datagram with a whole fragment.
	minFullSize = MaxRelayedPayload + sessionIDSize + 1 + 1 + 1 + tagSize
)

type frame struct {
	kind    frameKind
	channel Channel
	body    []byte
}

// decodeFrame requires at least one byte.
func decodeFrame(data []byte) (f frame, rest []byte, isValid bool) {
	f = frame{kind: frameKind(data[0] >> 4), channel: Channel(data[0] & (frameIsLast - 1))}
	if data[0]&frameIsLast != 0 {
		f.body = slices.Clip(data[1:])
		return f, nil, true
	}
	if len(data) < frameHeaderSize {
		return frame{}, nil, false
	}
	end := frameHeaderSize + int(binary.BigEndian.Uint16(data[1:]))
	if end > len(data) {
		return frame{}, nil, false
	}
	f.body = data[frameHeaderSize:end:end]
	return f, data[end:], true
}

// fragment is a part of a large message. The index after the last one holds the XOR of all others.
type fragment struct {
	messageID   uint64
	messageSize int
	index       int
	data        []byte
}

func countFragments(messageSize int) int { return (messageSize + fragmentSize - 1) / fragmentSize }

func sliceFragment(message []byte, index int) []byte {
	return message[index*fragmentSize : min((index+1)*fragmentSize, len(message))]
}

func (f *fragment) encode(body []byte) {
	binary.BigEndian.PutUint64(body, f.messageID)
	binary.BigEndian.PutUint32(body[8:], uint32(f.messageSize))
	binary.BigEndian.PutUint16(body[12:], uint16(f.index))
	copy(body[fragmentHeaderSize:], f.data)
}

func decodeFragment(body []byte) (f fragment, isValid bool) {
	if len(body) < fragmentHeaderSize {
		return fragment{}, false
	}
	size := binary.BigEndian.Uint32(body[8:])
	if size <= MaxDatagramPayload || size > MaxMessageSize {
		return fragment{}, false
	}
	f = fragment{
		messageID:   binary.BigEndian.Uint64(body),
		messageSize: int(size),
		index:       int(binary.BigEndian.Uint16(body[12:])),
		data:        body[fragmentHeaderSize:],
	}
	count := countFragments(f.messageSize)
	if f.index == count {
		return f, len(f.data) == fragmentSize
	}
	return f, f.index < count && len(f.data) == min(fragmentSize, f.messageSize-f.index*fragmentSize)
}

// status acknowledges all fragments below base, and requests fragment base+i for each bit i of missing.
type status struct {
	messageID uint64
	base      int
	missing   uint64
}

func (s *status) encode(body []byte) {
	binary.BigEndian.PutUint64(body, s.messageID)
	binary.BigEndian.PutUint16(body[8:], uint16(s.base))
	binary.BigEndian.PutUint64(body[10:], s.missing)
}

func decodeStatus(body []byte) (s status, isValid bool) {
	if len(body) != statusSize {
		return status{}, false
	}
	return status{binary.BigEndian.Uint64(body), int(binary.BigEndian.Uint16(body[8:])), binary.BigEndian.Uint64(body[10:])}, true
}
