package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/protocol/model"
)

var (
	firstNoon   = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	tallyModule = make([]byte, 2048)
	fakeTally   = newProgram(func() ([]byte, error) { return tallyModule, nil })
)

func init() { tallyPrograms = append(tallyPrograms, model.MakeBlobRef(tallyModule).Digest.String()) }

// formatDay returns the date of day 1, 2 and so on.
func formatDay(number int) string { return firstNoon.AddDate(0, 0, number-1).Format(time.DateOnly) }

// newNode returns a service whose clock starts at start.
func newNode(mesh *sheettest.Mesh, start time.Time) *Service {
	service, creationTime := NewService(mesh), time.Now()
	service.tally, service.getTime, service.days.lifetime = fakeTally, func() time.Time { return start.Add(time.Since(creationTime)) }, 0
	return service
}

// formatSheet expands "A=5,B:Soap=7" to a sheet, in which the default item is rice and an underscore is a space.
func formatSheet(totals string) string {
	content := sheettest.Header
	for total := range strings.SplitSeq(strings.ReplaceAll(totals, "_", " "), ",") {
		name, quantity, _ := strings.Cut(total, "=")
		site, item, _ := strings.Cut(name, ":")
		content += fmt.Sprintf("%s,%s,%s,kg\n", site, cmp.Or(item, "Rice"), quantity)
	}
	return content
}

// script runs lines of the form "[LABEL:] COMMAND ARGUMENTS [-> EXPECTED]". A label stands for its sheet's ID.
type script struct {
	testing.TB
	mesh    *sheettest.Mesh
	service *Service
	values  map[string]string
}

func newScript(t testing.TB) *script {
	mesh := sheettest.NewMesh()
	return &script{t, mesh, newNode(mesh, firstNoon), map[string]string{"day0": formatDay(0), "day1": formatDay(1), "day2": formatDay(2), "day3": formatDay(3)}}
}

// runLines expects the state counted if a line names no result.
func (s *script) runLines(text string) {
	s.Helper()
	for line := range strings.Lines(strings.TrimSpace(text)) {
		command, expected, _ := strings.Cut(strings.TrimSpace(line), " -> ")
		if actual := s.runCommand(command); actual != cmp.Or(expected, "counted") && actual != expected {
			s.Fatalf("%q gives %q; expected %q", command, actual, cmp.Or(expected, "counted"))
		}
	}
}

func (s *script) expandValue(word string) string {
	label, suffix, hasSuffix := strings.Cut(word, "+")
	if hasSuffix {
		return s.values[label] + suffix
	}
	return cmp.Or(s.values[word], word)
}

func (s *script) runCommand(command string) string {
	s.Helper()
	words := strings.Fields(command)
	label, hasLabel := strings.CutSuffix(words[0], ":")
	if hasLabel {
		words = words[1:]
	}
	var arguments []string
	for _, word := range words[1:] {
		arguments = append(arguments, s.expandValue(word))
	}
	sheet, err := s.callService(words[0], arguments[0], arguments[1:])
	if code, hasCode := errors.AsType[client.Code](err); hasCode {
		return string(code)
	} else if err != nil {
		return err.Error()
	}
	if hasLabel {
		s.values[label] = sheet.ID
	}
	return strings.Join(strings.Fields(fmt.Sprint(sheet.State, map[bool]string{true: " repeated"}[sheet.Repeated], " ", sheet.Question)), " ")
}

func (s *script) callService(verb, first string, rest []string) (sheet client.Sheet, err error) {
	s.Helper()
	ctx, seenCount := s.Context(), AnyCount
	if len(rest) > 0 && strings.HasPrefix(rest[len(rest)-1], "seen=") {
		seenCount, _ = strconv.Atoi(strings.TrimPrefix(rest[len(rest)-1], "seen="))
		rest = rest[:len(rest)-1]
	}
	switch verb {
	case "send":
		return s.sendSheet(first, rest)
	case "get":
		return s.service.Get(ctx, first)
	case "confirm":
		return s.service.Confirm(ctx, first, seenCount, Answer{OtherIDs: rest})
	case "replace":
		return s.service.Replace(ctx, first, seenCount, rest)
	case "withdraw":
		return s.service.Withdraw(ctx, first, seenCount)
	case "assign":
		return s.service.Assign(ctx, first, seenCount, rest[0])
	case "undo":
		sheet, _ = s.service.Get(ctx, first)
		return s.service.Undo(ctx, first, cmp.Or(sheet.LastDecision, &client.Decision{}).ID, true)
	case "reason":
		sheet, err = s.service.Get(ctx, first)
		return client.Sheet{State: client.SheetState(strings.ReplaceAll(sheet.Reason, cmp.Or(cmp.Or(rest...), "ID"), "ID"))}, err
	case "sites":
		decision := client.SiteDecision{Action: client.SiteAction(first), Day: rest[0], Sites: rest[1:]}
		if first == "undo" {
			decision.ID, decision.Sites = rest[1], nil
		}
		decision, err = s.service.DecideSites(ctx, decision, true)
		sheet.ID = decision.ID
	case "job", "legacy": // as PUT /v1/jobs/{id} stores it under this or the previous release
		content := formatSheet(rest[0])
		outcome := map[string]*model.Outcome{"": sheettest.RunTally(content), "failed": {ExitCode: 1}}[cmp.Or(rest[1:]...)]
		s.mesh.SetJob(first, tallyPrograms[map[string]int{"job": len(tallyPrograms) - 1, "legacy": 1}[verb]], content, outcome)
		sheet.ID = first
	case "node": // with another clock
		start, _ := time.Parse(time.DateTime, first+" "+cmp.Or(cmp.Or(rest...), "13:00")+":00")
		s.service = newNode(s.mesh, start)
	case "unreachable":
		s.mesh.UnreachableCount, err = strconv.Atoi(first)
	case "epoch":
		_, err = fmt.Sscan(first, &s.mesh.Epoch)
	case "device":
		s.mesh.DeviceNumber = first[0] - '0'
	case "foreign":
		s.mesh.SetJob(first, "", "", &model.Outcome{})
		sheet.ID = first
	case "block":
		s.mesh.BlockedPrefix = first
	case "lose":
		s.mesh.DeleteJob(first)
	case "lose_entry":
		s.mesh.DeleteJob(formatSheetLog(first) + rest[0])
	case "sum":
		sheet.State = client.SheetState(s.computeSum(first))
	default:
		s.Fatalf("unknown command %q", verb)
	}
	return sheet, err
}

func (s *script) sendSheet(totals string, flags []string) (client.Sheet, error) {
	values := map[string]string{"name": "stock.csv"}
	for _, flag := range flags {
		name, value, _ := strings.Cut(flag, "=")
		values[name] = cmp.Or(s.expandValue(value), "true")
	}
	content := formatSheet(totals)
	content = strings.Replace(content, "quantity", cmp.Or(values["title"], "quantity"), 1)
	if values["gap"] != "" {
		content = strings.Replace(content, "\n", "\n\n", 1)
	}
	if values["crlf"] != "" {
		content = "\ufeff" + strings.ReplaceAll(content, "\n", "\r\n")
	}
	submission := client.SheetSubmission{Content: []byte(content), SubmittedOn: values["submitted_on"], SheetOptions: client.SheetOptions{
		Name: values["name"], Day: values["day"], Replaces: values["replaces"], IsDelivery: values["add"] != "", IsSeparate: values["separate"] != "",
		CountsAgain: values["again"] != "", ChangesSites: values["other_sites"] != "", ConfirmsDay: values["confirm_day"] != "", IsDelayed: values["delayed"] != "",
	}}
	if values["queued"] != "" {
		delay, _ := time.ParseDuration(values["after"])
		queued := Queued{ID: "tally/" + values["queued"] + "/queued", Token: fmt.Sprint(totals, flags), Time: firstNoon.Add(delay), Doubt: values["doubt"], SavedID: values["saved"]}
		if values["untimed"] != "" {
			queued.Time = time.Time{}
		}
		_, _ = fmt.Sscan(values["epoch"], &queued.Epoch) // 0 without the flag
		return s.service.SendQueued(s.Context(), submission, queued)
	}
	return s.service.Send(s.Context(), submission)
}

// computeSum returns the total of rice of a day or prefix, followed by what makes it incomplete.
func (s *script) computeSum(scope string) string {
	s.Helper()
	day, prefix := scope, ""
	if !isDay(scope) {
		day, prefix = "", scope
	}
	sum, _, err := s.service.Sum(s.Context(), day, prefix)
	if err != nil {
		s.Fatal(err)
	}
	parts := []string{"0"}
	if index := slices.IndexFunc(sum.Items, func(total client.Total) bool { return total.Item == "Rice" }); index >= 0 {
		parts[0] = sum.Items[index].Quantity
	}
	for _, sheet := range sum.Sheets {
		if !sheet.State.IsSettled() {
			parts = append(parts, string(sheet.State))
		}
		if day != "" && sheet.Question != client.QuestionUnassigned {
			requireSameState(s, s.service, sheet)
		}
	}
	for _, report := range sum.SiteReports {
		if !report.State.IsSettled() {
			parts = append(parts, string(report.State)+":"+report.Site)
		}
	}
	if sum.UnreachableDevices > 0 {
		parts = append(parts, "unreachable")
	}
	if sum.Complete != (len(parts) == 1) {
		s.Fatalf("the sum %q has Complete=%t", parts, sum.Complete)
	}
	slices.Sort(parts[1:])
	return strings.Join(parts, " ")
}

func requireSameState(t testing.TB, service *Service, listed client.Sheet) {
	t.Helper()
	sheet, err := service.Get(t.Context(), listed.ID)
	if err != nil || sheet.State != listed.State || sheet.Question != listed.Question || sheet.Reason != listed.Reason {
		t.Fatalf("Get returned %+v, %v; expected the state in the sum, %+v", sheet, err, listed)
	}
}
