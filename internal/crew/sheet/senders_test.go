package sheet

import "testing"

func TestLostWithdrawalIsAskedAbout(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=100 add\nwithdraw a -> withdrawn\nsend B=100 add\nsites accept day1\nsum day1 -> 100\nlose_entry a 1")
	s.mesh.RecoveryEpoch = 9
	s.runLines("sum day1 -> 200 unreachable\nwithdraw a -> withdrawn\nsites accept day1\nsum day1 -> 100")
	s.runLines("node day2\nsend B=7 add\nsum day2 -> 7")
	s.mesh.RecoveryEpoch = 12
	s.runLines("sum day1 -> 100 unreachable\nsum day2 -> 7 unreachable")
}
