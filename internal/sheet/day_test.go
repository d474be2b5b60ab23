package sheet

import (
	"testing"

	"cepheid.example/ceres/client"
)

func TestNodesAgreeOnTheDay(t *testing.T) {
	f := newFixture(t)
	f.sendFile("counted", "a.csv", campOne)
	f.addNode(firstDay).sendFile("counted", "b.csv", campTwo)
	f.requireSum(firstDay, "150")

	afterMidnight := f.addNode(secondDay)
	afterMidnight.sendFile("undecided repeated other_day", "a.csv", campOne)
	afterMidnight.sendFile("counted", "a.csv", campOneEdit)
	beforeMidnight := f.addNode(firstDay)
	beforeMidnight.setClock(firstDay + " 23:50:00")
	beforeMidnight.sendFile("counted", "c.csv", formatSheet("Camp 3", 1))
	beforeMidnight.requireSum(firstDay, "150")
	beforeMidnight.requireSum(secondDay, "81")
}

func TestClockOneDayAheadMovesNoOtherSheet(t *testing.T) {
	f := newFixture(t)
	f.sendFile("counted", "a.csv", campOne)
	early := f.addNode(secondDay).sendFile("counted", "b.csv", campTwo)
	f = f.addNode(firstDay)
	f.requireSum(firstDay, "100 undecided")
	f.sendFile("undecided unknown_day", "c.csv", formatSheet("Camp 3", 1))
	f.sendWithOptions("counted", client.SheetOptions{Name: "c.csv", Day: firstDay}, formatSheet("Camp 3", 1))
	f.addNode(secondDay).sendFile("undecided unknown_day", "d.csv", formatSheet("Camp 4", 2))
	f.addNode(firstDay).sendFile("counted", "d.csv", formatSheet("Camp 4", 2))
	f.requireSum(firstDay, "103 undecided")

	nextMorning := f.addNode(secondDay)
	nextMorning.sendWithOptions("counted", client.SheetOptions{Day: secondDay}, formatSheet("Camp 5", 1000))
	nextMorning.sendFile("counted", "e.csv", formatSheet("Camp 6", 2000))
	nextMorning.requireSum(firstDay, "103 undecided")
	nextMorning.requireSum(secondDay, "3000 undecided")

	f.assignSheet(early.ID, firstDay)
	f.sendFile("counted repeated", "b.csv", campTwo)
	nextMorning.requireSum(firstDay, "153")
	nextMorning.requireSum(secondDay, "3000")
}

func TestWrongClockMakesTheSenderNameTheDay(t *testing.T) {
	for _, clockDay := range []string{"1970-01-01", "2027-01-06", "2027-01-07", "2027-01-10", "2099-01-01"} {
		f := newFixture(t)
		f.sendFile("counted", "a.csv", campOne)
		wrong := f.addNode(clockDay)
		wrong.sendFile("counted repeated", "a.csv", campOne)
		wrong.sendFile("undecided unknown_day", "b.csv", campTwo)
		f.requireSum("", "100")
		wrong.sendWithOptions("counted", client.SheetOptions{Name: "b.csv", Day: firstDay}, campTwo)
		f.addNode(firstDay).sendFile("counted", "c.csv", formatSheet("Camp 3", 1))
		f.requireSum(firstDay, "151")
	}
}

func TestNamingTheClocksDayEndsTheDoubt(t *testing.T) {
	f := newFixture(t)
	f.addNode("1970-01-01").sendFile("counted", "a.csv", campOneEdit)
	f.sendFile("undecided unknown_day", "a.csv", campOne)
	f.sendWithOptions("counted", client.SheetOptions{Name: "a.csv", Day: firstDay}, campOne)
	f.addNode(firstDay).sendFile("counted", "b.csv", campTwo)
	f.requireSum(firstDay, "150")
}

func TestBlockedDayLogStopsNoSheet(t *testing.T) {
	f := newFixture(t)
	f.sendFile("counted", "a.csv", campOne)
	f.mesh.BlockedPrefix = formatDayRecordID(1)
	f.addNode(firstDay).sendFile("counted", "b.csv", campTwo)
	f.mesh.BlockedPrefix = formatDayRecordID(0)
	f.addNode(firstDay).sendFile("undecided unknown_day", "c.csv", campOneEdit)
	f.addNode(firstDay).sendWithOptions("counted", client.SheetOptions{Name: "c.csv", Day: firstDay}, campOneEdit)
	f.requireSum(firstDay, "230")
}

func TestQueuedSheetKeepsItsDay(t *testing.T) {
	f := newFixture(t).addNode(secondDay)
	for _, test := range [][2]string{{"1970-01-01", "undecided unknown_day"}, {"2027-02-01", "undecided unknown_day"}, {firstDay, "counted"}} {
		sheet, err := f.service.SendQueued(t.Context(), makeSubmission(client.SheetOptions{}, campOne), "tally/"+test[0]+"/a")
		f.requireState(test[1], sheet, err)
	}
	f.requireSum(firstDay, "100")
}
