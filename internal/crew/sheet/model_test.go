package sheet

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/sheettest"
)

var (
	randomDayCount = flag.Int("days", 200, "the number of random days in TestSumEqualsWhatTheCrewsMeant")
	firstSeed      = flag.Uint64("first-seed", 0, "the seed of its first mesh")
)

const daysPerMesh = 2

// document is one stock count or delivery, as its crew thinks of it. Its last file that is not withdrawn is what the crew means.
type document struct {
	site       int
	isDelivery bool
	number     int
	files      []*file
}

type file struct {
	*document
	id, content             string
	rice                    map[int]int // by site; nil if tally rejects the file
	isWithdrawn, isMisspelt bool
	fileHistory
}

// fileHistory is what the crews have done with a file on one day. It predicts refusals and questions.
type fileHistory struct {
	corrected         *file   // the target of its first sending, until another replacement by it
	targets           []*file // all that it was meant to replace
	confirmationToken string  // of its answer about a withdrawn version
	isFromYesterday   bool
}

// addTarget includes the targets of a withdrawn target, which count in its stead, and the rejected corrections of each.
func (f *file) addTarget(target *file) {
	f.corrected = nil
	for _, earlier := range target.listEarlier(func(other *file) bool { return other.isWithdrawn }) {
		for _, other := range f.files {
			if (other == earlier || other.rice == nil && slices.Contains(other.targets, earlier)) && other != f && !slices.Contains(f.targets, other) {
				f.targets = append(f.targets, other)
			}
		}
	}
}

// listEarlier returns f, and the targets of each returned file for which isExpanded is true.
func (f *file) listEarlier(isExpanded func(*file) bool) []*file {
	files := []*file{f}
	for index := 0; index < len(files); index++ {
		for _, target := range files[index].targets {
			if isExpanded(files[index]) && !slices.Contains(files, target) {
				files = append(files, target)
			}
		}
	}
	return files
}

// predictWithdrawalQuestion is exact along corrections. Beyond them, the question needs a withdrawn file that f was meant to replace.
func (f *file) predictWithdrawalQuestion() (isRequired, isAllowed bool) {
	for member := f; member != nil; member = member.corrected {
		if member.isWithdrawn || member.confirmationToken != "" {
			return member.isWithdrawn, member.isWithdrawn
		}
	}
	return false, slices.ContainsFunc(f.listEarlier(func(*file) bool { return true }), func(other *file) bool { return other.isWithdrawn })
}

func (d *document) getCurrent() *file {
	for _, f := range slices.Backward(d.files) {
		if !f.isWithdrawn && f.rice != nil {
			return f
		}
	}
	return nil
}

type crewCounts struct {
	sheets, questions, withdrawalQuestions, refusals, completeSums, incompleteSums atomic.Int64
}

// crews plays the senders and headquarters of one mesh. It never takes an expected total from the service.
type crews struct {
	*testing.T
	*rand.Rand
	*crewCounts
	mesh      *sheettest.Mesh
	siteCount int
	hasList   bool
	fileCount int

	day                  string
	nodes                []*Service
	documents, yesterday []*document
	filesByID            map[string]*file
	cutOff               map[int]*file   // by site: a stock count in the outbox of an unreachable device
	revertTokens         map[string]bool // of the decisions that reordered a document's files
}

func pick[T any](c *crews, items []T) T { return items[c.IntN(len(items))] }

func (c *crews) beginDay(number int) {
	c.day, c.yesterday, c.documents, c.nodes = formatDay(number), c.documents, nil, nil
	c.filesByID, c.cutOff, c.revertTokens = map[string]*file{}, map[int]*file{}, map[string]bool{}
	for range 3 {
		c.nodes = append(c.nodes, newNode(c.mesh, firstNoon.AddDate(0, 0, number-1).Add(time.Duration(c.IntN(120))*time.Minute)))
	}
}

func (c *crews) addDocument(site int, isDelivery bool) *document {
	c.documents = append(c.documents, &document{site: site, isDelivery: isDelivery, number: len(c.documents)})
	return c.documents[len(c.documents)-1]
}

// writeFile returns a new version of d, which may have a second item and a second site.
func (c *crews) writeFile(d *document, isMisspelt bool) *file {
	c.fileCount++
	f := &file{document: d, rice: map[int]int{d.site: 1000*c.IntN(1000) + c.fileCount}, isMisspelt: isMisspelt}
	name := fmt.Sprintf(pick(c, []string{"Camp_%d", "camp%d", "CAMP-%d."}), d.site)
	if isMisspelt {
		name = fmt.Sprint("Cmap_", d.site)
	}
	totals := fmt.Sprint(name, "=", f.rice[d.site])
	if c.IntN(4) > 0 {
		totals += "," + name + ":Soap=7"
	}
	if site := c.IntN(5 * c.siteCount); site < c.siteCount && site != d.site && c.cutOff[site] == nil && !isMisspelt {
		f.rice[site] = c.fileCount
		totals += fmt.Sprintf(",Camp_%d=%d", site, c.fileCount)
	}
	f.content, d.files = formatSheet(totals), append(d.files, f)
	return f
}

// runRequests runs requests at once. One step of them may fail, after which they are repeated.
func (c *crews) runRequests(requests ...func(*Service) (client.Sheet, error)) []client.Sheet {
	sheets, errs, failingStep := make([]client.Sheet, len(requests)), make([]error, len(requests)), c.Int64N(400)
	var stepCount atomic.Int64
	var group sync.WaitGroup
	c.mesh.Intercept = func() bool { return stepCount.Add(1) != failingStep }
	for index, request := range requests {
		first, second := pick(c, c.nodes), pick(c, c.nodes)
		group.Go(func() {
			sheets[index], errs[index] = request(first)
			if _, isUnavailable := errors.AsType[*UnavailableError](errs[index]); isUnavailable {
				sheets[index], errs[index] = request(second)
			}
		})
	}
	group.Wait()
	c.mesh.Intercept = nil
	if err := errors.Join(errs...); err != nil {
		c.Fatal(err)
	}
	return sheets
}

func (c *crews) makeSubmission(options client.SheetOptions, f *file) client.SheetSubmission {
	options.Name, options.IsDelivery = pick(c, []string{"stock.csv", "stock (1).csv", "Copy of stock.csv", "new.csv"}), f.isDelivery
	if f.isDelivery {
		options.Name = fmt.Sprintf(pick(c, []string{"waybill %d.csv", "waybill %d (1).csv", "Waybill %d fixed.csv"}), f.number)
	}
	return client.SheetSubmission{SheetOptions: options, Content: []byte(strings.ReplaceAll(f.content, "\n", pick(c, []string{"\n", "\r\n"})))}
}

func (c *crews) sendFiles(options client.SheetOptions, isQueued bool, files ...*file) client.Sheet {
	var requests []func(*Service) (client.Sheet, error)
	for _, f := range files {
		submission := c.makeSubmission(options, f)
		queued := Queued{ID: "tally/" + c.day + "/queued", Token: MakeToken()}
		requests = append(requests, func(service *Service) (client.Sheet, error) {
			if isQueued {
				return service.SendQueued(c.Context(), submission, queued)
			}
			return service.Send(c.Context(), submission)
		})
		if target := c.filesByID[options.Replaces]; target != nil {
			f.addTarget(target)
			if f.id == "" {
				f.corrected = target
			}
		}
	}
	sheets := c.runRequests(requests...)
	for index, f := range files {
		c.Logf("send %v add=%t replaces=%s queued=%t: %s %s", f.rice, f.isDelivery, options.Replaces, isQueued, sheets[index].ID, sheets[index].State)
		f.id, c.filesByID[sheets[index].ID] = sheets[index].ID, f
	}
	return sheets[0]
}

func (c *crews) sendPlainly(files ...*file) {
	c.sendFiles(client.SheetOptions{}, c.IntN(4) == 0, files...)
}

// sendEdits sends files as corrections of any earlier version. An edit may also be sent like a new one.
func (c *crews) sendEdits(earlier []*file, files ...*file) {
	if c.IntN(2) == 0 && (c.hasList || !files[0].isMisspelt) {
		c.sendPlainly(files...)
		return
	}
	targets := slices.DeleteFunc(slices.Clone(earlier), func(f *file) bool { return f.rice == nil })
	c.sendFiles(client.SheetOptions{Replaces: pick(c, targets).id, ChangesSites: c.IntN(3) == 0}, c.IntN(4) == 0, files...)
}

// restoreFile sends an earlier file as a correction. That must be refused exactly if
// the file was meant to replace current before, and a decision has settled it otherwise.
func (c *crews) restoreFile(f, current *file) client.Sheet {
	sheet, err := c.nodes[0].Get(c.Context(), f.id)
	target, targetErr := c.nodes[0].Get(c.Context(), current.id)
	if err != nil || targetErr != nil {
		c.Fatal(err, targetErr)
	}
	options := client.SheetOptions{Replaces: current.id}
	if !slices.Contains(f.targets, current) || !sheet.State.IsSettled() || target.State == client.SheetReplaced && target.OtherID == f.id {
		return c.sendFiles(options, false, f)
	}
	c.refusals.Add(1)
	sheet, err = c.nodes[0].Send(c.Context(), c.makeSubmission(options, f))
	if !errors.Is(err, client.CodeInvalidRequest) {
		c.Fatalf("the repeated correction of %s gives %+v, %v; expected %s", current.id, sheet, err, client.CodeInvalidRequest)
	}
	return c.replaceFile(f, current)
}

func (c *crews) replaceFile(f, other *file) client.Sheet {
	c.Log("replace", f.id, other.id)
	f.addTarget(other)
	return c.runRequests(func(service *Service) (client.Sheet, error) {
		return service.Replace(c.Context(), f.id, AnyCount, []string{other.id})
	})[0]
}

func (c *crews) withdrawFile(f *file) {
	c.Log("withdraw", f.id)
	f.isWithdrawn = true
	c.runRequests(func(service *Service) (client.Sheet, error) { return service.Withdraw(c.Context(), f.id, AnyCount) })
}

func (c *crews) getState(f *file) client.Sheet {
	return c.runRequests(func(service *Service) (client.Sheet, error) { return service.Get(c.Context(), f.id) })[0]
}

// startDocument sends a new stock count or delivery, repeats one of yesterday, or queues one on a device that is cut off.
func (c *crews) startDocument(site int) {
	index := slices.IndexFunc(c.yesterday, func(d *document) bool { return d.site == site && d.getCurrent() != nil })
	switch choice := c.IntN(6); {
	case c.cutOff[site] != nil:
		c.reconnectDevice(site)
	case choice == 0:
		c.cutOff[site] = c.writeFile(c.addDocument(site, false), false)
		c.mesh.UnreachableCount = len(c.cutOff)
	case choice == 1 && index >= 0 && len(c.yesterday[index].getCurrent().rice) == 1:
		f := *c.yesterday[index].getCurrent()
		c.yesterday = slices.Delete(c.yesterday, index, index+1)
		if f.isDelivery { // a mistake, which no document of today has
			f.document = &document{isDelivery: c.IntN(2) == 0}
		} else {
			f.document = c.addDocument(site, false)
		}
		f.files, f.fileHistory = []*file{&f}, fileHistory{isFromYesterday: true}
		c.sendPlainly(&f)
	default:
		c.sendPlainly(c.writeFile(c.addDocument(site, choice > 3), false))
	}
}

func (c *crews) reconnectDevice(site int) {
	c.sendFiles(client.SheetOptions{}, true, c.cutOff[site])
	delete(c.cutOff, site)
	c.mesh.UnreachableCount = len(c.cutOff)
}

func (c *crews) changeDocument(d *document) {
	earlier, current, chosen := slices.Clone(d.files), d.getCurrent(), pick(c, d.files)
	switch choice := c.IntN(10); {
	case choice == 0:
		c.sendPlainly(chosen, chosen)
	case choice == 1:
		c.sendEdits(earlier, c.writeFile(d, false), c.writeFile(d, false))
	case choice == 2:
		c.fileCount++
		d.files = append(d.files, &file{document: d, content: fmt.Sprint("photo ", c.fileCount)})
		c.sendEdits(earlier, d.files[len(earlier)])
	case choice == 3 && c.hasList:
		c.sendEdits(earlier, c.writeFile(d, true))
	case choice == 4 && current != nil:
		c.withdrawFile(current)
	case choice == 5 || choice == 6:
		c.undoDecision(chosen)
	case choice == 7 && current != nil && chosen != current && chosen.rice != nil:
		c.revertToFile(chosen)
	default:
		c.sendEdits(earlier, c.writeFile(d, false))
	}
}

func (c *crews) revertToFile(chosen *file) {
	current := chosen.getCurrent()
	chosen.isWithdrawn, chosen.files = false, append(slices.DeleteFunc(chosen.files, func(f *file) bool { return f == chosen }), chosen)
	c.revertTokens[c.restoreFile(chosen, current).LastDecision.ID] = true
}

// undoDecision changes what the crew means only for a withdrawal. Any other answer must be asked for again.
func (c *crews) undoDecision(f *file) {
	if decision := c.getState(f).LastDecision; decision != nil && !c.revertTokens[decision.ID] {
		c.Log("undo", decision.Action, f.id)
		f.isWithdrawn = f.isWithdrawn && decision.Action != actionWithdraw
		if decision.ID == f.confirmationToken {
			f.confirmationToken = ""
		}
		c.runRequests(func(service *Service) (client.Sheet, error) {
			return service.Undo(c.Context(), f.id, decision.ID, true)
		})
	}
}

func (c *crews) confirmQuestion(sheet client.Sheet) client.Sheet {
	return c.runRequests(func(service *Service) (client.Sheet, error) {
		return service.Confirm(c.Context(), sheet.ID, sheet.DecisionCount, Answer{Question: &sheet.Question})
	})[0]
}

func (c *crews) answerQuestion(sheet client.Sheet) {
	c.questions.Add(1)
	switch f := c.filesByID[sheet.ID]; {
	case sheet.Question == client.QuestionUnknownSite && f == f.getCurrent():
		c.sendFiles(client.SheetOptions{Replaces: f.id}, false, c.writeFile(f.document, false))
	case sheet.Question == client.QuestionWithdrawnVersion:
		if _, isAllowed := f.predictWithdrawalQuestion(); !isAllowed {
			c.Fatalf("the sheet %+v is asked about a withdrawal; expected no such question", sheet)
		}
		c.withdrawalQuestions.Add(1)
		f.confirmationToken = c.confirmQuestion(sheet).LastDecision.ID
	case sheet.Question == client.QuestionOtherDay && f.isFromYesterday && slices.Contains(c.documents, f.document): // the stock is unchanged
		c.confirmQuestion(sheet)
	case len(sheet.Others) == 0:
		if f == f.getCurrent() && slices.Contains(c.documents, f.document) {
			c.Fatalf("the sheet %+v is right, but cannot be counted", sheet)
		}
		c.withdrawFile(f)
	default:
		other := c.filesByID[pick(c, sheet.Others).ID]
		if slices.Index(f.files, f) < slices.Index(f.files, other) {
			f, other = other, f
		}
		if f.document == other.document {
			c.replaceFile(f, other)
			return
		}
		c.Log("confirm", f.id, other.id)
		c.runRequests(func(service *Service) (client.Sheet, error) {
			return service.Confirm(c.Context(), f.id, AnyCount, Answer{OtherIDs: []string{other.id}})
		})
	}
}

// checkSum compares a complete sum with the documents, and one sheet's state with that in the sum.
func (c *crews) checkSum() *client.Sum {
	sum, _, err := pick(c, c.nodes).Sum(c.Context(), c.day, "")
	if err != nil {
		c.Fatal(err)
	}
	if len(sum.Sheets) > 0 {
		requireSameState(c, pick(c, c.nodes), pick(c, sum.Sheets))
	}
	if !sum.Complete {
		c.incompleteSums.Add(1)
		return sum
	}
	c.completeSums.Add(1)
	expected, actual := map[int]int{}, map[int]int{}
	for _, d := range c.documents {
		if current := d.getCurrent(); current != nil {
			if isRequired, _ := current.predictWithdrawalQuestion(); isRequired {
				c.Fatalf("the sum is complete; expected a question about the withdrawn version of %s", current.id)
			}
			for site, quantity := range current.rice {
				expected[site] += quantity
			}
		}
	}
	for _, total := range sum.Sites {
		if site, err := strconv.Atoi(strings.Trim(strings.TrimPrefix(strings.ToLower(total.Site), "camp"), " -.")); err != nil {
			c.Fatalf("the complete sum has the site %q", total.Site)
		} else if total.Item == "Rice" {
			actual[site], _ = strconv.Atoi(total.Quantity)
		}
	}
	if !maps.Equal(actual, expected) {
		c.Fatalf("the complete sum of %s is %v; expected %v", c.day, actual, expected)
	}
	return sum
}

// settleDay answers up to maxCount questions, and reports whether the sum is complete.
func (c *crews) settleDay(maxCount int) bool {
	for sum := c.checkSum(); !sum.Complete; sum, maxCount = c.checkSum(), maxCount-1 {
		open := slices.DeleteFunc(sum.Sheets, func(sheet client.Sheet) bool { return sheet.State.IsSettled() })
		if maxCount == 0 || len(open) == 0 {
			return false
		}
		c.answerQuestion(pick(c, open))
	}
	return true
}

func (c *crews) decideSite(action client.SiteAction, site int) {
	_, err := pick(c, c.nodes).DecideSites(c.Context(), client.SiteDecision{Action: action, Day: c.day, Sites: []string{fmt.Sprint("Camp ", site)}}, true)
	if err != nil {
		c.Fatal(err)
	}
}

// finishDay excuses only the sites that have no stock count in the model.
func (c *crews) finishDay() {
	for _, site := range slices.Sorted(maps.Keys(c.cutOff)) {
		c.reconnectDevice(site)
	}
	c.settleDay(500)
	for site := range c.siteCount {
		if !slices.ContainsFunc(c.documents, func(d *document) bool {
			return !d.isDelivery && d.getCurrent() != nil && d.getCurrent().rice[site] != 0
		}) {
			c.decideSite(client.SiteExcuse, site)
		}
	}
	if sum := c.checkSum(); !sum.Complete {
		c.Fatalf("true answers do not complete the sum: %+v", sum)
	}
	c.sheets.Add(int64(len(c.filesByID)))
}

func playDays(t *testing.T, dayCount, siteCount int, playDay func(*crews)) {
	var counts crewCounts
	seeds := make([]struct{}, dayCount/daysPerMesh)
	_ = runConcurrently(seeds, func(index int, _ struct{}) error {
		seed := *firstSeed + uint64(index)
		isPassed := t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			c := &crews{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), crewCounts: &counts, mesh: sheettest.NewMesh(), siteCount: siteCount, hasList: seed%2 == 0}
			for number := range daysPerMesh {
				c.beginDay(number + 1)
				for site := 0; site < siteCount && number == 0 && c.hasList; site++ {
					c.decideSite(client.SiteExpect, site)
				}
				playDay(c)
				c.finishDay()
			}
		})
		if !isPassed {
			return errors.New("no further seed is started")
		}
		return nil
	})
	t.Logf("%d days: %d sheets, %d questions (%d about withdrawals), %d refusals, %d complete sums compared, %d incomplete ones",
		dayCount, counts.sheets.Load(), counts.questions.Load(), counts.withdrawalQuestions.Load(), counts.refusals.Load(), counts.completeSums.Load(), counts.incompleteSums.Load())
}

// The crews do only what a sum can detect. A site's name is misspelt only with a list,
// and the versions of a delivery have similar file names.
func TestSumEqualsWhatTheCrewsMeant(t *testing.T) {
	playDays(t, *randomDayCount, 3, func(c *crews) {
		for range 3 + c.IntN(14) {
			if len(c.documents) == 0 || c.IntN(5) < 2 {
				c.startDocument(c.IntN(c.siteCount))
			} else if d := pick(c, c.documents); d.files[0].id != "" {
				c.changeDocument(d)
			}
			c.settleDay(pick(c, []int{0, 0, 1, 10}))
		}
	})
}

// The crews above seldom send a correction twice. This one keeps going back to earlier files.
func TestCrewReturnsToEarlierFiles(t *testing.T) {
	playDays(t, *randomDayCount/4, 1, func(c *crews) {
		d := c.addDocument(0, c.IntN(2) == 0)
		c.sendPlainly(c.writeFile(d, false))
		for range 10 {
			switch current, chosen := d.getCurrent(), pick(c, d.files); {
			case current != nil && chosen != current:
				c.revertToFile(chosen)
			case current != nil && c.IntN(2) == 0:
				c.withdrawFile(current)
			default:
				c.sendEdits(slices.Clone(d.files), c.writeFile(d, false))
			}
			c.settleDay(10)
		}
	})
}

// Each of 20 sites sends a stock count. A fifth send it again, a tenth a recount, and a tenth a delivery.
func TestOrdinaryDayAsksOncePerSecondSheet(t *testing.T) {
	playDays(t, 50, 20, func(c *crews) {
		for site := range c.siteCount {
			d := c.addDocument(site, false)
			sendNew := func(d *document) {
				c.fileCount++
				f := &file{document: d, rice: map[int]int{site: c.fileCount}, content: formatSheet(fmt.Sprintf("Camp_%d=%d", site, c.fileCount))}
				d.files = append(d.files, f)
				c.sendPlainly(f)
			}
			sendNew(d)
			switch c.IntN(10) {
			case 0, 1:
				c.sendPlainly(d.files[0])
			case 2:
				sendNew(d)
			case 3:
				sendNew(c.addDocument(site, true))
			}
		}
		if secondCount := len(c.filesByID) - c.siteCount; !c.settleDay(secondCount) {
			c.Fatalf("the sum is incomplete after %d answers; expected one question per second sheet", secondCount)
		}
	})
}
