package membership

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/knownbug"
)

func TestFailedLeaveIsInDoubtUntilTheNextQuorum(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	requireMayHaveLeft := func(stage string, expected bool) {
		t.Helper()
		var status model.Status
		s.membership.FillStatus(&status)
		if status.MayHaveLeft != expected {
			t.Fatalf("%s, MayHaveLeft is %t; expected %t", stage, status.MayHaveLeft, expected)
		}
	}
	heartbeat := wire.Call{Kind: wire.CallHeartbeat}
	s.exchangeCall(heartbeat)
	requireMayHaveLeft("before the request", false)
	var err error
	s.membership.LeavePermanently(func(result error) { err = result })
	s.exchangeCall(heartbeat)
	s.RunFor(amendmentTimeout + time.Minute)
	if !errors.Is(err, ErrAmendmentTimeout) {
		t.Fatalf("LeavePermanently ended with %v; expected ErrAmendmentTimeout", err)
	}
	requireMayHaveLeft("after the timeout", true)
	s.exchangeCall(heartbeat)
	requireMayHaveLeft("after the next heartbeat", false)
}

func TestKnownBugRestartForgetsAFailedLeave(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	s.exchangeCall(wire.Call{Kind: wire.CallHeartbeat})
	s.membership.LeavePermanently(func(error) {})
	s.exchangeCall(wire.Call{Kind: wire.CallHeartbeat})
	s.restartProcess(Origin{})
	var status model.Status
	s.membership.FillStatus(&status)
	var violation error
	if !status.MayHaveLeft {
		violation = errors.New("MayHaveLeft is false after a restart without a quorum, so the device queues sheets for which no sum waits")
	}
	knownbug.Expect(t, violation)
}
