package blob

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestReadErrorDeletesNothing(t *testing.T) {
	lossCount := 0
	store, err := OpenStore(t.TempDir(), StoreOptions{OnLoss: func() { lossCount++ }})
	requireNoError(t, err)
	ref, err := store.Put(strings.NewReader("the only copy"), MaxSize)
	requireNoError(t, err)
	path, err := store.GetPath(ref)
	requireNoError(t, err)

	// A directory opens, and then fails every read.
	requireNoError(t, errors.Join(os.Rename(path, path+".original"), os.Mkdir(path, 0o700)))
	for range 2 {
		_, err = store.GetPath(ref)
		requireErrorIs(t, err, ErrCorrupt)
	}
	if store.Has(ref) || lossCount != 1 {
		t.Errorf("Has is %t and lossCount is %d; expected false and 1", store.Has(ref), lossCount)
	}

	requireNoError(t, errors.Join(os.Remove(path), os.Rename(path+".original", path)))
	if _, err := store.GetPath(ref); err != nil || !store.Has(ref) {
		t.Errorf("after the fault, GetPath returns %v and Has is %t; expected nil and true", err, store.Has(ref))
	}
}
