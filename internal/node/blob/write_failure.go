package blob

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// wrapWriteError is wrapDiskError, and records err if it is that of a file of the store.
func (s *Store) wrapWriteError(operation string, err error) error {
	wrapped := wrapDiskError(operation, err)
	pathErr, isPathError := errors.AsType[*fs.PathError](err)
	_, isRenameError := errors.AsType[*os.LinkError](err)
	if isRenameError || isPathError && strings.HasPrefix(pathErr.Path, filepath.Dir(s.blobDirectory)) {
		s.mutex.Lock()
		s.writeErr = wrapped
		s.mutex.Unlock()
	}
	return wrapped
}

// GetWriteError returns the latest failure to write a blob, or nil if RetryWrite has succeeded since.
func (s *Store) GetWriteError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeErr
}

// RetryWrite recreates missing directories and stores a test blob. Its success clears the write error.
func (s *Store) RetryWrite() error {
	_, err := os.Stat(s.blobDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		s.mutex.Lock()
		clear(s.entries)
		s.totalSize = 0
		s.mutex.Unlock()
	}
	if err := s.createDirectories(); err != nil {
		return s.wrapWriteError("create blob directory", err)
	}
	ref, err := s.Put(io.LimitReader(rand.Reader, minFileSize), minFileSize)
	if err != nil {
		return err
	}
	s.deleteEntry(ref.Digest, func(*entry) bool { return true })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeErr = nil
	return nil
}
