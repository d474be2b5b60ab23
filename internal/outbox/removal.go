package outbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// A client that has lost the response to queueing repeats its request, perhaps after the entry was removed. An empty file marks each
// removed ID, and each Entry.requestKey whose job was saved.
const (
	tombstoneSuffix = ".removed"
	// tombstoneLifetime is the age from which Open deletes such a file.
	tombstoneLifetime = 30 * 24 * time.Hour
)

func formatTombstoneName(id string) string { return formatJobFileName(id) + tombstoneSuffix }

// writeTombstone only logs an error, because a removal must succeed on a full disk. The deletion of the entry syncs the directory.
func (o *Outbox) writeTombstone(name, id string) {
	if err := os.WriteFile(filepath.Join(o.directory, name), nil, 0o600); err != nil {
		o.logger.Warn("cannot record the removal of a queued job", "job_id", id, "error", err)
	}
}

// wasSaved reports whether an earlier attempt of the entry's request has left the outbox for the mesh.
func (o *Outbox) wasSaved(entry *Entry) bool {
	if entry.requestKey == "" {
		return false
	}
	_, err := os.Stat(filepath.Join(o.directory, entry.requestKey+tombstoneSuffix))
	return err == nil
}

// checkRemoval returns ErrRemoved for a delayed request whose ID was removed. Any other request ends the removal. It needs diskMutex.
func (o *Outbox) checkRemoval(id string, isDelayed bool) error {
	name := formatTombstoneName(id)
	switch _, err := os.Stat(filepath.Join(o.directory, name)); {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case isDelayed:
		return fmt.Errorf("%w: %q", ErrRemoved, id)
	}
	return o.deleteFile(name)
}

func isExpiredTombstone(file os.DirEntry) bool {
	if filepath.Ext(file.Name()) != tombstoneSuffix {
		return false
	}
	info, err := file.Info()
	return err == nil && time.Since(info.ModTime()) > tombstoneLifetime
}
