package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestReadOnlyStoreReportsLostCommits(t *testing.T) {
	const commitCount = 20
	original := t.TempDir()
	s := openStore(t, vfs.Default, original)
	defer s.close(t)
	for index := range commitCount {
		s.Set([]byte{byte(index)}, make([]byte, 100))
		s.syncAndWait()
	}
	for deadline := time.Now().Add(time.Minute); s.watermark.readCount() != commitCount; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the watermark is %d; expected %d", s.watermark.readCount(), commitCount)
		}
	}
	truncateTo := func(size int64) func(string) error { return func(path string) error { return os.Truncate(path, size) } }
	for name, test := range map[string]struct {
		changes  map[string]func(path string) error
		expected bool
	}{
		"intact":                    {},
		"missing log":               {map[string]func(string) error{"*.log": os.Remove}, true},
		"truncated log":             {map[string]func(string) error{"*.log": truncateTo(1000)}, true},
		"damaged watermark":         {map[string]func(string) error{watermarkName: truncateTo(8)}, false},
		"no watermark, missing log": {map[string]func(string) error{watermarkName: os.Remove, "*.log": os.Remove}, true},
		"no watermark, empty log":   {map[string]func(string) error{watermarkName: os.Remove, "*.log": truncateTo(0)}, true},
	} {
		directory := t.TempDir()
		err := os.CopyFS(directory, os.DirFS(original))
		for pattern, change := range test.changes {
			paths, _ := filepath.Glob(filepath.Join(directory, pattern))
			err = errors.Join(err, change(paths[len(paths)-1]))
		}
		opened, openErr := OpenReadOnly(directory)
		if err != nil || openErr != nil {
			t.Fatalf("%s: %v", name, errors.Join(err, openErr))
		}
		if opened.MayLackCommits != test.expected {
			t.Errorf("%s: MayLackCommits is %t; expected %t", name, opened.MayLackCommits, test.expected)
		}
		_ = opened.Close()
	}
}
