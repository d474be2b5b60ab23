package outbox

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

// routeDevice keeps the first spec of the job "route". Its answer has no origin, like that of any uncommitted job.
type routeDevice struct {
	meshDevice
	module      []byte
	savedSpec   *model.Spec
	losesAnswer bool
}

func (d *routeDevice) OpenProgram(model.Digest) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(d.module)), nil
}

func (d *routeDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if submission.ID != "route" {
		return d.meshDevice.Submit(ctx, submission)
	}
	spec := model.Spec{Program: model.MakeBlobRef(d.module), Input: model.MakeBlobRef(nil), Parameters: submission.Parameters.Encode()}
	if d.savedSpec == nil {
		d.savedSpec = &spec
	}
	if d.losesAnswer {
		return model.Answer{Cause: model.CauseTimeout}, spec, nil
	}
	return model.Answer{State: model.StateSaved, Spec: *d.savedSpec}, spec, nil
}

func TestRouteMatchesOnlyTheClosuresOfItsOwnAttempts(t *testing.T) {
	module, err := programs.Load(client.RouteProgram)
	if err != nil {
		t.Fatal(err)
	}
	device := &routeDevice{meshDevice: newMeshDevice(), module: module, losesAnswer: true}
	f := &faultFixture{Outbox: openOutbox(t, t.TempDir(), device), t: t}
	addRoute := func() {
		_, err := f.Add(Job{ID: "route", Program: model.MakeBlobRef(module).Digest})
		f.requireNoError(err)
	}
	addClosure := func(id string) {
		report := &closure.Report{LayerSize: len(id), Layer: []byte(id)}
		_, err := f.closures.SaveEvent(t.Context(), &closure.Event{ID: id, Report: report})
		f.requireNoError(err)
	}
	restartAndFlush := func(queuedCount, rejectedCount int) {
		t.Helper()
		f.Outbox = openOutbox(t, f.directory, device)
		f.flushEntries(t.Context(), selectAll)
		requireCounts(t, f.Outbox, queuedCount, rejectedCount)
	}

	// The first attempt saves the job, and the closures change before each retry.
	addRoute()
	restartAndFlush(1, 0)
	addClosure("a")
	restartAndFlush(1, 0)
	addClosure("b")
	device.losesAnswer = false
	restartAndFlush(0, 0)

	// A new entry under the ID has not saved the job, which lacks both closures.
	addRoute()
	restartAndFlush(0, 1)
	if rejection := f.List()[0].Rejection; !strings.Contains(rejection, "other closures") {
		t.Errorf("the rejection is %q; expected one that names the closures", rejection)
	}
}

// stalledDevice answers no submission of a sheet until the test ends.
type stalledDevice struct {
	meshDevice
	stalls chan struct{}
}

func (d *stalledDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if sheet.GetDay(submission.ID) == "" {
		return d.meshDevice.Submit(ctx, submission)
	}
	signalChannel(d.stalls)
	<-ctx.Done()
	return model.Answer{}, model.Spec{}, ctx.Err()
}

func (d *stalledDevice) OpenProgram(model.Digest) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(event.GetModule())), nil
}

func TestClosureDoesNotWaitForASheet(t *testing.T) {
	device := &stalledDevice{newMeshDevice(), make(chan struct{}, 1)}
	f := &faultFixture{Outbox: openOutbox(t, t.TempDir(), device), t: t}
	addSheet(t, f.Outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { f.Run(ctx) })
	<-device.stalls
	report := &closure.Event{ID: "a", Report: &closure.Report{LayerSize: 1, Layer: []byte("a")}}
	_, err := f.Add(Job{ID: closure.EventPrefix + report.ID, Program: event.ProgramDigest, Input: report.Encode()})
	f.requireNoError(err)
	for deadline := time.Now().Add(30 * time.Second); len(f.List()) > 1; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the entries are %+v; expected only the sheet", f.List())
		}
	}
}
