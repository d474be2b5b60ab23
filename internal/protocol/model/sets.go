package model

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// MaxGroupSize is the number of positions that a GroupMask holds.
const MaxGroupSize = 15

// GroupMask is a set of positions in a group.
type GroupMask uint16

// MakeFullMask returns the set of all positions below size.
func MakeFullMask(size int) GroupMask { return 1<<size - 1 }

// Contains reports whether position is in the set.
func (m GroupMask) Contains(position int) bool { return m>>position&1 != 0 }

// Count returns the number of positions in the set.
func (m GroupMask) Count() int { return bits.OnesCount16(uint16(m)) }

// Mark names the group members that may have missed a confirmed write to a shard.
type Mark struct {
	Shard     Shard
	Positions GroupMask
}

// Marks is an immutable set of marks, sorted by shard with one entry per shard.
type Marks []Mark

// Get returns the marked positions of shard.
func (m Marks) Get(shard Shard) GroupMask {
	index, isFound := slices.BinarySearchFunc(m, shard, func(mark Mark, shard Shard) int { return cmp.Compare(mark.Shard, shard) })
	if !isFound {
		return 0
	}
	return m[index].Positions
}

// Subtract returns the marks of m that are not in other.
func (m Marks) Subtract(other Marks) Marks {
	var difference Marks
	for _, mark := range m {
		mark.Positions &^= other.Get(mark.Shard)
		if mark.Positions != 0 {
			difference = append(difference, mark)
		}
	}
	return difference
}

// Union returns the marks that are in m or in other.
func (m Marks) Union(other Marks) Marks {
	if len(m) == 0 {
		return other
	}
	if slices.Equal(m, other) {
		return m
	}
	other = other.Subtract(m)
	if len(other) == 0 {
		return m
	}
	union := make(Marks, 0, len(m)+len(other))
	for len(m) > 0 && len(other) > 0 {
		switch {
		case m[0].Shard < other[0].Shard:
			union, m = append(union, m[0]), m[1:]
		case m[0].Shard > other[0].Shard:
			union, other = append(union, other[0]), other[1:]
		default:
			union = append(union, Mark{m[0].Shard, m[0].Positions | other[0].Positions})
			m, other = m[1:], other[1:]
		}
	}
	return append(append(union, m...), other...)
}

// NormalizeMarks sorts marks in place and merges the entries of each shard.
func NormalizeMarks(marks []Mark) Marks {
	slices.SortFunc(marks, func(left, right Mark) int { return cmp.Compare(left.Shard, right.Shard) })
	merged := marks[:0]
	for _, mark := range marks {
		if last := len(merged) - 1; last >= 0 && merged[last].Shard == mark.Shard {
			merged[last].Positions |= mark.Positions
		} else {
			merged = append(merged, mark)
		}
	}
	return merged
}

// deviceMarkShardCount is the number of values of Mark.Shard, from ShardCount on, that device marks use.
const deviceMarkShardCount = 1 << 15

// MaxMarkShard is the highest value of Mark.Shard.
const MaxMarkShard = ShardCount + deviceMarkShardCount - 1

// MakeDeviceMark returns the mark that names device in all shards (B4). It holds 19 bits of the ID, so
// it means the same in every epoch. Devices that share those bits are marked together, which is safe.
func MakeDeviceMark(device DeviceID) Mark {
	return Mark{Shard: ShardCount + Shard(binary.BigEndian.Uint16(device[:])%deviceMarkShardCount), Positions: 1 << (device[2] % 16)}
}

// ContainsDevice reports whether m has the device mark of device.
func (m Marks) ContainsDevice(device DeviceID) bool {
	mark := MakeDeviceMark(device)
	return m.Get(mark.Shard)&mark.Positions != 0
}
