package membership

import (
	"reflect"
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// makeUpgradedSnapshots returns two snapshots of one view that has removed a device. The second is that of an earlier release.
func makeUpgradedSnapshots() (withList, withoutList *model.Snapshot) {
	view := placement.BuildView(machinetest.MakeSnapshot(4, 4, 3), 1)
	view = view.ApplyChange(&model.ViewChange{Removed: []model.DeviceID{view.Members[3].Device}, FieldSizeLimit: 4})
	withList, withoutList = view.MakeSnapshot(), view.MakeSnapshot()
	withoutList.Policy = view.Policy
	return withList, withoutList
}

func TestMembersLearnTheMissingDevicesOfOthers(t *testing.T) {
	withList, withoutList := makeUpgradedSnapshots()
	for name, snapshots := range map[string][2]*model.Snapshot{"leader": {withoutList, withList}, "member": {withList, withoutList}} {
		t.Run(name, func(t *testing.T) {
			leader, member := newScript(t, snapshots[0]), newScript(t, snapshots[1])
			round := leader.awaitRound()
			for count := 0; round.Call.Kind != wire.CallAccept; count++ {
				if count == 20 {
					t.Fatalf("the leader has proposed no view in %d rounds", count)
				}
				_, findings := member.membership.respondToRound(&wire.RoundRequest{Call: round.Call}, 1)
				if round = leader.grantRound(round, wire.Findings{Extensions: findings.Extensions}, 1, 2); round == nil {
					round = leader.awaitRound()
				}
			}
			leaderView, memberView := leader.Env.View.ApplyChange(round.Call.Change), member.Env.View.ApplyChange(round.Call.Change)
			if leaderView.Missing.CountDevices() != 1 || !reflect.DeepEqual(leaderView.Missing, memberView.Missing) {
				t.Errorf("the leader misses %v and the member %v; expected the same device", leaderView.Missing, memberView.Missing)
			}
			heartbeat := &wire.Call{Extensions: leader.membership.leader.missing.encodeChecksum(leaderView)}
			if report := reportMissingDevices(memberView, heartbeat); report != "" {
				t.Errorf("the member reports %q in the next view; expected no difference", report)
			}
		})
	}
}
