package sheet

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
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
	s.runLines("sum day1 -> 100 silent:B\nsites close day1 B\nsum day1 -> 100")
}

func TestDecisionFollowsALongGap(t *testing.T) {
	lines := "send A=100\n" + strings.Repeat("sites expect day1 A\n", maxLostEntries+2) + "sites close day1 B\n"
	for index := range maxLostEntries + 2 {
		lines += fmt.Sprint("lose ", siteDecisionLog, index, "\n")
	}
	newScript(t).runLines(lines + "node day1\nsites expect day1 A B\nsum day1 -> 100 silent:B\nsites close day1 B\nsum day1 -> 100")
}

func TestClosureOverridesAnExpectationThatWasRestoredIntoAGap(t *testing.T) {
	s := newScript(t)
	s.runLines("sites expect day1 A\nsites expect day1 B\nsites expect day1 A")
	restoreEntry := s.loseEntries(siteDecisionLog, 0)
	s.mesh.RecoveryEpoch = 0
	s.runLines("node day1\nsend A=100")
	restoreEntry()
	s.runLines("sum day1 -> 100 silent:B\nsites close day1 B\nsum day1 -> 100")
}

func TestUnorderedDecisionsAboutASheetAreAskedAbout(t *testing.T) {
	for name, test := range map[string]struct {
		restored            record
		laterLine, expected string
	}{
		"assignment": {record{Action: actionAssign, Day: formatDay(1)}, "assign a day2",
			"get a -> undecided unassigned\nsum day1 -> 80 undecided\nsum day2 -> 0 silent:A undecided\nsend A=1 replaces=a -> invalid_request\nassign a day0\nsum day0 -> 100"},
		"withdrawal, confirmed": {record{Action: actionWithdraw}, "replace a b", "sum day1 -> 0 undecided\nconfirm a\nsum day1 -> 100"},
		"withdrawal, repeated":  {record{Action: actionWithdraw}, "replace a b", "get a -> undecided\nwithdraw a -> withdrawn\nsum day1 -> 80"},
		"replacement":           {record{Action: actionReplace}, "withdraw a -> withdrawn", "get a -> undecided same_site\nwithdraw a -> withdrawn\nsum day1 -> 80"},
	} {
		// An entry of an earlier release returns after a severe step, and one of this release after a merge.
		for generation, recoveryEpoch := range []model.Epoch{9, 0} {
			t.Run(fmt.Sprint(name, generation), func(t *testing.T) {
				s := newScript(t)
				s.mesh.RecoveryEpoch = recoveryEpoch
				s.runLines("b: send A=80\na: send A=100 -> undecided same_site\n" + test.laterLine)
				restored := test.restored
				restored.ID, restored.Token, restored.Generation = s.values["a"], "restored", model.Epoch(generation)
				s.storeRecord(formatSheetLog(restored.ID)+"3", restored)
				s.runLines(test.expected)
			})
		}
	}
}

func TestDecisionAfterTheMildStepOverridesARestoredOne(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=100\nsend B=1\nassign a none\nassign a day1")
	restoreEntry := s.loseEntries(formatSheetLog(s.values["a"]), 1)
	s.mesh.RecoveryEpoch, s.mesh.TrustedBefore = 0, 9
	s.runLines("assign a none")
	restoreEntry()
	s.runLines("sum day1 -> 1")
}
