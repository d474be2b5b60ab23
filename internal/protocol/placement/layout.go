package placement

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"
	"sort"
	"sync"

	"cepheid.example/ceres/internal/protocol/model"
)

// locality is a member's site label followed by its IP address. Devices behind one
// router share a prefix, so the longer the common prefix, the nearer two members probably are.
type locality [4 + 16]byte

func getLocality(member *model.Member) (key locality) {
	binary.BigEndian.PutUint32(key[:], member.Site)
	if address, err := netip.ParseAddrPort(member.Address); err == nil { // All host names have one locality.
		*(*[16]byte)(key[4:]) = address.Addr().As16()
	}
	return key
}

func (key *locality) countCommonBits(other *locality) int {
	for index := range key {
		if difference := key[index] ^ other[index]; difference != 0 {
			return 8*index + bits.LeadingZeros8(difference)
		}
	}
	return 8 * len(key)
}

// isInSiteOf reports true only if both keys have one model.SiteID: they share a label, or the first 120 bits of an address.
func (key *locality) isInSiteOf(other *locality) bool {
	if label := [4]byte(key[:]); label != [4]byte{} {
		return label == [4]byte(other[:])
	}
	return [19]byte(key[:]) == [19]byte(other[:])
}

type localMember struct {
	key   locality
	index int32
}

// Location is a member's subtree, and its offset in that subtree.
type Location struct{ Subtree, Offset uint16 }

// Layout divides a view into subtrees of members that are near each other. It is immutable.
type Layout struct {
	// Subtrees holds indexes into View.Members, and Locations is its inverse.
	Subtrees  [][]int32
	Locations []Location

	once   sync.Once
	sorted []localMember

	sitesOnce      sync.Once
	sites          []Site
	medianSiteSize int
}

func compareLocalMembers(left, right localMember) int {
	return cmp.Or(bytes.Compare(left.key[:], right.key[:]), cmp.Compare(left.index, right.index))
}

// makeSuccessor returns the layout of members. newIndexes maps each index of l to one of members, or to -1.
func (l *Layout) makeSuccessor(members []*model.Member, newIndexes []int32) *Layout {
	kept, isKept := make([]localMember, 0, len(members)), make([]bool, len(members))
	for _, entry := range l.sorted {
		if index := newIndexes[entry.index]; index >= 0 {
			kept, isKept[index] = append(kept, localMember{entry.key, index}), true
		}
	}
	var added []localMember
	for index, member := range members {
		if !isKept[index] {
			added = append(added, localMember{getLocality(member), int32(index)})
		}
	}
	slices.SortFunc(added, compareLocalMembers)
	// Merge in place, from the end.
	sorted := kept[:len(members)]
	for earlierCount, entry := range slices.Backward(added) {
		position, _ := slices.BinarySearchFunc(kept, entry, compareLocalMembers)
		copy(sorted[position+earlierCount+1:], kept[position:])
		sorted[position+earlierCount], kept = entry, kept[:position]
	}
	return &Layout{sorted: sorted}
}

// GetLayout returns the view's layout. All calls for one view must pass the same maxSubtreeSize.
func (v *View) GetLayout(maxSubtreeSize int) *Layout {
	l := v.layout
	l.once.Do(func() {
		l.Locations = make([]Location, len(v.Members))
		l.addSubtrees(l.sorted, maxSubtreeSize)
	})
	return l
}

// addSubtrees splits members at the first bit in which they differ, so that a subtree spans two networks only if it holds both whole.
func (l *Layout) addSubtrees(members []localMember, maxSize int) {
	if len(members) <= maxSize {
		subtree := make([]int32, len(members))
		for offset, member := range members {
			subtree[offset], l.Locations[member.index] = member.index, Location{uint16(len(l.Subtrees)), uint16(offset)}
		}
		l.Subtrees = append(l.Subtrees, subtree)
		return
	}
	first, last, split := &members[0].key, &members[len(members)-1].key, len(members)/2
	if *first != *last {
		commonCount := first.countCommonBits(last)
		split = sort.Search(len(members), func(index int) bool { return first.countCommonBits(&members[index].key) == commonCount })
	}
	l.addSubtrees(members[:split], maxSize)
	l.addSubtrees(members[split:], maxSize)
}

// FindNeighbour returns the present member of view, other than the device of origin, that is nearest to origin, or nil.
func (l *Layout) FindNeighbour(view *View, origin *model.Member) (neighbour *model.Member) {
	key := getLocality(origin)
	start := sort.Search(len(l.sorted), func(index int) bool { return bytes.Compare(l.sorted[index].key[:], key[:]) >= 0 })
	bestCount := -1
	for _, direction := range [...]struct{ start, step int }{{start, 1}, {start - 1, -1}} {
		for position := direction.start; position >= 0 && position < len(l.sorted); position += direction.step {
			candidate := &l.sorted[position]
			member := view.Members[candidate.index]
			if member.IsAbsent() || member.Device == origin.Device {
				continue
			}
			if count := key.countCommonBits(&candidate.key); count > bestCount {
				neighbour, bestCount = member, count
			}
			break
		}
	}
	return neighbour
}

// ComputePrefixLengths returns the most locality bits that each joiner shares with a present member of
// view or with a joiner that sorts before it. One joiner of each network without a member has a low value.
func (l *Layout) ComputePrefixLengths(view *View, joiners []*model.Member) map[model.DeviceID]int {
	sorted := make([]localMember, len(joiners))
	for index, joiner := range joiners {
		sorted[index] = localMember{getLocality(joiner), int32(index)}
	}
	slices.SortFunc(sorted, func(left, right localMember) int {
		return cmp.Or(bytes.Compare(left.key[:], right.key[:]), joiners[left.index].Device.Compare(joiners[right.index].Device))
	})
	lengths := make(map[model.DeviceID]int, len(joiners))
	for position, entry := range sorted {
		joiner, length := joiners[entry.index], 0
		if position > 0 {
			length = entry.key.countCommonBits(&sorted[position-1].key)
		}
		if neighbour := l.FindNeighbour(view, joiner); neighbour != nil {
			length = max(length, entry.key.countCommonBits(new(getLocality(neighbour))))
		}
		lengths[joiner.Device] = length
	}
	return lengths
}
