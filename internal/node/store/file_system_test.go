package store

import (
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestStoreWaitsForADescriptor(t *testing.T) {
	for _, cause := range []error{syscall.EMFILE, syscall.ENFILE} {
		var isExhausted atomic.Bool
		var openCount atomic.Int32
		s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isOpen := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpOpen
			if isExhausted.Load() && isOpen && openCount.Add(1)%3 != 0 {
				return cause
			}
			return nil
		})), testDirectory)
		isExhausted.Store(true)
		for index := range 4 { // enough flushes to reuse a log
			key := []byte(strconv.Itoa(index))
			s.Set(key, key)
			s.syncAndWait()
			if err := s.db.Flush(); err != nil || string(s.Get(key)) != string(key) || s.failure.get() != nil {
				t.Fatalf("%v: Flush = %v, value %q, failure %v; expected %q", cause, err, s.Get(key), s.failure.get(), key)
			}
		}
		s.close(t)
		if openCount.Load() == 0 {
			t.Errorf("%v was never injected", cause)
		}
	}
}
