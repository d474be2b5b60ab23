package blob

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/zstd"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// minCompressedSize is the smallest blob that is worth a compressor.
	minCompressedSize = 8 << 10
	// compressionSampleSize bytes from the middle of a blob decide whether to compress it.
	compressionSampleSize = 64 << 10
	// maxCompressedPercent is the largest ratio at which compression is used.
	maxCompressedPercent  = 90
	compressionWindowSize = 256 << 10
)

// stream is a file with the wire representation of a blob, complete or still
// arriving. All uploads of a blob share one stream with its download.
type stream struct {
	id   streamID
	file interface {
		io.ReaderAt
		io.WriterAt
	}
	close   func()
	present chunkSet // the chunks that file holds
}

// createStream returns an empty stream in a temporary file.
func createStream(store *Store, id streamID) (*stream, error) {
	file, err := store.createTemporaryFile()
	if err != nil {
		return nil, err
	}
	return &stream{id: id, file: file, close: func() { discardFile(file) }}, nil
}

// openStream verifies a stored blob and returns its complete stream. The stream
// is uncompressed if compression gains too little or the disk is full.
func openStream(store *Store, ref model.BlobRef) (*stream, error) {
	file, err := store.Open(ref)
	if err != nil {
		return nil, err
	}
	result := &stream{id: streamID{size: ref.Size}, file: file, close: func() { _ = file.Close() }}
	if compressed, err := compressStream(store, result); err == nil {
		result.close()
		result = compressed
	}
	for index := range countChunks(result.id.size) {
		result.present.add(index)
	}
	return result, nil
}

var errIncompressible = errors.New("blob is incompressible")

// compressStream is deterministic for one build, so every holder produces the
// same stream and a transfer can resume from any of them.
func compressStream(store *Store, plain *stream) (*stream, error) {
	size := int64(plain.id.size)
	if size < minCompressedSize {
		return nil, errIncompressible
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(compressionWindowSize), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
	if err != nil {
		return nil, err
	}
	if size > 2*compressionSampleSize {
		if _, err := compressSection(encoder, io.Discard, io.NewSectionReader(plain.file, size/2, compressionSampleSize)); err != nil {
			return nil, err
		}
	}
	result, err := createStream(store, streamID{})
	if err != nil {
		return nil, err
	}
	result.id, err = compressSection(encoder, io.NewOffsetWriter(result.file, 0), io.NewSectionReader(plain.file, 0, size))
	if err != nil {
		result.close()
		return nil, err
	}
	return result, nil
}

// compressSection writes section to output, compressed, and fails with
// errIncompressible if the ratio exceeds maxCompressedPercent.
func compressSection(encoder *zstd.Encoder, output io.Writer, section *io.SectionReader) (streamID, error) {
	var id streamID
	encoder.Reset(io.MultiWriter(output, &id))
	_, err := io.Copy(encoder, section)
	err = errors.Join(err, encoder.Close())
	if err == nil && int64(id.size)*100 > section.Size()*maxCompressedPercent {
		err = errIncompressible
	}
	return id, err
}

// Write extends the size and checksum by data.
func (id *streamID) Write(data []byte) (int, error) {
	id.size += uint32(len(data))
	id.checksum = crc32.Update(id.checksum, crc32.IEEETable, data)
	return len(data), nil
}

// decodeStream passes the content of a complete stream to consume, which checks that it is ref.
// The stream stays open, so that forwarding does not wait for the sync.
func decodeStream(source *stream, ref model.BlobRef, consume func(io.Reader) error) error {
	var reader io.Reader = io.NewSectionReader(source.file, 0, int64(source.id.size))
	if source.id.size < ref.Size {
		decoder, err := zstd.NewReader(reader, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindowSize))
		if err != nil {
			return err
		}
		defer decoder.Close()
		reader = decoder
	}
	err := consume(streamReader{reader})
	if errors.Is(err, ErrTooLarge) {
		return fmt.Errorf("%w: the stream decodes to more than %d bytes", ErrCorrupt, ref.Size)
	}
	return err
}

// streamReader reports a read or decoding error as ErrCorrupt.
type streamReader struct{ reader io.Reader }

func (r streamReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return count, err
}
