//go:build linux

package test

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// Neither sheet has dates or waybill numbers, and the second differs from the first in more than line endings.
func TestKnownBugChangedFileOfYesterdaysDeliveryCountsAgain(t *testing.T) {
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
			var violation error
			if result := u.runProgram(executable, "sum", day, "--csv", "items"); result.exitCode == 0 {
				requireContains(t, result.stdout, "Rice,300")
				violation = errors.New("both days count the 300 of rice; expected a question")
			}
			knownbug.Expect(t, violation)
		})
	}
}
