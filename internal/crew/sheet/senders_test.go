package sheet

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestLostWithdrawalIsAskedAbout(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=100 add\nwithdraw a -> withdrawn\nsend B=100 add\nsites accept day1\nsum day1 -> 100\nlose_entry a 1")
	s.mesh.RecoveryEpoch = 9
	s.runLines("sum day1 -> 200 unreachable\nwithdraw a -> withdrawn\nsites accept day1\nsum day1 -> 100")
	s.runLines("node day2\nsend B=7 add\nsum day2 -> 7")
	s.mesh.RecoveryEpoch = 12
	s.runLines("sum day1 -> 100 unreachable\nsum day2 -> 7 unreachable")
}

func TestAcceptanceEndsWithTheNextSheetDespiteAnAssignment(t *testing.T) {
	newScript(t).runLines(`a: send A=20 add
		device 1
		sites accept day1
		sum day1 -> 20
		device 0
		send B=48000 add
		device 1
		assign a none
		sum day1 -> 48000 unreachable
		sites accept day1
		sum day1 -> 48000`)
}

func TestAcceptanceOfEarlierReleaseHolds(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=20 add\ndevice 1\nsum day1 -> 20 unreachable")
	if _, err := s.service.writeRecord(t.Context(), siteDecisionLog+"0", record{Action: "accept", Token: "old", Day: formatDay(1), Others: []string{FormatDevice(model.DeviceID{}) + "/1"}}); err != nil {
		t.Fatal(err)
	}
	s.runLines("sum day1 -> 20")
}
