package wire

import (
	"bytes"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

// A device that has stopped several views early receives changes that the others have hashed under an earlier release.
func TestChangeWithARetiredFieldKeepsItsBytes(t *testing.T) {
	// The change has opening marks, whose form differs in an envelope, and a block with the retired tag 16.
	var c coder
	codeList(&c, &[]model.DeviceID{{7}}, codeDevice)
	c.data = append(c.data, 0, 0) // no admitted member and no policy
	codeUint(&c, new(uint64(changeHasOpeningMarks|changeHasFieldSizeLimit|1<<changeBitCount)))
	codeString(&c, new("\x10\x03abc"))
	codeUint(&c, new(uint32(5)))
	codeMarks(&c, &model.Marks{{Shard: 9, Positions: 1}})

	change, err := ViewChangeFormat.Decode(c.data)
	if err != nil || change.FieldSizeLimit != 5 || len(change.OpeningMarks) != 1 {
		t.Fatalf("decoded %+v with error %v; expected a limit of 5 and one mark", change, err)
	}
	sent := Envelope{Message: &ViewDecisions{From: 3, Decisions: []*model.Decision{{Change: change}}}}
	received, err := DecodeEnvelope(testSender, AppendEnvelope(nil, testSender, sent))
	if err != nil {
		t.Fatal(err)
	}
	stored, err := DecisionFormat.Decode(DecisionFormat.Append(nil, received.Message.(*ViewDecisions).Decisions[0]))
	if err != nil {
		t.Fatal(err)
	}
	if hashed := ViewChangeFormat.Append(nil, stored.Change); !bytes.Equal(hashed, c.data) {
		t.Errorf("the receiver hashes %x; expected %x", hashed, c.data)
	}
}
