package sandbox

import (
	"strings"
	"sync"
)

// opcode identifies an instruction. Its high byte is the prefix 0xfc or 0xfd, or zero.
type opcode uint16

const (
	prefixMiscellaneous = 0xfc
	prefixVector        = 0xfd

	opcodeUnreachable  = 0x00
	opcodeBlock        = 0x02
	opcodeLoop         = 0x03
	opcodeIf           = 0x04
	opcodeElse         = 0x05
	opcodeEnd          = 0x0b
	opcodeBr           = 0x0c
	opcodeBrTable      = 0x0e
	opcodeReturn       = 0x0f
	opcodeCall         = 0x10
	opcodeCallIndirect = 0x11
	opcodeDrop         = 0x1a
	opcodeSelect       = 0x1b
	opcodeTypedSelect  = 0x1c
	opcodeLocalGet     = 0x20
	opcodeLocalSet     = 0x21
	opcodeLocalTee     = 0x22
	opcodeGlobalGet    = 0x23
	opcodeGlobalSet    = 0x24
	opcodeI32Load8U    = 0x2d
	opcodeI32Const     = 0x41
	opcodeI64Const     = 0x42

	opcodeI32Eqz = 0x45
	opcodeI32Eq  = 0x46
	opcodeI32LtS = 0x48
	opcodeI32GeU = 0x4f
	opcodeI64Eq  = 0x51
	opcodeI64LtS = 0x53
	opcodeI64LeU = 0x58
	opcodeI64GeU = 0x5a
	opcodeF64Lt  = 0x63

	opcodeI32Clz      = 0x67
	opcodeI32Ctz      = 0x68
	opcodeI32Popcnt   = 0x69
	opcodeI32Add      = 0x6a
	opcodeI32Sub      = 0x6b
	opcodeI32Mul      = 0x6c
	opcodeI32DivS     = 0x6d
	opcodeI32DivU     = 0x6e
	opcodeI32RemS     = 0x6f
	opcodeI32RemU     = 0x70
	opcodeI32And      = 0x71
	opcodeI32Or       = 0x72
	opcodeI32Shl      = 0x74
	opcodeI64Clz      = 0x79
	opcodeI64Ctz      = 0x7a
	opcodeI64Popcnt   = 0x7b
	opcodeI64Add      = 0x7c
	opcodeI64Sub      = 0x7d
	opcodeI64Mul      = 0x7e
	opcodeI64DivS     = 0x7f
	opcodeI64DivU     = 0x80
	opcodeI64RemS     = 0x81
	opcodeI64RemU     = 0x82
	opcodeI64And      = 0x83
	opcodeI64Or       = 0x84
	opcodeI64ShrU     = 0x88
	opcodeF32Mul      = 0x94
	opcodeF32Copysign = 0x98
	opcodeF64Abs      = 0x99
	opcodeF64Mul      = 0xa2
	opcodeF64Copysign = 0xa6

	opcodeI32WrapI64        = 0xa7
	opcodeI64ExtendI32S     = 0xac
	opcodeI64ExtendI32U     = 0xad
	opcodeF32ConvertI64S    = 0xb4
	opcodeF32ConvertI64U    = 0xb5
	opcodeF32DemoteF64      = 0xb6
	opcodeF64ConvertI64S    = 0xb9
	opcodeF64ConvertI64U    = 0xba
	opcodeI32ReinterpretF32 = 0xbc
	opcodeI64ReinterpretF64 = 0xbd
	opcodeF32ReinterpretI32 = 0xbe
	opcodeF64ReinterpretI64 = 0xbf

	opcodeRefNull    = 0xd0
	opcodeRefFunc    = 0xd2
	opcodeMemoryInit = 0xfc08
	opcodeDataDrop   = 0xfc09
	opcodeTableInit  = 0xfc0c
	opcodeElemDrop   = 0xfc0d
	opcodeTableFill  = 0xfc11

	opcodeV128Load8Splat       = 0xfd07
	opcodeV128Const            = 0xfd0c
	opcodeI8x16Shuffle         = 0xfd0d
	opcodeI8x16Swizzle         = 0xfd0e
	opcodeI8x16Splat           = 0xfd0f
	opcodeI32x4Splat           = 0xfd11
	opcodeI32x4ExtractLane     = 0xfd1b
	opcodeI32x4ReplaceLane     = 0xfd1c
	opcodeI64x2ExtractLane     = 0xfd1d
	opcodeI64x2ReplaceLane     = 0xfd1e
	opcodeF32x4ReplaceLane     = 0xfd20
	opcodeF64x2ReplaceLane     = 0xfd22
	opcodeI32x4LtS             = 0xfd39
	opcodeF32x4Eq              = 0xfd41
	opcodeF32x4Ne              = 0xfd42
	opcodeF64x2Eq              = 0xfd47
	opcodeF64x2Ne              = 0xfd48
	opcodeV128Not              = 0xfd4d
	opcodeV128And              = 0xfd4e
	opcodeV128AndNot           = 0xfd4f
	opcodeV128Or               = 0xfd50
	opcodeV128Xor              = 0xfd51
	opcodeV128Bitselect        = 0xfd52
	opcodeI8x16Neg             = 0xfd61
	opcodeI8x16Popcnt          = 0xfd62
	opcodeI8x16Bitmask         = 0xfd64
	opcodeI8x16NarrowS         = 0xfd65
	opcodeI8x16NarrowU         = 0xfd66
	opcodeF32x4Trunc           = 0xfd69
	opcodeI8x16Shl             = 0xfd6b
	opcodeI8x16ShrS            = 0xfd6c
	opcodeI8x16ShrU            = 0xfd6d
	opcodeI8x16Add             = 0xfd6e
	opcodeF64x2Trunc           = 0xfd7a
	opcodeI32x4ExtaddPairwiseS = 0xfd7e
	opcodeI32x4ExtaddPairwiseU = 0xfd7f
	opcodeI16x8Bitmask         = 0xfd84
	opcodeI16x8NarrowS         = 0xfd85
	opcodeI16x8NarrowU         = 0xfd86
	opcodeI16x8ExtendLowS      = 0xfd87
	opcodeI16x8ExtendHighS     = 0xfd88
	opcodeI16x8Shl             = 0xfd8b
	opcodeI16x8ShrS            = 0xfd8c
	opcodeI16x8ShrU            = 0xfd8d
	opcodeI16x8MinS            = 0xfd96
	opcodeI16x8MaxS            = 0xfd98
	opcodeI32x4Bitmask         = 0xfda4
	opcodeI32x4Shl             = 0xfdab
	opcodeI32x4ShrU            = 0xfdad
	opcodeI32x4Add             = 0xfdae
	opcodeI32x4Sub             = 0xfdb1
	opcodeI32x4MinS            = 0xfdb6
	opcodeI32x4MaxS            = 0xfdb8
	opcodeI32x4Dot             = 0xfdba
	opcodeI32x4ExtmulLowS      = 0xfdbc
	opcodeI32x4ExtmulHighS     = 0xfdbd
	opcodeI64x2Abs             = 0xfdc0
	opcodeI64x2Bitmask         = 0xfdc4
	opcodeI64x2Sub             = 0xfdd1
	opcodeI64x2Mul             = 0xfdd5
	opcodeI64x2ExtmulLowS      = 0xfddc
	opcodeI64x2ExtmulHighS     = 0xfddd
	opcodeI64x2ExtmulLowU      = 0xfdde
	opcodeI64x2ExtmulHighU     = 0xfddf
	opcodeF32x4Add             = 0xfde4
	opcodeF32x4Sub             = 0xfde5
	opcodeF32x4Mul             = 0xfde6
	opcodeF32x4Min             = 0xfde8
	opcodeF32x4Max             = 0xfde9
	opcodeF32x4Pmin            = 0xfdea
	opcodeF32x4Pmax            = 0xfdeb
	opcodeF64x2Add             = 0xfdf0
	opcodeF64x2Sub             = 0xfdf1
	opcodeF64x2Min             = 0xfdf4
	opcodeF64x2Max             = 0xfdf5
	opcodeF64x2Pmin            = 0xfdf6
	opcodeF64x2Pmax            = 0xfdf7
	opcodeI32x4TruncSatF32S    = 0xfdf8
	opcodeI32x4TruncSatF32U    = 0xfdf9
	opcodeF32x4ConvertS        = 0xfdfa
	opcodeF32x4ConvertU        = 0xfdfb
	opcodeI32x4TruncSatF64S    = 0xfdfc
	opcodeI32x4TruncSatF64U    = 0xfdfd
	opcodeF64x2ConvertLowS     = 0xfdfe
	opcodeF64x2ConvertLowU     = 0xfdff
)

// Value types, besides typeFuncref and typeExtern.
const (
	// typeUnknown is a reference, or any operand in unreachable code.
	typeUnknown = 0
	typeI32     = 0x7f
	typeI64     = 0x7e
	typeF32     = 0x7d
	typeF64     = 0x7c
	typeV128    = 0x7b

	typeFunction   = 0x60
	typeEmptyBlock = 0x40
)

// signature lists the value types that a function, a block or an instruction pops and pushes.
type signature struct {
	parameters, results []byte
}

// maxAlignmentExponent is the natural alignment of a v128, which is the widest access.
const maxAlignmentExponent = 4

// hasAlignment reports whether code is a load or store, whose first immediate is the exponent of its alignment.
func (code opcode) hasAlignment() bool {
	return 0x28 <= code && code <= 0x3e || 0xfd00 <= code && code <= 0xfd0b || 0xfd54 <= code && code <= 0xfd5d
}

// immediateFormat describes the bytes after an opcode: LEB128 integers, and then a fixed number of bytes.
type immediateFormat struct {
	integerCount, byteCount uint32
}

type instructionFormat struct {
	signature
	immediateFormat
}

// getInstructionFormats returns every instruction of WebAssembly 2.0. Operands whose
// number depends on an immediate are left out, and operandStack.applyInstruction adds them.
var getInstructionFormats = sync.OnceValue(func() map[opcode]*instructionFormat {
	typesByName := map[string]byte{"i32": typeI32, "i64": typeI64, "f32": typeF32, "f64": typeF64, "v128": typeV128, "any": typeUnknown}
	parseTypes := func(names string) (types []byte) {
		for name := range strings.FieldsSeq(names) {
			types = append(types, typesByName[name])
		}
		return types
	}
	formats := map[opcode]*instructionFormat{}
	for immediates, rangesBySignature := range listOpcodeRanges() {
		for text, ranges := range rangesBySignature {
			parameters, results, _ := strings.Cut(text, "->")
			format := &instructionFormat{signature{parseTypes(parameters), parseTypes(results)}, immediates}
			for _, bounds := range ranges {
				for code := bounds[0]; code <= bounds[len(bounds)-1]; code++ {
					formats[code] = format
				}
			}
		}
	}
	return formats
})

// listOpcodeRanges returns single opcodes and inclusive ranges by their immediates and signature.
func listOpcodeRanges() map[immediateFormat]map[string][][]opcode {
	return map[immediateFormat]map[string][][]opcode{
		{}: listPlainOpcodeRanges(),
		{integerCount: 1}: {
			"->":             {{0x02, 0x03}, {0x0c}, {0x10}, {0xfc09}, {0xfc0d}},
			"i32 ->":         {{0x04}, {0x0d, 0x0e}},
			"-> any":         {{0x20}, {0x23}, {0xd0}, {0xd2}},
			"any ->":         {{0x21}, {0x24}},
			"any -> any":     {{0x22}, {0x25}},
			"-> i32":         {{0x3f}, {0x41}, {0xfc10}},
			"i32 any ->":     {{0x26}},
			"-> i64":         {{0x42}},
			"i32 -> i32":     {{0x40}},
			"any i32 -> i32": {{0xfc0f}},
			"i32 any i32 ->": {{0xfc0b}, {0xfc11}},
		},
		{integerCount: 2}: {
			"i32 ->":         {{0x11}},
			"i32 -> i32":     {{0x28}, {0x2c, 0x2f}},
			"i32 -> i64":     {{0x29}, {0x30, 0x35}},
			"i32 -> f32":     {{0x2a}},
			"i32 -> f64":     {{0x2b}},
			"i32 -> v128":    {{0xfd00, 0xfd0a}, {0xfd5c, 0xfd5d}},
			"i32 i32 ->":     {{0x36}, {0x3a, 0x3b}},
			"i32 i64 ->":     {{0x37}, {0x3c, 0x3e}},
			"i32 f32 ->":     {{0x38}},
			"i32 f64 ->":     {{0x39}},
			"i32 v128 ->":    {{0xfd0b}},
			"i32 i32 i32 ->": {{0xfc08}, {0xfc0a}, {0xfc0c}, {0xfc0e}},
		},
		{integerCount: 2, byteCount: 1}: {
			"i32 v128 -> v128": {{0xfd54, 0xfd57}},
			"i32 v128 ->":      {{0xfd58, 0xfd5b}},
		},
		{byteCount: 1}: {
			"v128 -> i32":      {{0xfd15, 0xfd16}, {0xfd18, 0xfd19}, {0xfd1b}},
			"v128 -> i64":      {{0xfd1d}},
			"v128 -> f32":      {{0xfd1f}},
			"v128 -> f64":      {{0xfd21}},
			"v128 i32 -> v128": {{0xfd17}, {0xfd1a}, {0xfd1c}},
			"v128 i64 -> v128": {{0xfd1e}},
			"v128 f32 -> v128": {{0xfd20}},
			"v128 f64 -> v128": {{0xfd22}},
		},
		{byteCount: 4}:  {"-> f32": {{0x43}}},
		{byteCount: 8}:  {"-> f64": {{0x44}}},
		{byteCount: 16}: {"-> v128": {{0xfd0c}}, "v128 v128 -> v128": {{0xfd0d}}},
	}
}

// listPlainOpcodeRanges returns the instructions without an immediate of fixed format.
func listPlainOpcodeRanges() map[string][][]opcode {
	return map[string][][]opcode{
		"->":                 {{0x00, 0x01}, {0x05}, {0x0b}, {0x0f}},
		"any ->":             {{0x1a}},
		"any -> i32":         {{0xd1}},
		"any any i32 -> any": {{0x1b, 0x1c}},

		"i32 -> i32": {{0x45}, {0x67, 0x69}, {0xc0, 0xc1}},
		"i64 -> i32": {{0x50}, {0xa7}},
		"f32 -> i32": {{0xa8, 0xa9}, {0xbc}, {0xfc00, 0xfc01}},
		"f64 -> i32": {{0xaa, 0xab}, {0xfc02, 0xfc03}},
		"i32 -> i64": {{0xac, 0xad}},
		"i64 -> i64": {{0x79, 0x7b}, {0xc2, 0xc4}},
		"f32 -> i64": {{0xae, 0xaf}, {0xfc04, 0xfc05}},
		"f64 -> i64": {{0xb0, 0xb1}, {0xbd}, {0xfc06, 0xfc07}},
		"i32 -> f32": {{0xb2, 0xb3}, {0xbe}},
		"i64 -> f32": {{0xb4, 0xb5}},
		"f32 -> f32": {{0x8b, 0x91}},
		"f64 -> f32": {{0xb6}},
		"i32 -> f64": {{0xb7, 0xb8}},
		"i64 -> f64": {{0xb9, 0xba}, {0xbf}},
		"f32 -> f64": {{0xbb}},
		"f64 -> f64": {{0x99, 0x9f}},

		"i32 i32 -> i32": {{0x46, 0x4f}, {0x6a, 0x78}},
		"i64 i64 -> i32": {{0x51, 0x5a}},
		"f32 f32 -> i32": {{0x5b, 0x60}},
		"f64 f64 -> i32": {{0x61, 0x66}},
		"i64 i64 -> i64": {{0x7c, 0x8a}},
		"f32 f32 -> f32": {{0x92, 0x98}},
		"f64 f64 -> f64": {{0xa0, 0xa6}},

		"i32 -> v128":      {{0xfd0f, 0xfd11}},
		"i64 -> v128":      {{0xfd12}},
		"f32 -> v128":      {{0xfd13}},
		"f64 -> v128":      {{0xfd14}},
		"v128 -> i32":      {{0xfd53}, {0xfd63, 0xfd64}, {0xfd83, 0xfd84}, {0xfda3, 0xfda4}, {0xfdc3, 0xfdc4}},
		"v128 i32 -> v128": {{0xfd6b, 0xfd6d}, {0xfd8b, 0xfd8d}, {0xfdab, 0xfdad}, {0xfdcb, 0xfdcd}},
		"v128 -> v128": {
			{0xfd4d}, {0xfd5e, 0xfd62}, {0xfd67, 0xfd6a}, {0xfd74, 0xfd75}, {0xfd7a}, {0xfd7c, 0xfd81}, {0xfd87, 0xfd8a}, {0xfd94}, {0xfda0, 0xfda1},
			{0xfda7, 0xfdaa}, {0xfdc0, 0xfdc1}, {0xfdc7, 0xfdca}, {0xfde0, 0xfde1}, {0xfde3}, {0xfdec, 0xfded}, {0xfdef}, {0xfdf8, 0xfdff},
		},
		"v128 v128 -> v128": {
			{0xfd0e}, {0xfd23, 0xfd4c}, {0xfd4e, 0xfd51}, {0xfd65, 0xfd66}, {0xfd6e, 0xfd73}, {0xfd76, 0xfd79}, {0xfd7b}, {0xfd82}, {0xfd85, 0xfd86},
			{0xfd8e, 0xfd93}, {0xfd95, 0xfd99}, {0xfd9b, 0xfd9f}, {0xfdae}, {0xfdb1}, {0xfdb5, 0xfdba}, {0xfdbc, 0xfdbf}, {0xfdce}, {0xfdd1},
			{0xfdd5, 0xfddf}, {0xfde4, 0xfdeb}, {0xfdf0, 0xfdf7},
		},
		"v128 v128 v128 -> v128": {{0xfd52}},
	}
}
