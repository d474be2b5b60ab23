package node

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/store"
)

// A restore in place leaves a file that the backup also has, so only a newer stamp reveals it.
func TestBackupOfARunningDeviceExpires(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	d := mesh.nodes[0].driver.Load()
	readStamp := func() *stamp {
		record, err := call(t.Context(), d, func(done func(*deviceRecord)) {
			record, _ := loadDeviceRecord(d.storage)
			done(record)
		})
		requireNoError(t, err)
		return record.Stamp
	}
	backedUp := readStamp()
	requireNoError(t, d.rotateStamp())
	inOtherSubvolume := readStamp()
	inOtherSubvolume.Subvolume++
	for recorded, expected := range map[*stamp]bool{backedUp: true, inOtherSubvolume: true, readStamp(): false} {
		isRestored, err := d.node.directory.isRestored(recorded, math.MaxUint64)
		if err != nil || isRestored != expected {
			t.Errorf("isRestored(%s) is %t with error %v; expected %t", recorded.Name, isRestored, err, expected)
		}
	}
}

func TestInodeGenerationRecognizesACopy(t *testing.T) {
	t.Parallel()
	directory := &dataDirectory{path: t.TempDir()}
	requireNoError(t, os.Mkdir(directory.getPath(replicaName), 0o700))
	recorded, err := directory.createStamp()
	requireNoError(t, err)
	path := directory.getStampPath(recorded.Name)
	// The record of a system without birth times.
	recorded.FileIdentity, recorded.InodeGeneration = 0, readInodeGeneration(path)
	if recorded.InodeGeneration == 0 {
		t.Skip("the file system has no inode generations")
	}
	for _, expected := range []bool{false, true} {
		isRestored, err := directory.isRestored(recorded, math.MaxUint64)
		if err != nil || isRestored != expected {
			t.Errorf("isRestored is %t with error %v; expected %t", isRestored, err, expected)
		}
		requireNoError(t, os.Remove(path))
		requireNoError(t, os.WriteFile(path, nil, 0o600))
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
		if birthTime, _ := readFileIdentity(mesh.root); !isIdentityBirthTime() || birthTime == 0 {
			t.Skip("the file identity is no birth time")
		}
		config := mesh.stopNode(0)
		storage, err := store.Open(filepath.Join(config.DataDirectory, storeName), store.Options{})
		requireNoError(t, err)
		record, err := loadDeviceRecord(storage)
		requireNoError(t, err)
		record.Stamp = nil
		record.save(storage)
		requireNoError(t, storage.Flush())
		requireNoError(t, storage.Close())
		if isCopy {
			// The times that `cp -a` gives a backup of an hour ago.
			for _, path := range listPaths(t, config.DataDirectory, storeName, "*") {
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
	storePath, commits := filepath.Join(config.DataDirectory, storeName), make(chan struct{}, 1)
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
