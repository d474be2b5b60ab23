package node

import (
	"encoding/json"
	"errors"
	"os"
	"time"

	"cepheid.example/ceres/internal/node/atomicfile"
)

const (
	commitMarkerSuffix = ".commits"
	// commitMarkerInterval is the least time between two replacements of the commit marker.
	commitMarkerInterval = 500 * time.Millisecond
)

// A backup of a running node has the current stamp, so a restore in place can leave that file as it is. Each stamp therefore
// has a commit marker: a file that holds its own fileIdentity, and is replaced after commits. A restore puts the content of
// an earlier file into it. The name stays the same, so that a program that copies the directory misses no file that it has listed.

// commitMarker is the content of that file.
type commitMarker struct {
	fileIdentity
	// CommitCount reveals a backup that has read the store before a commit, and the marker after it.
	CommitCount uint64
}

// replaceCommitMarker renames an empty file first, because that may change its identity, and keeps the temporary name short-lived.
func (d *dataDirectory) replaceCommitMarker(owner *stamp, durableCommitCount uint64) error {
	path := d.getStampPath(owner.Name + commitMarkerSuffix)
	temporaryPath := path + atomicfile.TemporarySuffix
	if err := os.WriteFile(temporaryPath, nil, 0o600); err != nil {
		return err
	}
	if err := atomicfile.Rename(temporaryPath, path); err != nil {
		return err
	}
	identity, err := identifyFile(path)
	if err != nil {
		return err
	}
	content, _ := json.Marshal(commitMarker{identity, durableCommitCount}) // cannot fail for these field types
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncDirectory(d.getPath(replicaName)))
}

// isCommitMarkerRestored reports false for a marker that an earlier release has not written, a crash has left incomplete, or the disk cannot read.
func (d *dataDirectory) isCommitMarkerRestored(owner *stamp, commitCount uint64) (bool, error) {
	path := d.getStampPath(owner.Name + commitMarkerSuffix)
	content, err := os.ReadFile(path)
	var recorded commitMarker
	if isComplete := err == nil && json.Unmarshal(content, &recorded) == nil; !isComplete {
		return false, nil
	}
	identity, err := readFileIdentity(path)
	return commitCount < recorded.CommitCount || !recorded.matchesFile(path, identity), err
}

// advanceCommitMarker follows a commit. A copy keeps its marker until a view admits it.
func (d *driver) advanceCommitMarker() error {
	var loadErr error
	record, err := call(d.context, d, func(done func(*deviceRecord)) {
		var record *deviceRecord
		if d.unsavedRecord == nil {
			record, loadErr = loadDeviceRecord(d.storage)
		}
		done(record)
	})
	if err != nil {
		return err
	}
	if record == nil {
		return loadErr
	}
	return d.node.directory.replaceCommitMarker(record.Stamp, d.storage.GetDurableCommitCount())
}
