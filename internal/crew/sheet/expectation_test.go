package sheet

import "testing"

func TestSiteOfAnUnindexedStockCountStaysExpected(t *testing.T) {
	const ownJob = "job tally/2027-01-08/b.csv B=500\n"
	const secondDay, thirdDay = "node day2\nsend A=2\nsites excuse day2 B\n", "node day3\nsend A=3\n"
	for name, lines := range map[string]string{
		"own ID":                ownJob + secondDay + "sum day2 -> 2\n" + thirdDay,
		"no earlier sum":        ownJob + secondDay + thirdDay,
		"interrupted sender":    "send B=500\nlose " + formatSiteLog(siteKey{scope: formatDay(1), site: "b"}) + "0\n" + secondDay + thirdDay,
		"job of an earlier day": secondDay + thirdDay + "sum day3 -> 3\n" + ownJob + "sum day1 -> 501\n",
	} {
		t.Run(name, func(t *testing.T) {
			newScript(t).runLines("send A=1\n" + lines + "sum day3 -> 3 silent:B\nsum day3 -> 3 silent:B\nsites close day3 B\nsum day3 -> 3")
		})
	}
}

func TestSitesOfADayWithOnlyOwnIDsAreExpected(t *testing.T) {
	for name, lines := range map[string]string{
		"the next day":           "node day2\nsend A=2\nsum day2 -> 2 silent:B",
		"a sum of that day":      "sum day1 -> 501\nnode day3\nsend A=3\nsum day3 -> 3 silent:B",
		"a sum of the day after": "node day2\nsum day2 -> 0 silent:A silent:B\nnode day3\nsend A=3\nsum day3 -> 3 silent:B",
	} {
		t.Run(name, func(t *testing.T) {
			newScript(t).runLines("job tally/2027-01-08/a.csv A=1\njob tally/2027-01-08/b.csv B=500\n" + lines)
		})
	}
}

// While all workers are paused, the records that a sum adds for later sums stay uncommitted.
func TestPendingRecordsOfASumKeepNoSumIncomplete(t *testing.T) {
	s := newScript(t)
	s.runLines("job tally/2027-01-08/a.csv A=1")
	setPending := func(id string) { s.mesh.SetJob(id, recordProgram, "{}", nil) }
	setPending(auditPrefix + formatDay(0) + "-0-0")
	setPending(formatAnnouncementLog("tally/2027-01-08/a.csv", formatDay(1)) + "0")
	s.runLines("sum day1 -> 1")
	setPending(formatAnnouncementLog("tally/2027-01-07/b.csv", formatDay(1)) + "0")
	if sum, _, err := s.service.Sum(t.Context(), formatDay(1), ""); err != nil || sum.Complete {
		t.Errorf("beside the pending announcement of another day's sheet, the sum is %+v with error %v; expected an incomplete one", sum, err)
	}
}

func TestLateJobOfAnAuditedDayIsExpected(t *testing.T) {
	for _, day := range []string{formatDay(1), formatDay(-5)} {
		newScript(t).runLines("send A=1\nnode day2\nsend A=2\nsum day2 -> 2\nnode day3\nsend A=3\njob tally/" + day + "/b.csv B=500\n" +
			"sum day3 -> 3 silent:B\nsum day3 -> 3 silent:B")
	}
}

func TestPendingIndexEntryOfAListedSheetKeepsNoSumIncomplete(t *testing.T) {
	s := newScript(t)
	s.runLines("job tally/2027-01-07/a.csv A=1\nsend A=2")
	s.mesh.SetJob(formatSiteLog(siteKey{scope: formatDay(0), site: "a"})+"0", recordProgram, "{}", nil)
	if sum, _, err := s.service.Sum(t.Context(), formatDay(1), ""); err != nil || !sum.Complete {
		t.Errorf("the sum is %+v with error %v; expected a complete one", sum, err)
	}
}
