package blob

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/protocol/model"
)

// MaxSize is the size of the largest blob.
const MaxSize = max(model.MaxPayloadSize, model.MaxOutputSize)

// Errors of a Store. Returned errors wrap them.
var (
	ErrNotFound = errors.New("blob not found")
	ErrTooLarge = errors.New("blob too large")
	ErrCorrupt  = errors.New("blob does not match its digest")
	ErrDiskFull = errors.New("disk full")
)

const (
	blobDirectoryName      = "v1" // the version of the disk format
	temporaryDirectoryName = "tmp"
	programSuffix          = ".wasm"
	wasmMagic              = "\x00asm"
	// maxActivePuts keeps hundreds of concurrent Puts from delaying the goroutines that answer heartbeats.
	maxActivePuts = 2
)

// StoreOptions configures a Store. A zero field selects its default.
type StoreOptions struct {
	// GracePeriod is how long an unreferenced blob outlives its last use. Default: 30 s.
	GracePeriod time.Duration
	// ProgramCacheSize bounds the total bytes of unreferenced programs. Default: 256 MiB.
	ProgramCacheSize int64
	// OnLoss is called, without a lock, after a blob has turned out to be corrupt, unreadable or missing.
	OnLoss func()
}

// Store is a directory of immutable files named by their SHA-256 digest.
// Its methods are safe for concurrent use.
type Store struct {
	blobDirectory      string
	temporaryDirectory string
	options            StoreOptions

	// putTurn is held while a Put hashes and writes a piece of its content.
	putTurn chan struct{}

	// renameMutex makes each change of a directory entry atomic with the change of
	// its index entry. It precedes mutex, which is never held during a system call.
	renameMutex sync.Mutex

	mutex     sync.Mutex
	entries   map[model.Digest]*entry
	pinCounts map[model.Digest]int
	totalSize int64
	writeErr  error
}

type entry struct {
	size      uint32
	isProgram bool
	// isReusable marks a shared input, which is cached like a program until the process ends.
	isReusable bool
	// isSynced is false for a file that was found at start-up or has just been
	// renamed, until it is known to be intact and durable.
	isSynced bool
	// isUnreadable is true from an I/O error until the next successful verification.
	isUnreadable bool
	lastUse      time.Time
}

// OpenStore creates or opens the store in directory and deletes the temporary
// files of earlier processes. The caller ensures that no other process uses directory.
func OpenStore(directory string, options StoreOptions) (*Store, error) {
	if options.GracePeriod == 0 {
		options.GracePeriod = defaultGracePeriod
	}
	if options.ProgramCacheSize == 0 {
		options.ProgramCacheSize = defaultProgramCacheSize
	}
	s := &Store{
		blobDirectory:      filepath.Join(directory, blobDirectoryName),
		temporaryDirectory: filepath.Join(directory, temporaryDirectoryName),
		options:            options,
		putTurn:            make(chan struct{}, maxActivePuts),
		entries:            map[model.Digest]*entry{},
		pinCounts:          map[model.Digest]int{},
	}
	err := errors.Join(os.RemoveAll(s.temporaryDirectory), s.createDirectories(), s.loadIndex())
	if err != nil {
		return nil, wrapDiskError("open blob store "+directory, err)
	}
	return s, nil
}

func (s *Store) createDirectories() error {
	directory := filepath.Dir(s.blobDirectory)
	return errors.Join(
		os.MkdirAll(s.temporaryDirectory, 0o700),
		os.MkdirAll(s.blobDirectory, 0o700),
		atomicfile.SyncDirectory(directory),
		atomicfile.SyncDirectory(filepath.Dir(directory)),
	)
}

func (s *Store) loadIndex() error {
	files, err := os.ReadDir(s.blobDirectory)
	if err != nil {
		return err
	}
	for _, file := range files {
		name, isProgram := strings.CutSuffix(file.Name(), programSuffix)
		digest, err := hex.DecodeString(name)
		if err != nil || len(digest) != sha256.Size || !file.Type().IsRegular() {
			continue
		}
		info, err := file.Info()
		if err != nil {
			return err
		}
		size := uint32(min(info.Size(), MaxSize))
		s.setEntry(model.Digest(digest), &entry{size: size, isProgram: isProgram, lastUse: time.Now()})
	}
	return nil
}

// setEntry replaces the index entry of digest; a nil replacement deletes it.
func (s *Store) setEntry(digest model.Digest, replacement *entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setEntryLocked(digest, replacement)
}

func (s *Store) setEntryLocked(digest model.Digest, replacement *entry) {
	if previous := s.entries[digest]; previous != nil {
		s.totalSize -= int64(previous.size)
		delete(s.entries, digest)
	}
	if replacement != nil {
		s.totalSize += int64(replacement.size)
		s.entries[digest] = replacement
	}
}

// useEntry returns the index entry of digest, or nil, and restarts its grace period.
func (s *Store) useEntry(digest model.Digest) (found *entry, isSynced bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found = s.entries[digest]
	if found == nil {
		return nil, false
	}
	found.lastUse = time.Now()
	return found, found.isSynced
}

func (s *Store) makePath(digest model.Digest, e *entry) string {
	name := hex.EncodeToString(digest[:])
	if e.isProgram {
		name += programSuffix
	}
	return filepath.Join(s.blobDirectory, name)
}

// Has reports from memory whether the blob is on disk and synced, and counts as
// a use. It is false for a file of an earlier process until Open, GetPath or
// Exchange.Fetch has verified and synced that file.
func (s *Store) Has(ref model.BlobRef) bool {
	found, isSynced := s.useEntry(ref.Digest)
	return isSynced && found.size == ref.Size
}

// Lookup returns the reference of the stored blob with this digest, and counts
// as a use. Unlike Has it also finds unverified files of earlier processes, unless one has failed to open.
func (s *Store) Lookup(digest model.Digest) (model.BlobRef, bool) {
	found, _ := s.useEntry(digest)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found == nil || found.isUnreadable {
		return model.BlobRef{}, false
	}
	return model.BlobRef{Digest: digest, Size: found.size}, true
}

// GetTotalSize returns the bytes of all stored blobs, without temporary files.
func (s *Store) GetTotalSize() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.totalSize
}

// GetBlobDirectory returns the directory of every path that GetPath returns.
func (s *Store) GetBlobDirectory() string { return s.blobDirectory }

// GetTemporaryDirectory returns a directory for files that will be passed to
// Adopt. OpenStore empties it.
func (s *Store) GetTemporaryDirectory() string { return s.temporaryDirectory }

func (s *Store) createTemporaryFile() (*os.File, error) {
	return os.CreateTemp(s.temporaryDirectory, "blob-")
}

// Put stores the content of reader and returns once it is durable. It fails
// with ErrTooLarge as soon as reader yields more than maxSize or MaxSize bytes.
func (s *Store) Put(reader io.Reader, maxSize int64) (model.BlobRef, error) {
	return s.put(reader, maxSize, nil)
}

// put is Put that, if expected is not nil, refuses any other content with ErrCorrupt.
func (s *Store) put(reader io.Reader, maxSize int64, expected *model.BlobRef) (model.BlobRef, error) {
	file, err := s.createTemporaryFile()
	if err != nil {
		return model.BlobRef{}, s.wrapWriteError("store blob", err)
	}
	turns := &turnReader{reader: reader, turn: s.putTurn}
	ref, err := computeRef(io.TeeReader(turns, file), min(maxSize, MaxSize))
	turns.endTurn()
	if err == nil && expected != nil && ref != *expected {
		err = ErrCorrupt
	}
	return ref, s.finishFile(file, ref, err)
}

// turnReader holds a turn from the end of each Read to the start of the next, so a slow reader occupies none.
type turnReader struct {
	reader  io.Reader
	turn    chan struct{}
	hasTurn bool
}

func (r *turnReader) Read(buffer []byte) (int, error) {
	r.endTurn()
	count, err := r.reader.Read(buffer)
	r.turn <- struct{}{}
	r.hasTurn = true
	return count, err
}

func (r *turnReader) endTurn() {
	if r.hasTurn {
		r.hasTurn = false
		<-r.turn
	}
}

// Adopt moves the file at path, which must be on the store's file system, into
// the store and returns once it is durable. The file is gone from path
// afterwards, also after an error.
func (s *Store) Adopt(path string) (model.BlobRef, error) {
	file, err := os.OpenFile(filepath.Clean(path), os.O_RDWR, 0)
	if err != nil {
		return model.BlobRef{}, s.wrapWriteError("store blob", err)
	}
	ref, err := computeRef(file, MaxSize)
	return ref, s.finishFile(file, ref, err)
}

// finishFile closes file, and commits it as ref if err is nil. It deletes the
// file after any error.
func (s *Store) finishFile(file *os.File, ref model.BlobRef, err error) error {
	if err == nil {
		err = s.commitFile(file, ref)
	}
	if err != nil {
		discardFile(file)
		return s.wrapWriteError("store blob", err)
	}
	return nil
}

func (s *Store) commitFile(file *os.File, ref model.BlobRef) error {
	// An intact copy makes the two syncs unnecessary; a corrupt one is replaced.
	if _, err := s.GetPath(ref); err == nil {
		discardFile(file)
		return nil
	}
	prefix := make([]byte, min(len(wasmMagic), int(ref.Size)))
	if _, err := file.ReadAt(prefix, 0); err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	defer s.Pin(ref)()
	added, err := s.renameFile(file.Name(), ref, bytes.Equal(prefix, []byte(wasmMagic)))
	if err != nil {
		return err
	}
	return s.syncEntry(added)
}

// renameFile moves the synced file at path to its final name and returns its index entry.
func (s *Store) renameFile(path string, ref model.BlobRef, isProgram bool) (*entry, error) {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	previous, isSynced := s.useEntry(ref.Digest)
	if isSynced {
		return previous, os.Remove(path) // a concurrent call stored the same content
	}
	added := &entry{size: ref.Size, isProgram: isProgram, lastUse: time.Now()}
	if previous != nil && previous.size == ref.Size {
		added = previous // whichever concurrent call syncs first makes Has true for both
	}
	if err := atomicfile.Rename(path, s.makePath(ref.Digest, added)); err != nil {
		return nil, err
	}
	s.setEntry(ref.Digest, added)
	return added, nil
}

// syncEntry makes the directory entry of a synced file durable.
func (s *Store) syncEntry(e *entry) error {
	if err := atomicfile.SyncDirectory(s.blobDirectory); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e.isSynced, e.isUnreadable = true, false
	return nil
}

// Open verifies the blob against its digest and returns it, positioned at the
// start. It deletes a corrupt file and returns ErrCorrupt, so that the next
// Exchange.Fetch copies the blob again.
func (s *Store) Open(ref model.BlobRef) (*os.File, error) {
	defer s.Pin(ref)()
	found, isSynced := s.useEntry(ref.Digest)
	if found == nil || isSynced && found.size != ref.Size {
		return nil, fmt.Errorf("%w: %s", ErrNotFound, ref.Digest)
	}
	path := s.makePath(ref.Digest, found)
	file, err := os.Open(filepath.Clean(path))
	if errors.Is(err, os.ErrNotExist) {
		s.discardLostEntry(ref.Digest, found)
		return nil, fmt.Errorf("%w: %s", ErrNotFound, ref.Digest)
	}
	if err != nil {
		return nil, s.markUnreadable(found, err)
	}
	actual, err := computeRef(io.NewSectionReader(file, 0, MaxSize+1), MaxSize)
	switch {
	case err != nil && !errors.Is(err, ErrTooLarge):
		err = s.markUnreadable(found, err)
	case err != nil || actual.Digest != ref.Digest:
		_ = file.Close()
		s.discardLostEntry(ref.Digest, found)
		return nil, errors.Join(fmt.Errorf("%w: deleted %s", ErrCorrupt, path), err)
	case actual.Size != ref.Size:
		err = fmt.Errorf("%w: %s has %d bytes, not %d", ErrNotFound, ref.Digest, actual.Size, ref.Size)
	case !isSynced:
		err = syncFile(path)
		if err == nil {
			err = s.syncEntry(found)
		}
		if err != nil {
			err = s.markUnreadable(found, err)
		}
	}
	if err != nil {
		_ = file.Close()
		return nil, wrapDiskError("open blob", err)
	}
	return file, nil
}

// markUnreadable hides e after the I/O error cause, and returns that as ErrCorrupt. The error
// may be transient and this copy the last, so the file stays until a download replaces it.
func (s *Store) markUnreadable(e *entry, cause error) error {
	s.mutex.Lock()
	wasReadable := !e.isUnreadable
	e.isSynced, e.isUnreadable = false, true
	s.mutex.Unlock()
	if wasReadable && s.options.OnLoss != nil {
		s.options.OnLoss()
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, cause)
}

func (s *Store) discardLostEntry(digest model.Digest, lost *entry) {
	s.deleteEntry(digest, func(current *entry) bool { return current == lost })
	if s.options.OnLoss != nil {
		s.options.OnLoss()
	}
}

// GetPath verifies the blob as Open does and returns its path.
func (s *Store) GetPath(ref model.BlobRef) (string, error) {
	file, err := s.Open(ref)
	if err != nil {
		return "", err
	}
	return file.Name(), file.Close()
}

// computeRef hashes the content of reader, which may have at most maxSize bytes.
func computeRef(reader io.Reader, maxSize int64) (model.BlobRef, error) {
	hasher := sha256.New()
	size, err := io.Copy(hasher, io.LimitReader(reader, maxSize+1))
	if err != nil {
		return model.BlobRef{}, err
	}
	if size > maxSize {
		return model.BlobRef{}, fmt.Errorf("%w: more than %d bytes", ErrTooLarge, maxSize)
	}
	return model.BlobRef{Digest: model.Digest(hasher.Sum(nil)), Size: uint32(size)}, nil
}
