package node

// This file becomes part of internal/node in the build that TestRollingUpgrade upgrades to.

import (
	"os"
	"path/filepath"
	"reflect"
	"sync"

	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

var observations sync.Map

// recordObservation creates an empty file with this name for the test.
func recordObservation(name string) {
	_, isRecorded := observations.LoadOrStore(name, true)
	if isRecorded {
		return
	}
	err := os.WriteFile(filepath.Join(os.Getenv("OBSERVATION_DIRECTORY"), name), nil, 0o600)
	if err != nil {
		panic(err)
	}
}

// observeMessages records which types arrive with the added field, and from which build.
func observeMessages(messages []transport.Message) {
	for _, message := range messages {
		envelope, err := wire.DecodeEnvelope(message.From, message.Payload)
		if err != nil {
			continue
		}
		sender := "old"
		if envelope.Extensions != "" {
			sender = "new"
		}
		if _, isAdded := envelope.Message.(*wire.AddedMessage); isAdded {
			recordObservation("AddedMessage from " + sender)
		}
		observeValue(reflect.ValueOf(envelope), sender)
	}
}

func hasAddedField(extensions model.Extensions) bool {
	return extensions.Decode()[1000] == model.AddedField.Decode()[1000]
}

func observeValue(value reflect.Value, sender string) {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		observeValue(value.Elem(), sender)
	case kind == reflect.Slice && value.Type() != reflect.TypeFor[[]byte]():
		for index := range value.Len() {
			observeValue(value.Index(index), sender)
		}
	case kind == reflect.Struct:
		for description, field := range value.Fields() {
			if description.Name == "Extensions" && hasAddedField(model.Extensions(field.String())) {
				recordObservation(value.Type().Name() + " from " + sender)
			}
			observeValue(field, sender)
		}
	}
}
