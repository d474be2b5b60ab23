package cli

import (
	"strings"
	"testing"

	"cepheid.example/ceres/client"
)

func TestMergingShardsAreNoReasonToRecover(t *testing.T) {
	failures := map[int]client.ShardFailure{7: {Shard: 7, Code: client.CodeTimeout, IsMerging: true}}
	if message := describeFailures(failures).Error(); !strings.Contains(message, "merging: shards 7") || strings.Contains(message, "ceres recover") || strings.Contains(message, "timeout") {
		t.Errorf("the message is %q; expected only a merging shard", message)
	}
	failures[9] = client.ShardFailure{Shard: 9, Code: client.CodeShardBlocked}
	if message := describeFailures(failures).Error(); !strings.Contains(message, "shard_blocked: shards 9") || !strings.Contains(message, "ceres recover") {
		t.Errorf("the message is %q; expected the advice for a blocked shard too", message)
	}
}
