//go:build linux

package test

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/creack/pty"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// formatSwahiliSheet has goodQuantity kg of rice that is "good", and 900 kg that is "rotten".
func formatSwahiliSheet(site string, goodQuantity int) string {
	return fmt.Sprintf("site,item,quantity,unit,batch,Hali\n%[1]s,Rice,%d,kg,B1,nzuri\n%[1]s,Rice,900,kg,B2,mbovu\n", site, goodQuantity)
}

var swahiliAnswers = []string{"--answer=column:hali=status", "--answer=status:hali:nzuri=count", "--answer=status:hali:mbovu=skip"}

// chooseOnTerminal types, at each prompt, the number of the choice whose text starts with the next of choices. It returns the screen.
func (u user) chooseOnTerminal(choices []string, arguments ...string) string {
	u.t.Helper()
	command := u.newCommand(executable, arguments...)
	terminal, err := pty.StartWithSize(command, &pty.Winsize{Rows: 40, Cols: 200})
	requireNoError(u.t, err)
	defer terminal.Close()
	output, screen := bufio.NewReader(terminal), ""
	for _, choice := range choices {
		question := ""
		for !strings.HasSuffix(question, "leave it as it is:") {
			text, err := output.ReadString(':')
			if question += text; err != nil {
				u.t.Fatalf("no prompt for %q in:\n%s", choice, screen+question)
			}
		}
		before, _, isFound := strings.Cut(question, ". "+choice)
		if screen += question; !isFound {
			u.t.Fatalf("no choice %q in:\n%s", choice, screen)
		}
		_, err = fmt.Fprintln(terminal, before[len(before)-2:])
		requireNoError(u.t, err)
	}
	rest, _ := io.ReadAll(output) // Linux reports the end of a terminal as EIO
	if err := command.Wait(); err != nil {
		u.t.Fatalf("%v\n%s%s", err, screen, rest)
	}
	return screen + string(rest)
}

var swahiliChoices = []string{"Whether the row counts", "Yes, the goods are there", "No, leave out"}

func TestCheckTakesAnswers(t *testing.T) {
	t.Parallel()
	u, path := user{t: t, dataDirectory: t.TempDir()}, writeFile(t, t.TempDir(), "stock.csv", formatSwahiliSheet("Hilltop", 100))
	requireContains(t, u.runCeres(3, "check", "tally", path).stderr, `What does column 6 ("Hali") hold?`, "column:hali=site|")
	requireContains(t, u.runCeres(0, append([]string{"check", "tally", path}, swahiliAnswers...)...).stdout, "Hilltop,Rice,100,kg")
	requireContains(t, u.chooseOnTerminal(swahiliChoices, "check", "tally", path), "Hilltop,Rice,100,kg", "only for this run")
}

func TestAnswerHoldsOnEveryDevice(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	headquarters, crew, camp := users[0], users[1], users[2]
	id, rejected := crew.sendFile(3, "hilltop.csv", formatSwahiliSheet("Hilltop", 100), "submit", "tally")
	requireContains(t, rejected.stderr, "Hali", "ceres answer")
	isolateNode(t, cluster, cluster.ListNodes()[2])
	camp.sendFile(9, "riverside.csv", formatSwahiliSheet("Riverside", 20), "submit", "tally", "--queue")
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the queued sheet is rejected too", func() bool {
		return strings.Contains(headquarters.runProgram(executable, "sum").stderr, "2 rejected")
	})

	// Headquarters has neither file.
	requireContains(t, headquarters.runCeres(3, "answer", id).stderr, "--answer column:hali=status: Whether the row counts")
	headquarters.runCeres(2, "answer", id, "--answer=column:hali=unknown")
	headquarters.chooseOnTerminal(swahiliChoices, "answer")
	headquarters.requireSum(0, "120")
	camp.sendFile(0, "lakeside.csv", formatSwahiliSheet("Lakeside", 3), "submit", "tally")
	crew.sendFile(0, "hilltop.csv", formatSwahiliSheet("Hilltop", 100), "submit", "tally")
	headquarters.requireSum(0, "123")
	requireContains(t, headquarters.runCeres(7, "answer", id, "--answer=status:hali:mbovu=count").stderr, "add --change")
}

func TestJobWithItsOwnIDTakesAnswersAsArguments(t *testing.T) {
	t.Parallel()
	u, path := startSingleNode(t), writeFile(t, t.TempDir(), "stock.csv", formatSwahiliSheet("Hilltop", 100))
	const asStatus = "--answers=column:hali=status,status:hali:nzuri=count,status:hali:mbovu=skip"
	requireContains(t, u.runCeres(0, "run", "tally", path, "--id", "own/1", "--", asStatus).stdout, "Hilltop,Rice,100,kg")
	u.requireSum(0, "100", "--prefix", "own/")
	u.runCeres(0, "run", "tally", path, "--id", "own/2", "--", "--answers=column:hali=ignore")
	u.runCeres(7, "sum", "--prefix", "own/")
	requireContains(t, u.runCeres(2, "run", "tally", path, "--", asStatus).stderr, "only with --id")
}

func TestRunningLogCountsEachDayOnce(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	today, err := time.Parse(time.DateOnly, decodeJSON[client.Sum](t, u.runCeres(5, "sum", "--json").stdout).Day)
	requireNoError(t, err)
	yesterday := today.AddDate(0, 0, -1).Format(time.DateOnly)
	log := "date,site,item,qty received,unit\n" + yesterday + ",Hilltop,Rice,300,kg\n"
	firstID, _ := u.sendFile(0, "log.csv", log, "submit", "tally", "--add", "--day", yesterday)
	id, asked := u.sendFile(3, "log.csv", log+today.Format(time.DateOnly)+",Hilltop,Rice,100,kg\n", "submit", "tally", "--add")
	requireContains(t, asked.stderr, "running log")
	u.runCeres(0, "answer", id, "--answer=log=day")
	u.requireSum(0, "100")
	u.requireSum(0, "300", yesterday)

	// A delivery of yesterday is entered late.
	log += today.Format(time.DateOnly) + ",Hilltop,Rice,100,kg\n" + yesterday + ",Hilltop,Rice,70,kg\n"
	counted := decodeJSON[client.Sum](t, u.runCeres(0, "sum", "--json").stdout).Sheets
	id = counted[slices.IndexFunc(counted, func(sheet client.Sheet) bool { return sheet.State == client.SheetCounted })].ID
	_, asked = u.sendFile(7, "log.csv", log, "correct", id)
	requireContains(t, asked.stderr, "rows of earlier days are not those that were sent")
	u.sendFile(0, "log.csv", log, "correct", firstID)
	u.requireSum(0, "370", yesterday)
	u.requireSum(0, "100")

	// The template has its answer, so the log of another site needs none.
	log = "date,site,item,qty received,unit\n" + yesterday + ",Riverside,Rice,5,kg\n"
	u.sendFile(0, "riverside.csv", log, "submit", "tally", "--add", "--day", yesterday)
	u.sendFile(0, "riverside.csv", log+today.Format(time.DateOnly)+",Riverside,Rice,2,kg\n", "submit", "tally", "--add")
	u.requireSum(0, "102")
}

func TestRunningLogThatCountsAllRowsIsAskedAboutBesideAnEarlierSheet(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	today, err := time.Parse(time.DateOnly, decodeJSON[client.Sum](t, u.runCeres(5, "sum", "--json").stdout).Day)
	requireNoError(t, err)
	yesterday := today.AddDate(0, 0, -1).Format(time.DateOnly)
	log := "date,site,item,qty received,unit\n" + yesterday + ",Hilltop,Rice,300,kg\n"
	id, _ := u.sendFile(3, "log.csv", log+today.Format(time.DateOnly)+",Hilltop,Rice,100,kg\n", "submit", "tally", "--add")
	u.runCeres(0, "answer", id, "--answer=file:log=count")
	u.requireSum(0, "400")
	u.sendFile(0, "log.csv", log, "submit", "tally", "--add", "--day", yesterday)
	requireContains(t, u.runCeres(7, "sum").stderr, "the sum of "+yesterday+" may have some of them already")
}

func TestUndatedRunningLogIsAskedAbout(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	today, err := time.Parse(time.DateOnly, decodeJSON[client.Sum](t, u.runCeres(5, "sum", "--json").stdout).Day)
	requireNoError(t, err)
	log, yesterday := formatSheet("Hilltop", 300), today.AddDate(0, 0, -1).Format(time.DateOnly)
	id, _ := u.sendFile(0, "log.csv", log, "submit", "tally", "--add", "--day", yesterday)
	u.sendFile(0, "log.csv", log+"Hilltop,Oil,5,l\n", "submit", "tally", "--add")
	const header = "site,item,quantity,unit\n"
	reversedID, _ := u.sendFile(0, "reversed.csv", header+"Riverside,Rice,7,kg\n", "submit", "tally", "--add", "--day", yesterday)
	u.sendFile(0, "reversed.csv", header+"Riverside,Oil,5,l\nRiverside,Rice,7,kg\n", "submit", "tally", "--add")
	stderr := u.runCeres(7, "sum").stderr
	requireContains(t, stderr, "it repeats the deliveries of "+id)
	requireContains(t, stderr, "it repeats the deliveries of "+reversedID)
}

func TestChangedUndatedLogIsAskedAbout(t *testing.T) {
	t.Parallel()
	const earlierRows = "site,item,quantity,unit\nHilltop,Water,300,l\nHilltop,Rice,70,kg\n"
	longLog := earlierRows
	for index := range 51 {
		longLog += fmt.Sprintf("Hilltop,Kit %d,5,pcs\n", index)
	}
	for name, log := range map[string]string{
		"a changed row":  strings.Replace(earlierRows, "70", "75", 1) + "Hilltop,Oil,5,l\n",
		"51 new rows":    longLog,
		"no equal total": strings.Replace(earlierRows, "70", "75", 1) + "Hilltop,Water,100,l\n",
	} {
		t.Run(name, func(t *testing.T) {
			u := startSingleNode(t)
			today, err := time.Parse(time.DateOnly, decodeJSON[client.Sum](t, u.runCeres(5, "sum", "--json").stdout).Day)
			requireNoError(t, err)
			u.sendFile(0, "log.csv", earlierRows, "submit", "tally", "--add", "--day", today.AddDate(0, 0, -1).Format(time.DateOnly))
			if name == "no equal total" { // tally asks about the two rows of water first
				id, _ := u.sendFile(3, "log.csv", log, "submit", "tally", "--add")
				u.runCeres(0, "answer", id, "--answer=file:rows=add")
			} else {
				u.sendFile(0, "log.csv", log, "submit", "tally", "--add")
			}
			requireContains(t, u.runCeres(7, "sum").stderr, "it repeats the deliveries of")
		})
	}
}

func TestWebPageAsksTheQuestionsOfTally(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page := openPage(t, u)
	page.submitFile("stock.csv", "", formatSwahiliSheet("Hilltop", 100))
	page.waitForState("Ceres has questions")
	page.pressButton("Answer the questions")
	page.waitForText(newestCard+" .question", `It has "nzuri", "mbovu"`)
	page.checkLayout("question")
	page.pressButton("Nothing that ever changes a count")
	page.waitForState("Counted for")
	u.requireSum(0, "1000")

	page.pressButton("Review the answers")
	page.pressButton("Whether the row counts, such as good or spoiled")
	page.waitForText(newestCard+" .question", `says "nzuri"`)
	page.pressButton("Yes, the goods are there and can be used")
	page.waitForText(newestCard+" .question", `says "mbovu"`)
	page.pressButton("No, leave out such rows")
	page.waitForText(newestCard, "what a person has said does not count in row 3")
	u.requireSum(0, "100")
}

func TestChangedAnswerTakesItsSheetsOutOfTheSum(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	headquarters, crew := users[0], users[1]
	path := writeFile(t, t.TempDir(), "riverside.csv", formatSwahiliSheet("Riverside", 20))
	firstID, _ := crew.sendFile(3, "hilltop.csv", formatSwahiliSheet("Hilltop", 100), "submit", "tally")
	crew.runCeres(0, "answer", firstID, "--answer=column:hali=ignore")
	secondID, _, _ := strings.Cut(crew.runCeres(0, "submit", "tally", path).stdout, "\t")
	headquarters.requireSum(0, "1920")

	headquarters.runCeres(0, append([]string{"answer", path, "--change"}, swahiliAnswers...)...)
	requireContains(t, headquarters.runCeres(7, "sum").stderr, "has since been changed")
	// The mesh has kept only the file that had a question.
	requireContains(t, headquarters.runCeres(5, "answer").stderr, "add the file")
	headquarters.requireSum(7, "100")
	headquarters.sendFile(2, "other.csv", formatSwahiliSheet("Riverside", 21), "answer", secondID)
	headquarters.runCeres(0, "answer", secondID, path)
	headquarters.requireSum(0, "120")

	// A person who has seen no answer gives another one.
	nodeClient, err := client.Open(crew.dataDirectory)
	requireNoError(t, err)
	request := client.QuestionRequest{Content: []byte(formatSwahiliSheet("Lakeside", 1)), Answers: []string{"status:hali:mbovu=count"}}
	disputed, err := nodeClient.AnswerQuestions(t.Context(), request)
	requireNoError(t, err)
	requireEqual(t, disputed.HasOpenQuestion(), true)
	requireContains(t, headquarters.runCeres(7, "sum").stderr, "another person has answered otherwise")
	requireContains(t, headquarters.runCeres(3, "answer", path).stderr, "one of the answers that disagree")
	headquarters.runCeres(0, "answer", path, "--answer=status:hali:mbovu=skip")
	headquarters.requireSum(0, "120")
}
