package sheet

import (
	"fmt"
	"strconv"
	"testing"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// loseEntries deletes entries index and index+1 of log in a severe recovery step. The result commits the second one again.
func (s *script) loseEntries(log string, index int) (restoreEntry func()) {
	id := log + strconv.Itoa(index+1)
	entry, err := s.service.readRecord(s.Context(), id)
	if err != nil || entry == nil {
		s.Fatalf("record %q is %v with error %v; expected an entry", id, entry, err)
	}
	s.mesh.DeleteJob(log + strconv.Itoa(index))
	s.mesh.DeleteJob(id)
	s.mesh.RecoveryEpoch += 9
	return func() { s.storeRecord(id, *entry) }
}

func (s *script) storeRecord(id string, value record) {
	if _, err := s.service.writeRecord(s.Context(), id, value); err != nil {
		s.Fatal(err)
	}
}

func TestRestoredClosureDoesNotOverrideALaterExpectation(t *testing.T) {
	s := newScript(t)
	s.runLines("sites expect day1 A B\nsites close day1 B")
	restoreEntry := s.loseEntries(siteDecisionLog, 0)
	s.runLines("sites expect day1 A B\nsend A=100\nsum day1 -> 100 silent:B")
	restoreEntry()
	s.runLines("sum day1 -> 100 silent:B\nsites close day1 B\nsum day1 -> 100")
}

func TestRestoredAssignmentDoesNotOverrideALaterOne(t *testing.T) {
	s := newScript(t)
	s.runLines("node day3\na: send A=100\nassign a day0\nassign a day1")
	restoreEntry := s.loseEntries(formatSheetLog(s.values["a"]), 1)
	s.runLines("assign a day2")
	restoreEntry()
	s.runLines("sum day2 -> 100 unreachable\nassign a day1\nsum day1 -> 100 unreachable")
}

func TestDecisionAfterAMergeOverridesTheSideOfTheSevereStep(t *testing.T) {
	s := newScript(t)
	s.mesh.RecoveryEpoch = 9
	s.runLines("sites close day1 B")
	s.mesh.RecoveryEpoch = 0
	s.runLines("sites expect day1 A B\nsend A=100\nsum day1 -> 100 silent:B")
}

func TestDecisionOfAnEarlierReleaseFollowsItsPredecessor(t *testing.T) {
	s := newScript(t)
	s.mesh.RecoveryEpoch = 9
	s.runLines("sites close day1 B")
	s.storeRecord(siteDecisionLog+"1", record{Action: "expect", Token: "earlier", Day: formatDay(1), Sites: []string{"A", "B"}})
	s.runLines("send A=100\nsum day1 -> 100 silent:B")
}

func TestRestoredClosureOfAnEarlierReleaseDoesNotOverrideALaterExpectation(t *testing.T) {
	s := newScript(t)
	s.runLines("sites expect day1 A B")
	s.storeRecord(siteDecisionLog+"1", record{Action: "close", Token: "earlier", Day: formatDay(1), Sites: []string{"B"}})
	restoreEntry := s.loseEntries(siteDecisionLog, 0)
	s.runLines("sites expect day1 A B\nsend A=100\nsum day1 -> 100 silent:B")
	restoreEntry()
	var violation error
	if sum := s.runCommand("sum day1"); sum == "100" {
		violation = fmt.Errorf("the complete sum is %s; expected it to wait for site B", sum)
	}
	knownbug.Expect(t, violation)
}
