package store

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func makeFilteredKey(number int) []byte {
	return binary.BigEndian.AppendUint32([]byte{testFilteredPrefix}, uint32(number))
}

func TestFilterHoldsKeysOfEveryAgeAndExcludesOthers(t *testing.T) {
	const keysPerStage = 1000
	s := openStore(t, vfs.NewMem(), testDirectory)
	defer s.close(t)
	keyCount := 0
	writeKeys := func() {
		for range keysPerStage {
			s.Set(makeFilteredKey(keyCount), []byte{1})
			keyCount++
		}
	}
	writeKeys() // in a table
	s.syncAndWait()
	if err := s.db.Flush(); err != nil {
		t.Fatalf("Flush: %v", err)
	}
	writeKeys() // in the memtable
	s.syncAndWait()
	writeKeys() // in a commit that has not reached pebble
	s.swapBuffers()
	writeKeys() // pending
	for range filterLookupCount {
		s.Get(makeFilteredKey(-1))
	}
	s.startFilterIfBusy(0)
	writeKeys() // during the load
	<-s.filter.loaded

	for number := range keyCount {
		if s.Get(makeFilteredKey(number)) == nil {
			t.Fatalf("key %d of %d was not found", number, keyCount)
		}
	}
	excludedCount := 0
	for number := range keysPerStage {
		if s.filter.excludesKey(makeFilteredKey(keyCount + number)) {
			excludedCount++
		}
	}
	if excludedCount < keysPerStage*99/100 {
		t.Errorf("the filter excludes %d of %d absent keys; expected at least 99%%", excludedCount, keysPerStage)
	}
}

func TestInfrequentLookupsBuildNoFilter(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testDirectory)
	defer s.close(t)
	for index := range 4 * filterLookupCount {
		s.Get(makeFilteredKey(index))
		s.FinishStep(time.Duration(index) * 2 * filterLookupInterval / filterLookupCount)
	}
	if s.filter != nil {
		t.Error("half the threshold rate of lookups built a filter")
	}
}
