package node

import (
	"bytes"
	"errors"
	"math"
	"os"
	"testing"
	"time"
)

func findCommitMarker(t *testing.T, d *driver) (record *deviceRecord, path string) {
	t.Helper()
	record, err := call(t.Context(), d, func(done func(*deviceRecord)) {
		record, _ := loadDeviceRecord(d.storage)
		done(record)
	})
	requireNoError(t, err)
	if !isIdentityBirthTime() || record.Stamp.FileIdentity == 0 {
		t.Skip("the file identity is no birth time")
	}
	return record, d.node.directory.getPath(commitMarkerName)
}

func startCommitMarker(t *testing.T, directory *dataDirectory, commitCount uint64) *commitMarker {
	t.Helper()
	marker := &commitMarker{directory: directory, onFailure: func(err error) { t.Error(err) }}
	marker.start(commitCount)
	t.Cleanup(func() { requireNoError(t, marker.close()) })
	return marker
}

// A backup from before a commit is recognized only if the marker has changed by the time of the crash.
func TestCommitIsAcknowledgedAfterItsMarker(t *testing.T) {
	t.Parallel()
	d := startMesh(t, 1).nodes[0].driver.Load()
	record, path := findCommitMarker(t, d)
	var violation error
	// The replacement for an earlier commit may coincide with one attempt.
	for attempt := 0; attempt < 1000 && violation == nil; attempt++ {
		isUnchanged, err := call(t.Context(), d, func(done func(bool)) {
			backup, _ := os.ReadFile(path)
			record.save(d.storage)
			d.storage.Sync(func() {
				current, _ := os.ReadFile(path)
				done(len(backup) > 0 && bytes.Equal(current, backup))
			})
		})
		requireNoError(t, err)
		if isUnchanged {
			violation = errors.New("a commit was acknowledged while the marker equalled that of an earlier backup")
		}
	}
	requireNoError(t, violation)
}

// A restore in place keeps the stamp of a running device, and overwrites or replaces its commit marker.
func TestRestoreInPlaceAfterACommitIsRecognized(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	d := mesh.nodes[0].driver.Load()
	directory := d.node.directory
	record, path := findCommitMarker(t, d)
	waitForOtherContent := func(previous []byte) []byte {
		for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if content, _ := os.ReadFile(path); len(content) > 0 && !bytes.Equal(content, previous) {
				return content
			}
		}
		t.Fatalf("the commit marker still holds %q; expected a new one", previous)
		return nil
	}
	backup := waitForOtherContent(nil)
	_, err := call(t.Context(), d, func(done func(struct{})) {
		record.save(d.storage)
		d.storage.Sync(func() { done(struct{}{}) })
	})
	requireNoError(t, err)
	waitForOtherContent(backup)
	_, err = call(t.Context(), d, func(done func(struct{})) {
		d.isStepAborted = true // The store closes as in a crash.
		done(struct{}{})
	})
	requireNoError(t, err)
	config := mesh.stopNode(0)
	if isRestored, err := directory.isRestored(record.Stamp, math.MaxUint64); err != nil || isRestored {
		t.Fatalf("before the restore, isRestored is %t with error %v; expected false", isRestored, err)
	}
	requireNoError(t, os.WriteFile(path, backup, 0o600))
	for startIndex := range 2 {
		mesh.nodes[0] = mesh.startNode(config)
		if !mesh.nodes[0].GetStatus().IsCopy {
			t.Errorf("IsCopy at start %d is false; expected true", startIndex)
		}
		mesh.stopNode(0)
	}
}

func TestIncompleteCommitMarkerIsNoRestore(t *testing.T) {
	t.Parallel()
	directory := &dataDirectory{path: t.TempDir()}
	requireNoError(t, os.Mkdir(directory.getPath(replicaName), 0o700))
	recorded, err := directory.createStamp()
	requireNoError(t, err)
	requireNoError(t, startCommitMarker(t, directory, 0).close())
	path := directory.getPath(commitMarkerName)
	for _, size := range []int64{5, 0, 40, -1} {
		if size < 0 {
			requireNoError(t, os.Remove(path))
		} else {
			requireNoError(t, os.Truncate(path, size))
		}
		if isRestored, err := directory.isRestored(recorded, math.MaxUint64); err != nil || isRestored {
			t.Errorf("with size %d, isRestored is %t with error %v; expected false", size, isRestored, err)
		}
	}
}

func TestUnreadableCommitMarkerIsNoRestore(t *testing.T) {
	t.Parallel()
	directory := &dataDirectory{path: t.TempDir()}
	requireNoError(t, os.Mkdir(directory.getPath(replicaName), 0o700))
	recorded, err := directory.createStamp()
	requireNoError(t, err)
	requireNoError(t, startCommitMarker(t, directory, 0).close())
	path := directory.getPath(commitMarkerName)
	requireNoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	if isRestored, err := directory.isRestored(recorded, 0); err != nil || isRestored {
		t.Errorf("isRestored is %t with error %v; expected false", isRestored, err)
	}
}

// A slow backup has the marker of a later commit beside the store that it had read before.
func TestStoreBehindItsCommitMarkerIsRestored(t *testing.T) {
	t.Parallel()
	d := startMesh(t, 1).nodes[0].driver.Load()
	record, _ := findCommitMarker(t, d)
	backupCommitCount := d.storage.GetDurableCommitCount()
	_, err := call(t.Context(), d, func(done func(struct{})) {
		record.save(d.storage)
		d.storage.Sync(func() { done(struct{}{}) })
	})
	requireNoError(t, err)
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		// A replacement of the marker during one call can make that call true.
		first, _ := d.node.directory.isRestored(record.Stamp, backupCommitCount)
		second, _ := d.node.directory.isRestored(record.Stamp, backupCommitCount)
		if first && second {
			return
		}
	}
	t.Errorf("a store with %d commits counts as current; expected it to count as restored", backupCommitCount)
}

// A waiting copy still commits to its store, whose count thereby reaches the marker's.
func TestStoreBehindItsCommitMarkerStaysRestored(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	d := mesh.nodes[0].driver.Load()
	findCommitMarker(t, d)
	_, err := call(t.Context(), d, func(done func(struct{})) {
		d.isStepAborted = true // The store closes as in a crash.
		done(struct{}{})
	})
	requireNoError(t, err)
	config := mesh.stopNode(0)
	requireNoError(t, startCommitMarker(t, d.node.directory, d.storage.GetDurableCommitCount()+2).close())
	for startIndex := range 5 {
		mesh.nodes[0] = mesh.startNode(config)
		if !mesh.nodes[0].GetStatus().IsCopy {
			t.Fatalf("IsCopy at start %d is false; expected true", startIndex)
		}
		mesh.stopNode(0)
	}
}

// The backup lacks commit 2. It reads the marker before or after that commit, which is the last before the crash.
func TestBackupWithoutTheLastCommitIsRestored(t *testing.T) {
	t.Parallel()
	for _, isReadFirst := range []bool{true, false} {
		for _, isRefreshed := range []bool{true, false} {
			directory := &dataDirectory{path: t.TempDir()}
			marker, path := startCommitMarker(t, directory, 1), directory.getPath(commitMarkerName)
			if marker.record.fileIdentity == (fileIdentity{}) || !isCommitMarkerReplaceable {
				t.Skip("a replacement does not change the file identity")
			}
			if !isReadFirst {
				marker.recordCommit(2)
			}
			backup, err := os.ReadFile(path)
			requireNoError(t, err)
			if isRefreshed {
				marker.refresh()
			}
			if isReadFirst {
				marker.recordCommit(2)
			}
			if isRestored, err := directory.isCommitMarkerRestored(2); err != nil || isRestored {
				t.Errorf("before the restore, isRestored is %t with error %v; expected false", isRestored, err)
			}
			requireNoError(t, os.WriteFile(path, backup, 0o600))
			if isRestored, err := directory.isCommitMarkerRestored(1); err != nil || !isRestored {
				t.Errorf("with isReadFirst %t and isRefreshed %t, isRestored is %t with error %v; expected true", isReadFirst, isRefreshed, isRestored, err)
			}
		}
	}
}

func TestUnopenedCommitMarkerIsNotReplacedByACommit(t *testing.T) {
	t.Parallel()
	marker := startCommitMarker(t, &dataDirectory{path: t.TempDir()}, 0)
	if marker.watcher.consumeOpenEvents() {
		t.Skip("each commit replaces the marker on this system")
	}
	marker.refresh()
	file := marker.file
	for commitCount := range uint64(10) {
		marker.recordCommit(commitCount)
	}
	if marker.file != file {
		t.Error("a commit has replaced the marker; expected no sync in its path")
	}
}

// Release 0.2.0 may have admitted a restored directory, and leaves its marker.
func TestCommitMarkerOfAnotherStampIsNoRestore(t *testing.T) {
	t.Parallel()
	directory := &dataDirectory{path: t.TempDir()}
	startCommitMarker(t, directory, 5)
	recorded, err := directory.createStamp()
	requireNoError(t, err)
	recorded.HasCommitMarker = false
	if isRestored, err := directory.isRestored(recorded, 1); err != nil || isRestored {
		t.Errorf("isRestored is %t with error %v; expected false", isRestored, err)
	}
}

// tar fails if a directory changes while it reads the entries below it, which in replica/ are all the data.
func TestCommitMarkerChangesNoOtherDirectory(t *testing.T) {
	t.Parallel()
	directory := &dataDirectory{path: t.TempDir()}
	marker, path, expectedTime := startCommitMarker(t, directory, 0), directory.getPath(replicaName), time.Unix(1e9, 0)
	requireNoError(t, os.Chtimes(path, expectedTime, expectedTime))
	marker.refresh()
	info, err := os.Stat(path)
	requireNoError(t, err)
	if !info.ModTime().Equal(expectedTime) {
		t.Errorf("%s was modified at %v; expected %v", replicaName, info.ModTime(), expectedTime)
	}
}
