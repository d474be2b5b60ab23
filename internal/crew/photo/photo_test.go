package photo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

// fakeDevice lists its jobs as one page that ends at next.
type fakeDevice struct {
	event.Device
	jobs         []model.ListedJob
	outputs      map[string]string
	next         model.JobKey
	listingCount int
	readCount    atomic.Int32
}

func (d *fakeDevice) addJob(id, program, output string) {
	text, _, _ := programs.Describe(program)
	digest, _ := model.ParseDigest(text)
	d.jobs = append(d.jobs, model.ListedJob{ID: id, Spec: model.Spec{Program: model.BlobRef{Digest: digest}},
		Outcome: &model.Outcome{OutputRef: model.MakeBlobRef([]byte(output))}})
	d.outputs[id] = output
}

func (d *fakeDevice) ListPage(_ context.Context, filter model.ListFilter, _ model.JobKey) (model.ListPage, error) {
	d.listingCount++
	jobs := slices.Clone(d.jobs)
	for index := 0; index < len(jobs) && filter.IncludesOutputs; index++ {
		jobs[index].Outcome = &model.Outcome{OutputRef: jobs[index].Outcome.OutputRef, Output: []byte(d.outputs[jobs[index].ID])}
	}
	return model.ListPage{Jobs: jobs, Next: d.next}, nil
}

func (d *fakeDevice) Get(_ context.Context, id string, _ time.Duration) (model.Answer, error) {
	d.readCount.Add(1)
	if d.outputs[id] == "" {
		return model.Answer{State: model.StateUnavailable}, nil
	}
	output := []byte(d.outputs[id])
	return model.Answer{State: model.StateCommitted, Outcome: &model.Outcome{Output: output, OutputRef: model.MakeBlobRef(output)}}, nil
}

func TestUnreadablePhotoIsPendingUntilALaterListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := &fakeDevice{outputs: map[string]string{}}
		device.addJob("a", programName, `{"blur":0.1}`)
		device.addJob("b", programName, `{"blur":0.2}`)
		device.addJob("other", "checksum", `{"blur":0.3}`)
		s := NewService(device)
		requireState := func(expected string) {
			t.Helper()
			listing, err := s.List(t.Context(), "")
			if err != nil {
				t.Fatal(err)
			}
			if state := fmt.Sprintf("%d photos, %d pending, %d listings", len(listing.Photos), listing.PendingCount, device.listingCount); state != expected {
				t.Errorf("the state is %s; expected %s", state, expected)
			}
		}
		device.outputs["b"] = ""
		requireState("1 photos, 1 pending, 1 listings")
		device.outputs["a"], device.outputs["b"] = "", `{"blur":0.2}`
		requireState("1 photos, 1 pending, 1 listings")
		time.Sleep(minPause)
		requireState("2 photos, 0 pending, 2 listings")
	})
}

func TestListingThatIsFarTooLongEndsAfterItsFirstPage(t *testing.T) {
	device := &fakeDevice{outputs: map[string]string{}, next: model.JobKey{1}} // a 256th of the keys
	for index := range MaxJobCount / 50 {
		device.addJob(fmt.Sprint(index), programName, "{}")
	}
	if _, err := NewService(device).List(t.Context(), ""); !errors.Is(err, client.CodeTooLarge) || device.listingCount != 1 {
		t.Errorf("List returned %v after %d pages; expected too_large after 1", err, device.listingCount)
	}
}

func TestFlightIsFetchedByOneListingAndLaterPhotosSingly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := &fakeDevice{outputs: map[string]string{}}
		s := NewService(device)
		for _, step := range []struct{ jobCount, readCount int }{{500, 0}, {540, 40}} {
			for index := len(device.jobs); index < step.jobCount; index++ {
				device.addJob(fmt.Sprint(index), programName, fmt.Sprintf(`{"blur":%d}`, index))
			}
			listing, err := s.List(t.Context(), "")
			if err != nil || len(listing.Photos) != step.jobCount || int(device.readCount.Load()) != step.readCount {
				t.Fatalf("List returned %v and %+v after %d reads; expected %+v", err, listing, device.readCount.Load(), step)
			}
			time.Sleep(minPause)
		}
	})
}
