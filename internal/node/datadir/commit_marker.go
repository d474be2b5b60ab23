package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"cepheid.example/ceres/internal/node/atomicfile"
)

const (
	// commitMarkerDirectoryName has no other entry, so that a replacement changes no directory that takes tar long to read.
	commitMarkerDirectoryName = ReplicaName + "/marker"
	CommitMarkerName          = commitMarkerDirectoryName + "/commits"
	// commitMarkerSize is constant, so that a program that copies the size that it has listed gets a whole record.
	commitMarkerSize = 160
	// CommitMarkerInterval is the least time between two replacements of a commit marker that no program has opened.
	CommitMarkerInterval = 500 * time.Millisecond
	// isCommitMarkerReplaceable is false on Windows, which gives a replaced file's birth time to its successor, and renames no open file.
	isCommitMarkerReplaceable = runtime.GOOS != "windows"
)

// commitMarkerRecord is the content of the commit marker.
type commitMarkerRecord struct {
	fileIdentity
	CommitCount uint64
}

// CommitMarker maintains a file that reveals a backup of the running node. Such a backup has the current stamp, which a restore
// in place can leave as it is. Between the sync of a commit and its acknowledgement, RecordCommit does the following:
//
//  1. It writes the commit count into the file. A backup that opens the file later, and lacks the commit, has a store behind its marker.
//  2. If a program has opened the file, it replaces it durably. A restore then puts the identity of an earlier file into it.
//
// The name stays the same, so that a program that copies the directory misses no file that it has listed.
type CommitMarker struct {
	directory *Directory
	// onFailure gets the first of consecutive errors. They stop no commit, because the store does not depend on the marker.
	onFailure func(error)

	mutex   sync.Mutex
	watcher *openWatcher
	file    *os.File // nil before the first replacement, and after close
	record  commitMarkerRecord
	// isActive is true between start and close. hasFailed means that the latest replacement has.
	isActive, hasFailed bool
}

// NewCommitMarker returns a marker that does nothing until start.
func NewCommitMarker(directory *Directory, onFailure func(error)) *CommitMarker {
	return &CommitMarker{directory: directory, onFailure: onFailure}
}

// Start replaces the marker of the previous process, which isCommitMarkerRestored must have read.
func (m *CommitMarker) Start(commitCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.watcher, m.isActive, m.record.CommitCount = newOpenWatcher(), true, commitCount
	err := errors.Join(os.MkdirAll(m.directory.GetPath(commitMarkerDirectoryName), 0o700), m.replaceDurably())
	if err != nil {
		_ = os.Remove(m.directory.GetPath(CommitMarkerName)) // On a full disk, a restored marker must not outlast the admission.
	}
	m.reportResult(err)
}

func (m *CommitMarker) Close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isActive {
		return nil
	}
	m.isActive = false
	m.closeFile()
	return m.watcher.close()
}

// RecordCommit must follow the sync of commit number commitCount, and precede its acknowledgement.
func (m *CommitMarker) RecordCommit(commitCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.record.CommitCount = commitCount
	if m.isActive && (m.record.writeTo(m.file) != nil || m.hasFailed || isCommitMarkerReplaceable && m.watcher.consumeOpenEvents()) {
		m.reportResult(m.replaceDurably())
	}
}

// Refresh replaces the file for the backups that read it unobserved, as from a snapshot of a volume. No commit waits for its syncs.
func (m *CommitMarker) Refresh() {
	m.mutex.Lock()
	if !m.isActive || !isCommitMarkerReplaceable {
		m.mutex.Unlock()
		return
	}
	err := m.replaceFile()
	file := m.file
	m.mutex.Unlock()
	if err == nil {
		err = m.syncFile(file)
	}
	if err != nil && !errors.Is(err, os.ErrClosed) { // RecordCommit may have replaced file
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.reportResult(err)
	}
}

func (m *CommitMarker) reportResult(err error) {
	if err != nil && !m.hasFailed {
		m.onFailure(err)
	}
	m.hasFailed = err != nil
}

func (m *CommitMarker) replaceDurably() error {
	if err := m.replaceFile(); err != nil {
		return err
	}
	return m.syncFile(m.file)
}

func (m *CommitMarker) syncFile(file *os.File) error {
	return errors.Join(file.Sync(), atomicfile.SyncDirectory(m.directory.GetPath(commitMarkerDirectoryName)))
}

// replaceFile writes the file before it renames it, so that no backup reads an empty one, and leaves the sync
// to its caller, which keeps the temporary name short-lived.
func (m *CommitMarker) replaceFile() error {
	path := m.directory.GetPath(CommitMarkerName)
	temporaryPath := path + atomicfile.TemporarySuffix
	_ = os.Remove(temporaryPath) // A restored one would keep its birth time.
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	record := m.record
	record.fileIdentity, err = identifyFile(temporaryPath)
	if err = errors.Join(err, record.writeTo(file)); err == nil {
		m.watcher.watchFile(temporaryPath)
		file, err = m.renameFile(file, path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(temporaryPath))
	}
	m.closeFile()
	m.file, m.record = file, record
	// Some file systems change the identity in a rename.
	m.record.FileIdentity, err = ReadFileIdentity(path)
	if err != nil || m.record == record {
		return err
	}
	return m.record.writeTo(file)
}

// renameFile returns file, or on Windows a new handle of it.
func (m *CommitMarker) renameFile(file *os.File, path string) (*os.File, error) {
	if isCommitMarkerReplaceable {
		return file, atomicfile.Rename(file.Name(), path)
	}
	m.closeFile()
	if err := errors.Join(file.Close(), atomicfile.Rename(file.Name(), path)); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY, 0)
}

func (m *CommitMarker) closeFile() {
	_ = m.file.Close() // It may be nil, and nothing depends on its unsynced count.
	m.file = nil
}

// writeTo fails if file is nil.
func (r commitMarkerRecord) writeTo(file *os.File) error {
	content, _ := json.Marshal(r) // cannot fail for these field types
	_, err := file.WriteAt(fmt.Appendf(nil, "%-*s", commitMarkerSize, content), 0)
	return err
}

// isCommitMarkerRestored reports false for a marker that is missing, that a crash has left incomplete, or that the disk cannot read.
func (d *Directory) isCommitMarkerRestored(commitCount uint64) (bool, error) {
	path := d.GetPath(CommitMarkerName)
	content, err := os.ReadFile(path)
	var recorded commitMarkerRecord
	if isComplete := err == nil && json.Unmarshal(content, &recorded) == nil; !isComplete {
		return false, nil
	}
	identity, err := ReadFileIdentity(path)
	return commitCount < recorded.CommitCount || !recorded.matchesFile(path, identity), err
}
