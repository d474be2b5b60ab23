package main

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/programs/internal/guesttest"
	"cepheid.example/ceres/programs/tally/count"
)

const (
	logHeader  = "date,site,item,qty received\n"
	runningLog = logHeader + "2027-01-08,A,water,300\n2027-01-09,A,water,100\n"
	forDay     = "--for-day=2027-01-09"
)

// Each answer must be a choice of a question that is open after the answers before it, and the last one must be needed.
func TestAnswersGiveTheTotals(t *testing.T) {
	for _, test := range []struct{ name, input, argument, answers, expected string }{
		{"unknown titles", "Ripoti\nKambi,Bidhaa,Idadi,Kipimo\nA,x,5,kg\n", "",
			"column:kambi=site column:bidhaa=item column:idadi=stock column:kipimo=unit title:ripoti=ignore", "A,x,5,kg\n"},
		{"an unknown status", "site,item,qty,Hali\nA,x,5,nzuri\nA,y,7,mbovu\nA,z,9,\n", "",
			"column:hali=status status:hali:nzuri=count status:hali:mbovu=skip status:hali:=count", "A,x,5,\nA,z,9,\n"},
		{"a status that only the counted rows have", "site,item,qty,Arrived\nA,x,5,yes\nA,y,7,\n", "",
			"column:arrived=status status:arrived:yes=count status:arrived:=skip", "A,x,5,\n"},
		{"notes", "site,item,qty,Remarks\nA,x,5,checked twice\nA,y,7,rats got in\n", "",
			"note:remarks:checkedtwice=count note:remarks:ratsgotin=skip", "A,x,5,\n"},
		{"all notes but one", "site,item,qty,Remarks\nA,x,5,dry\nA,y,7,gone\nA,z,9,new\n", "", "note:remarks:gone=skip file:notes=count", "A,x,5,\nA,z,9,\n"},
		{"a destination", "Warehouse,Destination,Item,Qty delivered\nCentral,A,x,5\nCentral,B,x,7\n", "",
			"column:destination=site column:warehouse=ignore", "A,x,5,\nB,x,7,\n"},
		{"kinds of one item", "site,item,Type,qty received\nA,Fuel,Diesel,5\nA,Fuel,Petrol,7\n", "", "column:type=detail", "A,Fuel (Diesel),5,\nA,Fuel (Petrol),7,\n"},
		{"HXL's value under an unknown title", "Ort,Ware,Menge (kg)\n#loc,#item,#value\nA,x,5\n", "", "column:mengekg=stock", "A,x,5,kg\n"},
		{"units", "site,item,qty received,unit\nA,x,5,kilo\nA,x,7,klg\nA,x,2,gunia\n", "", "unit:klg=kg unit:gunia=own", "A,x,2,gunia\nA,x,12,kilo\n"},
		{"a remark in the quantity's title", "site,item,Qty (approx)\nA,x,5\n", "", "unit:approx=none", "A,x,5,\n"},
		{"a unit in a title", "All quantities in tonnes\n" + inputHeader + "A,x,5\n", "", "title:allquantitiesintonnes=unit", "A,x,5,tonnes\n"},
		{"headings", inputHeader + "A,x,5\nEXPIRED,,\nA,y,7\nKITCHEN,,\nA,z,9\n", "", "heading:expired=skip heading:kitchen=ignore", "A,x,5,\nA,z,9,\n"},
		{"a category below a heading", inputHeader + "A,x,5\nREQUESTED,,\nA,y,7\nFOOD,,\nA,z,9\n", "", "heading:requested=skip heading:food=skip", "A,x,5,\n"},
		{"a site after a heading's rows", inputHeader + "A,x,5\nREQUESTED,,\nA,y,7\n,,\nB,z,9\n", "",
			"heading:requested=skip file:heading:6=count", "A,x,5,\nB,z,9,\n"},
		{"sites as headings", inputHeader + "North,,\n,x,5\nSouth,,\n,x,7\n", "", "heading:north=site heading:south=site", "North,x,5,\nSouth,x,7,\n"},
		{"an empty quantity", inputHeader + "A,x,5\nA,y,\n", "", "blank=skip", "A,x,5,\n"},
		{"a total under an unknown label", inputHeader + "North,x,100\nSouth,x,50\nWilaya,x,150\n", "", "name:wilaya=skip", "North,x,100,\nSouth,x,50,\n"},
		{"a total without a label", twoSites + ",,150\n", "", "sums=skip", twoTotals},
		{"equal rows, entered twice", deliveryHeader + "A,x,5\nA,x,7\nA,x,5\n", "", "file:repeats=once", "A,x,12,\n"},
		{"equal rows, delivered twice", deliveryHeader + "A,x,5\nA,x,7\nA,x,5\n", "", "file:repeats=add", "A,x,17,\n"},
		{"two rows of stock", inputHeader + "A,x,5\nA,x,7\n", "", "file:rows=add", "A,x,12,\n"},
		{"a running log", runningLog, forDay, "log=day", "A,water,100,\n"},
		{"a log that was never sent", runningLog, forDay, "file:log=count", "A,water,400,\n"},
		{"a running log with a neutral title", strings.Replace(runningLog, " received", "", 1), forDay + " --deliveries", "log=day", "A,water,100,\n"},
		{"a running log with unclear dates", logHeader + "01/09/2027,A,x,300\n09/01/2027,A,x,100\n", forDay, "log=day dates=day-first", "A,x,100,\n"},
		{"a running log without years", logHeader + "31 Dec,A,x,300\n9 Jan,A,x,100\n", forDay, "log=day", "A,x,100,\n"},
		{"an old date without a year", logHeader + "30 Nov,A,x,300\n9 Jan,A,x,100\n", forDay, "year=nearest log=day", "A,x,100,\n"},
		{"a running log of stock", strings.Replace(runningLog, "qty received", "stock", 1), forDay, "log=day", "A,water,100,\n"},
		{"a ledger with two inflows", inputHeader + "A,x,100\nA,x,-5\nA,x,90\n", "", "ledger=add", "A,x,185,\n"},
		{"a lone negative quantity", inputHeader + "A,x,-5\nA,y,7\n", "", "file:negative=count", "A,x,-5,\nA,y,7,\n"},
		{"a lone negative delivery", deliveryHeader + "A,x,(5)\nB,x,7\n", "", "file:negative=count", "A,x,-5,\nB,x,7,\n"},
		{"an overdrawn ledger", inputHeader + "A,x,3\nA,x,-5\n", "", "file:negative=count", "A,x,-2,\n"},
		{"an old count", "date,site,item,stock\n2027-01-07,A,x,5\n", forDay, "file:date=count", "A,x,5,\n"},
		{"a count with an old title", "Stock count 1 October 2026\n" + inputHeader + "A,x,5\n", forDay, "file:date=count", "A,x,5,\n"},
		{"deliveries with yesterday's title", "Deliveries 2027-01-08\n" + deliveryHeader + "A,x,5\n", forDay, "file:date=count", "A,x,5,\n"},
		{"an untitled column", ",site,item,qty,\n1,A,x,5,dry\n", "", "column:-1=ignore file:column:-5=ignore", "A,x,5,\n"},
		{"expired goods", "site,item,qty,expiry\nA,x,5,2027-01-08\nA,y,7,2027-01-09\n", forDay, "expired=skip", "A,y,7,\n"},
		{"two worksheets", string(newWorkbook(makeWorksheet(twoSites), makeWorksheet(inputHeader+"C,x,5")).encodeFile(t)), "", "worksheets:9776c0cb=2", "C,x,5,\n"},
	} {
		t.Run(test.name, func(t *testing.T) {
			options := supply.ParseOptions(strings.Fields(test.argument))
			for _, answer := range strings.Fields(test.answers) {
				open := listOpenQuestions(count.ReadSheet(strings.NewReader(test.input), options))
				if !slices.ContainsFunc(open, func(question supply.Question) bool {
					return slices.ContainsFunc(question.Choices, func(choice supply.Choice) bool { return choice.FormatAnswer() == answer })
				}) {
					t.Fatalf("no open question has the choice %s: %v", answer, open)
				}
				key, value, _ := strings.Cut(answer, "=")
				options.Answers[key] = value
			}
			expectOutput(t, test.input, test.expected, count.ReadSheet(strings.NewReader(test.input), options).UsedOptions.FormatArguments()...)
		})
	}
}

func TestLedgerWithoutANegativeTotalNeedsNoAnswer(t *testing.T) {
	expectOutput(t, inputHeader+"A,x,100\nA,x,-5\nA,y,-7\nA,y,7\n", "A,x,95,\nA,y,0,\n")
}

func TestCleanSheetsNeedNoAnswer(t *testing.T) {
	for input, expected := range map[string]string{
		"site,item,qty received,unit\nA,oil,1,l\nA,oil,2,Litres\nB,oil,4,L\n":                       "A,oil,3,l\nB,oil,4,l\n",
		"site,item,qty_received,unit,unit_other\nA,rice,5,other,tonnes\nA,rice,200,other,cups\n":    "A,rice,200,cups\nA,rice,5,tonnes\n",
		"Site;Item;Specify other.;Quantity received\nA;Other;Tents;5\nA;Other;Soap;200\n":           "A,Soap,200,\nA,Tents,5,\n",
		"#date,#adm2+name,#loc+name,#item+name,#item+quantity,#item+unit,#sector\n,N,A,x,5,kg,Food": "A,x,5,kg\n",
		"Ort,Ware,Menge\n#loc,#item,#item+quantity\nA,x,5\n":                                        "A,x,5,\n",
		inputHeader + "A,Wet wipes,1\nA,Whole milk,2\nA,All-purpose flour,4\n":                      "A,All-purpose flour,4,\nA,Wet wipes,1,\nA,Whole milk,2,\n",
		"site,item,qty,Remarks\n#loc,#item,#item+quantity,checked\nMother & Child,x,5,checked\n":    "Mother & Child,x,5,\n",
		"district," + inputHeader + "B\u00fazi,A,x,5\nBu\u0301zi,A,y,7\n":                           "A,x,5,\nA,y,7,\n",
		"date,site,item,stock\n2027-01-08,A,x,5\n":                                                  "A,x,5,\n",
		"date received,site,item,stock\n2026-03-01,A,x,5\n":                                         "A,x,5,\n",
		"waybill," + deliveryHeader + "W1,A,x,5\nW2,A,x,5\n":                                        "A,x,10,\n",
		logHeader + "09/01/2027,A,x,5\n":                                                            "A,x,5,\n",
		"Remugu report\n# Exported: 2016-07-13\n" + inputHeader + "A,x,5\n":                         "A,x,5,\n",
		"```csv\nsite,item,qty,Remarks,Unused\n,,-,\nA,x,5,checked,\n```\n":                         "A,x,5,\n",
	} {
		expectOutput(t, input, expected, forDay)
	}
}

// A node looks for answers only if a reading without any says that they may matter.
func TestAnswerAppliesToASheetWithoutAQuestion(t *testing.T) {
	for _, test := range []struct{ input, answer, expected string }{
		{inputHeader + "North,x,100\nSouth,x,50\nWilaya,x,900\n", "name:wilaya=skip", "North,x,100,\nSouth,x,50,\n"},
		{inputHeader + "North,x,100\nTotal,x,100\n", "name:total=count", "North,x,100,\nTotal,x,100,\n"},
		{inputHeader + "A,Oil,7\nA,Rice mbovu,5\n", "name:ricembovu=skip", "A,Oil,7,\n"},
		{"site,item,qty,Arrived\nA,x,5,\n", "column:arrived=status,status:arrived:=skip", ""},
		{"site,item,qty,Status\nA,x,5,\n", "status:status:=skip", ""},
		{"date,site,item,stock\n2027-01-08,A,x,5\n2027-01-09,A,y,7\n", "log=day", "A,y,7,\n"},
	} {
		if result := count.ReadSheet(strings.NewReader(test.input), supply.ParseOptions([]string{forDay})); !result.IsCounted() || !result.MayUseAnswers {
			t.Errorf("%q has the failure %q and MayUseAnswers %v; expected none and true", test.input, result.DescribeFailure(), result.MayUseAnswers)
		}
		expectOutput(t, test.input, test.expected, forDay, "--answers="+test.answer)
	}
}

func TestDatesWithoutAYearAreReportedIfTheDayIsUnknown(t *testing.T) {
	result := guesttest.RunJob(t, []byte(logHeader+"8 Jan,A,x,5\n9 Jan,A,x,5\n"))
	report := supply.ParseReport(string(result.Stderr))
	if string(result.Output) != outputHeader+"A,x,10,\n" || report.FirstDate != "--01-08" || report.CheckDay("2027-01-09", false) == "" {
		t.Errorf("the output is %q and stderr %q; expected 10, and dates that an assignment asks about", result.Output, result.Stderr)
	}
}

func TestDateOfAnotherEventLeavesOutNoRow(t *testing.T) {
	const input = "Next count: 1 July 2027\nsite,item,qty,expiry\nA,x,5,2027-06-30\nA,y,7,2026-12-31\n"
	const answers = "--answers=title:next=ignore,expired=skip"
	expectOutput(t, input, "A,x,5,\n", forDay, answers)
	expectRefusal(t, []byte(input), "name the sheet's day", answers)
}

func TestMisplacedWordsAreAskedAbout(t *testing.T) {
	for key, input := range map[string]string{
		"name:district":      inputHeader + "North,x,5\nNorth,y,7\nDistrict,x,5\nDistrict,y,7\n",
		"name:wet":           inputHeader + "A,x,5\nA,- wet,1\n",
		"name:beansreserved": inputHeader + "A,Beans - reserved,1\n",
		"column:other":       "site,item,qty,Other\nA,x,100,mbovu\n",
		"file:repeats":       "waybill," + deliveryHeader + "WB-123,A,x,5\n123.0,A,x,5\n",
		"column:batch":       "site,item,qty,Batch\nA,x,5,B1\nA,y,7,molhado\n",
		"column:supplier":    "site,item,qty,Supplier\nA,x,5,good\nA,y,7,molhado\n",
	} {
		expectQuestion(t, input, key)
	}
	expectRefusal(t, []byte("site,item,qty,Status\nA,x,5,ok?\n"), `says "ok?"`, "--answers=status:status:ok=count")
	expectRefusal(t, []byte(inputHeader+"A,tablets,1.5M\n"), "may be millions")
}

func TestAnswerCanRefuseASheet(t *testing.T) {
	for answers, input := range map[string]string{
		"note:remarks:20wet=edit,file:notes=count": "site,item,qty,Remarks\nA,x,100,20 wet\n",
		"title:needs=edit":                         "Needs list\n" + twoSites,
		"unit:000=edit":                            "site,item,Qty ('000)\nA,x,5\n",
		"file:rows=edit":                           inputHeader + "A,x,500\nA,x,420\n",
	} {
		expectRefusal(t, []byte(input), "so the file must be edited", "--answers="+answers)
	}
	expectRefusal(t, []byte("site,item,qty received,unit\nA,x,5,other\nA,x,200,other\n"), `the unit "other" is not a name`)
	expectQuestion(t, "Camp,Location,item,qty\nA,B,x,5\n", "column:location", "--answers=column:camp=site,column:location=site")
	expectQuestion(t, "site,item,qty,Hali\nA,x,5,B\n", "column:hali", "--answers=column:hali=nonsense")
	expectRefusal(t, []byte(runningLog), "no row is dated 2027-01-10", "--for-day=2027-01-10", "--answers=log=day")
	expectRefusal(t, []byte(runningLog+",A,oil,5\n"), "row 4: it has no date", forDay, "--answers=log=day")
	expectRefusal(t, []byte(logHeader+"01/09/2027,A,x,5\n01/31/2027,A,y,5\n"), "has one that cannot be", forDay, "--answers=dates=day-first,log=day")
	expectRefusal(t, []byte("site,item,received,_uuid\nA,x,5,u1\nA,x,7,u1\n"), "other content", "--answers=file:repeats=once")
	expectRefusal(t, []byte(twoSites), "expected YYYY-MM-DD", "--for-day=9 Jan 2027")
}

func TestReportHasDatesAndReferences(t *testing.T) {
	const header = "waybill,expiry," + logHeader
	const rows = "WB-017,2028-03,2027-01-08,A,x,5\nwb 17,2027-06-30,2027-01-09,A,y,5\n1-12,,2027-01-07,A,x,6\n"
	report := supply.ParseReport(string(guesttest.RunJob(t, []byte(header+rows)).Stderr))
	if report.FirstDate != "2027-01-07" || report.LastDate != "2027-01-09" || report.EarliestExpiry != "2027-06-30" ||
		!slices.Equal(report.References, []string{"1-12", "wb17"}) || report.CheckDay("2027-01-09", false) == "" {
		t.Errorf("the report is %+v", report)
	}
	var manyRows strings.Builder
	for index := range 500 {
		fmt.Fprintf(&manyRows, "WB-%d,,2027-01-09,A,x,5\n", index)
	}
	for _, input := range []string{header + rows + ",,2027-01-09,A,z,5\n", header + manyRows.String()} {
		if result := guesttest.RunJob(t, []byte(input)); result.ExitCode != 0 || supply.ParseReport(string(result.Stderr)).References != nil {
			t.Errorf("exit code %d, stderr %.300q; expected no references, because they are incomplete", result.ExitCode, result.Stderr)
		}
	}
	report = supply.ParseReport(string(guesttest.RunJob(t, []byte(runningLog), forDay, "--answers=file:log=count").Stderr))
	if report.CheckDay("2027-01-09", false) != "" || report.CheckDay("2027-01-10", false) == "" {
		t.Errorf("the report %+v does not settle exactly the day 2027-01-09", report)
	}
}

func TestManyNotesFitStderr(t *testing.T) {
	input := []byte("site,item,qty,Remarks\n")
	for index := range 5_000 {
		input = fmt.Appendf(input, "A,item %d,5,remark %[1]d\n", index)
	}
	for _, arguments := range [][]string{nil, {"--answers=file:notes=count"}} {
		result := guesttest.RunJob(t, input, arguments...)
		if (result.ExitCode == 0) != (arguments != nil) || len(result.Stderr) >= supply.MaxStderrSize || !bytes.Contains(result.Stderr, []byte("remark 0")) {
			t.Errorf("%q gave exit code %d and %d bytes of stderr: %.200q", arguments, result.ExitCode, len(result.Stderr), result.Stderr)
		}
	}
}

func TestTemplateIgnoresOrderAndSpelling(t *testing.T) {
	getTemplate := func(input string) string { return count.ReadSheet(strings.NewReader(input), supply.Options{}).Template }
	expected := getTemplate("site,item,qty,Hali\nA,x,5,B\n")
	if getTemplate("Count\nHALI;Qty;Item;Site;\nC;7;y;D;\n") != expected || getTemplate("site,item,qty,Mkoa\nA,x,5,B\n") == expected {
		t.Error("the template does not depend on exactly the folded titles")
	}
}

func TestSelfCheckExitCodeIsTheProtocols(t *testing.T) {
	if exitCodeSelfCheck != model.ExitCodeSelfCheck {
		t.Errorf("exitCodeSelfCheck is %#x; expected %#x", exitCodeSelfCheck, model.ExitCodeSelfCheck)
	}
}
