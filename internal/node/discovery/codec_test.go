package discovery

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

var (
	testMesh    = identity.MeshID{1}
	testPackets = []packet{
		{isQuery: true},
		{address: netip.MustParseAddrPort("192.0.2.1:7400")},
		{address: netip.MustParseAddrPort("192.0.2.2:1"), isConnected: true},
		{address: netip.MustParseAddrPort("[fe80::3]:7420")},
	}
)

func encodePacket(t testing.TB, sender codec, p packet) []byte {
	t.Helper()
	data, err := sender.encode(p)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestCodec(t *testing.T) {
	sender, receiver, foreign := newCodec(testMesh, model.DeviceID{1}), newCodec(testMesh, model.DeviceID{2}), newCodec(identity.MeshID{2}, model.DeviceID{3})
	for _, expected := range testPackets {
		data := encodePacket(t, sender, expected)
		if actual, isRelevant := receiver.decode(data); !isRelevant || actual != expected {
			t.Errorf("decoded %+v, %v; expected %+v", actual, isRelevant, expected)
		}
		if _, isRelevant := foreign.decode(data); isRelevant {
			t.Errorf("another mesh accepted %+v", expected)
		}
		if _, isRelevant := sender.decode(data); isRelevant && !expected.isQuery {
			t.Errorf("the sender accepted its own %+v", expected)
		}
		for size := range data {
			if _, isRelevant := receiver.decode(data[:size]); isRelevant {
				t.Errorf("accepted %d of %d bytes of %+v", size, len(data), expected)
			}
		}
	}
}

func TestTextKeysOfLaterReleasesAreIgnored(t *testing.T) {
	expected := testPackets[2]
	var message dnsmessage.Message
	err := message.Unpack(encodePacket(t, newCodec(testMesh, model.DeviceID{1}), expected))
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range slices.Concat(message.Answers, message.Additionals) {
		if text, isText := record.Body.(*dnsmessage.TXTResource); isText {
			text.TXT = append(text.TXT, "added=1")
		}
	}
	data, err := message.Pack()
	if err != nil || !bytes.Contains(data, []byte("added=1")) {
		t.Fatalf("packed %q with error %v; expected the added key", data, err)
	}
	receiver := newCodec(testMesh, model.DeviceID{2})
	if actual, isRelevant := receiver.decode(data); !isRelevant || actual != expected {
		t.Errorf("decoded %+v, %v; expected %+v", actual, isRelevant, expected)
	}
}

func FuzzDecode(f *testing.F) {
	sender, receiver := newCodec(testMesh, model.DeviceID{1}), newCodec(testMesh, model.DeviceID{2})
	for _, p := range testPackets {
		f.Add(encodePacket(f, sender, p))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, isRelevant := receiver.decode(data); isRelevant {
			if again, _ := receiver.decode(encodePacket(t, sender, decoded)); again != decoded {
				t.Errorf("%+v became %+v", decoded, again)
			}
		}
	})
}
