package model

import "slices"

// ShardLimit restricts a member with a low disk to the shards of which it has a copy. It enters no other group.
type ShardLimit struct {
	// Kept holds the shards in which the member ranks as usual, in ascending order.
	Kept []Shard
	// Shed holds the other shards of which it has the records, in ascending order. It stays in their groups only for lack of other members.
	Shed []Shard
}

// KeepsShard reports whether the member ranks as usual in shard. A nil limit keeps every shard.
func (l *ShardLimit) KeepsShard(shard Shard) bool { return l == nil || containsShard(l.Kept, shard) }

// AllowsShard reports whether the member may be in the group of shard.
func (l *ShardLimit) AllowsShard(shard Shard) bool {
	return l.KeepsShard(shard) || containsShard(l.Shed, shard)
}

// IsEqual reports whether both limits are nil, or have the same shards.
func (l *ShardLimit) IsEqual(other *ShardLimit) bool {
	return l == other || l != nil && other != nil && slices.Equal(l.Kept, other.Kept) && slices.Equal(l.Shed, other.Shed)
}

func containsShard(shards []Shard, shard Shard) bool {
	_, isFound := slices.BinarySearch(shards, shard)
	return isFound
}
