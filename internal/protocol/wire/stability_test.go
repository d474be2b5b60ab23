package wire

import (
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

var samplePath = flag.String("write-samples", "", "write a sample of every encoding to this file in testdata/, for a release")

// sampleCodec writes and reads the samples of one message type or stored format.
type sampleCodec struct {
	name     string
	sample   []byte
	reencode func(data []byte) ([]byte, error)
}

func makeStoredCodec[T any](format Format[T]) sampleCodec {
	value := new(T)
	fillValue(reflect.ValueOf(value).Elem())
	return sampleCodec{reflect.TypeFor[T]().Name(), format.Append(nil, value), func(data []byte) ([]byte, error) {
		decoded, err := format.Decode(data)
		if err != nil {
			return nil, err
		}
		if decision, isDecision := any(decoded).(*model.Decision); isDecision {
			decision.Change.OriginalEncoding = "" // It would hide a field that no longer decodes.
		}
		return format.Append(nil, decoded), nil
	}}
}

func listSampleCodecs() []sampleCodec {
	codecs := []sampleCodec{
		makeStoredCodec(RecordFormat), makeStoredCodec(SnapshotFormat), makeStoredCodec(DecisionFormat),
		makeStoredCodec(ViewVoteFormat), makeStoredCodec(ShardStateFormat), makeStoredCodec(StoredMarksFormat),
	}
	for _, envelope := range listFilledEnvelopes() {
		messageType := GetMessageType(envelope.Message)
		codecs = append(codecs, sampleCodec{messageType.String(), AppendEnvelope(nil, testSender, envelope), func(data []byte) ([]byte, error) {
			decoded, err := DecodeEnvelope(testSender, data)
			if err != nil || GetMessageType(decoded.Message) != messageType {
				return nil, err
			}
			return AppendEnvelope(nil, testSender, decoded), nil
		}})
	}
	return codecs
}

// Each file in testdata has the samples of one release, with every field set. A decoder skips a field whose tag has
// changed, so the sample then encodes differently. The file of 83571f4 has only its stored values.
func TestReleasedEncodingsAreStable(t *testing.T) {
	codecs, samples := map[string]sampleCodec{}, []byte(nil)
	for _, codec := range listSampleCodecs() {
		codecs[codec.name], samples = codec, fmt.Appendf(samples, "%s %x\n", codec.name, codec.sample)
	}
	if *samplePath != "" {
		if err := os.WriteFile(filepath.Join("testdata", *samplePath), samples, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d files of samples, with error %v", len(paths), err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(content)) {
			name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			data, err := hex.DecodeString(text)
			if err != nil || codecs[name].reencode == nil {
				t.Fatalf("%s: the sample of %s is invalid (error %v), or its type is gone", path, name, err)
			}
			if encoded, err := codecs[name].reencode(data); err != nil || hex.EncodeToString(encoded) != text {
				t.Errorf("%s: the encoding of %s has changed (error %v)", path, name, err)
			}
		}
	}
}
