package closure

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/crew/shared/sharedtest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

func newService(mesh *sharedtest.Mesh) *Service {
	device := mesh.NewDevice()
	return NewService(device, shared.NewService(device))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v; expected %v", err, expected)
	}
}

// makeReport returns a report whose geometry is its ID, repeated.
func makeReport(id string, repeatCount int) *Event {
	layer := bytes.Repeat([]byte("<"+id+">"), repeatCount)
	return &Event{ID: id, Report: &Report{LayerSize: len(layer), Layer: layer}}
}

func saveReports(t *testing.T, s *Service, ids ...string) {
	t.Helper()
	for _, id := range ids {
		_, err := s.SaveEvent(t.Context(), makeReport(id, 1))
		requireNoError(t, err)
	}
}

// requireReports demands that a device without caches lists exactly ids, and gives a route their geometry.
func requireReports(t *testing.T, mesh *sharedtest.Mesh, ids ...string) *Set {
	t.Helper()
	set, err := readSet(t, mesh)
	requireNoError(t, err)
	var actual []string
	for _, report := range set.Reports {
		if actual = append(actual, report.ID); !bytes.Contains(set.content, []byte("<"+report.ID+">")) {
			t.Fatalf("the content lacks the geometry of %s", report.ID)
		}
	}
	if !slices.Equal(actual, slices.Sorted(slices.Values(ids))) {
		t.Fatalf("the reports are %v; expected %v", actual, ids)
	}
	return set
}

func TestConcurrentReportsAddUp(t *testing.T) {
	mesh := sharedtest.NewMesh(false)
	var ids []string
	var group sync.WaitGroup
	for index := range 3 * model.MaxConcurrentVersions {
		ids = append(ids, fmt.Sprint(index))
		group.Go(func() {
			if _, err := newService(mesh).SaveEvent(t.Context(), makeReport(fmt.Sprint(index), 1+index%2*5000)); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if first, second := requireReports(t, mesh, ids...), requireReports(t, mesh, ids...); first.Version != second.Version {
		t.Errorf("two devices have the versions %s and %s", first.Version, second.Version)
	}
}

func TestReopeningEndsOnlyTheReportsThatItNames(t *testing.T) {
	winner := sharedtest.NewMesh(false)
	saveReports(t, newService(winner), "a", "b", "c")
	loser := winner.Fork()
	requireNoError(t, newService(winner).Reopen(t.Context(), []string{"a"}))
	saveReports(t, newService(winner), "d", "both")
	requireNoError(t, newService(loser).Reopen(t.Context(), []string{"b", "b"}))
	saveReports(t, newService(loser), "e", "both")
	requireError(t, newService(winner).Reopen(t.Context(), []string{"c", "e"}), client.CodeNotFound)
	winner.MergeCatalog(loser)

	// Until the loser's jobs have arrived, routes fail, and reports are still saved.
	_, err := readSet(t, winner)
	requireError(t, err, node.ErrOutputUnavailable)
	saveReports(t, newService(winner), "f")
	winner.Merge(loser.Mesh)
	requireReports(t, winner, "both", "c", "d", "e", "f")

	if isEnded, err := newService(winner).SaveEvent(t.Context(), makeReport("b", 1)); !isEnded || err != nil {
		t.Errorf("a late repetition of a reopened report returned %t, %v", isEnded, err)
	}
	requireNoError(t, newService(winner).Reopen(t.Context(), []string{"a", "both", "c", "d", "e", "f"}))
	if set := requireReports(t, winner); set.Version != client.ClosuresNone {
		t.Errorf("the version without closures is %s", set.Version)
	}
}

func TestRepeatedReportIsSavedOnce(t *testing.T) {
	// The mesh stops answering at each point of the first attempt in turn.
	for answerCount, isComplete := int64(0), false; !isComplete; answerCount++ {
		mesh := sharedtest.NewMesh(false)
		saveReports(t, newService(mesh), "a")
		var callCount atomic.Int64
		mesh.Intercept = func() bool { return callCount.Add(1) <= answerCount }
		_, err := newService(mesh).SaveEvent(t.Context(), makeReport("b", 1000))
		mesh.Intercept, isComplete = nil, err == nil
		if isComplete {
			requireReports(t, mesh, "a", "b")
		}
		saveReports(t, newService(mesh), "c")
		_, err = newService(mesh).SaveEvent(t.Context(), makeReport("b", 1000))
		requireNoError(t, err)
		requireReports(t, mesh, "a", "b", "c")
	}
}

func TestLostDataStopsRoutesUntilAPersonActs(t *testing.T) {
	mesh := sharedtest.NewMesh(false)
	saveReports(t, newService(mesh), "a", "b")
	requireNoError(t, newService(mesh).Reopen(t.Context(), []string{"a"}))
	for _, id := range mesh.ListIDs(model.SharedFilePrefix) {
		mesh.DeleteJob(id)
	}
	_, err := readSet(t, mesh)
	requireError(t, err, node.ErrOutputUnavailable)
	_, err = newService(mesh).SaveEvent(t.Context(), makeReport("large", 1000))
	requireNoError(t, err)
	requireNoError(t, newService(mesh).Rebuild(t.Context()))
	requireReports(t, mesh, "b", "large")

	mesh.DeleteJob(EventPrefix + "large")
	_, err = readSet(t, mesh)
	requireError(t, err, node.ErrOutputUnavailable)
	requireNoError(t, newService(mesh).Reopen(t.Context(), []string{"large"}))
	requireReports(t, mesh, "b")
}

func TestReportsBeyondTheLimitsAreRefused(t *testing.T) {
	s := newService(sharedtest.NewMesh(false))
	full := newIndex()
	for index := range maxOpenReports {
		full.addEvent(makeReport(fmt.Sprint(index), 1))
	}
	_, _, err := s.writeIndex(t.Context(), full, nil)
	requireNoError(t, err)
	_, err = s.SaveEvent(t.Context(), makeReport("further", 1))
	requireError(t, err, client.CodeTooLarge)
	requireNoError(t, s.Reopen(t.Context(), []string{"0"}))
	_, err = s.SaveEvent(t.Context(), makeReport("x", shared.MaxClosureSize/3))
	requireError(t, err, client.CodeTooLarge)
	saveReports(t, s, "further")
}

func TestRequestIDIdentifiesOnlyEqualReports(t *testing.T) {
	s, ids := newService(sharedtest.NewMesh(false)), map[string]bool{}
	for _, request := range []Request{
		{RequestID: "a", Position: &[2]float64{1, 2}}, {RequestID: "a", Position: &[2]float64{1, 2}},
		{RequestID: "a", Position: &[2]float64{1, 3}}, {RequestID: "b", Position: &[2]float64{1, 2}},
		{Position: &[2]float64{1, 2}}, {Position: &[2]float64{1, 2}},
	} {
		report, _, err := s.CheckReport(t.Context(), &request, true)
		requireNoError(t, err)
		ids[report.ID] = true
	}
	if len(ids) != 5 {
		t.Errorf("the requests have %d IDs; expected 5", len(ids))
	}
	for _, request := range []Request{{}, {Content: []byte("\xff\xd8\xff photo")}, {Position: &[2]float64{}, Note: strings.Repeat("x", maxNoteSize+1)}} {
		_, _, err := s.CheckReport(t.Context(), &request, true)
		requireError(t, err, client.CodeInvalidRequest)
	}
}

// planRoute returns the spec of a route whose client.ClosuresVariable is selection, and its closures.
func planRoute(t *testing.T, s *Service, selection string) (model.Spec, string) {
	t.Helper()
	digest, _ := model.ParseDigest(programs.ListDigests(client.RouteProgram)[0])
	submission, parameters := node.Submission{Program: digest}, client.Parameters{Arguments: []string{"--from=1,2"}}
	if selection != "" {
		parameters = parameters.WithClosures(selection)
	}
	requireNoError(t, s.SetParameters(t.Context(), &submission, &parameters))
	var content []byte
	for _, ref := range submission.Parameters.SharedInputs {
		reader, err := submission.OpenSharedInput(t.Context(), ref)
		requireNoError(t, err)
		content, err = io.ReadAll(reader)
		requireNoError(t, err)
	}
	return model.Spec{Program: model.BlobRef{Digest: digest}, Parameters: submission.Parameters.Encode()}, string(content)
}

func TestRouteGetsTheSelectedClosures(t *testing.T) {
	mesh := sharedtest.NewMesh(false)
	s := newService(mesh)
	empty, _ := planRoute(t, s, "")
	saveReports(t, newService(mesh), "a")
	first, _ := planRoute(t, s, "")
	saveReports(t, newService(mesh), "b")
	firstVersion := first.Parameters.Decode().Environment[client.ClosuresVariable]
	for selection, expected := range map[string]string{"": "<a><b>", client.ClosuresLatest: "<a><b>", firstVersion: "<a>", client.ClosuresNone: "", client.ClosuresOff: ""} {
		for _, service := range []*Service{s, newService(mesh)} {
			spec, content := planRoute(t, service, selection)
			if isRepetition := RemoveClosures(spec) == RemoveClosures(empty); content != expected || isRepetition == (selection == client.ClosuresOff) {
				t.Errorf("%q gives the closures %q, and repeats a route without any: %t; expected %q", selection, content, isRepetition, expected)
			}
		}
	}
}

func readSet(t *testing.T, mesh *sharedtest.Mesh) (*Set, error) {
	s := newService(mesh)
	table, err := s.files.ReadTable(t.Context())
	if err != nil {
		return nil, err
	}
	return s.GetSet(t.Context(), table)
}
