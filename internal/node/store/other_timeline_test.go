package store

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// runStore opens the store runCount times, commits keys that depend on value in each run, and returns its last content.
func runStore(t *testing.T, directory string, runCount int, value string) (content map[string]string) {
	t.Helper()
	for run := range runCount {
		s := openStore(t, vfs.Default, directory)
		for index := range len(value) {
			s.Set(fmt.Append(nil, value, run, index), []byte(value))
			s.syncAndWait()
		}
		s.watermark.writeCount()
		content = s.readAll()
		s.close(t)
	}
	return content
}

// extractBackup copies the files of source over those of destination, except for names with omittedSuffix.
func extractBackup(t *testing.T, destination, source, omittedSuffix string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(source, "*"))
	for _, path := range paths {
		if !strings.HasSuffix(path, omittedSuffix) {
			writeFile(t, vfs.Default, filepath.Join(destination, filepath.Base(path)), readFile(t, vfs.Default, path))
		}
	}
}

func TestKnownBugBackupExtractedOverAnotherTimelineIsDamage(t *testing.T) {
	backup, directory := t.TempDir(), t.TempDir()
	runStore(t, backup, 1, "shared")
	extractBackup(t, directory, backup, "LOCK")
	expected := runStore(t, backup, 2, "original timeline")
	runStore(t, directory, 4, "other")
	extractBackup(t, directory, backup, "LOCK")

	s, err := tryOpen(vfs.Default, directory)
	if err == nil {
		defer s.close(t)
		if actual := s.readAll(); !maps.Equal(actual, expected) {
			t.Errorf("the store holds %v; expected %v", actual, expected)
		}
	} else if !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	knownbug.Expect(t, err)
}

func TestIncompleteBackupOverAnotherTimelineIsDamage(t *testing.T) {
	backup, directory := t.TempDir(), t.TempDir()
	runStore(t, backup, 3, "original timeline")
	runStore(t, directory, 5, "other")
	extractBackup(t, directory, backup, ".log")
	if _, err := tryOpen(vfs.Default, directory); !errors.Is(err, ErrDamaged) {
		t.Errorf("Open returned %v; expected ErrDamaged", err)
	}
}
