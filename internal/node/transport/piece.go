package transport

import (
	"encoding/binary"
	"time"
)

// Some paths silently drop both large packets and IP fragments. A sealed datagram then travels in
// pieces, each with its kind, the version, the datagram's ID (8) and size (2), and its index (1).
const (
	// MaxPieceSize is the largest UDP payload while datagrams are split. It fits an MTU of 576.
	MaxPieceSize    = 512
	pieceHeaderSize = prefixSize + 8 + 2 + 1
	pieceDataSize   = MaxPieceSize - pieceHeaderSize
	pieceSlotCount  = 256
)

// pieceTable is a direct-mapped cache of incomplete datagrams. Pieces are not
// authenticated, but a wrong one can only make its datagram fail authentication.
type pieceTable [pieceSlotCount]*partialDatagram

type partialDatagram struct {
	id      uint64
	data    []byte
	missing uint8 // a bit for each index
}

// SetSplitting sets whether large datagrams travel in pieces. Each peer follows once it has heard from this device.
func (t *Transport) SetSplitting(isSplitting bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isSplitting = isSplitting
}

// splitPacket passes the pieces of a sealed packet to queue, and releases it.
func splitPacket(p *packet, queue func(piece *packet)) {
	for index := range countPieces(p.size) {
		piece := newPacket(p.getRoute(), p.class, pieceHeaderSize)
		piece.data[0], piece.data[1] = kindPiece, WireVersion
		copy(piece.data[2:10], p.data[p.size-tagSize:]) // A tag is as good as a random ID.
		binary.BigEndian.PutUint16(piece.data[10:], uint16(p.size))
		piece.data[12] = byte(index)
		piece.size += copy(piece.data[pieceHeaderSize:], slicePiece(p.data[:p.size], index))
		piece.content, piece.flow, piece.backlog = p.content, p.flow, p.backlog
		if piece.backlog != nil {
			piece.backlog.Add(1)
		}
		queue(piece)
	}
	p.release()
}

func countPieces(size int) int { return (size + pieceDataSize - 1) / pieceDataSize }

func slicePiece(data []byte, index int) []byte {
	return data[index*pieceDataSize : min((index+1)*pieceDataSize, len(data))]
}

func (t *Transport) handlePiece(d datagram, now time.Duration) {
	if len(d.data) <= pieceHeaderSize || d.data[1] != WireVersion {
		t.counters.countDrop(dropMalformed)
		return
	}
	id, size, index := binary.BigEndian.Uint64(d.data[2:]), int(binary.BigEndian.Uint16(d.data[10:])), int(d.data[12])
	if size <= MaxPieceSize || size > MaxDatagramSize || index >= countPieces(size) {
		t.counters.countDrop(dropMalformed)
		return
	}
	slot := &t.pieces[id%pieceSlotCount]
	if *slot == nil || (*slot).id != id || len((*slot).data) != size {
		*slot = &partialDatagram{id: id, data: make([]byte, size), missing: 1<<countPieces(size) - 1}
	}
	partial := *slot
	copy(slicePiece(partial.data, index), d.data[pieceHeaderSize:])
	partial.missing &^= 1 << index
	if partial.missing == 0 {
		*slot = nil
		t.handleData(datagram{partial.data, d.route}, now)
	}
}
