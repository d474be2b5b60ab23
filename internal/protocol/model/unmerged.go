package model

import (
	"hash/crc32"
	"slices"
	"strings"
)

// maxHashedPrefixes is the number of leading path prefixes of an ID in UnmergedJobs.PrefixMask.
const maxHashedPrefixes = 2

// UnmergedJobs summarizes the disputed jobs (C7) that members hold and their groups may lack. The zero value has none.
type UnmergedJobs struct {
	Shards []Shard // ascending and immutable
	// PrefixMask is a Bloom filter of the IDs' path prefixes, so that a listing of another prefix stays complete.
	PrefixMask uint64
}

// computePrefixMask has one bit for each of the first prefixes of id that end with a slash.
func computePrefixMask(id string) (mask uint64) {
	for count, end := 0, 0; count < maxHashedPrefixes; count++ {
		index := strings.IndexByte(id[end:], '/')
		if index < 0 {
			break
		}
		end += index + 1
		mask |= 1 << (crc32.ChecksumIEEE([]byte(id[:end])) % 64)
	}
	return mask
}

// AppendJob adds a job whose key is above those of all earlier calls.
func (u *UnmergedJobs) AppendJob(key JobKey, id string) {
	if shard := key.GetShard(); len(u.Shards) == 0 || u.Shards[len(u.Shards)-1] != shard {
		u.Shards = append(u.Shards, shard)
	}
	u.PrefixMask |= computePrefixMask(id)
}

// Union returns the summary of the jobs of both.
func (u UnmergedJobs) Union(other UnmergedJobs) UnmergedJobs {
	shards := slices.Concat(u.Shards, other.Shards)
	slices.Sort(shards)
	return UnmergedJobs{Shards: slices.Compact(shards), PrefixMask: u.PrefixMask | other.PrefixMask}
}

// ContainsShard reports whether one of the jobs belongs to shard.
func (u UnmergedJobs) ContainsShard(shard Shard) bool {
	_, isFound := slices.BinarySearch(u.Shards, shard)
	return isFound
}

// MayMatchFilter reports whether filter may select one of the jobs.
func (u UnmergedJobs) MayMatchFilter(filter *ListFilter) bool {
	return !filter.IsProbe && (len(filter.Programs) > 0 || computePrefixMask(filter.Prefix)&^u.PrefixMask == 0)
}
