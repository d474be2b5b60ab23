package blob

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func makeDigestSet(refs []model.BlobRef) map[model.Digest]struct{} {
	digests := map[model.Digest]struct{}{}
	for _, ref := range refs {
		digests[ref.Digest] = struct{}{}
	}
	return digests
}

func collectGarbage(t *testing.T, store *Store, mode CollectMode, referenced ...model.BlobRef) int64 {
	t.Helper()
	freedSize, err := store.Collect(func() (map[model.Digest]struct{}, error) { return makeDigestSet(referenced), nil }, mode)
	if err != nil {
		t.Error(err)
	}
	return freedSize
}

// requireContents compares the index, the total size and the directory with
// expected, without counting as a use.
func requireContents(t *testing.T, store *Store, expected ...model.BlobRef) {
	t.Helper()
	var expectedSize int64
	for _, ref := range expected {
		expectedSize += int64(ref.Size)
	}
	files, err := os.ReadDir(store.blobDirectory)
	requireNoError(t, err)
	indexed := map[model.Digest]struct{}{}
	for digest := range store.entries {
		indexed[digest] = struct{}{}
	}
	if !maps.Equal(indexed, makeDigestSet(expected)) || len(files) != len(expected) || store.GetTotalSize() != expectedSize {
		t.Fatalf("store has %v in %d files and %d bytes; expected %v", indexed, len(files), store.GetTotalSize(), expected)
	}
	requireNoTemporaryFiles(t, store)
}

func TestPutAndAdoptStoreContent(t *testing.T) {
	for _, data := range [][]byte{{}, {1}, makeProgramBytes(5000, 1), makeRandomBytes(MaxSize, 1)} {
		expected := model.MakeBlobRef(data)
		for _, isAdopted := range []bool{false, true} {
			store := openTestStore(t, t.TempDir())
			for range 2 {
				var ref model.BlobRef
				if isAdopted {
					path := filepath.Join(store.GetTemporaryDirectory(), "output")
					requireNoError(t, os.WriteFile(path, data, 0o600))
					var err error
					ref, err = store.Adopt(path)
					requireNoError(t, err)
				} else {
					ref = putBytes(t, store, data)
				}
				found, _ := store.Lookup(expected.Digest)
				if ref != expected || found != expected || !store.Has(ref) || !bytes.Equal(readBlob(t, store, ref), data) {
					t.Fatalf("stored %v and found %v; expected %v", ref, found, expected)
				}
				requireContents(t, store, expected)
			}
		}
	}
}

func TestFailedPutLeavesNothing(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	failAfterData := func(err error) io.Reader {
		return io.MultiReader(bytes.NewReader(make([]byte, 10)), iotest.ErrReader(err))
	}
	for _, test := range []struct {
		reader   io.Reader
		maxSize  int64
		expected error
	}{
		{bytes.NewReader(make([]byte, 11)), 10, ErrTooLarge},
		{bytes.NewReader(make([]byte, MaxSize+1)), 1 << 40, ErrTooLarge},
		{failAfterData(io.ErrUnexpectedEOF), 100, io.ErrUnexpectedEOF},
		// The copy reports an error of the file as it does one of the reader.
		{failAfterData(syscall.ENOSPC), 100, ErrDiskFull},
	} {
		_, err := store.Put(test.reader, test.maxSize)
		requireErrorIs(t, err, test.expected)
		requireContents(t, store)
	}
	path := filepath.Join(store.GetTemporaryDirectory(), "output")
	requireNoError(t, os.WriteFile(path, make([]byte, MaxSize+1), 0o600))
	_, err := store.Adopt(path)
	requireErrorIs(t, err, ErrTooLarge)
	requireContents(t, store)
}

func TestWrongSizeIsNotFoundAndDeletesNothing(t *testing.T) {
	directory := t.TempDir()
	store := openTestStore(t, directory)
	ref := putBytes(t, store, []byte("content"))
	wrong := model.BlobRef{Digest: ref.Digest, Size: ref.Size + 1}
	for _, opened := range []*Store{store, openTestStore(t, directory)} {
		_, err := opened.GetPath(wrong)
		requireErrorIs(t, err, ErrNotFound)
		if opened.Has(wrong) {
			t.Error("Has = true for a wrong size")
		}
		requireContents(t, opened, ref)
	}
}

func TestDamagedFileIsDeletedAndReplaced(t *testing.T) {
	store, data := openTestStore(t, t.TempDir()), makeRandomBytes(1000, 1)
	ref := putBytes(t, store, data)
	flipBit(t, store, ref)
	_, err := store.Open(ref)
	requireErrorIs(t, err, ErrCorrupt)
	requireContents(t, store)

	flipBit(t, store, putBytes(t, store, data))
	path, err := store.GetPath(putBytes(t, store, data))
	requireNoError(t, err)

	requireNoError(t, os.Remove(path))
	_, err = store.Open(ref)
	requireErrorIs(t, err, ErrNotFound)
	requireContents(t, store)
}

func TestReopenedStoreTrustsOnlyVerifiedFiles(t *testing.T) {
	directory := t.TempDir()
	store := openTestStore(t, directory)
	ref := putBytes(t, store, makeProgramBytes(1000, 1))
	requireNoError(t, os.WriteFile(filepath.Join(store.GetTemporaryDirectory(), "partial"), nil, 0o600))

	store = openTestStore(t, directory)
	requireContents(t, store, ref)
	if store.Has(ref) {
		t.Error("Has = true before the file was synced")
	}
	readBlob(t, store, ref)
	if !store.Has(ref) {
		t.Error("Has = false after the file was verified and synced")
	}
}

func TestCollect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := OpenStore(t.TempDir(), StoreOptions{ProgramCacheSize: 25000})
		requireNoError(t, err)
		referenced, pinned, garbage := putBytes(t, store, []byte{1}), putBytes(t, store, []byte{2}), putBytes(t, store, []byte{3})
		unpin := store.Pin(pinned)
		var programs []model.BlobRef
		for i := range 3 {
			programs = append(programs, putBytes(t, store, makeProgramBytes(10000, byte(i))))
			time.Sleep(time.Second)
		}
		store.Has(programs[0])
		collectGarbage(t, store, CollectExpired)
		requireContents(t, store, append(programs, referenced, pinned, garbage)...)

		time.Sleep(time.Hour)
		if freedSize := collectGarbage(t, store, CollectExpired, referenced); freedSize != 10001 {
			t.Errorf("freedSize = %d; expected 10001", freedSize)
		}
		requireContents(t, store, referenced, pinned, programs[0], programs[2])

		// The end of a reference or a pin starts a grace period.
		unpin()
		collectGarbage(t, store, CollectAll)
		requireContents(t, store, referenced, pinned)
		time.Sleep(pressureGracePeriod + 1)
		collectGarbage(t, store, CollectAll, referenced)
		requireContents(t, store, referenced)
	})
}

func TestCollectKeepsBlobsWhenListingFailsOrIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, t.TempDir())
		ref := putBytes(t, store, []byte{1})
		time.Sleep(time.Hour)
		_, err := store.Collect(func() (map[model.Digest]struct{}, error) { return nil, io.EOF }, CollectAll)
		requireErrorIs(t, err, io.EOF)
		requireContents(t, store, ref)

		_, err = store.Collect(func() (map[model.Digest]struct{}, error) {
			store.Has(ref)
			time.Sleep(time.Hour)
			return makeDigestSet(nil), nil
		}, CollectAll)
		requireNoError(t, err)
		requireContents(t, store, ref)
	})
}

func TestPinnedBlobSurvivesConcurrentPutAndCollect(t *testing.T) {
	store, err := OpenStore(t.TempDir(), StoreOptions{GracePeriod: time.Nanosecond})
	requireNoError(t, err)
	var group sync.WaitGroup
	for worker := range 4 {
		group.Go(func() {
			data := slices.Repeat([]byte{byte(worker % 2)}, 100)
			ref := model.MakeBlobRef(data)
			for range 50 {
				unpin := store.Pin(ref)
				_, putErr := store.Put(bytes.NewReader(data), MaxSize)
				collectGarbage(t, store, CollectAll)
				_, openErr := store.GetPath(ref)
				if err := errors.Join(putErr, openErr); err != nil || !store.Has(ref) {
					t.Errorf("error = %v, Has = %v for a pinned blob", err, store.Has(ref))
				}
				unpin()
				collectGarbage(t, store, CollectAll)
			}
		})
	}
	group.Wait()
}

func TestCollectCachesReusableBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, t.TempDir())
		reusable := putBytes(t, store, []byte{1})
		putBytes(t, store, []byte{2})
		store.MarkReusable(reusable)
		time.Sleep(time.Hour)
		collectGarbage(t, store, CollectExpired)
		requireContents(t, store, reusable)
		time.Sleep(time.Hour)
		collectGarbage(t, store, CollectAll)
		requireContents(t, store)
	})
}
