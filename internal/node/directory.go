package node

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
	// replicaName holds the store and the blobs, so that one rename sets both aside.
	replicaName    = "replica"
	storeName      = replicaName + "/store"
	blobsName      = replicaName + "/blobs"
	damagedPrefix  = "damaged-"
	forkedPrefix   = "forked-" // written only with disk format 2
	supersededName = "superseded"
	compiledName   = "compiled"
	peersName      = "peers"
	pausedName     = "paused"
)

// StorePath is the path of the record store within a data directory.
const StorePath = storeName

// OutboxPath is the path of the outbox within a data directory.
const OutboxPath = "outbox"

// dataDirectory is a locked data directory.
type dataDirectory struct {
	path string // absolute, without symbolic links
	lock *store.Lock
}

func openDataDirectory(path string) (*dataDirectory, error) {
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
	return &dataDirectory{path, lock}, err
}

func (d *dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) hasEntry(name string) bool {
	_, err := os.Lstat(d.getPath(name))
	return err == nil
}

// openStore opens the store, and makes the directory entries above it durable.
func (d *dataDirectory) openStore(options store.Options) (*store.Store, error) {
	opened, err := store.Open(d.getPath(storeName), options)
	if err != nil {
		return nil, err
	}
	if opened.LacksCommits {
		err = atomicfile.Write(d.getPath(truncatedStoreName), nil)
		if err != nil {
			return nil, errors.Join(err, opened.Close())
		}
	}
	for _, path := range []string{d.getPath(replicaName), d.path, filepath.Dir(d.path)} {
		// The parent of the data directory need not be readable.
		if err := atomicfile.SyncDirectory(path); err != nil && !errors.Is(err, os.ErrPermission) {
			return nil, errors.Join(err, opened.Close())
		}
	}
	return opened, nil
}

func (d *dataDirectory) makeQuarantinePath(prefix string) string {
	return d.getPath(prefix + time.Now().UTC().Format("20060102-150405.000000"))
}

// quarantineReplica renames the closed store and its blobs, and returns their new path.
func (d *dataDirectory) quarantineReplica() (string, error) {
	path := d.makeQuarantinePath(damagedPrefix)
	if err := os.Rename(d.getPath(replicaName), path); err != nil {
		return "", fmt.Errorf("set the damaged store aside: %w", err)
	}
	return path, atomicfile.SyncDirectory(d.path)
}
