package datadir

import (
	"errors"
	"math"
	"os"
	"testing"
	"time"
)

func startCommitMarker(t *testing.T, directory *Directory, commitCount uint64) *CommitMarker {
	t.Helper()
	marker := &CommitMarker{directory: directory, onFailure: func(err error) { t.Error(err) }}
	marker.Start(commitCount)
	t.Cleanup(func() { requireNoError(t, marker.Close()) })
	return marker
}

func TestIncompleteCommitMarkerIsNoRestore(t *testing.T) {
	t.Parallel()
	directory := &Directory{Path: t.TempDir()}
	requireNoError(t, os.Mkdir(directory.GetPath(ReplicaName), 0o700))
	recorded, err := directory.CreateStamp()
	requireNoError(t, err)
	requireNoError(t, startCommitMarker(t, directory, 0).Close())
	path := directory.GetPath(CommitMarkerName)
	for _, size := range []int64{5, 0, 40, -1} {
		if size < 0 {
			requireNoError(t, os.Remove(path))
		} else {
			requireNoError(t, os.Truncate(path, size))
		}
		if isRestored, err := directory.IsRestored(recorded, math.MaxUint64); err != nil || isRestored {
			t.Errorf("with size %d, isRestored is %t with error %v; expected false", size, isRestored, err)
		}
	}
}

func TestUnreadableCommitMarkerIsNoRestore(t *testing.T) {
	t.Parallel()
	directory := &Directory{Path: t.TempDir()}
	requireNoError(t, os.Mkdir(directory.GetPath(ReplicaName), 0o700))
	recorded, err := directory.CreateStamp()
	requireNoError(t, err)
	requireNoError(t, startCommitMarker(t, directory, 0).Close())
	path := directory.GetPath(CommitMarkerName)
	requireNoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	if isRestored, err := directory.IsRestored(recorded, 0); err != nil || isRestored {
		t.Errorf("isRestored is %t with error %v; expected false", isRestored, err)
	}
}

// The backup lacks commit 2. It reads the marker before or after that commit, which is the last before the crash.
func TestBackupWithoutTheLastCommitIsRestored(t *testing.T) {
	t.Parallel()
	for _, isReadFirst := range []bool{true, false} {
		for _, isRefreshed := range []bool{true, false} {
			directory := &Directory{Path: t.TempDir()}
			marker, path := startCommitMarker(t, directory, 1), directory.GetPath(CommitMarkerName)
			if marker.record.fileIdentity == (fileIdentity{}) || !isCommitMarkerReplaceable {
				t.Skip("a replacement does not change the file identity")
			}
			if !isReadFirst {
				marker.RecordCommit(2)
			}
			backup, err := os.ReadFile(path)
			requireNoError(t, err)
			if isRefreshed {
				marker.Refresh()
			}
			if isReadFirst {
				marker.RecordCommit(2)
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
	marker := startCommitMarker(t, &Directory{Path: t.TempDir()}, 0)
	if marker.watcher.consumeOpenEvents() {
		t.Skip("each commit replaces the marker on this system")
	}
	marker.Refresh()
	file := marker.file
	for commitCount := range uint64(10) {
		marker.RecordCommit(commitCount)
	}
	if marker.file != file {
		t.Error("a commit has replaced the marker; expected no sync in its path")
	}
}

// Release 0.2.0 may have admitted a restored directory, and leaves its marker.
func TestCommitMarkerOfAnotherStampIsNoRestore(t *testing.T) {
	t.Parallel()
	directory := &Directory{Path: t.TempDir()}
	startCommitMarker(t, directory, 5)
	recorded, err := directory.CreateStamp()
	requireNoError(t, err)
	recorded.HasCommitMarker = false
	if isRestored, err := directory.IsRestored(recorded, 1); err != nil || isRestored {
		t.Errorf("isRestored is %t with error %v; expected false", isRestored, err)
	}
}

// tar fails if a directory changes while it reads the entries below it, which in replica/ are all the data.
func TestCommitMarkerChangesNoOtherDirectory(t *testing.T) {
	t.Parallel()
	directory := &Directory{Path: t.TempDir()}
	marker, path, expectedTime := startCommitMarker(t, directory, 0), directory.GetPath(ReplicaName), time.Unix(1e9, 0)
	requireNoError(t, os.Chtimes(path, expectedTime, expectedTime))
	marker.Refresh()
	info, err := os.Stat(path)
	requireNoError(t, err)
	if !info.ModTime().Equal(expectedTime) {
		t.Errorf("%s was modified at %v; expected %v", ReplicaName, info.ModTime(), expectedTime)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
