package sandbox

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/tetratelabs/wazero"
)

const vectorSize = 16

// buildInstructionModules returns modules that apply code to operands in memory, and store its result at address 0.
// A shift also gets modules with constant counts.
func buildInstructionModules(code opcode) (modules [][]byte) {
	format := getInstructionFormats()[code]
	addModule := func(constants ...int64) {
		g := moduleGenerator{random: rand.New(rand.NewPCG(0, 0)), locals: map[byte][]uint32{typeV128: {0}}}
		g.writeConstant(opcodeI32Const, 0)
		for index, valueType := range format.parameters[:len(format.parameters)-len(constants)] {
			g.writeConstant(opcodeI32Const, int64(vectorSize*index)).writeOpcodes(loadOpcodes[valueType]).writeBytes(0, 0)
		}
		for _, constant := range constants {
			g.writeConstant(opcodeI32Const, constant)
		}
		g.writeOpcodes(code)
		g.clearNaNLanes(code)
		g.writeOpcodes(storeOpcodes[format.results[0]]).writeBytes(0, 0)
		modules = append(modules, moduleParts{memories: []byte{1, 0, 1}, locals: []byte{1, 1, typeV128}, code: g.code}.encode())
	}
	addModule()
	if slices.Equal(format.parameters, []byte{typeV128, typeI32}) {
		for _, count := range []int64{0, 1, 4, 7, 8, 11, 130, -1, -3, math.MinInt32} {
			addModule(count)
		}
	}
	return modules
}

// listReplacedVectorOpcodes omits the instructions that have immediates.
func listReplacedVectorOpcodes(architecture string) (codes []opcode) {
	for code := range listWorkarounds(architecture) {
		if code>>8 == prefixVector && getInstructionFormats()[code].immediateFormat == (immediateFormat{}) {
			codes = append(codes, code)
		}
	}
	return codes
}

// A call spills every live vector, which makes a loop several times slower.
func TestVectorInstructionsAreReplacedInline(t *testing.T) {
	for _, architecture := range []string{"amd64", "arm64"} {
		for _, code := range listReplacedVectorOpcodes(architecture) {
			translated, err := translateModule(buildInstructionModules(code)[0], architecture)
			requireNoError(t, err)
			sections, _, err := scanModule(translated)
			requireNoError(t, err)
			index := slices.IndexFunc(sections, func(s section) bool { return s.id == sectionCode })
			if functionCount := sections[index].content[0]; functionCount != 1 {
				t.Errorf("%s, opcode %#x: the module has %d functions; expected 1", architecture, code, functionCount)
			}
		}
	}
}

// drawLaneBits adds to drawBits the neighbours of floats that are powers of two, zeros or infinities.
func drawLaneBits(random *rand.Rand) uint64 {
	drawNumber := func() float64 {
		return math.Copysign(pickElement(random, 0, math.Inf(1), 1<<31, 1<<32, math.Ldexp(1, random.IntN(34)), math.Ldexp(random.Float64(), random.IntN(34))), random.Float64()-0.5)
	}
	drawF32 := func() uint64 { return uint64(math.Float32bits(float32(drawNumber())) + random.Uint32N(3) - 1) }
	return pickElement(random, drawBits(random), drawF32()<<32|drawF32(), math.Float64bits(drawNumber())+random.Uint64N(3)-1)
}

// runInstructionModule returns the result of module for each element of inputs.
func runInstructionModule(t *testing.T, config wazero.RuntimeConfig, module []byte, inputs [][]byte) (results [][]byte) {
	t.Helper()
	engine := wazero.NewRuntimeWithConfig(t.Context(), config)
	defer engine.Close(t.Context())
	instance, err := engine.Instantiate(t.Context(), module)
	requireNoError(t, err)
	memory, _ := instance.Memory().Read(0, generatedMemorySize)
	start := instance.ExportedFunction("_start")
	for _, input := range inputs {
		copy(memory, input)
		_, err := start.Call(t.Context())
		requireNoError(t, err)
		results = append(results, bytes.Clone(memory[:vectorSize]))
	}
	return results
}

func TestVectorReplacementsAgreeOnBoundaryValues(t *testing.T) {
	if strconv.IntSize < 64 {
		t.Skip("the reference is the 64-bit interpreter")
	}
	random, inputs := rand.New(rand.NewPCG(1, 2)), make([][]byte, 5000)
	for index := range inputs {
		for len(inputs[index]) < 3*vectorSize {
			inputs[index] = binary.LittleEndian.AppendUint64(inputs[index], drawLaneBits(random))
		}
	}
	for _, code := range listReplacedVectorOpcodes(runtime.GOARCH) {
		for _, module := range buildInstructionModules(code) {
			translated, err := translateModule(module, runtime.GOARCH)
			requireNoError(t, err)
			expected := runInstructionModule(t, wazero.NewRuntimeConfigInterpreter(), module, inputs)
			for index, actual := range runInstructionModule(t, chooseEngine(), translated, inputs) {
				if !bytes.Equal(actual, expected[index]) {
					t.Errorf("opcode %#x on %x gives %x; expected %x", code, inputs[index], actual, expected[index])
					break
				}
			}
		}
	}
}
