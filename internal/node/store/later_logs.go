package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A backup that is extracted over its directory replaces the manifest, the watermark and the logs of its time, and leaves
// the later logs. Pebble replays those too, after a gap. Damage leaves gaps as well, but no watermark from before them.

// maxWatermarkLag exceeds watermarkDelay by the coarsest resolution of modification times.
const maxWatermarkLag = watermarkDelay + 2*time.Second

// filteredFileSystem omits hiddenNames from each directory.
type filteredFileSystem struct {
	vfs.FS
	hiddenNames []string
}

func (f filteredFileSystem) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(f.hiddenNames, name) }), err
}

// discardLaterLogs follows cause, an error of verifyDatabase. If the directory holds a whole backup,
// it deletes the later logs and returns the backup's number of commits. Otherwise it returns cause.
func (s *Store) discardLaterLogs(directory string, cause error) (commitCount uint64, err error) {
	fileSystem := s.options.FileSystem
	names, err := fileSystem.List(directory)
	if _, isSystemError := errors.AsType[syscall.Errno](cause); isSystemError || err != nil || s.watermark.readCount() == 0 {
		return 0, cause
	}
	logs := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	slices.SortFunc(logs, func(left, right string) int { return cmp.Or(len(left)-len(right), strings.Compare(left, right)) })
	for keptCount := len(logs) - 1; keptCount > 0; keptCount-- {
		commitCount, isBackup := s.verifyBackup(directory, logs[keptCount:])
		if !isBackup {
			continue
		}
		s.options.Logger.Warn("a backup was restored over the store, so the later logs are deleted", "logs", logs[keptCount:])
		s.IsRestoredInPlace = true
		for _, name := range logs[keptCount:] {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
		}
		return commitCount, err
	}
	return 0, cause
}

// verifyBackup reports whether the store without laterLogs has no gap, and the watermark belongs to that state.
func (s *Store) verifyBackup(directory string, laterLogs []string) (commitCount uint64, isBackup bool) {
	fileSystem, backup := s.options.FileSystem, &Store{options: s.options, lock: s.lock}
	backup.options.FileSystem = filteredFileSystem{fileSystem, laterLogs}
	var err error
	backup.db, backup.commitCount, err = backup.openVerifiedDatabase(directory)
	if err != nil {
		return 0, false
	}
	defer backup.db.Close()
	if backup.commitCount >= s.watermark.readCount() {
		return backup.commitCount, true
	}
	// The backup of a running node may have read the watermark after the log.
	watermarkInfo, watermarkErr := fileSystem.Stat(s.watermark.path)
	logInfo, logErr := fileSystem.Stat(fileSystem.PathJoin(directory, laterLogs[0]))
	return backup.commitCount, watermarkErr == nil && logErr == nil &&
		logInfo.ModTime().Sub(watermarkInfo.ModTime()) > maxWatermarkLag && backup.hasLoggedCommits()
}
