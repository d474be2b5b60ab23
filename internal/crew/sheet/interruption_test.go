package sheet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

func (s *script) listJobIDs() (ids []string) {
	page, _ := s.mesh.ListPage(s.Context(), model.ListFilter{}, model.JobKey{})
	for _, job := range page.Jobs {
		ids = append(ids, job.ID)
	}
	slices.Sort(ids)
	return ids
}

func TestUndoCancelsAllAttemptsOfADecision(t *testing.T) {
	for _, command := range []string{"replace d a b", "assign d day0"} {
		for lastStep, hasFailed := int64(0), true; hasFailed; lastStep++ {
			s := newScript(t)
			s.runLines("a: send A=1000\nb: send B=2000\nc: send C=1\nd: send C=5 replaces=c")
			var stepCount atomic.Int64
			s.mesh.Intercept = func() bool { return stepCount.Add(1) <= lastStep }
			s.runCommand(command)
			hasFailed, s.mesh.Intercept = stepCount.Load() > lastStep, nil
			s.runLines(command + "\nundo d\nsum day1 -> 3005")
		}
	}
}

func TestReadingASheetIndexesIt(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=100")
	s.mesh.DeleteJob(formatSiteLog(siteKey{scope: formatDay(1), site: "a"}) + "0") // as if its node had stopped before tally ran
	s.runLines("get a\nsend A=80 -> undecided same_site")
}

func TestLostAnnouncementOfAnAssignmentIsRestored(t *testing.T) {
	for _, command := range []string{"send A=100", "sum day1"} {
		s := newScript(t)
		s.runLines("send B=1 day=day0\na: send A=100\nassign a day0")
		s.mesh.DeleteJob(assignmentPrefix + hashKey(formatDay(0), getDirectory(s.values["a"])) + "/0")
		s.runCommand(command)
		s.runLines("sum day0 -> 101")
	}
}

// observedMesh omits hiddenIDs from listings, and calls beforeSubmit with the ID of each job.
type observedMesh struct {
	*sheettest.Mesh
	hiddenIDs    []string
	beforeSubmit func(id string)
}

func (m *observedMesh) ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	page, err := m.Mesh.ListPage(ctx, filter, from)
	page.Jobs = slices.DeleteFunc(page.Jobs, func(job model.ListedJob) bool { return slices.Contains(m.hiddenIDs, job.ID) })
	return page, err
}

func (m *observedMesh) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if m.beforeSubmit != nil {
		m.beforeSubmit(submission.ID)
	}
	return m.Mesh.Submit(ctx, submission)
}

func TestOneOfTwoConcurrentSendersIsAsked(t *testing.T) {
	s := newScript(t)
	other := &script{t, s.mesh, newNode(s.mesh, firstNoon), s.values}
	s.service.device = &observedMesh{Mesh: s.mesh, beforeSubmit: func(id string) {
		if strings.HasPrefix(id, stockIndexPrefix) {
			time.Sleep(20 * time.Millisecond) // lets any concurrent read of the index finish first
			other.runCommand("send A=30 add name=w.csv")
		}
	}}
	s.runLines("send A=100 -> undecided same_site")
}

// A listing that overlaps a request may have any subset of the jobs that the request writes.
func TestSumThatOverlapsARequest(t *testing.T) {
	for command, sumAfter := range map[string]string{
		"send D=100 replaces=a other_sites": "111", "replace c a b": "1", "send E=7 add": "111 undecided", "assign c day0": "110 silent:C",
	} {
		s := newScript(t)
		s.runLines("send E=7 add day=day0\nsites excuse day1 E\na: send A=100\nb: send B=10\nold: send C=2\nc: send C=1 replaces=old\nsum day1 -> 111")
		earlierIDs := s.listJobIDs()
		s.runCommand(command)
		s.runLines("sum day1 -> " + sumAfter)
		writtenIDs := slices.DeleteFunc(s.listJobIDs(), func(id string) bool { return slices.Contains(earlierIDs, id) })
		for subset := range 1 << len(writtenIDs) {
			device := &observedMesh{Mesh: s.mesh}
			for index, id := range writtenIDs {
				if subset>>index&1 == 1 {
					device.hiddenIDs = append(device.hiddenIDs, id)
				}
			}
			s.service.device = device
			sum, _, err := s.service.Sum(t.Context(), formatDay(1), "")
			if err != nil || sum.Complete && sum.Items[0].Quantity != "111" && sum.Items[0].Quantity != sumAfter {
				t.Errorf("during %q, a listing without %q gives %+v, %v; expected 111, %s or an incomplete sum", command, device.hiddenIDs, sum, err, sumAfter)
				break
			}
		}
	}
}

func TestJobsWithOtherParametersOrOutputsAreNoCopies(t *testing.T) {
	records := NewRecords()
	for index, job := range []struct {
		parameters model.Parameters
		totals     string
	}{{"aA\x00", "A=100"}, {"aA\x00", "A=100"}, {"aB\x00", "B=100"}, {"aC\x00", "A=100"}, {"aA\x00", "D=100"}} {
		spec := model.Spec{Input: model.MakeBlobRef([]byte("rations")), Parameters: job.parameters}
		records.AddOutcome(fmt.Sprint("camps/", index), spec, sheettest.RunTally(formatSheet(job.totals)), []byte(formatSheet(job.totals)))
	}
	var states []string
	for _, sheet := range records.Resolve("camps/").ListSheets("camps/") {
		states = append(states, string(sheet.State))
	}
	if expected := []string{"counted", "duplicate", "counted", "undecided", "counted"}; !slices.Equal(states, expected) {
		t.Errorf("the states are %q; expected %q", states, expected)
	}
}
