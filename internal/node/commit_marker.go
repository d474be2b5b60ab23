package node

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
	commitMarkerDirectoryName = replicaName + "/marker"
	commitMarkerName          = commitMarkerDirectoryName + "/commits"
	// commitMarkerSize is constant, so that a program that copies the size that it has listed gets a whole record.
	commitMarkerSize = 160
	// commitMarkerInterval is the least time between two replacements of a commit marker that no program has opened.
	commitMarkerInterval = 500 * time.Millisecond
	// isCommitMarkerReplaceable is false on Windows, which gives a replaced file's birth time to its successor, and renames no open file.
	isCommitMarkerReplaceable = runtime.GOOS != "windows"
)

// commitMarkerRecord is the content of the commit marker.
type commitMarkerRecord struct {
	fileIdentity
	CommitCount uint64
}

// commitMarker maintains a file that reveals a backup of the running node. Such a backup has the current stamp, which a restore
// in place can leave as it is. Between the sync of a commit and its acknowledgement, recordCommit does the following:
//
//  1. It writes the commit count into the file. A backup that opens the file later, and lacks the commit, has a store behind its marker.
//  2. If a program has opened the file, it replaces it durably. A restore then puts the identity of an earlier file into it.
//
// The name stays the same, so that a program that copies the directory misses no file that it has listed.
type commitMarker struct {
	directory *dataDirectory
	// onFailure gets the first of consecutive errors. They stop no commit, because the store does not depend on the marker.
	onFailure func(error)

	mutex   sync.Mutex
	watcher *openWatcher
	file    *os.File // nil before the first replacement, and after close
	record  commitMarkerRecord
	// isActive is true between start and close. hasFailed means that the latest replacement has.
	isActive, hasFailed bool
}

// start replaces the marker of the previous process, which isCommitMarkerRestored must have read.
func (m *commitMarker) start(commitCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.watcher, m.isActive, m.record.CommitCount = newOpenWatcher(), true, commitCount
	err := errors.Join(os.MkdirAll(m.directory.getPath(commitMarkerDirectoryName), 0o700), m.replaceDurably())
	if err != nil {
		_ = os.Remove(m.directory.getPath(commitMarkerName)) // On a full disk, a restored marker must not outlast the admission.
	}
	m.reportResult(err)
}

func (m *commitMarker) close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isActive {
		return nil
	}
	m.isActive = false
	m.closeFile()
	return m.watcher.close()
}

// recordCommit must follow the sync of commit number commitCount, and precede its acknowledgement.
func (m *commitMarker) recordCommit(commitCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.record.CommitCount = commitCount
	if m.isActive && (m.record.writeTo(m.file) != nil || m.hasFailed || isCommitMarkerReplaceable && m.watcher.consumeOpenEvents()) {
		m.reportResult(m.replaceDurably())
	}
}

// refresh replaces the file for the backups that read it unobserved, as from a snapshot of a volume. No commit waits for its syncs.
func (m *commitMarker) refresh() {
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
	if err != nil && !errors.Is(err, os.ErrClosed) { // recordCommit may have replaced file
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.reportResult(err)
	}
}

func (m *commitMarker) reportResult(err error) {
	if err != nil && !m.hasFailed {
		m.onFailure(err)
	}
	m.hasFailed = err != nil
}

func (m *commitMarker) replaceDurably() error {
	if err := m.replaceFile(); err != nil {
		return err
	}
	return m.syncFile(m.file)
}

func (m *commitMarker) syncFile(file *os.File) error {
	return errors.Join(file.Sync(), atomicfile.SyncDirectory(m.directory.getPath(commitMarkerDirectoryName)))
}

// replaceFile writes the file before it renames it, so that no backup reads an empty one, and leaves the sync
// to its caller, which keeps the temporary name short-lived.
func (m *commitMarker) replaceFile() error {
	path := m.directory.getPath(commitMarkerName)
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
	m.record.FileIdentity, err = readFileIdentity(path)
	if err != nil || m.record == record {
		return err
	}
	return m.record.writeTo(file)
}

// renameFile returns file, or on Windows a new handle of it.
func (m *commitMarker) renameFile(file *os.File, path string) (*os.File, error) {
	if isCommitMarkerReplaceable {
		return file, atomicfile.Rename(file.Name(), path)
	}
	m.closeFile()
	if err := errors.Join(file.Close(), atomicfile.Rename(file.Name(), path)); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY, 0)
}

func (m *commitMarker) closeFile() {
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
func (d *dataDirectory) isCommitMarkerRestored(commitCount uint64) (bool, error) {
	path := d.getPath(commitMarkerName)
	content, err := os.ReadFile(path)
	var recorded commitMarkerRecord
	if isComplete := err == nil && json.Unmarshal(content, &recorded) == nil; !isComplete {
		return false, nil
	}
	identity, err := readFileIdentity(path)
	return commitCount < recorded.CommitCount || !recorded.matchesFile(path, identity), err
}

// runCommitMarkerRefresh calls refresh within commitMarkerInterval of each commit.
func (d *driver) runCommitMarkerRefresh() {
	for commits, pause := d.storeCommitted, (<-chan time.Time)(nil); ; {
		select {
		case <-d.context.Done():
			return
		case <-pause:
			commits = d.storeCommitted
		case <-commits:
			commits, pause = nil, time.After(commitMarkerInterval)
			d.commitMarker.refresh()
		}
	}
}
