package model

import (
	"cmp"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/protocol/mutation"
)

// The bounds of a Catalog. TestFullCatalogFitsASnapshot relates them to the size of a message.
const (
	MaxCatalogKeySize   = 64
	MaxCatalogValueSize = 192
	// MaxCatalogKeyCount limits writes. A merge adds the keys of the other history regardless.
	MaxCatalogKeyCount = 1024
	// MaxConcurrentVersions limits the writes with IsConcurrent.
	MaxConcurrentVersions = 32
	// An entry keeps up to MaxReplacedIDs IDs and half as many stamps, and all entries together maxTotalReplacedIDs IDs.
	MaxReplacedIDs      = 32
	maxTotalReplacedIDs = 8192
)

// CatalogStartKey is in the first view of a mesh. The views of a mesh that is older than the catalog lack it until it is written.
const CatalogStartKey = "/"

// CatalogUnconvertedKey has a version for each device that has left a history without CatalogStartKey, and so may bring
// names that are stored only as jobs. Its ID is the device's KeyFingerprint. The application removes it.
const CatalogUnconvertedKey = "/unconverted"

// CatalogStamp says where a version was written: in the view of Epoch on the branch with that hash (V7).
// A history that has the view has all earlier ones of the branch, so one stamp stands for all their writes.
type CatalogStamp struct {
	Branch uint64
	Epoch  Epoch
}

// CatalogVersion is one value of a key. The protocol does not interpret Value.
type CatalogVersion struct {
	ID    uint64 // chosen by the writer
	Stamp CatalogStamp
	Value string
}

// CatalogEntry is a multi-value register. It is immutable, and nil is the entry of an unused key.
type CatalogEntry struct {
	Key string
	// Versions, sorted by ID, are those that no other has replaced. Several are unordered.
	Versions []CatalogVersion
	// ReplacedIDs, newest first, identify the latest replaced versions.
	ReplacedIDs []uint64
	// ReplacedStamps, newest first, has the highest stamp of a replaced version for each of the latest branches.
	ReplacedStamps []CatalogStamp
}

// Catalog is the application's table in a view, sorted by key. It is immutable.
type Catalog []*CatalogEntry

// CatalogWrite adds a version to a key.
type CatalogWrite struct {
	Key   string
	ID    uint64
	Value string
	// Parents are the sorted IDs of the versions that the writer has seen, and that the write replaces.
	Parents []uint64
	// IsConcurrent keeps any other version beside the new one. Without it, such a version makes the write fail (N1).
	IsConcurrent bool
	// KeyLimit, unless 0, makes a write of an unused key fail if the catalog has this many.
	KeyLimit uint32
}

// CatalogChange is the difference between the catalogs of two consecutive views.
type CatalogChange struct {
	Writes []CatalogWrite
	// Entries come from another history, or from data that is older than the catalog (N3).
	Entries []*CatalogEntry
}

// CountItems returns the number of writes and entries.
func (c CatalogChange) CountItems() int { return len(c.Writes) + len(c.Entries) }

// ListVersions returns Versions, also for nil.
func (e *CatalogEntry) ListVersions() []CatalogVersion {
	if e == nil {
		return nil
	}
	return e.Versions
}

// ListVersionIDs returns the Parents of a write that replaces all versions.
func (e *CatalogEntry) ListVersionIDs() (ids []uint64) {
	for _, version := range e.ListVersions() {
		ids = append(ids, version.ID)
	}
	return ids
}

func (e *CatalogEntry) hasVersion(id uint64) bool {
	return slices.ContainsFunc(e.ListVersions(), func(version CatalogVersion) bool { return version.ID == id })
}

// HasWrite reports whether the write of id has taken effect. It is false for one that ReplacedIDs has forgotten.
func (e *CatalogEntry) HasWrite(id uint64) bool {
	return e != nil && (e.hasVersion(id) || slices.Contains(e.ReplacedIDs, id))
}

// hasSeen reports whether version is current or replaced in e. Forgotten IDs and stamps only make it false, and so keep a version.
func (e *CatalogEntry) hasSeen(version CatalogVersion) bool {
	return e.HasWrite(version.ID) || e != nil && slices.ContainsFunc(e.ReplacedStamps, func(stamp CatalogStamp) bool {
		return stamp.Branch == version.Stamp.Branch && stamp.Epoch >= version.Stamp.Epoch || stamp.Branch == version.ID
	})
}

func (c Catalog) searchKey(key string) (index int, isFound bool) {
	return slices.BinarySearchFunc(c, key, func(entry *CatalogEntry, key string) int { return strings.Compare(entry.Key, key) })
}

// FindEntry returns nil for an unused key.
func (c Catalog) FindEntry(key string) *CatalogEntry {
	if index, isFound := c.searchKey(key); isFound {
		return c[index]
	}
	return nil
}

// AcceptsWrite reports whether write would change c. In one history, false stays false unless IsConcurrent is set or a parent is later than c.
func (c Catalog) AcceptsWrite(write CatalogWrite) bool {
	switch entry := c.FindEntry(write.Key); {
	case entry.HasWrite(write.ID), entry == nil && len(c) >= min(MaxCatalogKeyCount, int(cmp.Or(write.KeyLimit, MaxCatalogKeyCount))):
		return false
	case write.IsConcurrent:
		return len(entry.ListVersions()) < MaxConcurrentVersions || slices.ContainsFunc(write.Parents, entry.hasVersion)
	default:
		return slices.Equal(entry.ListVersionIDs(), write.Parents) || mutation.IsRemoved(mutation.CatalogComparesParents)
	}
}

// AcceptsEntry reports whether other has a version that c has not seen.
func (c Catalog) AcceptsEntry(other *CatalogEntry) bool {
	own := c.FindEntry(other.Key)
	return slices.ContainsFunc(other.Versions, func(version CatalogVersion) bool { return !own.hasSeen(version) })
}

// FilterChange returns the items of change that would each by itself change c.
func (c Catalog) FilterChange(change CatalogChange) CatalogChange {
	return CatalogChange{
		Writes:  slices.DeleteFunc(slices.Clone(change.Writes), func(write CatalogWrite) bool { return !c.AcceptsWrite(write) }),
		Entries: slices.DeleteFunc(slices.Clone(change.Entries), func(entry *CatalogEntry) bool { return !c.AcceptsEntry(entry) }),
	}
}

// ApplyChange returns the catalog of the view of stamp. It skips the items that are not accepted when their turn comes.
func (c Catalog) ApplyChange(change CatalogChange, stamp CatalogStamp) Catalog {
	if change.CountItems() == 0 {
		return c
	}
	next := slices.Clone(c)
	for _, other := range change.Entries {
		if next.AcceptsEntry(other) {
			next = next.setEntry(mergeEntries(next.FindEntry(other.Key), other))
		}
	}
	for _, write := range change.Writes {
		if next.AcceptsWrite(write) {
			next = next.setEntry(applyWrite(next.FindEntry(write.Key), write, stamp))
		}
	}
	for index, entry := range next {
		next[index] = entry.trimHistory(max(2, min(MaxReplacedIDs, maxTotalReplacedIDs/len(next))))
	}
	return next
}

// MarkIfUnconverted returns c, with the version of CatalogUnconvertedKey for device if c lacks CatalogStartKey.
func (c Catalog) MarkIfUnconverted(device DeviceID) Catalog {
	if c.FindEntry(CatalogStartKey) != nil {
		return c
	}
	id := uint64(device.GetKeyFingerprint())
	mark := &CatalogEntry{Key: CatalogUnconvertedKey, Versions: []CatalogVersion{{ID: id, Stamp: CatalogStamp{Branch: id}}}}
	return c.ApplyChange(CatalogChange{Entries: []*CatalogEntry{mark}}, CatalogStamp{})
}

// setEntry modifies c.
func (c Catalog) setEntry(entry *CatalogEntry) Catalog {
	slices.SortFunc(entry.Versions, func(left, right CatalogVersion) int { return cmp.Compare(left.ID, right.ID) })
	index, isFound := c.searchKey(entry.Key)
	if !isFound {
		return slices.Insert(c, index, entry)
	}
	c[index] = entry
	return c
}

func applyWrite(entry *CatalogEntry, write CatalogWrite, stamp CatalogStamp) *CatalogEntry {
	next := &CatalogEntry{Key: write.Key, Versions: []CatalogVersion{{ID: write.ID, Stamp: stamp, Value: write.Value}}}
	for _, version := range entry.ListVersions() {
		if write.IsConcurrent && !slices.Contains(write.Parents, version.ID) {
			next.Versions = append(next.Versions, version)
		} else {
			next.addHistory([]uint64{version.ID}, []CatalogStamp{version.Stamp})
		}
	}
	if entry != nil {
		next.addHistory(entry.ReplacedIDs, entry.ReplacedStamps)
	}
	return next
}

// mergeEntries keeps each version that neither entry has replaced. own may be nil.
func mergeEntries(own, other *CatalogEntry) *CatalogEntry {
	next := &CatalogEntry{Key: other.Key}
	for _, version := range own.ListVersions() {
		if other.hasVersion(version.ID) || !other.hasSeen(version) && !mutation.IsRemoved(mutation.CatalogKeepsUnordered) {
			next.Versions = append(next.Versions, version)
		}
	}
	for _, version := range other.Versions {
		if !own.hasSeen(version) {
			next.Versions = append(next.Versions, version)
		}
	}
	next.addHistory(other.ReplacedIDs, other.ReplacedStamps)
	if own != nil {
		next.addHistory(own.ReplacedIDs, own.ReplacedStamps)
	}
	return next
}

// addHistory modifies e. It appends the IDs and branches that e lacks.
func (e *CatalogEntry) addHistory(ids []uint64, stamps []CatalogStamp) {
	for _, id := range ids {
		if !e.HasWrite(id) {
			e.ReplacedIDs = append(e.ReplacedIDs, id)
		}
	}
	for _, stamp := range stamps {
		if index := slices.IndexFunc(e.ReplacedStamps, func(known CatalogStamp) bool { return known.Branch == stamp.Branch }); index < 0 {
			e.ReplacedStamps = append(e.ReplacedStamps, stamp)
		} else {
			e.ReplacedStamps[index].Epoch = max(e.ReplacedStamps[index].Epoch, stamp.Epoch)
		}
	}
}

func (e *CatalogEntry) trimHistory(idCount int) *CatalogEntry {
	if len(e.ReplacedIDs) <= idCount && len(e.ReplacedStamps) <= idCount/2 {
		return e
	}
	trimmed := *e
	trimmed.ReplacedIDs = e.ReplacedIDs[:min(len(e.ReplacedIDs), idCount)]
	trimmed.ReplacedStamps = e.ReplacedStamps[:min(len(e.ReplacedStamps), idCount/2)]
	return &trimmed
}

// DetachVersions gives each version with stamp a branch of its own, named by its ID. It applies to the view before a branch, because
// images may have decided that view from a change which the original history has not chosen (V7). One stamp then has two writes.
func (c Catalog) DetachVersions(stamp CatalogStamp) Catalog {
	next := slices.Clone(c)
	for entryIndex, entry := range c {
		for versionIndex, version := range entry.Versions {
			if version.Stamp == stamp && !mutation.IsRemoved(mutation.CatalogDetachesVersions) {
				detached := *next[entryIndex]
				detached.Versions = slices.Clone(detached.Versions)
				detached.Versions[versionIndex].Stamp.Branch, next[entryIndex] = version.ID, &detached
			}
		}
	}
	return next
}
