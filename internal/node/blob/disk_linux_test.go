package blob

import (
	"bytes"
	"syscall"
	"testing"
	"testing/synctest"
)

// TestFullDiskFailsClearlyAndLeavesNothing needs the privilege to mount a tmpfs.
func TestFullDiskFailsClearlyAndLeavesNothing(t *testing.T) {
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=1m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(directory, 0)) }) // fails if a file is still open
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 2, fieldLink, 1)
		holder, full := devices[0], devices[1]
		full.exchange.Close()
		full.store = openTestStore(t, directory)
		full.exchange = NewExchange(full.store, full, ExchangeOptions{})

		_, err := full.store.Put(bytes.NewReader(make([]byte, 2<<20)), MaxSize)
		requireErrorIs(t, err, ErrDiskFull)
		// The first blob fails while it arrives, the second while it is decoded.
		for _, data := range [][]byte{makeRandomBytes(2<<20, 1), makeProgramBytes(2<<20, 1)} {
			requireErrorIs(t, (<-full.startFetch(holder.put(data), holder)).err, ErrDiskFull)
			requireContents(t, full.store)
		}

		// A device without space for a compressed stream still serves.
		ref := full.put(makeProgramBytes(1000<<10, 2))
		holder.waitForBlob(ref, holder.startFetch(ref, full))
	})
}
