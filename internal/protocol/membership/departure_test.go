package membership

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestUnansweredLeaveTimesOut(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	heartbeat := wire.Call{Kind: wire.CallHeartbeat}
	s.exchangeCall(heartbeat)
	var err error
	s.membership.LeavePermanently(func(result error) { err = result })
	s.exchangeCall(heartbeat)
	s.RunFor(amendmentTimeout + time.Minute)
	if !errors.Is(err, ErrAmendmentTimeout) {
		t.Fatalf("LeavePermanently ended with %v; expected ErrAmendmentTimeout", err)
	}
}
