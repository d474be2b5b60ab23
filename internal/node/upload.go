package node

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"

	"cepheid.example/ceres/internal/protocol/model"
)

// programUpload receives a program into a temporary file, so that a slow client occupies no memory and no validation slot.
type programUpload struct {
	driver *driver
	file   *os.File
	// diskErr ends the writes but not the upload, because a program that is stored already needs no space.
	diskErr       error
	canUseReserve bool
}

func (d *driver) startUpload(canUseReserve bool) *programUpload {
	if d.context.Err() != nil {
		return &programUpload{driver: d, diskErr: ErrClosed}
	}
	file, err := os.CreateTemp(d.blobs.GetTemporaryDirectory(), "program-")
	return &programUpload{driver: d, file: file, diskErr: err, canUseReserve: canUseReserve}
}

func (u *programUpload) receiveProgram(reader io.Reader) (model.BlobRef, error) {
	hasher := sha256.New()
	size, err := io.Copy(io.MultiWriter(hasher, u), io.LimitReader(reader, model.MaxPayloadSize+1))
	if err != nil {
		return model.BlobRef{}, fmt.Errorf("read program: %w", err)
	}
	if size > model.MaxPayloadSize {
		return model.BlobRef{}, fmt.Errorf("%w: program has more than %d bytes", ErrTooLarge, model.MaxPayloadSize)
	}
	return model.BlobRef{Digest: model.Digest(hasher.Sum(nil)), Size: uint32(size)}, nil
}

func (u *programUpload) Write(content []byte) (int, error) {
	if u.diskErr == nil {
		u.diskErr = u.driver.disk.claim(int64(len(content)), u.canUseReserve)
	}
	if u.diskErr == nil {
		_, u.diskErr = u.file.Write(content)
	}
	return len(content), nil
}

// commit moves the file into the blob store.
func (u *programUpload) commit() (model.BlobRef, error) {
	if err := u.file.Close(); err != nil {
		return model.BlobRef{}, err
	}
	program, err := u.driver.blobs.Adopt(u.file.Name())
	u.file = nil
	u.driver.blobAdded.notify()
	return program, convertDiskError(err)
}

// discard deletes the file unless it was committed, and returns its claimed space.
func (u *programUpload) discard() {
	if u.file != nil {
		_ = u.file.Close()
		_ = os.Remove(u.file.Name()) // the next start empties the directory
		u.driver.disk.expire()
	}
}
