package blob

import (
	"bytes"
	"cmp"
	"io"

	"cepheid.example/ceres/internal/protocol/model"
)

// Receive is like Fetch, but passes the blob's verified content to done, and needs no disk space.
func (e *Exchange) Receive(ref model.BlobRef, sources []model.Peer, done func([]byte, error)) (cancel func()) {
	var content []byte
	return e.startFetch([]model.BlobRef{ref}, sources, Foreground, &content, func(err error) {
		if err == nil && content == nil { // Another fetch has stored the blob.
			content, err = readContent(e.store, ref)
		}
		done(content, err)
	})
}

func readContent(store *Store, ref model.BlobRef) ([]byte, error) {
	file, err := store.Open(ref)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// needsFile reports whether a call of Fetch waits for d, or no call at all.
func (d *download) needsFile() bool {
	for _, w := range d.waiters {
		if w.content == nil {
			return true
		}
	}
	return len(d.waiters) == 0
}

// readVerified fails with ErrCorrupt unless reader yields ref.
func readVerified(reader io.Reader, ref model.BlobRef) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, ref.Size))
	actual, err := computeRef(io.TeeReader(reader, content), int64(ref.Size))
	if err != nil || actual != ref {
		return nil, cmp.Or(err, ErrCorrupt)
	}
	return content.Bytes(), nil
}

// memoryFile holds a stream of its own length.
type memoryFile []byte

func (f memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f).ReadAt(buffer, offset)
}

func (f memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > int64(len(f)) {
		return 0, io.ErrShortWrite
	}
	return copy(f[offset:], data), nil
}
