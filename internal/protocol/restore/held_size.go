package restore

import "cepheid.example/ceres/internal/protocol/model"

// recordHeldSize takes the sizes of the blobs that the records of this device's groups need, present or not.
func (r *Restorer) recordHeldSize(sizes map[model.Digest]uint32) {
	var totalSize int64
	for _, size := range sizes {
		totalSize += int64(size)
	}
	shardCount := 0
	for shard := 0; shard < r.env.Tuning.ShardCount && totalSize > 0; shard++ {
		if r.env.IsInGroup(model.Shard(shard)) {
			shardCount++
		}
	}
	r.sizePerShard = float64(totalSize) / float64(max(1, shardCount))
}

// EstimateMeanHeldSize returns model.Status.MeanHeldSize. This device's shards are a random sample of all.
func (r *Restorer) EstimateMeanHeldSize() int64 {
	view := r.env.View
	if view == nil || view.PresentCount == 0 {
		return 0
	}
	heldShare := min(1, float64(view.GroupSize)/float64(view.PresentCount))
	return int64(r.sizePerShard * float64(r.env.Tuning.ShardCount) * heldShare)
}
