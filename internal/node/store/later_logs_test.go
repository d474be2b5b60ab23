package store

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBackupExtractedOverItsDirectoryOpens(t *testing.T) {
	for name, isWatermarkAhead := range map[string]bool{"watermark read first": false, "watermark read last": true} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			s := openStore(t, vfs.Default, directory)
			commitKeys := func(prefix string) {
				for index := range 5 {
					s.Set(fmt.Append(nil, prefix, index), []byte("value"))
					s.syncAndWait()
				}
				s.watermark.writeCount()
			}
			commitKeys("before")
			expected, backup := s.readAll(), map[string][]byte{}
			paths, _ := filepath.Glob(filepath.Join(directory, "[^L]*")) // all but LOCK
			for _, path := range paths {
				backup[path] = readFile(t, vfs.Default, path)
			}
			commitKeys("during")
			if isWatermarkAhead {
				backup[s.watermark.path] = readFile(t, vfs.Default, s.watermark.path)
			}
			for index := range 3 {
				if err := s.db.Flush(); err != nil {
					t.Fatal(err)
				}
				commitKeys(fmt.Sprint("after", index))
			}
			s.close(t)
			for path, content := range backup {
				writeFile(t, vfs.Default, path, content)
				if err := os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)); err != nil {
					t.Fatal(err)
				}
			}

			s = openStore(t, vfs.Default, directory)
			if actual := s.readAll(); !s.IsRestoredInPlace || !maps.Equal(actual, expected) {
				t.Errorf("IsRestoredInPlace is %t, and the store holds %v; expected true and %v", s.IsRestoredInPlace, actual, expected)
			}
			commitKeys("restored")
			expected = s.readAll()
			s.close(t)
			s = openStore(t, vfs.Default, directory)
			defer s.close(t)
			if actual := s.readAll(); !maps.Equal(actual, expected) {
				t.Errorf("the reopened store holds %v; expected %v", actual, expected)
			}
		})
	}
}
