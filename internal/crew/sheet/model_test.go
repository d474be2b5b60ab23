package sheet

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

var (
	seedCount = flag.Int("seeds", 150, "the number of random histories in TestSumEqualsWhatTheCrewsMeant")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first")
)

// document is one stock count or delivery as its crew thinks of it. The model consists of these, and shares no logic with the resolver.
type document struct {
	name, waybill string
	sites         []string
	isDelivery    bool
	day           string
	versions      []*version // the last one with totals is what the crew means
	isWithdrawn   bool
	// hasPlainEdit means that a version was sent like a new sheet. Nothing could then connect it with
	// a concurrent assignment or withdrawal, so a document has either that or those.
	hasPlainEdit, wasAssigned bool
}

type version struct {
	*document
	quantity int // at each site; 0 if tally rejects the file
	id       string
}

func (d *document) getLatest() *version {
	for _, v := range slices.Backward(d.versions) {
		if v.quantity > 0 {
			return v
		}
	}
	return nil
}

type modelCounts struct{ settledSums, unsettledSums, answers, failures, merges atomic.Int64 }

// crews plays the senders and a coordinator who knows what they meant, and who answers only what a sum asks.
type crews struct {
	*script
	*rand.Rand
	counts       *modelCounts
	documents    []*document
	versionsByID map[string]*version
	queuedIDs    []string // in the outbox of the last node
	forkStage    int      // 1 and 2 are the sides of a fork
	lastQuantity int
	log          []string
}

var modelDays = []string{formatDay(0), formatDay(1)}

func pick[T any](c *crews, items []T) T { return items[c.IntN(len(items))] }

func (c *crews) logf(format string, arguments ...any) {
	c.log = append(c.log, fmt.Sprintf(format, arguments...))
}

func (c *crews) fail(format string, arguments ...any) {
	c.Helper()
	c.Fatalf("%s\n%s", strings.Join(c.log, "\n"), fmt.Sprintf(format, arguments...))
}

// call runs request on a connected node. Its node may crash at any step, after which the client repeats it on another.
func (c *crews) call(request func(*testNode) (client.Sheet, error)) (client.Sheet, error) {
	var stepCount atomic.Int64
	crashed, next, failingStep := pick(c, c.nodes[:2]), pick(c, c.nodes[:2]), c.Int64N(30)
	c.mesh.Intercept = func() bool { return stepCount.Add(1) <= failingStep }
	sheet, err := request(crashed)
	c.mesh.Intercept = nil
	if _, isUnavailable := errors.AsType[*UnavailableError](err); isUnavailable {
		c.counts.failures.Add(1)
		crashed.restart(&c.ticks)
		sheet, err = request(next)
	}
	return sheet, err
}

func (c *crews) sendVersion(v *version, replacedID string, isQueued bool) {
	var totals []string
	for _, site := range v.sites {
		totals = append(totals, site+"="+map[bool]string{true: fmt.Sprint(v.quantity), false: fmt.Sprint("x", len(v.versions))}[v.quantity > 0])
	}
	flags := []string{"name=" + v.name, fmt.Sprintf("token=%012x", c.Uint64()>>16), pick(c, []string{"crlf", "lf"})}
	for flag, isSet := range map[string]bool{"add": v.isDelivery, "waybill=" + v.waybill: v.waybill != "", "replaces=" + replacedID: replacedID != "", "day=" + v.day: replacedID == ""} {
		if isSet {
			flags = append(flags, flag)
		}
	}
	submission := c.makeSubmission(strings.Join(totals, ","), flags)
	submission.Content = append(submission.Content, map[bool]string{false: v.name}[v.quantity > 0]...)
	if v.id != "" && replacedID == "" && resolver.IsDay(GetDay(v.id)) && c.IntN(2) == 0 {
		submission.Day = GetDay(v.id) // an old command is run again
	}
	id, _ := FormatID(submission.SheetOptions, submission.Token)
	c.versionsByID[id] = v
	if v.id == "" {
		v.id = id
	}
	var sheet client.Sheet
	var err error
	if c.node = c.nodes[2]; isQueued {
		c.node.device.SetCutOff(true)
		sheet, err = c.queueSheet(submission)
		c.queuedIDs = append(c.queuedIDs, id)
	} else {
		sheet, err = c.call(func(n *testNode) (client.Sheet, error) { return n.Send(c.Context(), submission) })
	}
	c.logf("send %s %v replaces=%s: %s %s %s", id, totals, replacedID, sheet.ID, sheet.State, sheet.Question)
	if c.node = c.nodes[0]; err != nil {
		c.fail("Send: %v", err)
	}
}

// flushOutbox sends the entries in any order, and some of them twice.
func (c *crews) flushOutbox() {
	c.nodes[2].device.SetCutOff(false)
	c.Shuffle(len(c.queuedIDs), func(i, j int) { c.queuedIDs[i], c.queuedIDs[j] = c.queuedIDs[j], c.queuedIDs[i] })
	for _, id := range slices.Concat(c.queuedIDs, c.queuedIDs[:c.IntN(len(c.queuedIDs)+1)]) {
		sheet, err := c.call(func(*testNode) (client.Sheet, error) { return c.flushSheet(id) })
		c.logf("flush %s: %s %s %s", id, sheet.ID, sheet.State, sheet.Question)
		if err != nil {
			c.fail("SendDraft: %v", err)
		}
	}
	c.queuedIDs = nil
}

func (c *crews) addVersion(d *document, isValid bool) *version {
	c.lastQuantity++
	d.versions = append(d.versions, &version{document: d, quantity: map[bool]int{true: c.lastQuantity}[isValid]})
	return d.versions[len(d.versions)-1]
}

func (c *crews) startDocument() {
	d := &document{name: fmt.Sprintf("d%d.csv", len(c.documents)), isDelivery: c.IntN(2) == 0, day: pick(c, modelDays)}
	d.sites = pick(c, [][]string{{"A"}, {"B"}, {"C"}, {"D"}, {"A", "B"}})
	if d.isDelivery && c.IntN(2) == 0 {
		d.waybill = d.name
	}
	v := c.addVersion(d, true)
	if twin := pick(c, append(c.documents, d)); d.isDelivery && twin.isDelivery && c.IntN(2) == 0 { // another truck with the same goods
		d.sites, v.quantity = twin.sites, twin.versions[0].quantity
	}
	c.documents = append(c.documents, d)
	c.sendVersion(v, "", c.IntN(4) == 0)
}

func (c *crews) decideSheet(command resolver.Command) client.Sheet {
	seen, err := c.nodes[0].Get(c.Context(), command.ID)
	command.SeenCount, command.IsOwner = seen.DecisionCount, true
	var sheet client.Sheet
	if err == nil {
		sheet, err = c.call(func(n *testNode) (client.Sheet, error) { return n.Decide(c.Context(), command) })
	}
	c.logf("%s %s %v %s: %s %s", command.Action, command.ID, command.OtherIDs, command.Day, sheet.State, sheet.Question)
	if err != nil {
		c.fail("Decide: %v", err)
	}
	return sheet
}

// listSheets returns the states of the versions of d that this side of the mesh has.
func (c *crews) listSheets(d *document) (sheets []client.Sheet) {
	for _, id := range slices.Sorted(maps.Keys(c.versionsByID)) {
		if c.versionsByID[id].document != d {
			continue
		}
		if sheet, err := c.nodes[0].Get(c.Context(), id); err == nil {
			sheets = append(sheets, sheet)
		}
	}
	return sheets
}

func (c *crews) changeDocument(d *document) {
	visible := c.listSheets(d)
	if len(visible) == 0 {
		return
	}
	chosen := pick(c, visible)
	switch choice, v := c.IntN(9), c.versionsByID[chosen.ID]; {
	case choice == 0:
		c.sendVersion(v, "", c.IntN(2) == 0)
	case d.isWithdrawn:
	case choice == 1 && !d.wasAssigned:
		d.hasPlainEdit = true
		c.sendVersion(c.addVersion(d, true), "", c.IntN(3) == 0)
	case choice == 2 && !d.hasPlainEdit:
		if !slices.ContainsFunc(visible, func(sheet client.Sheet) bool { return c.versionsByID[sheet.ID] == d.versions[0] }) {
			return // withdrawing only a correction restores what it corrects
		}
		d.isWithdrawn = true
		c.withdrawDocument(d)
	case choice == 3 && !d.hasPlainEdit && chosen.Day != "":
		d.wasAssigned, d.day = true, modelDays[1-slices.Index(modelDays, chosen.Day)]
		c.decideSheet(resolver.Command{Action: resolver.ActionAssign, ID: chosen.ID, Day: d.day})
	case choice == 4 && chosen.LastDecision != nil && slices.Contains([]string{"replace", "confirm"}, chosen.LastDecision.Action):
		c.decideSheet(resolver.Command{Action: resolver.ActionUndo, ID: chosen.ID, Token: chosen.LastDecision.ID}) // the sum must ask again
	case choice > 4: // of any version, because a crew may not know the latest
		c.sendVersion(c.addVersion(d, choice > 5), chosen.ID, c.IntN(3) == 0)
	}
}

func (c *crews) withdrawDocument(d *document) {
	for {
		sheets := c.listSheets(d)
		index := slices.IndexFunc(sheets, func(sheet client.Sheet) bool { return sheet.State == client.SheetCounted || !sheet.State.IsSettled() })
		if index < 0 {
			return
		}
		c.decideSheet(resolver.Command{Action: resolver.ActionWithdraw, ID: sheets[index].ID})
	}
}

// answerQuestion is the coordinator, who changes only the sheets that a question names.
func (c *crews) answerQuestion(asked client.Sheet) {
	c.counts.answers.Add(1)
	v := c.versionsByID[asked.ID]
	command := resolver.Command{Action: resolver.ActionConfirm, ID: asked.ID, Question: &asked.Question}
	isLater := func(other *version) bool { return slices.Index(v.versions, other) > slices.Index(v.versions, v) }
	isLateCopy := asked.Question == client.QuestionWithdrawnVersion && asked.ID != v.id && v != v.getLatest()
	switch {
	case asked.Question == client.QuestionUnassigned || asked.Day != v.day && asked.State != client.SheetRejected && !v.isWithdrawn:
		command = resolver.Command{Action: resolver.ActionAssign, ID: asked.ID, Day: v.day}
	case asked.State == client.SheetRejected || v.isWithdrawn || isLateCopy:
		command = resolver.Command{Action: resolver.ActionWithdraw, ID: asked.ID}
	case len(asked.Others) > 0:
		other := pick(c, asked.Others).ID
		command.Question, command.OtherIDs = nil, []string{other}
		if c.versionsByID[other].document == v.document {
			command.Action, command.IsWhole = resolver.ActionReplace, true
		}
		if isLater(c.versionsByID[other]) {
			command.ID, command.OtherIDs = other, []string{asked.ID}
		}
	case asked.Question == client.QuestionOtherDay:
		for _, day := range modelDays { // the question names a file of the other day, which may be a stray copy
			for _, other := range c.readSum(day).Sheets {
				if c.versionsByID[other.ID].document == v.document && other.Day != v.day && other.State != client.SheetWithdrawn {
					command = resolver.Command{Action: resolver.ActionAssign, ID: other.ID, Day: v.day}
				}
			}
		}
	}
	c.decideSheet(command)
}

func (c *crews) readSum(day string) *client.Sum {
	sum, _, err := pick(c, c.nodes[:2]).Sum(c.Context(), day, "")
	if err != nil {
		c.fail("Sum: %v", err)
	}
	return sum
}

// compareLookups reads the sheets of sum through a node that has not compared them with the index.
func (c *crews) compareLookups(sum *client.Sum) {
	for _, listed := range sum.Sheets {
		if listed.Question != client.QuestionUnassigned && !strings.Contains(listed.Reason, "running log") { // the index lacks single rows
			if found, err := c.nodes[1].Get(c.Context(), listed.ID); err != nil || formatCheckKey(&found) != formatCheckKey(&listed) {
				c.fail("Get returned %+v, %v; expected the state in the sum, %+v", found, err, listed)
			}
		}
	}
}

// checkSums compares the totals with the model unless a sum reports something. It returns the unsettled sheets.
func (c *crews) checkSums() (unsettled []client.Sheet) {
	var sums []*client.Sum
	isAwaiting := false
	for _, day := range modelDays {
		sums = append(sums, c.readSum(day))
		c.compareLookups(sums[len(sums)-1])
		isAwaiting = isAwaiting || sums[len(sums)-1].UnreachableDevices > 0
		unsettled = append(unsettled, slices.DeleteFunc(slices.Clone(sums[len(sums)-1].Sheets), func(sheet client.Sheet) bool { return sheet.State.IsSettled() })...)
	}
	for _, sum := range sums {
		// Of two days with one file, only the later is asked. The model cannot say which of them is right.
		if isAwaiting || c.forkStage > 0 || slices.ContainsFunc(unsettled, func(sheet client.Sheet) bool {
			return sheet.Day == sum.Day || sheet.Day == "" || sheet.Question == client.QuestionOtherDay
		}) {
			c.counts.unsettledSums.Add(1)
			continue
		}
		c.counts.settledSums.Add(1)
		expected, actual := map[string]int{}, map[string]int{}
		for _, d := range c.documents {
			for _, site := range d.sites {
				if d.day == sum.Day && !d.isWithdrawn {
					expected[site] += d.getLatest().quantity
				}
			}
		}
		for _, total := range sum.Sites {
			actual[total.Site] = parseInteger(total.Quantity)
		}
		if !maps.Equal(actual, expected) {
			c.fail("the sum of %s has no question and the totals %v; expected %v\n%+v", sum.Day, actual, expected, sum.Sheets)
		}
	}
	return unsettled
}

func parseInteger(text string) (value int) {
	_, _ = fmt.Sscan(text, &value) // 0 fails the comparison
	return value
}

func (c *crews) advanceFork() {
	verb := []string{"fork", "switch", "merge"}[c.forkStage]
	c.logf("%s", verb)
	c.changeMesh(verb, "", nil)
	if c.forkStage = (c.forkStage + 1) % 3; c.forkStage == 0 {
		c.counts.merges.Add(1)
	}
}

func (c *crews) play() {
	for _, n := range c.nodes { // clocks differ by up to six hours
		n.offset.Store(c.Int64N(6*3600e9) - 3*3600e9)
	}
	for range 5 + c.IntN(30) {
		switch choice := c.IntN(20); {
		case len(c.documents) == 0 || choice < 4:
			c.startDocument()
		case choice < 7:
			c.flushOutbox()
		case choice < 9:
			c.advanceFork()
		default:
			c.changeDocument(pick(c, c.documents))
		}
		for unsettled := c.checkSums(); len(unsettled) > 0 && c.IntN(4) > 0; unsettled = c.checkSums() {
			c.answerQuestion(pick(c, unsettled))
		}
	}
	for c.flushOutbox(); c.forkStage > 0; {
		c.advanceFork()
	}
	for answerCount := 0; ; answerCount++ {
		unsettled := c.checkSums()
		if len(unsettled) == 0 {
			return
		}
		if answerCount > 200 {
			c.fail("true answers do not settle %+v", unsettled)
		}
		c.answerQuestion(pick(c, unsettled))
	}
}

func TestSumEqualsWhatTheCrewsMeant(t *testing.T) {
	counts := &modelCounts{}
	t.Cleanup(func() {
		t.Logf("%d sums without a question were compared, and %d had one; %d answers, %d interrupted requests, %d merges",
			counts.settledSums.Load(), counts.unsettledSums.Load(), counts.answers.Load(), counts.failures.Load(), counts.merges.Load())
		if *seedCount >= 100 && counts.settledSums.Load() < int64(10**seedCount) {
			t.Error("too few sums were compared")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+uint64(*seedCount); seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			(&crews{script: newScript(t), Rand: rand.New(rand.NewPCG(seed, 0)), counts: counts, versionsByID: map[string]*version{}}).play()
		})
	}
}
