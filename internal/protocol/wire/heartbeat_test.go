package wire

import (
	"reflect"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestHeartbeatStatesMergeInAnyOrder(t *testing.T) {
	states := [2]HeartbeatState{
		{MergeStage: 2, UnmergedJobs: model.UnmergedJobs{Shards: []model.Shard{1, 4000}, PrefixMask: 1}, LowDiskDevice: model.DeviceID{1}},
		{MergeStage: 1, UnmergedJobs: model.UnmergedJobs{Shards: []model.Shard{1, 2}, PrefixMask: 4}, LowDiskDevice: model.DeviceID{2}},
	}
	expected := HeartbeatState{
		MergeStage: 2, UnmergedJobs: model.UnmergedJobs{Shards: []model.Shard{1, 2, 4000}, PrefixMask: 5}, LowDiskDevice: model.DeviceID{2},
	}
	for index, merged := range states {
		merged.Merge(&states[1-index])
		if !reflect.DeepEqual(merged, expected) {
			t.Errorf("the merge into state %d is %+v; expected %+v", index, merged, expected)
		}
	}
}
