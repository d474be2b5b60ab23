//go:build linux

package test

import (
	"os"
	"testing"
	"time"
)

// Neither sheet has dates or waybill numbers, and the second differs from the first in more than line endings.
func TestChangedFileOfYesterdaysDeliveryIsAskedAbout(t *testing.T) {
	t.Parallel()
	const first = "Site,Item,Qty received\nHilltop,Rice,300\nHilltop,Oil,30\n"
	for name, second := range map[string]string{
		"another separator":           "Site;Item;Qty received\nHilltop;Rice;300\nHilltop;Oil;30\n",
		"a changed row and a new one": "Site,Item,Qty received\nHilltop,Rice,300\nHilltop,Oil,31\nHilltop,Soap,9\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startSingleNode(t)
			earlierDay := time.Date(2026, time.March, 1, 0, 0, 0, 0, time.UTC)
			day := earlierDay.AddDate(0, 0, 1).Format(time.DateOnly)
			u.sendFile(0, "log.csv", first, "run", "tally", "--add", "--confirm-day", "--day", earlierDay.Format(time.DateOnly))
			u.runProgram(executable, "run", "tally", writeFile(t, t.TempDir(), "log.csv", second), "--add", "--confirm-day", "--day", day)
			result := u.runCeres(7, "sum", day, "--csv", "items")
			requireContains(t, result.stderr, "it repeats the deliveries of")
			u.runRemedy(result.stderr, "as it is")
			requireContains(t, u.runCeres(0, "sum", day, "--csv", "items").stdout, "Rice,300")
		})
	}
}

func TestEqualDeliveryIsAskedAboutIfItsFileWasSavedAgain(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	path := writeFile(t, t.TempDir(), "truck.csv", formatSheet("Hilltop", 500))
	u.runCeres(0, "submit", "tally", "--add", path)
	requireContains(t, u.runCeres(0, "submit", "tally", "--add", path).stdout, "already counted")
	requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)))
	u.runRemedy(u.runCeres(7, "submit", "tally", "--add", path).stderr, "add.*")
	requireContains(t, u.runCeres(0, "submit", "tally", "--add", path).stdout, "already counted")
	u.requireSum(0, "1000")
}
