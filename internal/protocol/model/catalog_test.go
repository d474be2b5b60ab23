package model

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// catalogHistory is a catalog beside a naive twin, which remembers every version that it has seen and replaced.
type catalogHistory struct {
	catalog        Catalog
	stamp          CatalogStamp
	seen, replaced map[uint64]bool
}

func (h *catalogHistory) applyChange(change CatalogChange) {
	h.stamp.Epoch++
	h.catalog = h.catalog.ApplyChange(change, h.stamp)
}

func (h *catalogHistory) writeVersion(id uint64) {
	parents := h.catalog.FindEntry("key").ListVersionIDs()
	h.applyChange(CatalogChange{Writes: []CatalogWrite{{Key: "key", ID: id, Parents: parents}}})
	h.seen[id] = true
	for _, parent := range parents {
		h.replaced[parent] = true
	}
}

func TestMergeKeepsExactlyTheUnreplacedVersions(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		histories := []*catalogHistory{{seen: map[uint64]bool{}, replaced: map[uint64]bool{}}}
		for range 400 {
			own, other := histories[random.IntN(len(histories))], histories[random.IntN(len(histories))]
			switch choice := random.IntN(50); {
			case choice == 0 && len(histories) < 6:
				stamp := CatalogStamp{Branch: random.Uint64(), Epoch: own.stamp.Epoch}
				histories = append(histories, &catalogHistory{own.catalog, stamp, maps.Clone(own.seen), maps.Clone(own.replaced)})
			case choice == 1:
				own.applyChange(CatalogChange{Entries: other.catalog})
				maps.Copy(own.seen, other.seen)
				maps.Copy(own.replaced, other.replaced)
			default:
				own.writeVersion(random.Uint64())
			}
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(own.seen)), func(id uint64) bool { return own.replaced[id] })
			if actual := own.catalog.FindEntry("key").ListVersionIDs(); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: the versions are %x; expected %x", seed, actual, expected)
			}
		}
	}
}

func TestWriteNeedsExactlyTheCurrentVersionsAsParents(t *testing.T) {
	first := CatalogWrite{Key: "key", ID: 1}
	catalog := Catalog{}.ApplyChange(CatalogChange{Writes: []CatalogWrite{first, {Key: "key", ID: 2}, {Key: "key", ID: 3, IsConcurrent: true}}}, CatalogStamp{})
	if ids := catalog.FindEntry("key").ListVersionIDs(); !slices.Equal(ids, []uint64{1, 3}) {
		t.Fatalf("the versions are %v; expected the first and the concurrent one", ids)
	}
	for _, test := range []struct {
		write      CatalogWrite
		isAccepted bool
	}{
		{CatalogWrite{Key: "key", ID: 4, Parents: []uint64{1}}, false},
		{CatalogWrite{Key: "key", ID: 4, Parents: []uint64{1, 3}}, true},
		{CatalogWrite{Key: "key", ID: 3, Parents: []uint64{1, 3}}, false},
		{CatalogWrite{Key: "other", ID: 4, KeyLimit: 1}, false},
		{CatalogWrite{Key: "other", ID: 4, KeyLimit: 2}, true},
	} {
		if catalog.AcceptsWrite(test.write) != test.isAccepted {
			t.Errorf("AcceptsWrite(%+v) is not %t", test.write, test.isAccepted)
		}
	}
}

func TestDetachedVersionIsRecognizedAfterItsIDIsForgotten(t *testing.T) {
	shared := catalogHistory{seen: map[uint64]bool{}, replaced: map[uint64]bool{}}
	shared.writeVersion(1)
	recovered := shared
	recovered.catalog, recovered.stamp.Branch = shared.catalog.DetachVersions(shared.stamp), 1000
	for id := range uint64(2 * MaxReplacedIDs) {
		recovered.writeVersion(2 + id)
	}
	if recovered.catalog.AcceptsEntry(shared.catalog[0]) {
		t.Error("the version of an abandoned device competes with its successors")
	}
}

func TestCatalogRefusesKeysAndVersionsBeyondItsLimits(t *testing.T) {
	var change CatalogChange
	for index := range uint64(2 * MaxCatalogKeyCount) {
		change.Writes = append(change.Writes, CatalogWrite{Key: "0", ID: index, IsConcurrent: true}, CatalogWrite{Key: fmt.Sprint(index)})
	}
	catalog := Catalog{}.ApplyChange(change, CatalogStamp{})
	if len(catalog) != MaxCatalogKeyCount || len(catalog[0].Versions) != MaxConcurrentVersions {
		t.Errorf("the catalog has %d keys, and the first %d versions", len(catalog), len(catalog[0].Versions))
	}
}
