package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An iterator keeps every table that existed when it was opened.
func TestReclaimedTablesAreDeletedWithoutAnotherCommit(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, fileSystem, testDirectory)
	defer s.close(t)
	for _, value := range [][]byte{[]byte("value"), nil} {
		for index := range minReclaimedKeys {
			s.pending.put(fmt.Appendf(nil, "key %d", index), value)
		}
		s.syncAndWait()
		if err := s.db.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	listTables := func() []string {
		names, _ := fileSystem.List(testDirectory)
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	}
	oldTables := listTables()
	if s.Get([]byte("key 0")) != nil || len(oldTables) == 0 {
		t.Fatalf("expected a deleted key and some tables; tables are %q", oldTables)
	}
	s.ReclaimSpace(t.Context(), s.ReleaseTables)
	for deadline := time.Now().Add(10 * time.Second); slices.Contains(listTables(), oldTables[0]); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("table %s still exists", oldTables[0])
		}
	}
}
