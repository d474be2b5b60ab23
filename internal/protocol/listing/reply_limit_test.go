package listing

import (
	"testing"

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
