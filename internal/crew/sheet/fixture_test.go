package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/event/eventtest"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/node/uptime"
	"cepheid.example/ceres/internal/protocol/model"
)

var (
	firstNoon   = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	tallyModule = make([]byte, 2048)
	fakeTally   = event.NewProgram(func() ([]byte, error) { return tallyModule, nil })
)

func init() {
	tallyPrograms, drainTimeout = append(tallyPrograms, model.MakeBlobRef(tallyModule).Digest.String()), 0
}

// formatDay returns the date of day 1, 2 and so on.
func formatDay(number int) string { return formatDate(firstNoon.AddDate(0, 0, number-1)) }

// testNode is a service with its device. Its clock advances by a millisecond with each reading.
type testNode struct {
	*Service
	device          *sheettest.Device
	statePath       string
	offset          atomic.Int64 // from firstNoon
	hasUnsentSheets atomic.Bool
	// clockError is the part of offset by which the clock was set.
	clockError time.Duration
	bootCount  int
}

func newTestNode(t testing.TB, mesh *sheettest.Mesh, ticks *atomic.Int64) *testNode {
	n := &testNode{device: mesh.AddDevice(), statePath: filepath.Join(t.TempDir(), "sender.json")}
	n.restart(ticks)
	return n
}

func (n *testNode) restart(ticks *atomic.Int64) {
	n.Service = NewService(n.device, Config{StatePath: n.statePath, HasUnsentSheets: n.hasUnsentSheets.Load, GetTime: func() time.Time {
		return firstNoon.Add(time.Duration(n.offset.Load()) + time.Duration(ticks.Add(1))*time.Millisecond)
	}, ReadUptime: func() uptime.Reading {
		return uptime.Reading{BootID: fmt.Sprint(n.bootCount), Elapsed: time.Duration(n.offset.Load()) - n.clockError}
	}})
	n.tally = fakeTally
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

type queuedSheet struct {
	node    *testNode
	draft   Draft
	content []byte
}

// script runs lines of the form "[LABEL:] COMMAND ARGUMENTS [-> EXPECTED]" on three nodes. A label stands for its sheet's ID.
type script struct {
	testing.TB
	mesh    *sheettest.Mesh
	nodes   []*testNode
	node    *testNode // runs the next command
	ticks   atomic.Int64
	values  map[string]string
	outbox  map[string]queuedSheet
	forked  *eventtest.Mesh
	lastSum *client.Sum
}

func newScript(t testing.TB) *script {
	s := &script{TB: t, mesh: sheettest.NewMesh(eventtest.NewMesh()), values: map[string]string{}, outbox: map[string]queuedSheet{}}
	for number := range 4 {
		s.values[fmt.Sprint("day", number)] = formatDay(number)
	}
	for range 3 {
		s.nodes = append(s.nodes, newTestNode(t, s.mesh, &s.ticks))
	}
	s.node = s.nodes[0]
	return s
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
	sheet, err := s.callService(words[0], cmp.Or(arguments[:min(1, len(arguments))]...), arguments[min(1, len(arguments)):])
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

func (s *script) decide(verb, id string, rest []string) (client.Sheet, error) {
	command := resolver.Command{Action: resolver.Action(verb), ID: id, SeenCount: resolver.AnyCount, IsOwner: true}
	for _, word := range rest {
		count, isCount := strings.CutPrefix(word, "seen=")
		switch {
		case isCount:
			command.SeenCount, _ = strconv.Atoi(count)
		case word == "other_sites":
			command.IsWhole = true
		case verb == "assign":
			command.Day = word
		default:
			command.OtherIDs = append(command.OtherIDs, word)
		}
	}
	if verb == "undo" {
		sheet, _ := s.node.Get(s.Context(), id)
		command.Token = cmp.Or(sheet.LastDecision, &client.Decision{}).ID
	}
	return s.node.Decide(s.Context(), command)
}

func (s *script) callService(verb, first string, rest []string) (sheet client.Sheet, err error) {
	s.Helper()
	ctx := s.Context()
	switch verb {
	case "send":
		return s.node.Send(ctx, s.makeSubmission(first, rest))
	case "queue", "queued": // the latter also flushes
		sheet, err = s.queueSheet(s.makeSubmission(first, rest))
		if verb == "queue" || err != nil || sheet.State != client.SheetQueued {
			return sheet, err
		}
		return s.flushSheet(sheet.ID)
	case "flush":
		return s.flushSheet(first)
	case "get":
		return s.node.Get(ctx, first)
	case "confirm", "replace", "withdraw", "assign", "undo":
		return s.decide(verb, first, rest)
	case "reason":
		sheet, err = s.node.Get(ctx, first)
		return client.Sheet{State: client.SheetState(strings.ReplaceAll(sheet.Reason, cmp.Or(cmp.Or(rest...), "ID"), "ID"))}, err
	case "sites":
		decision := client.SiteDecision{Action: client.SiteAction(first), Day: rest[0], Sites: rest[1:]}
		switch first {
		case "undo":
			decision.ID, decision.Sites = rest[1], nil
		case "accept", "retire":
			decision.Sites = nil
			for _, number := range rest[1:] {
				decision.Devices = append(decision.Devices, "000"+number+"0000")
			}
		}
		decision, err = s.node.DecideSites(ctx, decision, true)
		sheet.ID = decision.ID
	case "job", "legacy": // as PUT /v1/jobs/{id} stores it under this release or the second
		content := formatSheet(rest[0])
		outcome := map[string]*model.Outcome{"": sheettest.RunTally(content), "failed": {ExitCode: 1}}[cmp.Or(rest[1:]...)]
		digest, _ := model.ParseDigest(tallyPrograms[map[string]int{"job": len(tallyPrograms) - 1, "legacy": 1}[verb]])
		s.mesh.SetJob(first, model.Spec{Program: model.BlobRef{Digest: digest}, Input: model.MakeBlobRef([]byte(content))}, outcome)
		sheet.ID = first
	case "sum":
		sheet.State = client.SheetState(s.computeSum(first))
	default:
		s.changeMesh(verb, first, rest)
	}
	return sheet, err
}

func (s *script) changeMesh(verb, first string, rest []string) {
	number, _ := strconv.Atoi(first)
	switch verb {
	case "time", "clock": // of all nodes, or of the current one
		moment, _ := time.Parse(time.DateTime, first+" "+cmp.Or(cmp.Or(rest...), "13:00")+":00")
		for _, n := range map[string][]*testNode{"time": s.nodes, "clock": {s.node}}[verb] {
			n.offset.Store(int64(moment.Sub(firstNoon)))
		}
	case "set_clock": // by a duration, while no time passes
		change, _ := time.ParseDuration(first)
		s.node.offset.Add(int64(change))
		s.node.clockError += change
	case "reboot":
		s.node.bootCount++
	case "on":
		s.node = s.nodes[number]
	case "cut", "heal":
		s.nodes[number].device.SetCutOff(verb == "cut")
	case "resize":
		view := s.node.device.GetView()
		s.nodes[number].device.LeaveView()
		s.requireNoError(s.node.EnrollMembers(s.Context(), view))
	case "leave":
		end, err := s.node.BeginLeave(s.Context())
		s.requireNoError(err)
		s.node.device.SetCutOff(true)
		s.node.device.LeaveView()
		end()
	case "members":
		s.mesh.OtherMemberCount = number - len(s.nodes)
	case "restart":
		s.node.restart(&s.ticks)
	case "run": // the background work of every node
		for _, n := range s.nodes {
			n.updateSender(s.Context())
			n.storeConversion(s.Context())
			n.storeSummaries(s.Context())
		}
	case "fork": // later commands do not see those between "fork" and "switch", until "merge"
		s.forked = eventtest.NewMesh()
		s.forked.Merge(s.mesh.Mesh)
	case "switch":
		s.forked, s.mesh.Mesh = s.mesh.Mesh, sheettest.NewMesh(s.forked).Mesh
		s.forgetJobs()
	case "merge":
		s.mesh.Merge(s.forked)
		s.mesh.Policy.Forks = append(s.mesh.Policy.Forks, model.ForkRecord{ID: uint64(len(s.mesh.Policy.Forks))})
	case "recover":
		s.mesh.Policy.AbandonedBefore += 100
	case "block":
		s.mesh.BlockedPrefix = first
	case "lose":
		for _, id := range s.mesh.ListIDs(first) {
			s.mesh.DeleteJob(id)
		}
		s.forgetJobs()
	case "falsify": // as a faulty worker does
		saved, _ := s.mesh.Get(s.Context(), first, 0)
		s.mesh.SetJob(first, saved.Spec, sheettest.RunTally(formatSheet(rest[0])))
		s.forgetJobs()
	case "lose_output":
		saved, _ := s.mesh.Get(s.Context(), first, 0)
		s.mesh.SetJob(first, saved.Spec, &model.Outcome{OutputRef: model.BlobRef{Size: 2 * model.MaxInlineSize}})
		s.forgetJobs()
	default:
		s.Fatalf("unknown command %q", verb)
	}
}

// forgetJobs follows a change of stored jobs that the view does not show.
func (s *script) forgetJobs() {
	for _, n := range s.nodes {
		n.index.Store(nil)
	}
}

func (s *script) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *script) makeSubmission(totals string, flags []string) client.SheetSubmission {
	values := map[string]string{"name": "stock.csv", "token": client.GenerateToken()}
	for _, flag := range flags {
		name, value, _ := strings.Cut(flag, "=")
		values[name] = cmp.Or(s.expandValue(value), "true")
	}
	content := strings.Replace(formatSheet(totals), "quantity", cmp.Or(values["title"], "quantity"), 1)
	if values["gap"] != "" {
		content = strings.Replace(content, "\n", "\n\n", 1)
	}
	if values["waybill"] != "" {
		content = "#the references are " + strings.ReplaceAll(values["waybill"], ",", " ") + "\n" + content
	} else if values["since"] != "" {
		content = "#the rows are dated " + values["since"] + " to " + values["until"] + "\n" + content
	}
	if values["crlf"] != "" {
		content = "\ufeff" + strings.ReplaceAll(content, "\n", "\r\n")
	}
	modifiedMillis, _ := strconv.ParseInt(values["modified"], 10, 64)
	if values["token"] == "none" {
		values["token"] = ""
	}
	return client.SheetSubmission{Content: []byte(content), SubmittedOn: values["submitted_on"], Token: values["token"], SheetOptions: client.SheetOptions{
		Name: values["name"], ModifiedMillis: modifiedMillis, NeedsVerification: values["verify"] != "",
		Day: values["day"], Replaces: values["replaces"], IsDelivery: values["add"] != "", IsSeparate: values["separate"] != "",
		CountsAgain: values["again"] != "", ChangesSites: values["other_sites"] != "", ConfirmsDay: values["confirm_day"] != "", IsDelayed: values["delayed"] != "",
	}}
}

func (s *script) queueSheet(submission client.SheetSubmission) (client.Sheet, error) {
	draft, question, err := s.node.MakeDraft(submission)
	if err = cmp.Or(s.node.CheckMayQueue(s.Context()), err); err != nil || question != nil {
		return *cmp.Or(question, &client.Sheet{}), err
	}
	s.outbox[draft.ID] = queuedSheet{s.node, draft, submission.Content}
	s.node.hasUnsentSheets.Store(true)
	return client.Sheet{ID: draft.ID, State: client.SheetQueued}, nil
}

// flushSheet keeps the entry, so that a script can repeat the attempt.
func (s *script) flushSheet(id string) (client.Sheet, error) {
	queued := s.outbox[id]
	_, sheet, err := queued.node.SendDraft(s.Context(), queued.draft, queued.content, 0)
	queued.node.hasUnsentSheets.Store(err != nil)
	return sheet, err
}

// computeSum returns the total of rice of a day or prefix, followed by what makes it incomplete.
func (s *script) computeSum(scope string) string {
	s.Helper()
	day, prefix := scope, ""
	if !resolver.IsDay(scope) {
		day, prefix = "", scope
	}
	sum, failures, err := s.node.Sum(s.Context(), day, prefix)
	s.requireNoError(err)
	s.lastSum = sum
	s.node.checkIndex(s.Context())
	parts := []string{"0"}
	if index := slices.IndexFunc(sum.Items, func(total client.Total) bool { return total.Item == "Rice" }); index >= 0 {
		parts[0] = sum.Items[index].Quantity
	}
	for _, sheet := range sum.Sheets {
		if !sheet.State.IsSettled() {
			parts = append(parts, string(sheet.State))
		}
		if day != "" && sheet.Question != client.QuestionUnassigned && len(failures) == 0 && len(sum.Sheets) < 20 {
			s.requireSameState(sheet)
		}
	}
	for _, report := range sum.SiteReports {
		if !report.State.IsSettled() {
			parts = append(parts, string(report.State)+":"+report.Site)
		}
	}
	for _, sender := range sum.UnreachableSenders {
		parts = append(parts, "awaits:"+sender.Device[3:4])
	}
	if sum.MayLackDecisions {
		parts = append(parts, "recovery")
	}
	if sum.Complete != (len(parts) == 1) {
		s.Fatalf("the sum %q has Complete=%t", parts, sum.Complete)
	}
	slices.Sort(parts[1:])
	if len(failures) > 0 {
		parts = append(parts, "blocked")
	}
	return strings.Join(parts, " ")
}

func (s *script) requireSameState(listed client.Sheet) {
	s.Helper()
	sheet, err := s.node.Get(s.Context(), listed.ID)
	if err != nil || sheet.State != listed.State && listed.State != client.SheetDuplicate || sheet.Question != listed.Question ||
		sheet.State == listed.State && sheet.Reason != listed.Reason {
		s.Fatalf("Get returned %+v, %v; expected the state in the sum, %+v", sheet, err, listed)
	}
}
