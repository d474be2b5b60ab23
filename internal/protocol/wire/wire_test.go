package wire

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

// fillValue sets every field to a nonzero value that satisfies all invariants of the decoder.
func fillValue(value reflect.Value) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString("text")
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0))
	case reflect.Array:
		for index := range value.Len() {
			fillValue(value.Index(index))
		}
	case reflect.Struct:
		for description, field := range value.Fields() {
			if description.Name != "OriginalEncoding" { // It would replace the other fields.
				fillValue(field)
			}
		}
	default:
		value.SetUint(1)
		switch value.Type() {
		case reflect.TypeFor[CallKind]():
			value.SetUint(uint64(CallAccept))
		case reflect.TypeFor[model.RecordStage]():
			value.SetUint(uint64(model.StageCommitted))
		case reflect.TypeFor[model.Shard]():
			value.SetUint(uint64(model.JobKey{1, 1}.GetShard()))
		}
	}
}

func listFilledEnvelopes() []Envelope {
	var envelopes []Envelope
	for _, prototype := range messagePrototypes {
		message := reflect.New(reflect.TypeOf(prototype).Elem())
		fillValue(message.Elem())
		envelopes = append(envelopes, Envelope{Epoch: 412, BranchHash: 1 << 55, Message: message.Interface().(Message)})
	}
	return envelopes
}

func TestEveryMessageFieldSurvivesEncoding(t *testing.T) {
	for _, envelope := range listFilledEnvelopes() {
		decoded, err := DecodeEnvelope(testSender, AppendEnvelope(nil, testSender, envelope))
		if err != nil || !reflect.DeepEqual(decoded, envelope) {
			t.Errorf("%T: decoded %+v, error %v; expected %+v", envelope.Message, decoded.Message, err, envelope.Message)
		}
	}
}

// visitFields calls visit for each field that value holds directly or through pointers.
func visitFields(value reflect.Value, visit func(name string, field reflect.Value)) {
	value = reflect.Indirect(value)
	if value.Kind() != reflect.Struct {
		return
	}
	for description, field := range value.Fields() {
		visit(description.Name, field)
		if field.Type() != reflect.TypeFor[model.Ballot]() {
			visitFields(field, visit)
		}
	}
}

func TestOmittingOneFieldKeepsTheOthers(t *testing.T) {
	for _, message := range []Message{&Prepare{}, &Promise{}, &Accept{}, &Accepted{}, &RoundRequest{}, &RoundReply{}} {
		fillValue(reflect.ValueOf(message).Elem())
		visitFields(reflect.ValueOf(message), func(name string, field reflect.Value) {
			if field.Kind() == reflect.Pointer || name == "OriginalEncoding" {
				return // Some pointers are required, and fillValue would not restore the empty encoding.
			}
			field.SetZero()
			defer fillValue(field)
			decoded, err := DecodeEnvelope(testSender, AppendEnvelope(nil, testSender, Envelope{Message: message}))
			breaksInvariant := err != nil && slices.Contains([]string{"Job", "ID", "Kind"}, name)
			if !breaksInvariant && !reflect.DeepEqual(decoded.Message, message) {
				t.Errorf("%T without %s: decoded %+v, error %v", message, name, decoded.Message, err)
			}
		})
	}
}

func TestPagesWithoutRecordsTakeTwoBytes(t *testing.T) {
	reply := &SyncReply{}
	for index := range model.Shard(1000) {
		state := ShardState{Coverage: model.EpochSet{{From: 1, To: 500 + model.Epoch(index/100)}}}
		reply.Pages = append(reply.Pages, ShardPage{Shard: (4000 + 3*index) % model.ShardCount, State: state, IsLast: true})
	}
	data := AppendEnvelope(nil, testSender, Envelope{Message: reply})
	if decoded, err := DecodeEnvelope(testSender, data); err != nil || !reflect.DeepEqual(decoded.Message, reply) || len(data) > 2150 {
		t.Errorf("1,000 pages took %d bytes and decoded with error %v; expected the same pages from at most 2,150", len(data), err)
	}
}

func TestTruncatedEnvelopesAreRefused(t *testing.T) {
	for _, envelope := range listFilledEnvelopes() {
		data := AppendEnvelope(nil, testSender, envelope)
		for length := range data {
			if _, err := DecodeEnvelope(testSender, data[:length]); err == nil {
				t.Errorf("%T: the first %d of %d bytes decoded", envelope.Message, length, len(data))
			}
		}
		if _, err := DecodeEnvelope(testSender, append(data, 0)); err == nil {
			t.Errorf("%T: a trailing byte was ignored", envelope.Message)
		}
	}
}

func TestInvalidEnvelopesNameTheCause(t *testing.T) {
	encode := func(message Message) []byte { return AppendEnvelope(nil, testSender, Envelope{Message: message}) }
	for cause, data := range map[string][]byte{
		"message type 1024":  {0x80, 0x10, 0},
		"shard order":        encode(&BarrierRequest{Marks: model.Marks{{Shard: 2}, {Shard: 1}}}),
		"shard count":        encode(&HandoverQuery{Shards: []model.Shard{model.ShardCount}}),
		"valid job ID":       encode(&Accept{Record: &model.Record{}}),
		"a committed record": encode(&Committed{Record: &model.Record{Job: model.Job{ID: "a"}}}),
	} {
		if _, err := DecodeEnvelope(testSender, data); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error %v; expected it to mention %q", err, cause)
		}
	}
}

// checkFormat checks that whatever decodes is stable under another round trip.
func checkFormat[T any](t *testing.T, format Format[T], context envelopeContext, data []byte) {
	value, err := format.decode(data, context)
	if err != nil {
		return
	}
	encoded := format.encode(coder{envelopeContext: context}, value)
	again, err := format.decode(encoded, context)
	if err != nil || !bytes.Equal(format.encode(coder{envelopeContext: context}, again), encoded) || !reflect.DeepEqual(again, value) {
		t.Errorf("%s %x changed in a round trip; error %v", format.name, data, err)
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	for _, envelope := range listFilledEnvelopes() {
		f.Add(AppendEnvelope(nil, testSender, envelope))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkFormat(t, envelopeFormat, envelopeContext{sender: testSender}, data)
	})
}

func addStoredSeed[T any](f *testing.F, format Format[T]) {
	value := new(T)
	fillValue(reflect.ValueOf(value).Elem())
	data := format.Append(nil, value)
	if decoded, err := format.Decode(data); err != nil || !reflect.DeepEqual(decoded, value) {
		f.Errorf("%s: decoded %+v, error %v; expected %+v", format.name, decoded, err, value)
	}
	f.Add(data)
}

func FuzzDecodeStoredValue(f *testing.F) {
	addStoredSeed(f, RecordFormat)
	addStoredSeed(f, SnapshotFormat)
	addStoredSeed(f, DecisionFormat)
	addStoredSeed(f, ViewVoteFormat)
	addStoredSeed(f, ShardStateFormat)
	addStoredSeed(f, ShardSummaryFormat)
	f.Fuzz(func(t *testing.T, data []byte) {
		checkFormat(t, RecordFormat, envelopeContext{}, data)
		checkFormat(t, SnapshotFormat, envelopeContext{}, data)
		checkFormat(t, DecisionFormat, envelopeContext{}, data)
		checkFormat(t, ViewVoteFormat, envelopeContext{}, data)
		checkFormat(t, ShardStateFormat, envelopeContext{}, data)
		checkFormat(t, ShardSummaryFormat, envelopeContext{}, data)
	})
}
