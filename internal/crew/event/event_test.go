package event_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/event/eventtest"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestFirstValueOfAnIDStays(t *testing.T) {
	for name, value := range map[string][]byte{
		"argument": []byte(`{"a":1}`), "empty": {}, "binary": {0, 0xff}, "inline": bytes.Repeat([]byte("a"), 5000),
		"blob": bytes.Repeat([]byte("a"), 2*model.MaxInlineSize),
	} {
		store := event.NewStore(eventtest.NewMesh())
		for index, attempt := range [][]byte{value, value, []byte("other")} {
			if isOwn, err := store.Append(t.Context(), "ceres/test/1", attempt); err != nil || isOwn != (index < 2) {
				t.Errorf("%s: Append %d returned %t, %v", name, index, isOwn, err)
			}
		}
		read, err := store.Read(t.Context(), "ceres/test/1")
		listed, listErr := store.List(t.Context(), "ceres/test/")
		if err != nil || listErr != nil || len(listed) != 1 || !bytes.Equal(read.Value, value) || !bytes.Equal(listed[0].Value, value) {
			t.Errorf("%s: Read and List returned other values, or the errors %v and %v", name, err, listErr)
		}
		if missing, err := store.Read(t.Context(), "ceres/test/2"); missing != nil || err != nil {
			t.Errorf("%s: Read of a free ID returned %v, %v", name, missing, err)
		}
	}
}

func TestOnlyALargeValueNeedsAWorker(t *testing.T) {
	mesh := eventtest.NewMesh()
	mesh.IsPaused = true
	store := event.NewStore(mesh)
	_, err := store.Append(t.Context(), "ceres/test/small", []byte("value"))
	if listed, listErr := store.List(t.Context(), "ceres/test/"); err != nil || listErr != nil || len(listed) != 1 {
		t.Fatalf("List returned %v after the errors %v and %v; expected one event", listed, err, listErr)
	}
	_, err = store.Append(t.Context(), "ceres/test/large", make([]byte, 5000))
	_, listErr := store.List(t.Context(), "ceres/test/")
	for _, err := range []error{err, listErr} {
		if _, isUnavailable := errors.AsType[*event.UnavailableError](err); !isUnavailable {
			t.Errorf("the error is %v while a value is unknown; expected an UnavailableError", err)
		}
	}
}

func TestListHasEachEventOnceOrFails(t *testing.T) {
	const eventCount = 1000
	mesh := eventtest.NewMesh()
	store := event.NewStore(mesh)
	for index := range eventCount {
		value := fmt.Append(nil, index)
		if _, err := store.Append(t.Context(), event.DeriveID("ceres/test/", value), value); err != nil {
			t.Fatal(err)
		}
	}
	if listed, err := store.List(t.Context(), "ceres/test/"); err != nil || len(listed) != eventCount {
		t.Errorf("List returned %d events and %v; expected %d", len(listed), err, eventCount)
	}
	mesh.BlockedPrefix = "ceres/test/00"
	if _, err := store.List(t.Context(), "ceres/test/"); err == nil {
		t.Error("List succeeded with a blocked shard")
	}
}
