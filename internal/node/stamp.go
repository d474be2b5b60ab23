package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cepheid.example/ceres/internal/atomicfile"
)

const stampPrefix = "stamp-"

// stamp names an empty file of the replica and a property of it that copying does not
// preserve. A restored backup has the store's record of the stamp, but another file.
// The stamp is replaced at each start and stop, so that a restore cannot skip it as unchanged.
type stamp struct {
	Name string
	// FileIdentity is 0 if the file system has no such property.
	FileIdentity uint64
}

func (d *dataDirectory) getStampPath(name string) string {
	return filepath.Join(d.getPath(replicaName), name)
}

func (d *dataDirectory) createStamp() (*stamp, error) {
	created := &stamp{Name: stampPrefix + strings.ToLower(rand.Text())}
	path := d.getStampPath(created.Name)
	err := atomicfile.Write(path, nil)
	if err == nil {
		created.FileIdentity, err = readFileIdentity(path)
	}
	if err != nil {
		return nil, fmt.Errorf("create the stamp of the data directory: %w", err)
	}
	return created, nil
}

// isRestored reports whether the file of recorded is missing or a copy. Disk format 1 has no stamp, so recorded may be nil.
func (d *dataDirectory) isRestored(recorded *stamp) (bool, error) {
	if recorded == nil {
		return false, nil
	}
	identity, err := readFileIdentity(d.getStampPath(recorded.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	return identity != recorded.FileIdentity, err
}

// deleteOtherStamps must follow the sync of the record that names current.
func (d *dataDirectory) deleteOtherStamps(current *stamp) error {
	entries, err := os.ReadDir(d.getPath(replicaName))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), stampPrefix) && entry.Name() != current.Name {
			err = errors.Join(err, os.Remove(d.getStampPath(entry.Name())))
		}
	}
	return err
}
