package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"
)

const (
	testDirectory      = "/store"
	testFilteredPrefix = 2
)

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// testStore is a Store with the test as its driver.
type testStore struct {
	*Store
	commits chan struct{}
}

func tryOpen(fileSystem vfs.FS, directory string) (*testStore, error) {
	commits := make(chan struct{}, 1)
	opened, err := Open(directory, Options{
		OnCommit: func() { commits <- struct{}{} }, FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler),
		FilteredPrefix: testFilteredPrefix,
	})
	return &testStore{opened, commits}, err
}

func openStore(t failer, fileSystem vfs.FS, directory string) *testStore {
	t.Helper()
	s, err := tryOpen(fileSystem, directory)
	if err != nil {
		t.Fatalf("Open: %v", err)
	}
	return s
}

func (s *testStore) close(t failer) {
	t.Helper()
	if err := s.Close(); err != nil {
		t.Fatalf("Close: %v", err)
	}
}

func (s *testStore) finishCommit() {
	<-s.commits
	s.FinishCommit()
}

func (s *testStore) syncAndWait() {
	isDone := false
	s.Sync(func() { isDone = true })
	for !isDone {
		s.FinishStep(0)
		s.finishCommit()
	}
}

func (s *testStore) readAll() map[string]string {
	content := map[string]string{}
	s.Scan(nil, []byte{0xff, 0xff}, func(key, value []byte) bool {
		content[string(key)] = string(value)
		return true
	})
	return content
}

func catchFailure(function func()) (err error) {
	defer func() {
		if value := recover(); value != nil {
			failure, isFailure := value.(*FatalError)
			if !isFailure {
				panic(value)
			}
			err = failure
		}
	}()
	function()
	return nil
}

// The store equals a map, and after a power loss it equals the map at the end
// of some step that is no older than the last completed Sync.
func TestStoreMatchesModel(t *testing.T) {
	keys := rapid.SliceOfN(rapid.ByteRange(0, 5), 1, 3)
	rapid.Check(t, func(t *rapid.T) {
		fileSystem := vfs.NewCrashableMem()
		s := openStore(t, fileSystem, testDirectory)
		defer func() { s.close(t) }()
		expected := map[string]string{}
		states := []map[string]string{{}} // after each step
		durableIndex, requestedSyncs, completedSyncs := 0, 0, 0

		t.Repeat(map[string]func(*rapid.T){
			"step": func(t *rapid.T) {
				for range rapid.IntRange(0, 50).Draw(t, "writeCount") {
					key := keys.Draw(t, "key")
					if value := rapid.SliceOfN(rapid.Byte(), 0, 3).Draw(t, "value"); len(value) == 0 {
						s.Delete(key)
						delete(expected, string(key))
					} else {
						s.Set(key, value)
						expected[string(key)] = string(value)
						clear(value)
					}
					clear(key)
				}
				states = append(states, maps.Clone(expected))
				if rapid.Bool().Draw(t, "needsSync") {
					stateIndex, syncIndex := len(states)-1, requestedSyncs
					requestedSyncs++
					s.Sync(func() {
						if syncIndex != completedSyncs {
							t.Fatalf("callback %d ran at position %d", syncIndex, completedSyncs)
						}
						durableIndex, completedSyncs = stateIndex, completedSyncs+1
					})
				}
				s.FinishStep(0)
			},
			"finishCommit": func(*rapid.T) {
				if s.isCommitting {
					s.finishCommit()
					s.FinishStep(0)
				}
			},
			"flushMemTable": func(t *rapid.T) {
				if err := s.db.Flush(); err != nil {
					t.Fatalf("Flush: %v", err)
				}
			},
			"startFilter": func(*rapid.T) {
				s.lookupCount = filterLookupCount
				s.startFilterIfBusy(0)
				<-s.filter.loaded
			},
			"get": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				if value := s.Get(key); string(value) != expected[string(key)] || value != nil && len(value) == 0 {
					t.Fatalf("Get(%x) = %#v; expected %x", key, value, expected[string(key)])
				}
			},
			"scan": func(t *rapid.T) {
				start, end, limit := keys.Draw(t, "start"), keys.Draw(t, "end"), rapid.IntRange(1, 200).Draw(t, "limit")
				var entries, expectedEntries []string
				s.Scan(start, end, func(key, value []byte) bool {
					entries = append(entries, fmt.Sprintf("%x=%x", key, value))
					return len(entries) < limit
				})
				for _, key := range slices.Sorted(maps.Keys(expected)) {
					if key >= string(start) && key < string(end) && len(expectedEntries) < limit {
						expectedEntries = append(expectedEntries, fmt.Sprintf("%x=%x", key, expected[key]))
					}
				}
				if !slices.Equal(entries, expectedEntries) {
					t.Fatalf("Scan(%x, %x) = %v; expected %v", start, end, entries, expectedEntries)
				}
			},
			"losePower": func(t *rapid.T) {
				fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
				s.close(t)
				s = openStore(t, fileSystem, testDirectory)
				expected = s.readAll()
				if !slices.ContainsFunc(states[durableIndex:], func(state map[string]string) bool { return maps.Equal(state, expected) }) {
					t.Fatalf("content %q is not the state after step %d or later", expected, durableIndex)
				}
				states, durableIndex, completedSyncs = []map[string]string{maps.Clone(expected)}, 0, requestedSyncs
			},
		})
	})
}

func TestUnsyncedWritesAreCommittedAtTheDeadline(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, fileSystem, testDirectory)
	defer s.close(t)
	s.Set([]byte("key"), []byte("value"))
	deadline, hasDeadline := s.FinishStep(time.Second)
	if !hasDeadline || deadline != time.Second+maxUnsyncedAge || s.isCommitting {
		t.Fatalf("FinishStep = %v, %t with isCommitting %t", deadline, hasDeadline, s.isCommitting)
	}
	s.FinishStep(deadline)
	s.finishCommit()
	if _, hasDeadline := s.FinishStep(deadline); hasDeadline {
		t.Error("an idle store has a deadline")
	}
	restarted := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), testDirectory)
	defer restarted.close(t)
	if value := restarted.Get([]byte("key")); string(value) != "value" {
		t.Errorf("value after a power loss is %q", value)
	}
}

func TestStepsDuringASyncShareTheNextOne(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testDirectory)
	defer s.close(t)
	completedCount := 0
	for index := range 100 {
		s.Set([]byte{byte(index)}, []byte("value"))
		s.Sync(func() { completedCount++ })
		s.FinishStep(0)
	}
	s.syncAndWait()
	s.syncAndWait()
	if completedCount != 100 || s.GetSyncCount() != 2 {
		t.Errorf("%d callbacks after %d syncs; expected 100 after 2", completedCount, s.GetSyncCount())
	}
}

func TestFailedSyncRunsNoCallback(t *testing.T) {
	var isFailing atomic.Bool
	s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	})), testDirectory)
	defer s.close(t)
	isFailing.Store(true)
	s.Set([]byte("key"), []byte("value"))
	s.Sync(func() { t.Error("the callback of a failed sync ran") })
	s.FinishStep(0)
	if err := catchFailure(s.finishCommit); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
		t.Errorf("failure is %v; expected ENOSPC", err)
	}
	isFailing.Store(false)
	if err := s.Flush(); err == nil {
		t.Error("Flush succeeded after a failed sync")
	}
}

// failTableWrites is a full disk on which only the logs still have room.
func failTableWrites(fileSystem vfs.FS) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestFailingFlushesEndCommitsAndOpenWithAnError(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, failTableWrites(fileSystem), testDirectory)
	syncedCount := 0
	err := catchFailure(func() {
		for ; syncedCount < 100; syncedCount++ {
			s.Set([]byte{byte(syncedCount)}, make([]byte, 400<<10))
			s.syncAndWait()
		}
	})
	s.close(t)
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("failure is %v; expected ENOSPC", err)
	}
	if _, err := tryOpen(failTableWrites(fileSystem.CrashClone(vfs.CrashCloneCfg{})), testDirectory); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
		t.Errorf("Open on the full disk: %v; expected ENOSPC", err)
	}
	restarted := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), testDirectory)
	defer restarted.close(t)
	if count := len(restarted.readAll()); count < syncedCount || syncedCount == 0 {
		t.Errorf("%d of %d synced keys are left", count, syncedCount)
	}
}

func TestSecondOpenIsRefused(t *testing.T) {
	directory := t.TempDir()
	s := openStore(t, vfs.Default, directory)
	if _, err := tryOpen(vfs.Default, directory); !errors.Is(err, ErrLocked) {
		t.Errorf("second Open: %v; expected ErrLocked", err)
	}
	s.close(t)
	openStore(t, vfs.Default, directory).close(t)
}

func TestNewerFormatIsRefused(t *testing.T) {
	fileSystem := vfs.NewMem()
	openStore(t, fileSystem, testDirectory).close(t)
	if err := fileSystem.Rename(fmt.Sprint(testDirectory, "/FORMAT-", FormatVersion), fmt.Sprint(testDirectory, "/FORMAT-", FormatVersion+1)); err != nil {
		t.Fatal(err)
	}
	if _, err := tryOpen(fileSystem, testDirectory); !errors.Is(err, ErrNewerFormat) || errors.Is(err, ErrDamaged) {
		t.Errorf("Open: %v; expected ErrNewerFormat", err)
	}
}

func makeRandomBytes(random *rand.ChaCha8, size int) []byte {
	data := make([]byte, size)
	_, _ = random.Read(data)
	return data
}

// BenchmarkGetMissing looks up absent keys in a store with 90,000 records of 300 bytes.
func BenchmarkGetMissing(b *testing.B) {
	s := openStore(b, vfs.Default, b.TempDir())
	defer s.close(b)
	random := rand.NewChaCha8([32]byte{})
	for index := range 90_000 {
		s.Set(makeRandomBytes(random, 17), makeRandomBytes(random, 300))
		if index%1000 == 999 {
			s.syncAndWait()
		}
	}
	for _, getsPerCommit := range []int{1, 16} {
		b.Run(fmt.Sprintf("getsPerCommit=%d", getsPerCommit), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if index%getsPerCommit == 0 {
					s.closeReader()
				}
				if s.Get(makeRandomBytes(random, 17)) != nil {
					b.Fatal("found a random key")
				}
			}
		})
	}
	b.Run("DB.Get", func(b *testing.B) {
		for b.Loop() {
			if _, _, err := s.db.Get(makeRandomBytes(random, 17)); err == nil {
				b.Fatal("found a random key")
			}
		}
	})
}

// BenchmarkWrite reports the time of one lookup and one synced 300-byte write.
func BenchmarkWrite(b *testing.B) {
	for _, writesPerSync := range []int{1, 16} {
		b.Run(fmt.Sprintf("writesPerSync=%d", writesPerSync), func(b *testing.B) {
			s := openStore(b, vfs.Default, b.TempDir())
			defer s.close(b)
			random := rand.NewChaCha8([32]byte{})
			for index := 0; b.Loop(); index++ {
				record := makeRandomBytes(random, 300)
				if bytes.Equal(s.Get(record[:17]), record) {
					b.Fatal("found a random key")
				}
				s.Set(record[:17], record)
				if index%writesPerSync == 0 {
					s.syncAndWait()
				}
			}
		})
	}
}
