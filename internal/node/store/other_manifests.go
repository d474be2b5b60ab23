package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
)

// A store that was restored or created anew uses the file numbers of its backups again. A backup that is extracted over it
// then overwrites live files, but the store's own marker can stay the newest, so pebble ignores the backup's manifest.

// manifestMarkerPrefix starts the name of the file that selects a manifest. Pebble deletes all but the newest when it opens.
const manifestMarkerPrefix = "marker.manifest."

// discardOtherManifests follows cause, an error of verifyDatabase. If one of several markers selects a whole backup with the
// watermark's commits, it deletes the other markers and the later logs, and returns the number of commits. Otherwise it returns cause.
func (s *Store) discardOtherManifests(directory string, cause error) (commitCount uint64, err error) {
	fileSystem := s.options.FileSystem
	names, err := fileSystem.List(directory)
	markers := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, manifestMarkerPrefix) })
	if _, isSystemError := errors.AsType[syscall.Errno](cause); isSystemError || err != nil || len(markers) < 2 || s.watermark.readCount() == 0 {
		return 0, cause
	}
	logs := selectSortedLogs(names)
	// The fewest logs are tried first, because a further one may belong to the overwritten store.
	for keptCount := 1; keptCount <= len(logs); keptCount++ {
		for index := range markers {
			otherNames := slices.Concat(markers[:index], markers[index+1:], logs[keptCount:])
			backup := &Store{options: s.options, lock: s.lock}
			backup.options.FileSystem = filteredFileSystem{fileSystem, otherNames}
			commitCount, err = backup.verifyDatabase(directory)
			if err != nil || commitCount < s.watermark.readCount() {
				continue
			}
			s.options.Logger.Warn("a backup was restored over another store, so that one's files are deleted", "files", otherNames)
			s.IsRestoredInPlace = true
			for _, name := range otherNames {
				err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
			}
			return commitCount, err
		}
	}
	return 0, cause
}
