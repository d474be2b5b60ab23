package node

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/store"
)

// A restore in place leaves a file that the backup also has, so only a newer stamp reveals it.
func TestBackupOfARunningDeviceExpires(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	d := mesh.nodes[0].driver.Load()
	readStamp := func() *datadir.Stamp {
		record, err := call(t.Context(), d, func(done func(*datadir.DeviceRecord)) {
			record, _ := datadir.LoadDeviceRecord(d.storage)
			done(record)
		})
		requireNoError(t, err)
		return record.Stamp
	}
	backedUp := readStamp()
	requireNoError(t, d.rotateStamp())
	inOtherSubvolume := readStamp()
	inOtherSubvolume.Subvolume++
	for recorded, expected := range map[*datadir.Stamp]bool{backedUp: true, inOtherSubvolume: true, readStamp(): false} {
		isRestored, err := d.node.directory.IsRestored(recorded, math.MaxUint64)
		if err != nil || isRestored != expected {
			t.Errorf("isRestored(%s) is %t with error %v; expected %t", recorded.Name, isRestored, err, expected)
		}
	}
}

// linkDirectory does what `cp -al` does.
func linkDirectory(t *testing.T, source, destination string) {
	requireNoError(t, fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.Mkdir(filepath.Join(destination, path), 0o700)
		}
		return os.Link(filepath.Join(source, path), filepath.Join(destination, path))
	}))
}

func TestHardLinkedBackupIsRecognized(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	config := mesh.stopNode(0)
	backup := config.DataDirectory + "-backup"
	linkDirectory(t, config.DataDirectory, backup)
	mesh.nodes[0] = mesh.startNode(config)
	mesh.waitUntilReady()
	mesh.stopNode(0)
	requireNoError(t, os.RemoveAll(config.DataDirectory))
	requireNoError(t, os.Rename(backup, config.DataDirectory))
	if !mesh.startNode(config).GetStatus().IsCopy {
		t.Error("the restored directory counts as current")
	}
}

func TestCopyOfAStoreWithoutAStampIsRecognized(t *testing.T) {
	t.Parallel()
	for _, isCopy := range []bool{false, true} {
		mesh := startMesh(t, 1)
		if birthTime, _ := datadir.ReadFileIdentity(mesh.root); !datadir.IsIdentityBirthTime() || birthTime == 0 {
			t.Skip("the file identity is no birth time")
		}
		config := mesh.stopNode(0)
		storage, err := store.Open(filepath.Join(config.DataDirectory, datadir.StoreName), store.Options{})
		requireNoError(t, err)
		record, err := datadir.LoadDeviceRecord(storage)
		requireNoError(t, err)
		record.Stamp = nil
		record.Save(storage)
		requireNoError(t, storage.Flush())
		requireNoError(t, storage.Close())
		if isCopy {
			// The times that `cp -a` gives a backup of an hour ago.
			for _, path := range listPaths(t, config.DataDirectory, datadir.StoreName, "*") {
				requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
			}
		}
		for startIndex := range 2 {
			mesh.nodes[0] = mesh.startNode(config)
			if actual := mesh.nodes[0].GetStatus().IsCopy; actual != isCopy {
				t.Errorf("IsCopy at start %d is %t; expected %t", startIndex, actual, isCopy)
			}
			mesh.stopNode(0)
		}
	}
}

func TestStoreWithATruncatedLogCountsAsACopy(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	config := mesh.stopNode(0)
	// The lost commit follows the one with the stamp, which therefore stays valid.
	storePath, commits := filepath.Join(config.DataDirectory, datadir.StoreName), make(chan struct{}, 1)
	opened, err := store.Open(storePath, store.Options{OnCommit: func() { commits <- struct{}{} }})
	requireNoError(t, err)
	opened.Set([]byte("z"), []byte("value"))
	opened.Sync(func() {})
	opened.FinishStep(time.Second)
	<-commits
	opened.FinishCommit()
	requireNoError(t, opened.Close())
	logs, err := filepath.Glob(filepath.Join(storePath, "*.log"))
	requireNoError(t, err)
	requireNoError(t, os.Truncate(logs[len(logs)-1], 0))
	for startIndex := range 2 {
		mesh.nodes[0] = mesh.startNode(config)
		if !mesh.nodes[0].GetStatus().IsCopy {
			t.Errorf("IsCopy at start %d is false; expected true", startIndex)
		}
		mesh.stopNode(0)
	}
}

func findCommitMarker(t *testing.T, d *driver) (record *datadir.DeviceRecord, path string) {
	t.Helper()
	record, err := call(t.Context(), d, func(done func(*datadir.DeviceRecord)) {
		record, _ := datadir.LoadDeviceRecord(d.storage)
		done(record)
	})
	requireNoError(t, err)
	if !datadir.IsIdentityBirthTime() || record.Stamp.FileIdentity == 0 {
		t.Skip("the file identity is no birth time")
	}
	return record, d.node.directory.GetPath(datadir.CommitMarkerName)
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
			record.Save(d.storage)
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
		record.Save(d.storage)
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
	if isRestored, err := directory.IsRestored(record.Stamp, math.MaxUint64); err != nil || isRestored {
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

// A slow backup has the marker of a later commit beside the store that it had read before.
func TestStoreBehindItsCommitMarkerIsRestored(t *testing.T) {
	t.Parallel()
	d := startMesh(t, 1).nodes[0].driver.Load()
	record, _ := findCommitMarker(t, d)
	backupCommitCount := d.storage.GetDurableCommitCount()
	_, err := call(t.Context(), d, func(done func(struct{})) {
		record.Save(d.storage)
		d.storage.Sync(func() { done(struct{}{}) })
	})
	requireNoError(t, err)
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		// A replacement of the marker during one call can make that call true.
		first, _ := d.node.directory.IsRestored(record.Stamp, backupCommitCount)
		second, _ := d.node.directory.IsRestored(record.Stamp, backupCommitCount)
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
	requireNoError(t, startCommitMarker(t, d.node.directory, d.storage.GetDurableCommitCount()+2).Close())
	for startIndex := range 5 {
		mesh.nodes[0] = mesh.startNode(config)
		if !mesh.nodes[0].GetStatus().IsCopy {
			t.Fatalf("IsCopy at start %d is false; expected true", startIndex)
		}
		mesh.stopNode(0)
	}
}

func TestRenamedDirectoryKeepsItsID(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	outcomes, device := commitJobs(t, mesh.nodes[0], "job", 3), mesh.nodes[0].GetStatus().Device
	suffix := "-renamed"
	if runtime.GOOS == "linux" {
		suffix += "\xe9" // Latin-1
	}
	for _, suffix := range []string{suffix, ""} {
		config := mesh.stopNode(0)
		if suffix != "" {
			requireNoError(t, os.Rename(config.DataDirectory, config.DataDirectory+suffix))
		}
		config.DataDirectory += suffix
		mesh.nodes[0] = mesh.startNode(config)
		if status := mesh.nodes[0].GetStatus(); status.Device != device || status.IsCopy {
			t.Fatalf("status in %q is %+v; expected device %s and no copy", config.DataDirectory, status, device)
		}
		mesh.waitUntilReady()
		mesh.checkOutcomes(outcomes)
	}
}

// Hard links keep the birth times, as a snapshot of the file system does.
func TestSnapshotBesideItsOriginalIsANewDevice(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	device, config := mesh.nodes[0].GetStatus().Device, mesh.stopNode(0)
	original := config.DataDirectory
	config.DataDirectory, config.Invite = original+"-snapshot", mesh.invite
	linkDirectory(t, original, config.DataDirectory)
	if mesh.startNode(config).GetStatus().Device == device {
		t.Errorf("the snapshot has the original's ID %s", device)
	}
}

func startCommitMarker(t *testing.T, directory *datadir.Directory, commitCount uint64) *datadir.CommitMarker {
	t.Helper()
	marker := datadir.NewCommitMarker(directory, func(err error) { t.Error(err) })
	marker.Start(commitCount)
	t.Cleanup(func() { requireNoError(t, marker.Close()) })
	return marker
}
