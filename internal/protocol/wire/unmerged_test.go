package wire

import (
	"slices"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestFindingsUniteUnmergedJobs(t *testing.T) {
	other := model.ExtensionFields{1: "device"}.Encode()
	left := EncodeUnmergedJobs(model.UnmergedJobs{Shards: []model.Shard{1, 4000}, PrefixMask: 1}).Merge(other)
	right := model.UnmergedJobs{PrefixMask: 4}
	for shard := range model.Shard(1000) {
		right.Shards = append(right.Shards, shard)
	}
	merged := MergeFindingExtensions(left, EncodeUnmergedJobs(right))
	if jobs := DecodeUnmergedJobs(merged); !slices.Equal(jobs.Shards, append(right.Shards, 4000)) || jobs.PrefixMask != 5 {
		t.Errorf("the union has %d shards and mask %d; expected 1001 and 5", len(jobs.Shards), jobs.PrefixMask)
	}
	if value := merged.Decode()[1]; value != "device" {
		t.Errorf("extension 1 is %q; expected \"device\"", value)
	}
}
