package wire

import (
	"bytes"

	"cepheid.example/ceres/internal/protocol/model"
)

// A view's hash covers the stored encoding of its change, and a device may apply a change long after another release
// has hashed it. So a change whose bytes this release would not reproduce keeps them in OriginalEncoding, and is
// stored, sent and hashed as those.

func codeViewChange(c *coder, change *model.ViewChange) {
	hasStoredForm := c.sender == nil || change.OriginalEncoding != ""
	if c.sender != nil {
		codeBool(c, &hasStoredForm)
	}
	switch {
	case !hasStoredForm:
		codeViewChangeContent(c, change)
	case !c.isDecoding && change.OriginalEncoding != "":
		c.data = append(c.data, change.OriginalEncoding...)
	case !c.isDecoding:
		codeViewChangeContent(c, change)
	default:
		decodeStoredViewChange(c, change)
	}
}

func decodeStoredViewChange(c *coder, change *model.ViewChange) {
	decoder := coder{data: c.data, isDecoding: true}
	codeViewChangeContent(&decoder, change)
	if decoder.err != nil {
		c.fail(decoder.err)
		return
	}
	original := c.data[:len(c.data)-len(decoder.data)]
	c.data = decoder.data
	encoder := coder{data: make([]byte, 0, len(original))}
	codeViewChangeContent(&encoder, change)
	if !bytes.Equal(encoder.data, original) {
		change.OriginalEncoding = string(original)
	}
}
