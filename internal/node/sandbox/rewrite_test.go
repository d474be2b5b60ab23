package sandbox

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"
	"pgregory.net/rapid"
)

func encodeInt32(value int32) []byte { return appendSignedInteger(nil, int64(value)) }

// rewriteModule is the part of translateModule that changes no instruction.
func rewriteModule(module []byte) ([]byte, error) {
	sections, customSections, err := rewriteSections(module)
	return encodeModule(sections, customSections), err
}

func TestRewritingPreservesInitialMemory(t *testing.T) {
	ctx := t.Context()
	runtime := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
	// readInitialMemory returns nil if a segment is out of bounds.
	readInitialMemory := func(module []byte) []byte {
		instance, err := runtime.Instantiate(ctx, module)
		if err != nil {
			return nil
		}
		memory, _ := instance.Memory().Read(0, pageSize)
		defer instance.Close(ctx)
		return bytes.Clone(memory)
	}
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(0, 8).Draw(t, "count")
		content := encodeUint32(uint32(count))
		offset := rapid.SampledFrom([]int32{0, 64, pageSize - 2*maxSegmentGap}).Draw(t, "offset")
		for range count {
			offset += rapid.SampledFrom([]int32{0, 0, 1, 70, 70, maxSegmentGap, maxSegmentGap + 1, -2, -40}).Draw(t, "gap")
			data := rapid.SliceOfN(rapid.ByteMin(1), 0, 5).Draw(t, "data")
			content = slices.Concat(content, []byte{0, opcodeI32Const}, encodeInt32(offset), []byte{opcodeEnd}, encodeSized(data))
			offset += int32(len(data))
		}
		module := append(moduleParts{memories: []byte{1, 0, 1}}.encode(), encodeSection(sectionData, content)...)
		rewritten, err := rewriteModule(module)
		if err != nil || !bytes.Equal(readInitialMemory(rewritten), readInitialMemory(module)) {
			t.Fatalf("module %x and its rewritten form %x differ (error %v)", module, rewritten, err)
		}
	})
}

func TestDataSegmentsOfAGoProgramAreMerged(t *testing.T) {
	rewritten, err := rewriteModule(loadModule(t, "tally"))
	requireNoError(t, err)
	sections, _, err := scanModule(rewritten)
	requireNoError(t, err)
	if data := sections[len(sections)-1]; data.id != sectionData || data.content[0] >= 100 {
		t.Errorf("last section is %d and starts with %x; expected fewer than 100 data segments", data.id, data.content[:3])
	}
}
