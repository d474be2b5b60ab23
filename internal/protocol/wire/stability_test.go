package wire

import (
	"bytes"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

const sampleEnvelopesPath = "testdata/envelopes.txt"

var shouldWriteSamples = flag.Bool("write-samples", false, "rewrite "+sampleEnvelopesPath+"; no line of a release may change")

// Devices of different releases share a mesh, so a new field must be an extension and a new type must be last.
func TestEncodingsAreStable(t *testing.T) {
	if *shouldWriteSamples {
		var samples []byte
		for _, envelope := range listFilledEnvelopes() {
			samples = fmt.Appendf(samples, "%s %x\n", GetMessageType(envelope.Message).String(), AppendEnvelope(nil, testSender, envelope))
		}
		err := os.WriteFile(sampleEnvelopesPath, samples, 0o644)
		if err != nil {
			t.Fatal(err)
		}
	}
	samples, err := os.ReadFile(sampleEnvelopesPath)
	if count := bytes.Count(samples, []byte("\n")); err != nil || count != len(messagePrototypes) {
		t.Errorf("read %d samples, error %v; expected %d, which -write-samples writes", count, err, len(messagePrototypes))
	}
	for line := range strings.Lines(string(samples)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		data, err := hex.DecodeString(text)
		if err != nil {
			t.Fatal(err)
		}
		envelope, err := DecodeEnvelope(testSender, data)
		if err != nil || GetMessageType(envelope.Message).String() != name || !bytes.Equal(AppendEnvelope(nil, testSender, envelope), data) {
			t.Errorf("the encoding of %s has changed (error %v); use -write-samples only if no release has it", name, err)
		}
	}
}
