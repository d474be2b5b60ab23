package main

import "testing"

func TestOnlyTheDateOfTheCountIsCompared(t *testing.T) {
	const header = "site,item,Stock on hand,"
	for _, title := range []string{"Review date", "Stock review date", "Date of review", "Reorder date", "Weighing date"} {
		expectRefusals(t, map[string]string{header + "Expiry," + title + "\nA,x,5,2026-06-30,2027-01-09": "is earlier"})
	}
	expectRefusals(t, map[string]string{header + "Expiry,Date made,Inspection date\nA,x,5,2026-06-30,2025-01-01,2027-01-09": "is earlier"})
	for _, title := range []string{"Project end date", "Review date", "Closure date", "Stock out date", "Date of distribution"} {
		expectTotals(t, map[string]string{header + "Date,Expiry," + title + "\nA,x,5,2027-01-09,2027-06-30,2027-12-31": "A,x,5,\n"})
	}
	expectTotals(t, map[string]string{header + "Date,Expiry,Expiry alert date\nA,x,5,2027-01-09,2027-03-30,2026-12-30": "A,x,5,\n"})
}

func TestDateOfATitleIsRead(t *testing.T) {
	const table = "\nsite,item,Stock on hand,Expiry\nA,x,5,"
	for _, title := range []string{
		"Count date: 2027-01-09", "Report date: 9 January 2027", "Stock count: 9 January 2027 08:30", "Stock count 09/01/27", "Stock count January 2027",
		"9 January 2027 (next count 9 February)", "Camp Riverside: 9 January 2027", "Stock report 2027 09/01/2027", "Date:,,2027-01-09",
	} {
		expectRefusals(t, map[string]string{title + table + "2026-06-30": "is earlier"})
		expectTotals(t, map[string]string{title + table + "2027-06-30": "A,x,5,\n"})
	}
	const dateCell = `Date:,<c s="1"><v>46396</v></c>`
	expectRefusals(t, map[string]string{
		string(makeWorkbook(dateCell + table + "2026-06-30").encodeFile(t)): "is earlier",
		"Stock count 9 January 2027" + table + "JUN 26":                     "not understood",
	})
	for _, title := range []string{
		"Stock report 1 January 2027 to 31 December 2027", "Stock report 1 January to 31 December 2027", "Stock report December to January 2027",
		"Project end date: 2027-12-31", "Project end,2027-12-31", "Closure: 31 December 2027", "Valid until 31 December 2027",
		"Stock report January - December 2027", "Valid to 2027-12-31", "Tel 20/12/34", "Grant to December 2027",
	} {
		expectTotals(t, map[string]string{title + table + "2027-06-30": "A,x,5,\n"})
	}
	for _, expiry := range []string{"JUN 28", "1 year", "24M"} {
		expectTotals(t, map[string]string{"Stock count 9 January 2027" + table + expiry: "A,x,5,\n"})
	}
}
