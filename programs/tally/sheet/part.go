package sheet

import (
	"archive/zip"
	"compress/flate"
	"errors"
	"hash/crc32"
	"io"
)

// part is an entry of an archive. A zip.File in its place, or zip.File.Open, would
// link the formatting of time.Time, and so take 90 KB from the largest input.
type part struct {
	name string
	// offset is negative if the entry's header is damaged.
	offset, compressedSize int64
	size                   uint64
	checksum               uint32
	method                 uint16
}

func makePart(file *zip.File) part {
	offset, err := file.DataOffset()
	if err != nil {
		offset = -1
	}
	return part{file.Name, offset, int64(file.CompressedSize64), file.UncompressedSize64, file.CRC32, file.Method}
}

// partReader checks the size and the checksum of a part.
type partReader struct {
	source                     io.Reader
	remainingSize              int64
	checksum, expectedChecksum uint32
}

// openReader requires that p.size is at most maxPartSize.
func (p *part) openReader(file *chunkedFile) (*partReader, error) {
	r := &partReader{source: io.NewSectionReader(file, p.offset, p.compressedSize), remainingSize: int64(p.size), expectedChecksum: p.checksum}
	switch {
	case p.offset < 0 || p.compressedSize < 0:
		return nil, zip.ErrFormat
	case p.method == zip.Deflate:
		r.source = flate.NewReader(r.source)
	case p.method != zip.Store:
		return nil, zip.ErrAlgorithm
	}
	return r, nil
}

func (r *partReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.checksum, r.remainingSize = crc32.Update(r.checksum, crc32.IEEETable, buffer[:size]), r.remainingSize-int64(size)
	switch isAtEnd := errors.Is(err, io.EOF); {
	case r.remainingSize < 0:
		return 0, zip.ErrFormat
	case isAtEnd && r.remainingSize > 0:
		return 0, io.ErrUnexpectedEOF
	case isAtEnd && r.checksum != r.expectedChecksum && r.expectedChecksum != 0: // archive/zip also takes 0 for unset
		return size, zip.ErrChecksum
	}
	return size, err
}
