package sheet

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/sheettest"
)

var historyCount = flag.Uint64("histories", 100, "the number of random histories in TestSumFollowsTheManual")

type sheetRequest func(*Service) (client.Sheet, error)

// history applies random commands to a mesh and to a manualModel.
type history struct {
	*testing.T
	*rand.Rand
	*manualModel
	mesh      *sheettest.Mesh
	dayNumber int
	nodeCount int
	ids       []string // by index in the model
	finished  []sheetRequest
}

// startNode returns a node that knows nothing yet, as after a join or a restart.
func (h *history) startNode() *Service {
	h.nodeCount++
	return newNode(h.mesh, firstNoon.AddDate(0, 0, h.dayNumber-1).Add(time.Duration(h.nodeCount)*10*time.Second))
}

func (h *history) readTotal(day string) int {
	sum, _, err := h.startNode().Sum(h.Context(), day, "")
	if err != nil {
		h.Fatal(err)
	}
	if !sum.Complete {
		return incompleteTotal
	}
	total := 0
	if index := slices.IndexFunc(sum.Items, func(total client.Total) bool { return total.Item == "Rice" }); index >= 0 {
		total, _ = strconv.Atoi(sum.Items[index].Quantity)
	}
	return total
}

func (h *history) checkSums() {
	for number := 0; number <= h.dayNumber; number++ {
		if actual, expected := h.readTotal(formatDay(number)), h.computeTotal(formatDay(number)); actual != expected {
			sum, _, _ := h.startNode().Sum(h.Context(), formatDay(number), "")
			for _, sheet := range sum.Sheets {
				h.Log(slices.Index(h.ids, sheet.ID), sheet.State, sheet.Reason)
			}
			h.Fatalf("the total of day %d is %d; expected %d, with the questions %v", number, actual, expected, h.listQuestions(formatDay(number)))
		}
	}
}

func (h *history) requireSheet(sheet client.Sheet, err error) client.Sheet {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
	return sheet
}

func (h *history) readSheet(index int) client.Sheet {
	return h.requireSheet(h.startNode().Get(h.Context(), h.ids[index]))
}

// runRequest lets the node crash at a random step, and repeats the request on another. update applies it to the model.
func (h *history) runRequest(request sheetRequest, update func()) client.Sheet {
	before, lastStep := h.cloneModel(), h.Int64N(160)
	update()
	var stepCount atomic.Int64
	h.mesh.Intercept = func() bool { return stepCount.Add(1) <= lastStep }
	_, _ = request(h.startNode()) // the response is lost in any case
	h.mesh.Intercept = nil
	for number := 0; number <= h.dayNumber; number++ {
		day := formatDay(number)
		if actual := h.readTotal(day); actual != incompleteTotal && actual != before.computeTotal(day) && actual != h.computeTotal(day) {
			h.Fatalf("after a crash the total of day %d is %d; expected %d or %d", number, actual, before.computeTotal(day), h.computeTotal(day))
		}
	}
	h.finished = append(h.finished, request)
	sheet := h.requireSheet(request(h.startNode()))
	h.checkSums()
	return sheet
}

func (h *history) makeSubmission(sheet modelSheet) client.SheetSubmission {
	totals := fmt.Sprintf("Camp_%d=%d", sheet.site, sheet.rice)
	if sheet.hasSoap {
		totals += fmt.Sprintf(",Camp_%d:Soap=%d", sheet.site, sheet.rice)
	}
	if sheet.isRejected {
		totals += "x"
	}
	options := client.SheetOptions{Name: sheet.name, Day: sheet.day, ConfirmsDay: true, IsDelivery: sheet.isDelivery}
	if sheet.correctedIndex >= 0 {
		options = client.SheetOptions{Name: sheet.name, Replaces: h.ids[sheet.correctedIndex]}
	}
	return client.SheetSubmission{SheetOptions: options, Content: []byte(formatSheet(totals))}
}

func (h *history) addToModel(sheet modelSheet) {
	if sheet.correctedIndex >= 0 {
		h.replaceSheet(sheet.correctedIndex, len(h.sheets))
	}
	h.sheets = append(h.sheets, sheet)
}

// sendSheet also leaves a copy in an outbox, which is flushed like any late repetition.
func (h *history) sendSheet(sheet modelSheet, isSeparate bool) {
	h.Logf("send %d: %+v separate=%t", len(h.sheets), sheet, isSeparate)
	submission := h.makeSubmission(sheet)
	submission.IsSeparate = isSeparate
	sent := h.runRequest(func(service *Service) (client.Sheet, error) { return service.Send(h.Context(), submission) }, func() {
		h.addToModel(sheet)
		for _, question := range h.listQuestions(sheet.day) {
			if isSeparate && question.kind == client.QuestionSameSite && question.index == len(h.sheets)-1 {
				h.answers[question] = true
			}
		}
	})
	h.ids = append(h.ids, sent.ID)
	queued := Queued{ID: sent.ID, Token: MakeToken(), Time: sent.SentAt}
	h.finished = append(h.finished, func(service *Service) (client.Sheet, error) {
		return service.SendQueued(h.Context(), submission, queued)
	})
}

func (h *history) makeSheet() modelSheet {
	return modelSheet{
		day: formatDay(h.dayNumber), name: fmt.Sprint("sheet-", h.IntN(8)), site: h.IntN(2), rice: 1000*h.IntN(1000) + len(h.sheets) + 1,
		hasSoap: true, isDelivery: h.IntN(2) == 0, correctedIndex: -1,
	}
}

func (h *history) makeCorrection(index int) modelSheet {
	sheet, target := h.makeSheet(), h.sheets[index]
	sheet.day, sheet.site, sheet.isDelivery, sheet.correctedIndex = target.day, target.site, target.isDelivery, index
	return sheet
}

// decideSheet runs a command that names the sheet's current state, and may undo it.
func (h *history) decideSheet(index int, decide func(service *Service, id string, seenCount int) (client.Sheet, error), update func()) {
	before, seen := h.cloneModel(), h.readSheet(index)
	sheet := h.runRequest(func(service *Service) (client.Sheet, error) { return decide(service, seen.ID, seen.DecisionCount) }, update)
	if h.IntN(4) == 0 {
		h.Log("undo")
		h.runRequest(func(service *Service) (client.Sheet, error) {
			return service.Undo(h.Context(), sheet.ID, sheet.LastDecision.ID, true)
		}, func() { h.manualModel = before })
	}
}

func (h *history) withdrawSheet(index int) {
	h.Log("withdraw", index)
	h.decideSheet(index, func(service *Service, id string, seenCount int) (client.Sheet, error) {
		return service.Withdraw(h.Context(), id, seenCount)
	}, func() { h.sheets[index].isWithdrawn = true })
}

func (h *history) answerQuestion(question modelQuestion) {
	answer := Answer{OtherIDs: []string{h.ids[question.otherIndex]}}
	switch {
	case question.kind == client.QuestionSameSite && h.IntN(2) == 0:
		h.Log("replace", question)
		h.decideSheet(question.index, func(service *Service, id string, seenCount int) (client.Sheet, error) {
			return service.Replace(h.Context(), id, seenCount, answer.OtherIDs)
		}, func() { h.replaceSheet(question.otherIndex, question.index) })
		return
	case question.kind == client.QuestionSameSite:
	case h.readSheet(question.index).Question == question.kind:
		answer = Answer{Question: &question.kind}
	default: // the sheet shows another of its questions
		return
	}
	h.Log("confirm", question)
	h.decideSheet(question.index, func(service *Service, id string, seenCount int) (client.Sheet, error) {
		return service.Confirm(h.Context(), id, seenCount, answer)
	}, func() { h.answers[question] = true })
}

// sendPartialCorrection sends a rejected correction, repairs it with a file that lacks a total, and answers the question.
func (h *history) sendPartialCorrection(index int) {
	rejected := h.makeCorrection(index)
	rejected.isRejected = true
	h.sendSheet(rejected, false)
	partial := h.makeCorrection(len(h.sheets) - 1)
	partial.hasSoap = false
	sent := h.requireSheet(h.startNode().Send(h.Context(), h.makeSubmission(partial)))
	if total := h.readTotal(partial.day); total != incompleteTotal {
		h.Fatalf("the total is %d after a correction that lacks a total; expected an incomplete sum", total)
	}
	h.ids = append(h.ids, sent.ID)
	h.runRequest(func(service *Service) (client.Sheet, error) {
		return service.Replace(h.Context(), sent.ID, sent.DecisionCount, []string{h.ids[index]})
	}, func() { h.addToModel(partial) })
}

// correctConcurrently corrects a sheet while another node withdraws it or, if day is set, assigns it.
func (h *history) correctConcurrently(index int, day string) {
	h.Logf("correct %d as %d while deciding on day %q", index, len(h.sheets), day)
	correction, seen, other := h.makeCorrection(index), h.readSheet(index), h.startNode()
	var group sync.WaitGroup
	var err error
	group.Go(func() {
		if day == "" {
			_, err = other.Withdraw(h.Context(), seen.ID, seen.DecisionCount)
		} else {
			_, err = other.Assign(h.Context(), seen.ID, seen.DecisionCount, day)
		}
	})
	sent, sendErr := h.startNode().Send(h.Context(), h.makeSubmission(correction))
	group.Wait()
	h.ids = append(h.ids, h.requireSheet(sent, sendErr).ID)
	h.addToModel(correction)
	if err != nil && !errors.Is(err, client.CodeInvalidRequest) {
		h.Fatal(err)
	}
	h.sheets[index].isWithdrawn = day == "" && err == nil
	if sent = h.readSheet(len(h.sheets) - 1); sent.Question == client.QuestionUnassigned {
		if h.readTotal(day) != incompleteTotal || h.readTotal(correction.day) != incompleteTotal {
			h.Fatal("a sum is complete while the versions of a sheet are in different days")
		}
		_, err = h.startNode().Assign(h.Context(), sent.ID, sent.DecisionCount, day)
	}
	if day != "" && err == nil {
		h.assignSheet(index, day)
	}
	h.checkSums()
}

func (h *history) changeSheet(index int) {
	sheet, day := h.sheets[index], formatDay(h.IntN(h.dayNumber+1))
	isSentOnce := !slices.ContainsFunc(h.sheets, func(other modelSheet) bool { return other.rice == sheet.rice && other.isRepeated })
	switch choice := h.IntN(8); {
	case choice == 0:
		h.withdrawSheet(index)
		if h.IntN(2) == 0 { // from a sender who does not know of the withdrawal
			h.sendSheet(h.makeCorrection(index), false)
		}
	case choice == 1 && sheet.hasSoap:
		h.sendPartialCorrection(index)
	case choice == 2:
		h.correctConcurrently(index, "")
	case choice == 3 && day != sheet.day:
		h.correctConcurrently(index, day)
	case choice == 4 && day != sheet.day:
		h.Log("assign", index, day)
		h.decideSheet(index, func(service *Service, id string, seenCount int) (client.Sheet, error) {
			return service.Assign(h.Context(), id, seenCount, day)
		}, func() { h.assignSheet(index, day) })
	case sheet.isDelivery && isSentOnce && sheet.day != formatDay(h.dayNumber) && GetDay(h.ids[index]) != formatDay(h.dayNumber):
		sheet.day, sheet.isRepeated, sheet.correctedIndex = formatDay(h.dayNumber), true, -1
		h.sendSheet(sheet, false)
	default:
		h.sendSheet(h.makeCorrection(index), false)
	}
}

func (h *history) repeatRequest() {
	index := h.IntN(len(h.finished))
	sheet, err := h.finished[index](h.startNode())
	h.Log("repeat request", index, "about", sheet.ID, err)
	if err != nil && !errors.Is(err, client.CodeInvalidRequest) {
		h.Fatal(err)
	}
	h.checkSums()
}

func (h *history) beginDay() {
	h.dayNumber++
	for _, number := range []int{h.dayNumber - 1, h.dayNumber} {
		_, err := h.startNode().DecideSites(h.Context(), client.SiteDecision{Action: client.SiteExcuse, Day: formatDay(number), Sites: []string{"Camp 0", "Camp 1"}}, true)
		if err != nil {
			h.Fatal(err)
		}
	}
}

func (h *history) runStep() {
	current, questions := h.listCurrent(""), h.listQuestions(formatDay(h.IntN(h.dayNumber+1)))
	switch choice := h.IntN(4); {
	case len(questions) > 0 && h.IntN(8) > 0:
		h.answerQuestion(questions[h.IntN(len(questions))])
	case len(current) == 0 || choice == 0:
		h.sendSheet(h.makeSheet(), h.IntN(3) == 0)
	case choice == 1:
		for range 4 {
			h.repeatRequest()
		}
	default:
		h.changeSheet(current[h.IntN(len(current))])
	}
}

// After each command, every day's sum must be complete exactly if the model has no question, and then have the model's total.
func TestSumFollowsTheManual(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*historyCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			h := &history{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), manualModel: &manualModel{answers: map[modelQuestion]bool{}}, mesh: sheettest.NewMesh()}
			for range 2 {
				h.beginDay()
				for range 14 {
					h.runStep()
				}
			}
		})
	}
}
