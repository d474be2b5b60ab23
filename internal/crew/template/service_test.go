package template

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event/eventtest"
	"cepheid.example/ceres/internal/crew/supply"
)

const (
	asStatus  = "column:hali=status"
	asIgnored = "column:hali=ignore"
)

func makeSheet(rows string) Sheet {
	return Sheet{Content: []byte("site,item,qty received,Hali\n" + rows), Day: "2027-01-09"}
}

var spoiledSheet = makeSheet("A,rice,5,mbovu\n")

func askQuestions(t *testing.T, s *Service, sheet Sheet, seen []string, answers ...string) client.Questionnaire {
	t.Helper()
	questionnaire, err := s.Ask(t.Context(), sheet, answers, seen)
	if err != nil {
		t.Fatal(err)
	}
	return questionnaire
}

// expectAnswers returns the arguments of the sheet's job.
func expectAnswers(t *testing.T, s *Service, sheet Sheet, expected ...string) []string {
	t.Helper()
	job, err := s.Prepare(t.Context(), sheet)
	arguments := job.Arguments
	var answers []string
	for key, value := range supply.ParseOptions(arguments).Answers {
		answers = append(answers, key+"="+value)
	}
	slices.Sort(answers)
	if err != nil || !slices.Equal(answers, expected) {
		t.Fatalf("Prepare returned %q, %v; expected the answers %q", arguments, err, expected)
	}
	return arguments
}

func checkArguments(t *testing.T, s *Service, arguments []string) string {
	t.Helper()
	answers, err := s.LoadAnswers(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return answers.Check(arguments)
}

func TestCleanSheetNeedsNoMesh(t *testing.T) {
	mesh := eventtest.NewMesh()
	mesh.Intercept = func() bool { return false }
	for _, content := range []string{"site,item,qty,Remarks\nA,x,5,checked\n", "site,item\nA,x\n", ""} {
		if job, err := NewService(mesh).Prepare(t.Context(), Sheet{Content: []byte(content), Day: "2027-01-09"}); err != nil || job.Arguments != nil {
			t.Errorf("%q gave %q, %v; expected no arguments", content, job.Arguments, err)
		}
	}
}

func TestAnswerHoldsForItsTemplateOnEveryDevice(t *testing.T) {
	mesh := eventtest.NewMesh()
	sender, other := NewService(mesh), NewService(mesh)
	expectAnswers(t, sender, spoiledSheet)
	if content, _, err := other.LoadInput(t.Context(), sha256.Sum256(spoiledSheet.Content)); err != nil || string(content) != string(spoiledSheet.Content) {
		t.Fatalf("the stored file is %q, %v; expected the sheet with the open question", content, err)
	}
	if questionnaire := askQuestions(t, other, spoiledSheet, nil, asStatus, "status:hali:mbovu=skip"); questionnaire.HasOpenQuestion() {
		t.Fatalf("a question stays open: %+v", questionnaire)
	}
	nextSheet := Sheet{Content: []byte("HALI;Site;Item;Qty received\nMbovu;B;oil;7\n")}
	expectAnswers(t, sender, nextSheet, asStatus, "status:hali:mbovu=skip")
	listingCount := mesh.CountListings()
	expectAnswers(t, sender, makeSheet("B,oil,7,\n"), asStatus)
	if _, isStored, _ := other.LoadInput(t.Context(), sha256.Sum256(nextSheet.Content)); isStored || mesh.CountListings() != listingCount {
		t.Errorf("a sheet without an open question was stored (%v), or an unchanged template was listed again", isStored)
	}
	expectAnswers(t, sender, Sheet{Content: []byte("site,item,qty,Hali\nA,rice,5,mbovu\n")})
}

func TestAnswerAboutAFileHoldsForNoOther(t *testing.T) {
	s := NewService(eventtest.NewMesh())
	first, second := makeSheet("A,x,5,\nA,x,5,\n"), makeSheet("B,x,5,\nB,x,5,\n")
	askQuestions(t, s, first, nil, "file:repeats=add")
	arguments := expectAnswers(t, s, first, "file:repeats=add")
	expectAnswers(t, s, second)
	askQuestions(t, s, second, nil, "file:repeats=once")
	if reason := checkArguments(t, s, arguments); reason != "" {
		t.Errorf("the answer about another file gives the reason %q", reason)
	}
}

func TestAnswerAboutTheTemplateReplacesOneAboutTheFile(t *testing.T) {
	s := NewService(eventtest.NewMesh())
	log := Sheet{Content: []byte("date,site,item,received\n2027-01-08,A,x,3\n2027-01-09,A,x,1\n"), Day: "2027-01-09"}
	seen := askQuestions(t, s, log, nil, "file:log=count").Seen
	arguments := expectAnswers(t, s, log, "file:log=count")
	askQuestions(t, s, log, seen, "log=day")
	expectAnswers(t, s, log, "log=day")
	if checkArguments(t, s, arguments) == "" {
		t.Error("the job with the replaced answer still follows the answers")
	}
}

func TestChangedAnswerOutdatesItsJobs(t *testing.T) {
	mesh := eventtest.NewMesh()
	sender, other := NewService(mesh), NewService(mesh)
	seen := askQuestions(t, sender, spoiledSheet, nil, asIgnored).Seen
	arguments := expectAnswers(t, sender, spoiledSheet, asIgnored)
	if reason := checkArguments(t, other, arguments); reason != "" {
		t.Fatalf("a current job has the reason %q", reason)
	}
	askQuestions(t, other, spoiledSheet, seen, asStatus)
	askQuestions(t, sender, spoiledSheet, nil, asIgnored) // a delayed repetition of the first request
	expectAnswers(t, sender, spoiledSheet, asStatus)
	if reason := checkArguments(t, sender, arguments); !strings.Contains(reason, "has since been changed") {
		t.Errorf("the reason is %q; expected the change", reason)
	}
}

func TestAnswersOnBothSidesOfAForkAreAskedAbout(t *testing.T) {
	left, right := eventtest.NewMesh(), eventtest.NewMesh()
	s := NewService(left)
	askQuestions(t, s, spoiledSheet, nil, asIgnored)
	arguments := expectAnswers(t, s, spoiledSheet, asIgnored)
	askQuestions(t, NewService(right), spoiledSheet, nil, asStatus)
	left.Merge(right)
	if reason := checkArguments(t, s, arguments); !strings.Contains(reason, "another person has answered otherwise") {
		t.Errorf("the reason is %q; expected the dispute", reason)
	}
	disputed := askQuestions(t, NewService(left), spoiledSheet, nil)
	if !disputed.HasOpenQuestion() || !slices.Equal(disputed.Questions[0].DisputedAnswers, []string{asStatus, asIgnored}) {
		t.Fatalf("the questions are %+v; expected an open one with both answers", disputed.Questions)
	}
	expectAnswers(t, s, spoiledSheet)
	askQuestions(t, s, spoiledSheet, disputed.Seen, asIgnored)
	if reason := checkArguments(t, s, arguments); reason != "" {
		t.Errorf("the reason is %q after the job's answer was confirmed", reason)
	}
}

func TestInterruptedAnswerReachesEveryDeviceWhenRepeated(t *testing.T) {
	for seed := range uint64(100) {
		mesh, random := eventtest.NewMesh(), rand.New(rand.NewPCG(seed, 0))
		sender, other := NewService(mesh), NewService(mesh)
		seen := askQuestions(t, other, spoiledSheet, nil, asIgnored).Seen
		expectAnswers(t, sender, spoiledSheet, asIgnored)
		requests := make(chan bool, 1)
		mesh.Intercept = func() bool { // a listing calls it concurrently
			requests <- true
			defer func() { <-requests }()
			return random.IntN(12) > 0
		}
		for err := errors.ErrUnsupported; err != nil; {
			_, err = NewService(mesh).Ask(t.Context(), spoiledSheet, []string{asStatus}, seen)
		}
		mesh.Intercept = nil
		expectAnswers(t, sender, spoiledSheet, asStatus)
	}
}

func TestAnswerToNoQuestionIsRefused(t *testing.T) {
	s := NewService(eventtest.NewMesh())
	for _, answers := range [][]string{{"column:hali"}, {"column:hali=nonsense"}, {"column:mkoa=area"}, {asStatus, asIgnored}, {asIgnored, "log=day"}} {
		if _, err := s.Ask(t.Context(), spoiledSheet, answers, nil); !errors.Is(err, client.CodeInvalidRequest) {
			t.Errorf("%q gave the error %v; expected an invalid request", answers, err)
		}
	}
	expectAnswers(t, s, spoiledSheet)
}

func TestAnswerAboutAnItemHoldsOnADayWithoutTheOtherItem(t *testing.T) {
	mesh := eventtest.NewMesh()
	askQuestions(t, NewService(mesh), Sheet{Content: []byte("site,item,qty\nA,Rice,9\nA,Rice mbovu,5\n")}, nil, "name:ricembovu=skip")
	job, err := NewService(mesh).Prepare(t.Context(), Sheet{Content: []byte("site,item,qty\nB,Oil,7\nB,Rice mbovu,5\n")})
	if err != nil || string(job.Output) != supply.OutputHeader+"B,Oil,7,\n" {
		t.Errorf("the job is %q, %v; expected only the oil", job, err)
	}
}

func TestRejectedRowIsRepairedOnAnyDevice(t *testing.T) {
	mesh, sheet := eventtest.NewMesh(), Sheet{Content: []byte("site,item,qty\nA,x,many\n")}
	sender, other := NewService(mesh), NewService(mesh)
	expectAnswers(t, sender, sheet)
	if _, isStored, err := other.LoadInput(t.Context(), sha256.Sum256(sheet.Content)); !isStored {
		t.Fatalf("the rejected file is not stored: %v", err)
	}
	repair := askQuestions(t, other, sheet, nil).RejectedRows[0].Key + ":3=1,5"
	seen := askQuestions(t, other, sheet, nil, repair).Seen
	arguments := expectAnswers(t, sender, sheet, repair)
	askQuestions(t, other, sheet, seen, "file:repair:2:3=")
	if answers, err := sender.LoadAnswersOf(t.Context(), [][]string{nil, arguments}); err != nil || answers.Check(arguments) == "" {
		t.Errorf("the job with the withdrawn repair still follows the answers; error %v", err)
	}
	if _, err := other.Ask(t.Context(), Sheet{Content: []byte("site,item,qty\nA,x,5\n")}, []string{repair}, nil); !errors.Is(err, client.CodeInvalidRequest) {
		t.Errorf("the repair of a sheet that counts gave the error %v; expected an invalid request", err)
	}
}

func TestDisputedRepairIsReplacedByOneThatHasSeenIt(t *testing.T) {
	s, sheet := NewService(eventtest.NewMesh()), Sheet{Content: []byte("site,item,qty\nA,x,many\n")}
	askQuestions(t, s, sheet, nil, "file:repair:2:3=10")
	disputed := askQuestions(t, s, sheet, nil, "file:repair:2:3=20")
	if !strings.Contains(disputed.Error, `"10" and "20"`) || !strings.Contains(disputed.RejectedRows[0].Problem, `"10" and "20"`) {
		t.Errorf("the questionnaire is %+v; expected both values in its error and in the row's problem", disputed)
	}
	expectAnswers(t, s, sheet)
	askQuestions(t, s, sheet, disputed.Seen, "file:repair:2:3=15")
	expectAnswers(t, s, sheet, "file:repair:2:3=15")
}

func TestTooManyAnswersAreExplained(t *testing.T) {
	s, sheet := NewService(eventtest.NewMesh()), Sheet{Content: []byte("site,item,qty,Remarks\n")}
	var answers []string
	for index := range 150 {
		sheet.Content = fmt.Appendf(sheet.Content, "A,item %d,5,remark %[1]d\n", index)
		answers = append(answers, fmt.Sprintf("note:remarks:remark%d=count", index))
	}
	if questionnaire := askQuestions(t, s, sheet, nil, answers...); !strings.Contains(questionnaire.Error, "exceed 2560 bytes") {
		t.Errorf("the error is %q; expected the limit", questionnaire.Error)
	}
	expectAnswers(t, s, sheet)
	askQuestions(t, s, sheet, nil, "file:notes=count")
	expectAnswers(t, s, sheet, "file:notes=count")
}
