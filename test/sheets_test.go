//go:build linux

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// makeNoonEnvironment selects a time zone in which the day does not end during a test.
func makeNoonEnvironment() []string {
	return []string{fmt.Sprintf("TZ=Etc/GMT%+d", time.Now().UTC().Hour()-12)}
}

func formatSheet(site string, quantity any) string {
	return fmt.Sprintf("site,item,quantity,unit\n%s,Rice,%v,kg\n", site, quantity)
}

// requireSum checks the total of the first item, and that merged-csv agrees with it.
func (u user) requireSum(expectedExitCode int, expectedQuantity string, arguments ...string) {
	u.t.Helper()
	sum := decodeJSON[client.Sum](u.t, u.runCeres(expectedExitCode, append([]string{"sum", "--json"}, arguments...)...).stdout)
	requireEqual(u.t, sum.Complete, expectedExitCode == 0)
	requireEqual(u.t, append(sum.Items, client.Total{Quantity: "0"})[0].Quantity, expectedQuantity)
	mergedQuantity := 0
	for _, match := range regexp.MustCompile(`,Rice,(\d+),`).FindAllStringSubmatch(u.runCeres(expectedExitCode, "list", "--prefix", sum.Prefix, "--format", "merged-csv").stdout, -1) {
		mergedQuantity += decodeJSON[int](u.t, match[1])
	}
	requireEqual(u.t, fmt.Sprint(mergedQuantity), expectedQuantity)
}

// sendFile runs a command whose last argument is a new file, and returns the ID on its first line.
func (u user) sendFile(expectedExitCode int, name, content string, arguments ...string) (string, commandResult) {
	u.t.Helper()
	output := u.runCeres(expectedExitCode, append(arguments, writeUnchangedFile(u.t, name, content))...)
	id, _, _ := strings.Cut(output.stdout, "\t")
	return id, output
}

// runRemedy runs the suggested command that follows label in text.
func (u user) runRemedy(text, label string) {
	u.t.Helper()
	match := regexp.MustCompile(label + `: ceres (.*)`).FindStringSubmatch(text)
	if match == nil {
		u.t.Fatalf("expected a command after %q in:\n%s", label, text)
	}
	output := u.runProgram(findProgram(u.t, "sh"), "-c", `"$0" `+match[1], executable)
	if output.exitCode != 0 {
		u.t.Fatalf("ceres %s returned %+v; expected exit code 0", match[1], output)
	}
}

func TestSheets(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	for _, test := range []struct {
		name string
		run  func(t *testing.T, crew, headquarters user)
	}{
		{"day", testDay}, {"hand-made IDs", testHandMadeIDs}, {"rejected", testRejectedJobIsShown}, {"assignment", testAssignment},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.run(t, user{t: t, dataDirectory: users[0].dataDirectory}, user{t: t, dataDirectory: users[1].dataDirectory})
		})
	}

	headquarters, isolated := users[0], users[2]
	isolateNode(t, cluster, cluster.ListNodes()[2])
	const day = "2020-02-02"
	queuedID, _ := isolated.sendFile(9, "stock.csv", formatSheet("Camp 8", 8), "submit", "tally", "--queue", "--confirm-day", "--day", day)
	isolated.sendFile(9, "stock.csv", formatSheet("Camp 8", 9), "correct", "--queue", queuedID)
	isolated.sendFile(9, "carried.csv", formatSheet("Camp 9", 90), "submit", "tally", "--queue", "--confirm-day", "--day", day)
	rejectedID, _ := isolated.sendFile(9, "bad.csv", formatSheet("Camp 10", "n/a"), "submit", "tally", "--queue", "--confirm-day", "--day", day)
	headquarters.sendFile(0, "by hand.csv", formatSheet("Camp 9", 90), "submit", "tally", "--confirm-day", "--day", day, "--timeout", "1m")
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the outbox has drained", func() bool { return isolated.getStatus().QueuedJobs == 0 })
	requireContains(t, isolated.runCeres(0, "outbox").stdout, rejectedID, "not counted", `"n/a"`)
	headquarters.requireSum(3, "99", day)
	isolated.runCeres(0, "withdraw", rejectedID)
	waitUntil(t, "the outbox is empty", func() bool { return isolated.runCeres(0, "outbox").stdout == "" })
	isolated.requireSum(0, "99", day)
}

func TestRespeltSheetsAreAskedAbout(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	const waybill = "Waybill,Site,Item,Qty received (kg)\nW1,Hilltop,Rice,50\n"
	u.sendFile(0, "w1.csv", waybill, "run", "tally", "--add")
	u.sendFile(0, "w2.csv", strings.Replace(waybill, "W1", "W2", 1), "run", "tally", "--add", "--separate")
	_, copied := u.sendFile(7, "w1.csv", strings.ReplaceAll(waybill, ",", ";")+";;;\n", "submit", "tally", "--add")
	requireContains(t, copied.stdout, "a delivery with the same or a similar waybill number")
	u.requireSum(7, "100")
	u.runRemedy(copied.stderr, "If it adds to it")
	secondCopyID, _ := u.sendFile(7, "w2.csv", strings.Replace(waybill, "W1", "W2", 1)+",,,\n", "submit", "tally", "--add")
	u.runCeres(0, "withdraw", secondCopyID)
	u.requireSum(0, "150")

	u.sendFile(0, "stock.csv", formatSheet("São Bento 07", 9), "submit", "tally")
	_, recount := u.sendFile(7, "stock.csv", formatSheet("Sao Bento 7", 8), "submit", "tally")
	u.runRemedy(recount.stderr, "If it replaces that sheet")
	u.sendFile(0, "stock.csv", formatSheet("Sao Bento 70", 2), "submit", "tally")
	_, template := u.sendFile(0, "template.csv", "site,item,quantity\n", "submit", "tally")
	requireContains(t, template.stdout, "it has no rows")
	u.requireSum(0, "160")
}

func TestWaybillWithoutAddIsNoStockCount(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	u.runCeres(0, "sites", "expect", "Hilltop")
	u.sendFile(0, "waybill.csv", "Site,Item,Qty received\nHilltop,Rice,5\n", "run", "tally")
	requireContains(t, u.runCeres(10, "sum").stderr, "has a delivery but no stock count")
}

func testDay(t *testing.T, crew, headquarters user) {
	requireContains(t, headquarters.runCeres(5, "sum").stderr, "no sheet")
	id, first := crew.sendFile(0, "stock.csv", formatSheet("Camp 1", 100), "submit", "tally")
	requireEqual(t, first, commandResult{stdout: id + "\tcounted unless the sum has a question\n", stderr: "job ID: " + id + "\n"})
	_, repeated := headquarters.sendFile(0, "other name.csv", formatSheet("Camp 1", 100), "run", "tally")
	requireContains(t, repeated.stderr, id+": already counted")
	crew.sendFile(0, "stock.csv", formatSheet("Camp 2", 50), "submit", "tally")
	headquarters.requireSum(0, "150")
	requireEqual(t, strings.Count(headquarters.runCeres(0, "list", "--prefix", "tally/").stdout, "\n"), 3) // one job for each send
	requireEqual(t, strings.Contains(headquarters.runCeres(0, "list").stdout, "ceres/"), false)

	editID, edit := crew.sendFile(7, "stock updated.csv", formatSheet("camp1", 80), "submit", "tally")
	requireContains(t, edit.stderr, id+`: stock count "stock.csv", sent `, "from device "+crew.getStatus().DeviceID[:8], "Camp 1, Rice: 100 kg there, 80 kg in this sheet")
	requireContains(t, headquarters.runCeres(7, "sum").stderr, "not counted", "1 could not be counted", "ceres confirm")
	crew.runRemedy(edit.stderr, "If it adds to it")
	headquarters.requireSum(0, "230")
	reopened := headquarters.runCeres(7, "undo", editID)
	headquarters.runCeres(2, parseRemedy(t, edit.stderr, "If it replaces that sheet")...)
	headquarters.runRemedy(reopened.stderr, "If it replaces that sheet")
	headquarters.requireSum(0, "130")
	rivalID, rival := crew.sendFile(7, "stock.csv", formatSheet("Camp 1", 70), "correct", id)
	headquarters.requireSum(7, "130")
	crew.runRemedy(rival.stderr, "If it replaces that sheet")
	_, otherSites := crew.sendFile(7, "stock.csv", formatSheet("Camp 3", 3), "correct", rivalID)
	crew.runRemedy(otherSites.stderr, "If it adds to it")
	crew.sendFile(5, "stock.csv", formatSheet("Camp 1", 60), "correct", id+"x")
	headquarters.requireSum(0, "123")

	requireContains(t, headquarters.runCeres(0, "withdraw", rivalID).stderr, "Camp 1, Rice: 70 kg")
	requireContains(t, headquarters.runCeres(0, "sum").stderr, editID+": counted; its replacement "+rivalID+" is withdrawn")
	crew.runCeres(0, "undo", rivalID)
	requireContains(t, headquarters.runCeres(0, "sum").stdout, "it was replaced by "+rivalID, "Per site", "Camp 1  Rice  70", "All sites", "Rice  123")
	requireEqual(t, headquarters.runCeres(0, "sum", "--csv", "items").stdout, "item,quantity,unit,sheets\nRice,123,kg,3\n")
	testNextDay(t, crew, headquarters)
}

func testNextDay(t *testing.T, crew, headquarters user) {
	today, err := time.Parse(time.DateOnly, decodeJSON[client.Sum](t, headquarters.runCeres(0, "sum", "--json").stdout).Day)
	requireNoError(t, err)
	day := today.AddDate(0, 0, 1).Format(time.DateOnly)
	_, mistyped := crew.sendFile(7, "stock.csv", formatSheet("Camp 2", 50), "submit", "tally", "--day", "2020-01-01")
	requireContains(t, mistyped.stderr, "Nothing was saved", "--confirm-day")
	crew.sendFile(7, "stock.csv", formatSheet("Camp 2", 50), "submit", "tally", "--day", day)
	_, unchanged := crew.sendFile(0, "stock.csv", formatSheet("Camp 2", 50), "submit", "tally", "--day", day, "--again")
	requireContains(t, unchanged.stdout, "counted; unchanged since "+today.Format(time.DateOnly))
	crew.sendFile(0, "delivery.csv", formatSheet("Camp 4", 1), "submit", "tally", "--day", day, "--add")
	_, withTotal := crew.sendFile(0, "delivery.csv", formatSheet("Camp 4", 1)+"Camp 4,Total,1,kg\n", "submit", "tally", "--day", day, "--add", "--separate")
	_, omission, _ := strings.Cut(withTotal.stdout, "counted as a delivery; ")
	requireContains(t, omission, "total")
	requireContains(t, headquarters.runCeres(10, "sum", day).stderr, omission, "Camp 1: it reported on", "Camp 3: it reported on", "Camp 4 is a new site")
	headquarters.runCeres(0, "sites", "close", "camp 1", "--day", day)
	excuse := headquarters.runCeres(0, "sites", "excuse", "Camp 3", "--day", day)
	requireEqual(t, crew.runCeres(0, "sum", day, "--csv", "items").stdout, "item,quantity,unit,sheets,delivered\nRice,52,kg,3,2\n")
	crew.runRemedy(excuse.stdout, "to undo")
	headquarters.runCeres(10, "sum", day)
}

func testHandMadeIDs(t *testing.T, crew, headquarters user) {
	for index, test := range []struct {
		name, content    string
		expectedExitCode int
		expectedQuantity string
	}{
		{"stock (1).csv", formatSheet("Camp 1", 100), 0, "100"},
		{"stock.csv/revision-2", formatSheet("Camp 1", 80), 0, "80"},
		{"stock/revision-2", formatSheet("Camp 1", 80), 7, "100"},
		{"stock.csv/Revision-2", formatSheet("Camp 1", 80), 7, "100"},
		{"stock.csv/revision-2", formatSheet("Camp 2", 50), 7, "0"},
	} {
		prefix := fmt.Sprintf("day-%d/", index)
		crew.withStdin(formatSheet("Camp 1", 100)).runCeres(0, "run", "tally", "-", "--id", prefix+"stock.csv")
		crew.withStdin(test.content).runCeres(0, "run", "tally", "-", "--id", prefix+test.name)
		headquarters.requireSum(test.expectedExitCode, test.expectedQuantity, "--prefix", prefix)
	}

	// The output of this sheet is too large for a page of the listing.
	large := formatSheet("Camp 1", 7)
	for index := range 3000 {
		large += fmt.Sprintf("Camp 1,Tent %d,1,\n", index)
	}
	crew.withStdin(large).runCeres(0, "run", "tally", "-", "--id", "large/a")
	headquarters.requireSum(0, "7", "--prefix", "large/")
}

// testAssignment starts with the jobs of the other tests, whose IDs name no day.
func testAssignment(t *testing.T, crew, headquarters user) {
	const day = "2020-03-03"
	requireContains(t, headquarters.runCeres(7, "sum", day).stderr, "large/a: not counted", "names no day", "ceres assign")
	headquarters.runCeres(0, "assign", "none", "--prefix", "")
	headquarters.runCeres(5, "sum", day)

	crew.sendFile(0, "a,b.csv", formatSheet("Camp 1", 11), "submit", "tally", "--prefix", "tally/day-3/")
	crew.sendFile(0, "c.csv", formatSheet("Camp 2", 22), "submit", "tally", "--confirm-day", "--day", day)
	headquarters.runCeres(7, "sum", day)
	headquarters.runCeres(2, "assign", "3.3.2020", "tally/day-3/a,b.csv")
	headquarters.runCeres(5, "assign", day, "tally/day-3/missing")
	requireEqual(t, headquarters.runCeres(0, "assign", day, "--prefix", "tally/day-3/").stdout, "tally/day-3/a,b.csv\tassigned to the sum of "+day+"\n")
	requireContains(t, headquarters.runCeres(0, "sum", day, "--csv", "items").stdout, "Rice,33,kg,2")
}

func testRejectedJobIsShown(t *testing.T, crew, headquarters user) {
	const id = "rejected/it's; stock.csv"
	input := writeFile(t, t.TempDir(), "it's; stock.csv", formatSheet("Camp 1", "n/a"))
	for _, command := range []struct {
		expectedExitCode int
		arguments        []string
	}{
		{3, []string{"run", "tally", input, "--id", id}},
		{3, []string{"submit", "tally", input, "--prefix", "rejected/"}},
		{3, []string{"get", id}},
		{0, []string{"describe", id}},
		{0, []string{"list", "--prefix", id}},
		{0, []string{"list", "--prefix", id, "--format", "csv"}},
		{3, []string{"list", "--prefix", id, "--format", "merged-csv"}},
		{3, []string{"sum", "--prefix", id}},
	} {
		output := crew.runCeres(command.expectedExitCode, command.arguments...)
		requireContains(t, output.stdout+output.stderr, "not counted", "tally: row 2", "n/a")
	}
	headquarters.runRemedy(headquarters.runCeres(3, "sum", "--prefix", id).stderr, "To drop it")
	headquarters.runCeres(0, "sum", "--prefix", id)
}

func TestExportHasSumsAndStates(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	u.sendFile(0, "hilltop.csv", formatSheet("=Hilltop", 70), "submit", "tally")
	id, _ := u.sendFile(0, "stock.csv", formatSheet("Riverside", 500), "submit", "tally")
	photoID, _ := u.sendFile(3, "photo.jpg", "\xff\xd8", "correct", id)
	u.sendFile(0, "stock.csv", formatSheet("Riverside", 550), "correct", id)
	checkExport := func(expectedExitCode int, arguments ...string) {
		t.Helper()
		directory := t.TempDir()
		u.runCeres(expectedExitCode, append([]string{"export", directory}, arguments...)...)
		for name, expectedParts := range map[string][]string{
			"items.csv": {"Rice,620,kg,2"}, "sites.csv": {"'=Hilltop,Rice,70"}, "sheets.csv": {id + ",replaced", photoID + ",replaced"},
			"sum.json": {fmt.Sprint(`"complete":`, expectedExitCode == 0)},
		} {
			content, err := os.ReadFile(filepath.Join(directory, "sums", strings.Split(id, "/")[1], name))
			requireNoError(t, err)
			requireContains(t, string(content), expectedParts...)
		}
	}
	checkExport(0)

	isolateNode(t, cluster, cluster.ListNodes()[2])
	users[2].sendFile(9, "quarry.csv", formatSheet("Quarry", 9), "submit", "tally", "--queue")
	waitUntil(t, "the isolated device has left the view", func() bool { return u.getStatus().MemberCount == 2 })
	requireContains(t, u.runCeres(10, "sum").stderr, "1 devices are unreachable")
	checkExport(10)
	directories := []string{users[0].dataDirectory, users[1].dataDirectory}
	waitUntil(t, "the directories prove every shard", func() bool {
		return u.runProgram(executable, append([]string{"export", t.TempDir()}, directories...)...).exitCode == 10
	})
	checkExport(10, directories...)
	u.runCeres(0, "sites", "accept")
	checkExport(0, "--prefix", id)
}

func TestSumIsIncompleteUntilALongOutboxIsSent(t *testing.T) {
	t.Parallel()
	const sheetCount = 10
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, Link: "delay=25ms", NodeEnvironment: makeNoonEnvironment()})
	headquarters, crew := users[0], users[2]
	headquarters.sendFile(0, "stock.csv", formatSheet("Riverside", 1), "submit", "tally")
	isolateNode(t, cluster, cluster.ListNodes()[2])
	crewClient, err := client.Open(crew.dataDirectory)
	requireNoError(t, err)
	defer crewClient.Close()
	for index := range sheetCount {
		// Sheets with one name are sent one at a time.
		submission := client.SheetSubmission{SheetOptions: client.SheetOptions{Name: "stock.csv"}, Content: []byte(formatSheet(fmt.Sprint("Camp ", index), 1))}
		_, err = crewClient.EnqueueSheet(t.Context(), submission)
		requireNoError(t, err)
	}
	waitUntil(t, "the isolated device has left the view", func() bool { return headquarters.getStatus().MemberCount == 2 })
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the sum is complete", func() bool {
		result := headquarters.runProgram(executable, "sum", "--data-dir", headquarters.dataDirectory)
		if result.exitCode == 0 && !strings.Contains(result.stdout, fmt.Sprint("Camp ", sheetCount-1)) {
			t.Fatalf("a complete sum lacks the last of %d queued sheets:\n%s", sheetCount, result.stdout)
		}
		return result.exitCode == 0
	})
}

func TestSumWaitsForTheOutboxOfACutOffSender(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	headquarters, crew := users[0], users[2]
	headquarters.runCeres(0, "sites", "expect", "Hilltop")
	formatStock := func(quantity int) string {
		return strings.Replace(formatSheet("Hilltop", quantity), "quantity", "Stock on hand", 1)
	}
	id, _ := crew.sendFile(0, "morning.csv", formatStock(500), "submit", "tally", "--add")
	_, recount := crew.sendFile(7, "noon.csv", formatStock(450), "submit", "tally", "--add")
	crew.runRemedy(recount.stderr, "To drop it")
	isolateNode(t, cluster, cluster.ListNodes()[2])
	crew.sendFile(9, "morning.csv", formatStock(420), "correct", "--queue", id)
	waitUntil(t, "the isolated device has left the view", func() bool { return headquarters.getStatus().MemberCount == 2 })
	requireContains(t, headquarters.runCeres(10, "sum").stderr, crew.getStatus().DeviceID[:8]+" has sent sheets for Hilltop")
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the outbox is empty", func() bool { return crew.getStatus().QueuedJobs == 0 })
	headquarters.requireSum(0, "420")
}

// testdata/write_sheets_fixture.py writes the archives.
func TestSheetsOfEarlierReleasesKeepTheirStates(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/sheets-*.zip")
	requireEqual(t, len(paths) > 0, true)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			manifest, users := startFixtureMesh(t, path)
			nodeClient, err := client.Open(users[0].dataDirectory)
			requireNoError(t, err)
			defer nodeClient.Close()
			for scope, expected := range manifest.Sums {
				sum := decodeJSON[client.Sum](t, users[0].runProgram(executable, "sum", "--json", scope).stdout)
				requireEqual(t, len(sum.Sheets), len(expected.Sheets))
				for index, listed := range sum.Sheets {
					if released := expected.Sheets[index]; listed.ID != released.ID || listed.State != released.State {
						t.Errorf("sum %s has %+v; expected %+v", scope, listed, released)
					}
					sheet, err := nodeClient.GetSheet(t.Context(), listed.ID)
					if err != nil || sheet.State != listed.State && sheet.Day == scope {
						t.Errorf("GetSheet returned %+v, %v; expected the state in the sum, %+v", sheet, err, listed)
					}
				}
				requireEqual(t, fmt.Sprint(sum.Items), fmt.Sprint(expected.Items))
			}
			settleStoredSheets(t, nodeClient, "2026-12-02")
		})
	}
}

// settleStoredSheets requires that every question about a stored sheet has an answer, and that a new sheet is compared with the stored ones.
func settleStoredSheets(t *testing.T, nodeClient *client.Client, day string) {
	waitUntil(t, "every sheet is settled", func() (isSettled bool) {
		sum, err := nodeClient.GetSum(t.Context(), day, "")
		requireNoError(t, err)
		for _, listed := range sum.Sheets {
			switch {
			case listed.State.IsSettled():
				continue
			case listed.State == client.SheetRejected || listed.Question == client.QuestionUnassigned:
				_, err = nodeClient.WithdrawSheet(t.Context(), listed.ID)
			default:
				_, err = nodeClient.DecideSheet(t.Context(), &listed, client.SheetCommand{Action: client.SheetConfirm, Question: &listed.Question})
			}
			requireNoError(t, err)
			return false
		}
		content := formatSheet(sum.Sites[0].Site, 1000)
		sent, err := nodeClient.SendSheet(t.Context(), client.SheetSubmission{SheetOptions: client.SheetOptions{Day: day, ConfirmsDay: true}, Content: []byte(content), Wait: testTimeout})
		requireNoError(t, err)
		requireEqual(t, sent.Question, client.QuestionSameSite)
		return true
	})
}

func TestReplacementChangesOnlyItsOwnSites(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	u.sendFile(0, "stock.csv", formatSheet("Hilltop", 100)+"Quarry,Rice,200,kg\n", "submit", "tally")
	_, recount := u.sendFile(7, "recount.csv", formatSheet("Hilltop", 110), "submit", "tally")
	u.runRemedy(recount.stderr, "the totals of Quarry stay")
	u.requireSum(0, "310")
}

func TestEqualDeliveriesWithAQuestionOfTallyAreAskedAbout(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	const content = "Site,Item,Qty received,Unit,Hali\nClinic,Rice,500,kg,x\n"
	id, _ := u.sendFile(3, "truck1.csv", content, "submit", "tally")
	u.sendFile(3, "truck2.csv", content, "submit", "tally")
	u.runCeres(0, "answer", id, "--answer", "column:hali=ignore")
	u.runCeres(7, "answer")
	u.requireSum(7, "500")
}

func TestAcceptanceDoesNotCoverAConnectedAttachedSender(t *testing.T) {
	t.Parallel()
	_, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 3}, 1)
	headquarters, sender := makeUser(t, members[0]), makeUser(t, attached[0])
	sender.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "submit", "tally")
	waitUntil(t, "the sender answers the sum", func() bool { return headquarters.runProgram(executable, "sum").exitCode == 0 })
	headquarters.runCeres(0, "sites", "accept")
	attached[0].Kill()
	requireContains(t, headquarters.runCeres(10, "sum").stderr, "has sent sheets for Hilltop")
}

func TestSheetCanBeVerified(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	id, _ := u.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "submit", "tally", "--verify")
	correctionID, _ := u.sendFile(0, "stock.csv", formatSheet("Hilltop", 90), "correct", "--verify", id)
	for _, jobID := range []string{id, correctionID} {
		if job := decodeJSON[client.Job](t, u.runCeres(0, "get", "--json", jobID).stdout); job.Outcome.Verifier == "" {
			t.Errorf("job %q has the outcome %+v; expected a verifier", jobID, job.Outcome)
		}
	}
	u.requireSum(0, "90")
}
