package transport

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"
)

// sessionID is derived together with a session's key. Its top bit is 0, which tells a short header from every kind.
// Two sessions may have the same one, so only the key identifies the sender.
type sessionID uint32

const (
	sessionIDSize = 4
	// kindBit is set in the first byte of every datagram that has no short header.
	kindBit = 0x80
	// maxShortOverhead holds for two million views and 34 billion datagrams. Beyond, some relayed ones travel in pieces.
	maxShortOverhead = sessionIDSize + 3 + 5 + 1 + tagSize
)

// shortHeader replaces dataHeader once the peer is known to have the session.
type shortHeader struct {
	session  sessionID
	epoch    uint32
	sequence uint64
}

func (h shortHeader) append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(h.session))
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(h.epoch)), h.sequence)
}

// getOverhead returns what a datagram with this header adds to the body of its only frame.
func (h shortHeader) getOverhead() int {
	var buffer [dataHeaderSize]byte
	return len(h.append(buffer[:0])) + 1 + tagSize
}

func hasShortHeader(data []byte) bool { return data[0]&kindBit == 0 }

// decodeShortHeader returns a header without a mesh and a sender.
func decodeShortHeader(data []byte) (id sessionID, header dataHeader, isValid bool) {
	if len(data) < sessionIDSize {
		return 0, dataHeader{}, false
	}
	epoch, epochSize := binary.Uvarint(data[sessionIDSize:])
	if epochSize <= 0 || epoch > math.MaxUint32 {
		return 0, dataHeader{}, false
	}
	sequence, sequenceSize := binary.Uvarint(data[sessionIDSize+epochSize:])
	header = dataHeader{epoch: uint32(epoch), sequence: sequence, size: sessionIDSize + epochSize + sequenceSize}
	return sessionID(binary.BigEndian.Uint32(data)), header, sequenceSize > 0 && len(data) >= header.size+tagSize
}

// writeShortHeader moves the frames up behind header, and returns its size. A single frame loses its size field.
func (p *packet) writeShortHeader(header shortHeader) (headerSize int) {
	frames := p.data[dataHeaderSize:p.size]
	if _, rest, _ := decodeFrame(frames); len(rest) == 0 {
		frames[frameHeaderSize-1] = frames[0] | frameIsLast
		frames = frames[frameHeaderSize-1:]
	}
	headerSize = len(header.append(p.data[:0]))
	p.size = headerSize + copy(p.data[headerSize:], frames)
	return headerSize
}

// handleShortData drops a duplicate before decryption. That is wrong for a long header, which does not name
// the receiver's incarnation: its sequence number may be of an earlier one, whose sender needs a challenge.
func (t *Transport) handleShortData(d datagram, now time.Duration) {
	id, header, isValid := decodeShortHeader(d.data)
	if !isValid {
		t.counters.countDrop(dropMalformed)
		return
	}
	sessions := t.sessionsByID[id]
	needsProof, isDuplicate := len(sessions) == 0, false
	for _, s := range sessions {
		if !s.isAfterPredecessors(&header) {
			needsProof = true
			continue
		}
		if s.window.contains(header.sequence) {
			isDuplicate = true
			continue
		}
		attempt := d
		if len(sessions) > 1 {
			attempt.data = bytes.Clone(d.data) // A failed decryption overwrites it.
		}
		if t.openData(s, &header, attempt, now) {
			return
		}
	}
	if isDuplicate && !needsProof {
		t.counters.countDrop(dropReplay)
		return
	}
	if needsProof {
		t.holdDatagram(d, now)
	}
	t.challengeSource(d.route, now)
}

// matchHeader decodes a well-formed header of either form, and reports whether it names s.
func (s *session) matchHeader(data []byte) (header dataHeader, isMatch bool) {
	if hasShortHeader(data) {
		id, header, _ := decodeShortHeader(data)
		return header, id == s.id
	}
	header, _ = decodeDataHeader(data)
	return header, header.sender == s.getProcessID()
}
