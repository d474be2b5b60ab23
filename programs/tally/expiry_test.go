package main

import "testing"

const stockHeader = "site,item,Stock on hand,"

func TestExpiredRowIsRefused(t *testing.T) {
	for _, cells := range []string{
		"_submission_time,Date received,Expiry\nA,x,5,2027-01-09T08:00:00,2026-01-09,2026-06-30",
		"Reporting month,Date received,Expiry\nA,x,5,2027-01,2026-01-09,2026-06-30",
		"Week ending,Date received,Expiry\nA,x,5,2027-01-09,2026-01-09,2026-06-30",
		"Day,Date received,Expiry\nA,x,5,2027-01-09,2026-01-09,2026-06-30",
		"Date,Year,Expiry\nA,x,5,9-Jan,2027,2026-12-31",
		"Time,Date received,Expiry\nA,x,5,2027-01-09 08:00,2026-01-09,2026-06-30",
		"Date,Best before,Batch expiry\nA,x,5,2027-01-09,,2026-06-30",
		"Date,Use by,Expiry date of batch\nA,x,5,2027-01-09,2027-06-30,2026-06-30",
		"Date,Price valid until,Batch expiry\nA,x,5,2027-01-09,2027-12-31,2026-06-30",
	} {
		expectRefusals(t, map[string]string{stockHeader + cells: "is earlier"})
	}
	for _, title := range []string{"Scheduled count date", "Review date", "Stock review date", "Date of review", "Reorder date", "Weighing date"} {
		expectRefusals(t, map[string]string{stockHeader + "Expiry," + title + "\nA,x,5,2026-06-30,2027-01-09": "is earlier"})
	}
}

//nolint:misspell // These are not all English.
func TestOtherDatesDoNotExpireARow(t *testing.T) {
	for _, title := range []string{
		"Stock count Jan 9-10 2027", "Stock count 01/01 - 31/12/2027", "Inventario del 1 de enero al 31 de diciembre de 2027", "Stock count\nProject ends on 31 December 2027",
		"Stock report 1 January 2027 to 31 December 2027", "Stock report January - December 2027", "Project end date: 2027-12-31", "Project end,2027-12-31",
		"Valid until 31 December 2027", "Tel 20/12/34", "Next count: 1 July 2027", "Stock count 09/01/2027", "Count date: 2027-01-09",
		"Report date: 9 January 2027", "Stock count: 9 January 2027 08:30", "Stock count 09/01/27", "Stock count January 2027",
		"9 January 2027 (next count 9 February)", "Camp Riverside: 9 January 2027", "Stock report 2027 09/01/2027", "Date:,,2027-01-09",
		"Stock report 1 January to 31 December 2027", "Stock report December to January 2027", "Closure: 31 December 2027",
		"Valid to 2027-12-31", "Grant to December 2027",
	} {
		expectTotals(t, map[string]string{title + "\n" + stockHeader + "Expiry\nA,x,5,2027-06-30": "A,x,5,\n"})
	}
	for _, title := range []string{
		"Stock depletion date", "Target delivery date", "Project end date", "Review date", "Closure date", "Stock out date", "Next count date", "Date of distribution",
	} {
		expectTotals(t, map[string]string{stockHeader + "Date,Expiry," + title + "\nA,x,5,2027-01-09,2027-06-30,2027-12-31": "A,x,5,\n"})
	}
	for _, expiry := range []string{"JUN 28", "1 year", "24M", "Q3 2028", "06/2027"} {
		expectTotals(t, map[string]string{"Stock count 9 January 2027\n" + stockHeader + "Expiry\nA,x,5," + expiry: "A,x,5,\n"})
	}
	for _, cells := range []string{
		"Date,Price valid until\nA,x,5,2027-01-09,2026-12-31",
		"Date,Expiry,Expiry alert date\nA,x,5,2027-01-09,2027-03-30,2026-12-30",
		"Date,Lead time,Expiry\nA,x,5,2027-01-09,45.5,2027-06-30",
		"Week,Date,Expiry\nA,x,5,W2-2027,2027-01-09,2027-06-30",
		"Date,Expiry date,Days to expiry\nA,x,5,2027-01-09,2030-06-30,1268",
		"Date,Next count date,Expiry\nA,x,5,2027-01-09,2027-07-01,2027-06-30",
	} {
		expectTotals(t, map[string]string{stockHeader + cells: "A,x,5,\n"})
	}
	expectTotals(t, map[string]string{
		"Stock count 09/01/2027\n" + stockHeader + "Expiry\nA,x,5,06/2027":                           "A,x,5,\n",
		"Deliveries 9 January 2027\nsite,item,Qty received,Date,Expiry\nA,x,5,2026-03-01,2026-12-31": "A,x,5,\n",
	})
}

func TestExpiredRowWithCompactDatesIsRefused(t *testing.T) {
	for _, cells := range []string{
		"Date,Expiry\nA,y,5,09Jan2027,30Jun2028\nA,x,5,,30Jun2026",
		"Date,Expiry\nA,y,5,09Jan2027,30Jun2028\nA,x,5,\"\"\"\",30Jun2026",
		"Date,Expiry,Last updated\nA,x,5,09Jan2026,30Jun2026,2027-01-09",
		"Date,Expiry,Best by\nA,x,5,09Jan2027,30Jun2027,30Jun2026",
	} {
		expectRefusals(t, map[string]string{stockHeader + cells: "is earlier"})
	}
	expectRefusals(t, map[string]string{
		"Stock count 9 January 2027\n" + stockHeader + "Date,Expiry\nA,x,5,09Jan2026,30Jun2026":   "is earlier",
		stockHeader + "Date,Best before,Expiry\nA,x,5,09Jan2027,2026-06-30,2027-12-31":            "is earlier",
		stockHeader + "Count date,Expiry\nA,x,5,09Jan2027,08Jan2027":                              "is earlier",
		stockHeader + "Manufacture date,Count date,Expiry\nA,x,5,01Jan2025,2027-01-09,2026-06-30": "is earlier",
		stockHeader + "Manufacture date,Count date,Expiry\nA,x,5,01Jan2026,09Jan2027,2026-06-30":  "is earlier",
	})
}

func TestExpiredRowWithOtherDatesIsRefused(t *testing.T) {
	for _, input := range []string{
		stockHeader + "Manufacture date,Expiry date,Count date\nA,x,5,2025-01-01,2026-06-30,2027-01-09",
		stockHeader + "Date made,Date,Expiry\nA,x,5,2025-01-01,9 января 2027,2026-12-31",
		stockHeader + "Date received,Expiry\nA,x,5,2027-01-09,2026-12-31",
		stockHeader + "Expiry notes,Date,Expiry date\nA,x,5,,2027-01-09,2026-12-31",
		stockHeader + "Date,Best before\nA,x,5,2027-01-09,2026-12-31",
		stockHeader + "Date,Expiry,Use by\nA,x,5,2027-01-09,,2026-12-31",
		"Stock count 9 January 2027\n" + stockHeader + "Expiry\nA,x,5,2026-12-31",
		"Count date: 2027-01-09\n" + stockHeader + "Expiry\nA,x,5,2026-06-30",
	} {
		expectRefusals(t, map[string]string{input: "is earlier"})
	}
}

func TestExpiredRowWithEmptyOrDittoDateIsRefused(t *testing.T) {
	const datedRow = "\nA,y,5,2027-01-09,2028-06-30"
	for _, date := range []string{"", `""""`} {
		expectRefusals(t, map[string]string{stockHeader + "Date,Expiry" + datedRow + "\nA,x,5," + date + ",2026-06-30": "is earlier"})
		expectTotals(t, map[string]string{stockHeader + "Date,Expiry" + datedRow + "\nA,x,5," + date + ",2027-06-30": "A,x,5,\nA,y,5,\n"})
	}
	expectRefusals(t, map[string]string{
		stockHeader + "Date,Expiry\nA,x,5,,2026-06-30" + datedRow:                    "row 2 has no date",
		stockHeader + "Date,Expiry\nA,y,0,2027-01-09,\nA,x,5,,2026-06-30":            "is earlier",
		stockHeader + "Weighing date,Expiry" + datedRow + "\nA,x,5,ditto,2026-06-30": "is earlier",
	})
}

func TestCompactDateBesideAnUnclearDateIsRefused(t *testing.T) {
	for _, input := range []string{
		stockHeader + "Date,Expiry,Good until\nA,x,5,09Jan2027,30Jun2027,30Jun2026",
		stockHeader + "Date,Expiry,Tarehe\nA,x,5,09Jan2026,30Jun2026,09Jan2027",
		stockHeader + "Weighing date,Expiry\nA,y,5,09Jan2027,30Jun2028\nA,x,5,,30Jun2026",
		"Stock at Riverside 09Jan27\n" + stockHeader + "Manufacture date,Expiry\nA,x,5,20Jan25,30Jun26",
	} {
		expectRefusals(t, map[string]string{input: "not understood; write the date"})
	}
}

func TestDateOfAnotherEventDoesNotExpireARow(t *testing.T) {
	for _, input := range []string{
		stockHeader + "Date,Expiry,Last date\nA,x,5,2027-01-09,2027-06-30,2027-12-31",
		"site,item,Qty received,Date,Expiry,Report date\nA,x,5,2026-03-01,2026-12-31,2027-01-09",
		stockHeader + "Date received,Expiry\nA,x,5,PO 2045,2027-06-30",
		stockHeader + "Date,Timestamp,Expiry\nA,x,5,2027-01-09,08.10.45,2027-06-30",
		"Stock count 9 January 2027\n" + stockHeader + "Expiry\nA,x,5,01/01/1970",
		"Date: 2083-09-25\n" + stockHeader + "Expiry\nA,x,5,2027-06-30",
		"Stock count 12/28\n" + stockHeader + "Expiry\nA,x,5,2027-06-30",
		"Project end\n2027-12-31\n" + stockHeader + "Expiry\nA,x,5,2027-06-30",
	} {
		expectTotals(t, map[string]string{input: "A,x,5,\n"})
	}
}

func TestPastRowsOfALogDoNotExpire(t *testing.T) {
	expectTotals(t, map[string]string{
		"site,item,Qty received,Date,Expiry\nA,x,5,Mar 3 2026,2026-12-31\nA,y,5,2027-01-09,2027-12-31":                      "A,x,5,\nA,y,5,\n",
		"Stock report 9 January 2027\nsite,item,qty,Date,Expiry\nA,x,5,2026-03-01,2026-12-31\nA,x,-5,2026-04-01,2026-12-31": "A,x,0,\n",
		"site,item,qty,Date,Best before\nA,x,5,2026-03-01,2026-12-31\nA,x,-5,2027-01-03,2026-12-31":                         "A,x,0,\n",
	})
}

// "Mwisho wa matumizi" is "end of use". Under "Siku ya kufika" (day of arrival), the same cells are a correct sheet.
func TestExpiredRowUnderAnUnknownTitleIsAskedAbout(t *testing.T) {
	const input = stockHeader + "Date,Mwisho wa matumizi\nA,x,5,2027-01-09,2026-06-30"
	expectQuestion(t, input, "column:mwishowamatumizi")
	expectQuestion(t, input, "expired", "--answers=column:mwishowamatumizi=expiry")
}

func TestOnlyDateOfALaterEventDoesNotExpireARow(t *testing.T) {
	for _, cells := range []string{"Next count date,Expiry\nA,x,5,2027-07-01,2027-06-30", "Date,Expiry,Project end date\nA,x,5,09Jan2027,30Jun2027,31Dec2027"} {
		expectTotals(t, map[string]string{stockHeader + cells: "A,x,5,\n"})
	}
}

func TestFirstDateOfAnotherEventDoesNotExpireARow(t *testing.T) {
	for _, cells := range []string{"Next count date,Date,Expiry\nA,x,5,2027-07-01,2027-01-09,2027-06-30", "Date,Contract expiry,Expiry\nA,x,5,2027-01-09,2026-12-31,2027-06-30"} {
		expectTotals(t, map[string]string{stockHeader + cells: "A,x,5,\n"})
	}
}

func TestFirstDateIsComparedUnderAnyTitle(t *testing.T) {
	for _, cells := range []string{
		"Date filled out,Month,Expiry\nA,x,5,2027-01-09,January,2026-06-30",
		"Project report date,Date,Expiry\nA,x,5,2027-01-09,,2026-06-30",
		"Date,Expiry alert,Expiry\nA,x,5,2027-01-09,2026-06-30,",
	} {
		expectRefusals(t, map[string]string{stockHeader + cells: "is earlier"})
	}
}

func TestTitleDateDoesNotExpireALog(t *testing.T) {
	const title, firstRow = "Report date: 2027-01-09\n", "Date,Expiry\nA,x,5,2026-03-01,2028-09-30\n"
	expectTotals(t, map[string]string{
		title + "site,item,Qty received,Delivery date,Expiry\nA,x,5,2026-03-01,2026-09-30":      "A,x,5,\n",
		title + "site,item,Qty received," + firstRow + "A,y,5,,2026-09-30":                      "A,x,5,\nA,y,5,\n",
		title + "site,item,Qty received," + firstRow + "A,y,5,ditto,2026-09-30":                 "A,x,5,\nA,y,5,\n",
		title + "site,item,qty," + firstRow + "A,y,5,,2026-09-30\nA,y,-5,2026-04-01,2026-09-30": "A,x,5,\nA,y,0,\n",
	})
}

func TestExpiredDeliveryIsAskedAbout(t *testing.T) {
	for _, input := range []string{
		"site,item,Qty received,Delivery date,Expiry\nA,x,5,2027-01-08,2026-09-30",
		"site,item,Qty received,Date delivered,Expiry\nA,x,5,2027-01-08,2026-09-30",
		"Date received: 2027-01-09\nsite,item,Qty received,Expiry\nA,x,5,2026-09-30",
	} {
		expectQuestion(t, input, "expired")
	}
}
