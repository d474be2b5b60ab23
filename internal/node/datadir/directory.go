package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/node/store"
)

// Entries of the data directory; see docs/storage.md.
const (
	// ReplicaName holds the store and the blobs, so that one rename sets both aside.
	ReplicaName    = "replica"
	StoreName      = ReplicaName + "/store"
	BlobsName      = ReplicaName + "/blobs"
	DamagedPrefix  = "damaged-"
	ForkedPrefix   = "forked-" // written only with disk format 2
	SupersededName = "superseded"
	CompiledName   = "compiled"
	PeersName      = "peers"
	PausedName     = "paused"
	OutboxName     = "outbox"
)

// Errors of the package, for errors.Is. The wrapping error names the values.
var (
	ErrInvalidConfig  = errors.New("invalid configuration")
	ErrInviteRequired = errors.New("the first start of a device needs an invite")
)

// Directory is a data directory. Only one from Open is locked.
type Directory struct {
	Path string // absolute, without symbolic links
	lock *store.Lock
}

// Open creates the directory if it is missing, and locks it.
func Open(path string) (*Directory, error) {
	if path == "" {
		return nil, fmt.Errorf("%w: the path of the data directory is empty", ErrInvalidConfig)
	}
	path, err := filepath.Abs(path)
	if err == nil {
		err = os.MkdirAll(path, 0o700)
	}
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	lock, err := store.LockDirectory(path)
	return &Directory{path, lock}, err
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

func (d *Directory) GetPath(name string) string { return filepath.Join(d.Path, name) }

func (d *Directory) HasEntry(name string) bool {
	_, err := os.Lstat(d.GetPath(name))
	return err == nil
}

// OpenStore opens the store, and makes the directory entries above it durable.
func (d *Directory) OpenStore(options store.Options) (*store.Store, error) {
	opened, err := store.Open(d.GetPath(StoreName), options)
	if err != nil {
		return nil, err
	}
	if opened.LacksCommits {
		err = atomicfile.Write(d.GetPath(TruncatedStoreName), nil)
		if err != nil {
			return nil, errors.Join(err, opened.Close())
		}
	}
	for _, path := range []string{d.GetPath(ReplicaName), d.Path, filepath.Dir(d.Path)} {
		// The parent of the data directory need not be readable.
		if err := atomicfile.SyncDirectory(path); err != nil && !errors.Is(err, os.ErrPermission) {
			return nil, errors.Join(err, opened.Close())
		}
	}
	return opened, nil
}

func (d *Directory) makeQuarantinePath(prefix string) string {
	return d.GetPath(prefix + time.Now().UTC().Format("20060102-150405.000000"))
}

// QuarantineReplica renames the closed store and its blobs, and returns their new path.
func (d *Directory) QuarantineReplica() (string, error) {
	path := d.makeQuarantinePath(DamagedPrefix)
	if err := os.Rename(d.GetPath(ReplicaName), path); err != nil {
		return "", fmt.Errorf("set the damaged store aside: %w", err)
	}
	return path, atomicfile.SyncDirectory(d.Path)
}
