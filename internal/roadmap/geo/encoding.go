package geo

import "encoding/binary"

// AppendDelta appends the offset from previous to p as two varints. The offsets wrap around at 32 bits.
func AppendDelta(data []byte, previous, p Position) []byte {
	data = binary.AppendVarint(data, int64(p.Longitude-previous.Longitude))
	return binary.AppendVarint(data, int64(p.Latitude-previous.Latitude))
}

// AppendDeltas appends the number of positions, and the offset of each from the one before it or from origin.
func AppendDeltas(data []byte, origin Position, positions []Position) []byte {
	data = binary.AppendUvarint(data, uint64(len(positions)))
	for _, p := range positions {
		data, origin = AppendDelta(data, origin, p), p
	}
	return data
}

// AppendBox appends the offset of box from origin, and its size.
func AppendBox(data []byte, origin Position, box Box) []byte {
	return AppendDelta(AppendDelta(data, origin, box.Low), box.Low, box.High)
}

// Decoder reads what the Append functions and binary.AppendUvarint have written.
// Past the end of Data it returns zeros and sets IsTruncated.
type Decoder struct {
	Data        []byte
	Offset      int
	IsTruncated bool
}

// HasData reports whether any byte is unread.
func (d *Decoder) HasData() bool { return d.Offset < len(d.Data) }

// ReadUint reads an unsigned varint of 32 bits.
func (d *Decoder) ReadUint() (value uint32) {
	for offset, shift := d.Offset, uint(0); offset < len(d.Data); offset, shift = offset+1, shift+7 {
		next := d.Data[offset]
		value |= uint32(next&0x7f) << (shift & 31)
		if next < 0x80 {
			d.Offset = offset + 1
			return value
		}
	}
	d.Offset, d.IsTruncated = len(d.Data), true
	return 0
}

// ReadCount reads a number of items that take at least one byte each, so a damaged count cannot exhaust memory.
func (d *Decoder) ReadCount() int {
	count := d.ReadUint()
	if uint64(count) > uint64(len(d.Data)-d.Offset) {
		d.Offset, d.IsTruncated = len(d.Data), true
		return 0
	}
	return int(count)
}

// ReadBytes reads a length and returns that many bytes of Data.
func (d *Decoder) ReadBytes() []byte {
	size := d.ReadCount()
	d.Offset += size
	return d.Data[d.Offset-size : d.Offset]
}

// ReadDelta reads the result of AppendDelta.
func (d *Decoder) ReadDelta(previous Position) Position {
	x, y := d.ReadUint(), d.ReadUint()
	return Position{previous.Longitude + int32(x>>1^-(x&1)), previous.Latitude + int32(y>>1^-(y&1))}
}

// ReadDeltas appends the positions of AppendDeltas to positions.
func (d *Decoder) ReadDeltas(positions []Position, origin Position) []Position {
	count := d.ReadCount()
	if cap(positions)-len(positions) < count {
		positions = append(make([]Position, 0, max(len(positions)+count, 2*len(positions))), positions...)
	}
	for range count {
		origin = d.ReadDelta(origin)
		positions = append(positions, origin)
	}
	return positions
}

// ReadBox reads the result of AppendBox.
func (d *Decoder) ReadBox(origin Position) Box {
	low := d.ReadDelta(origin)
	return Box{low, d.ReadDelta(low)}
}

// AppendBytes appends the length of content, and content.
func AppendBytes[T string | []byte](data []byte, content T) []byte {
	return append(binary.AppendUvarint(data, uint64(len(content))), content...)
}
