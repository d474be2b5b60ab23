package listing

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/register"
	"cepheid.example/ceres/internal/protocol/wire"
)

type catchingUpCoverage struct {
	register.Coverage
	awaited []model.DeviceID
}

func (catchingUpCoverage) IsCatchingUp(model.Shard) bool { return true }

func (c catchingUpCoverage) ListAwaitedDevices(model.Shard) []model.DeviceID { return c.awaited }

func TestBlockedShardLimitsNoReply(t *testing.T) {
	for _, awaited := range [][]model.DeviceID{nil, {{1}}} {
		listing := &Listing{env: machinetest.NewMember(machinetest.MakeSnapshot(5, 5, 3)).Env, coverage: catchingUpCoverage{awaited: awaited}}
		if isLimited := listing.updateReplyLimit(&wire.ListRequest{Queries: []wire.ListQuery{{}}}); isLimited != (awaited == nil) {
			t.Errorf("with the awaited devices %v, isLimited is %t", awaited, isLimited)
		}
	}
}

type votingCoverage struct{ register.Coverage }

func (votingCoverage) IsCatchingUp(model.Shard) bool { return false }

func (votingCoverage) IsVoter(model.Shard) bool { return true }

func TestRequestContinuesWhileOnlyItsScansAreSpent(t *testing.T) {
	for _, test := range []struct {
		maxSize, rateLimit uint32
		expectedReplyCount int
	}{{1 << 20, 0, maxRepliesPerRequest}, {3 * 2 * segmentOverhead, 0, 3}, {1 << 20, 1000, 1}} {
		device := machinetest.NewMember(machinetest.MakeSnapshot(5, 5, 3))
		device.Env.Tuning.RepairKeyCount, device.Env.Congestion.RateLimit = 4, test.rateLimit // two shards in a step
		request := &wire.ListRequest{ID: 7, MaxSize: test.maxSize, Filter: model.ListFilter{IsProbe: true}, Queries: make([]wire.ListQuery, 100)}
		(&Listing{env: device.Env, coverage: votingCoverage{}}).HandleMessage(device.GetPeer(1), 1, request)
		device.RunFor(time.Second)
		replies := machinetest.TakeSent[*wire.ListReply](device)
		if len(replies) != test.expectedReplyCount {
			t.Fatalf("%+v: got %d replies", test, len(replies))
		}
		for index, reply := range replies {
			if isLast := index == len(replies)-1; (reply.Message.ID == request.ID) != isLast || len(reply.Message.Segments) != 2 {
				t.Errorf("%+v: reply %d is %+v; expected two segments, and the request's ID only in the last", test, index, reply.Message)
			}
		}
	}
}
