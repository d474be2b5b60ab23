package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// buildDamageFixture returns a store as a power loss leaves it, with several
// tables and a log, and its content after each commit.
func buildDamageFixture(t *testing.T) (*vfs.MemFS, []map[string]string) {
	t.Helper()
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, fileSystem, testDirectory)
	defer s.close(t)
	random := rand.NewChaCha8([32]byte{})
	states := []map[string]string{{}}
	for index := range 40 {
		s.Set(fmt.Appendf(nil, "key%02d", index), makeRandomBytes(random, 100))
		s.syncAndWait()
		states = append(states, s.readAll())
		if index%10 == 9 && index < 30 {
			if err := s.db.Flush(); err != nil {
				t.Fatal(err)
			}
		}
	}
	return fileSystem.CrashClone(vfs.CrashCloneCfg{}), states
}

func listFiles(t *testing.T, fileSystem vfs.FS) []string {
	t.Helper()
	names, err := fileSystem.List(testDirectory)
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return name == "LOCK" })
}

func readFile(t *testing.T, fileSystem vfs.FS, path string) []byte {
	t.Helper()
	file, err := fileSystem.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
	return data
}

func writeFile(t *testing.T, fileSystem vfs.FS, path string, data []byte) {
	t.Helper()
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
}

// checkDamagedStore demands ErrDamaged, or the content after some commit.
func checkDamagedStore(t *testing.T, fileSystem vfs.FS, states []map[string]string, label string) (isDetected bool) {
	t.Helper()
	namesBefore := listFiles(t, fileSystem)
	s, err := tryOpen(fileSystem, testDirectory)
	if err != nil && !slices.Equal(listFiles(t, fileSystem), namesBefore) {
		t.Errorf("%s: the failed Open changed files %v to %v", label, namesBefore, listFiles(t, fileSystem))
	}
	var content map[string]string
	if err == nil {
		err = catchFailure(func() { content = s.readAll() })
		s.close(t)
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		t.Errorf("%s: %v; expected ErrDamaged", label, err)
	}
	if err == nil && !maps.Equal(content, states[min(len(content), len(states)-1)]) {
		t.Errorf("%s: the store serves %d keys that are no prefix of its history", label, len(content))
	}
	return err != nil
}

func TestFlippedBitNeverServesWrongBytes(t *testing.T) {
	original, states := buildDamageFixture(t)
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range listFiles(t, original) {
		path := testDirectory + "/" + name
		data := readFile(t, original, path)
		detectedCount := 0
		for range min(len(data), 60) {
			damaged, offset := slices.Clone(data), random.IntN(len(data))
			damaged[offset] ^= 1 << random.IntN(8)
			fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
			writeFile(t, fileSystem, path, damaged)
			if checkDamagedStore(t, fileSystem, states, fmt.Sprintf("%s at offset %d", name, offset)) {
				detectedCount++
			}
		}
		t.Logf("%s: %d of %d flips detected", name, detectedCount, min(len(data), 60))
		if strings.HasSuffix(name, ".sst") && detectedCount == 0 {
			t.Errorf("no flip in %s was detected", name)
		}
	}
}

func TestMissingFileNeverServesWrongBytes(t *testing.T) {
	original, states := buildDamageFixture(t)
	for _, name := range listFiles(t, original) {
		fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
		if err := fileSystem.Remove(testDirectory + "/" + name); err != nil {
			t.Fatal(err)
		}
		if !checkDamagedStore(t, fileSystem, states, "without "+name) && strings.HasSuffix(name, ".sst") {
			t.Errorf("the loss of %s was not detected", name)
		}
	}
}

func TestDamageBeforeTheLastLogBlockIsDetected(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, fileSystem, testDirectory)
	for index := range 100 {
		s.Set([]byte{byte(index)}, make([]byte, 1000))
		s.syncAndWait()
	}
	s.close(t)
	logs := slices.DeleteFunc(listFiles(t, fileSystem), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	newestLog := testDirectory + "/" + logs[len(logs)-1]
	data := readFile(t, fileSystem, newestLog)
	data[5000] ^= 1
	writeFile(t, fileSystem, newestLog, data)
	if _, err := tryOpen(fileSystem, testDirectory); !errors.Is(err, ErrDamaged) {
		t.Errorf("Open: %v; expected ErrDamaged", err)
	}
}
