package placement

import "cepheid.example/ceres/internal/protocol/model"

// GetFullGroupSize returns the size of a group that no model.ShardLimit affects.
func (v *View) GetFullGroupSize() int { return min(v.GroupSize, v.PresentCount) }

// IsGroupShort reports whether the group of shard has at most half of its full size. It then takes no new job.
func (v *View) IsGroupShort(shard model.Shard) bool {
	return 2*len(v.groups[shard].Members) <= v.GetFullGroupSize()
}

// ListDevicesWithoutSpace returns up to GroupSize present members that do not keep shard.
func (v *View) ListDevicesWithoutSpace(shard model.Shard) (devices []model.DeviceID) {
	for _, member := range v.Members {
		if len(devices) < v.GroupSize && !member.IsAbsent() && !member.ShardLimit.KeepsShard(shard) {
			devices = append(devices, member.Device)
		}
	}
	return devices
}

// ListForgoneShards returns the shards that member does not keep, and in whose groups it might be without its limit.
func (v *View) ListForgoneShards(member *model.Member) (shards []model.Shard) {
	if member.ShardLimit == nil {
		return nil
	}
	scorer := v.makeScorer(member)
	for shard := range model.Shard(len(v.groups)) {
		if scorer.computeUnlimitedScore(shard) >= v.groups[shard].minScore && !member.ShardLimit.KeepsShard(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}
