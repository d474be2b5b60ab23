package wire

import (
	"encoding/binary"
	"maps"

	"cepheid.example/ceres/internal/protocol/model"
)

// formerMemberSinceTag is the extension of a SyncReply's envelope that holds FormerMemberSince.
const formerMemberSinceTag model.ExtensionTag = 16

// codeTrailingExtensions codes the extensions of a whole message or stored value, which take the rest of the data.
func codeTrailingExtensions(c *coder, extensions *model.Extensions) {
	if !c.isDecoding {
		c.data = append(c.data, *extensions...)
		return
	}
	*extensions, c.data = model.Extensions(c.data), nil
	c.require(extensions.IsValid(), "whole extensions in tag order")
}

// codeTrailingEpoch is codeTrailingExtensions, with a nonzero epoch as the extension of tag.
func codeTrailingEpoch(c *coder, extensions *model.Extensions, tag model.ExtensionTag, epoch *model.Epoch) {
	all := *extensions
	if *epoch != 0 {
		all = all.Merge(model.ExtensionFields{tag: string(binary.AppendUvarint(nil, uint64(*epoch)))}.Encode())
	}
	codeTrailingExtensions(c, &all)
	if c.isDecoding && all != "" {
		fields := all.Decode()
		value, _ := binary.Uvarint([]byte(fields[tag])) // 0 if it is missing or invalid
		delete(fields, tag)
		*epoch, *extensions = model.Epoch(value), fields.Encode()
	}
}

// codeExtendedUint codes a value of bitCount bits. The bit above them says that the length and the bytes
// of extensions follow. Without any, the encoding is that of codeUint, which stored view hashes cover.
func codeExtendedUint[T unsigned](c *coder, value *T, bitCount int, extensions *model.Extensions) {
	packed, extensionBit := uint64(*value), uint64(1)<<bitCount
	if *extensions != "" {
		packed |= extensionBit
	}
	codeUint(c, &packed)
	c.require(packed < 2*extensionBit, "no unknown flag")
	codeIf(c, packed&extensionBit != 0, extensions, codeExtensions)
	if c.isDecoding {
		*value = T(packed &^ extensionBit)
	}
}

func codeExtensions(c *coder, extensions *model.Extensions) {
	codeString(c, (*string)(extensions))
	c.require(!c.isDecoding || *extensions != "" && extensions.IsValid(), "whole extensions in tag order")
}

// codeExtendedFlags is codeFlags for a value with extensions. The number of flags is part of the format.
func codeExtendedFlags(c *coder, extensions *model.Extensions, flags ...*bool) {
	packed := packFlags(flags)
	codeExtendedUint(c, &packed, len(flags), extensions)
	unpackFlags(c, packed, flags)
}

// codeUntypedFields codes the tagged fields below 20.
func codeUntypedFields(c *coder, extensions *model.Extensions) {
	if !c.isDecoding {
		c.data = append(c.data, *extensions...)
		return
	}
	fields := model.Extensions(c.data).Decode()
	maps.DeleteFunc(fields, func(tag model.ExtensionTag, _ string) bool { return tag >= 20 })
	*extensions = fields.Encode()
}
