package sandbox

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"

	"cepheid.example/ceres/internal/protocol/model"
)

//go:generate wat2wasm testdata/miscompiled.wat -o testdata/miscompiled.wasm
//go:generate wat2wasm testdata/vector_recursion.wat -o testdata/vector_recursion.wasm

// loadInProcess needs no executor, which qemu-user could not start.
func loadInProcess(t *testing.T, module []byte) *loadedProgram {
	t.Helper()
	request, cache := makeRequest(t, module, nil), diskCache{t.TempDir()}
	requireNoError(t, compileProgram(cache, request.Program, request.ProgramPath))
	program, err := loadProgram(cache, request.Program)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, program.close()) })
	return program
}

func TestBitmaskUnderRegisterPressure(t *testing.T) {
	const liveCount = 32
	var body codeWriter
	body.writeConstant(opcodeI32Const, 0)
	for range liveCount {
		body.getLocal(0).getLocal(0).writeOpcodes(opcodeI32Add)
	}
	body.writeOpcodes(opcodeV128Const).writeBytes([]byte{7: 0x80, 15: 0}...).writeOpcodes(opcodeI64x2Bitmask).setLocal(0)
	body.writeBytes(bytes.Repeat([]byte{opcodeI32Add}, liveCount-1)...).getLocal(0).writeOpcodes(opcodeI32Add, storeOpcodes[typeI32]).writeBytes(0, 0)
	program := loadInProcess(t, moduleParts{memories: []byte{1, 0, 1}, locals: []byte{1, 1, typeI32}, code: body.code}.encode())
	instance, err := program.runtime.InstantiateModule(t.Context(), program.module, wazero.NewModuleConfig())
	requireNoError(t, err)
	if mask, _ := instance.Memory().ReadUint32Le(0); mask != 1 {
		t.Errorf("the mask is %d; expected 1", mask)
	}
}

func TestMiscompiledInstructions(t *testing.T) {
	program := loadInProcess(t, loadModule(t, "miscompiled"))
	for name, definition := range program.module.ExportedFunctions() {
		if len(definition.ResultTypes()) == 0 {
			continue
		}
		instance, err := program.runtime.InstantiateModule(t.Context(), program.module, wazero.NewModuleConfig())
		requireNoError(t, err)
		results, err := instance.ExportedFunction(name).Call(t.Context())
		if expectsTrap := strings.HasSuffix(name, " traps"); (err != nil) != expectsTrap || err == nil && uint32(results[0]) != 1 {
			t.Errorf("%s: results are %v, error is %v", name, results, err)
		}
	}
}

// The generator draws from getInstructionFormats, so it cannot notice a missing instruction.
func TestEveryValidInstructionIsTranslated(t *testing.T) {
	var validCount int
	for _, prefix := range []opcode{0, prefixMiscellaneous << 8, prefixVector << 8} {
		for suffix := range opcode(256) {
			// Any operands are valid after unreachable, whose opcode is also a valid immediate.
			var body codeWriter
			body.writeOpcodes(opcodeUnreachable, prefix|suffix).writeBytes(make([]byte, 20)...)
			module := moduleParts{tables: []byte{1, typeFuncref, 0, 1}, memories: []byte{1, 0, 1}, locals: []byte{1, 1, typeI32}, code: body.code}.encode()
			if validateInstructions(module) != nil {
				continue
			}
			validCount++
			translated, err := translateModule(module, runtime.GOARCH)
			if err := cmp.Or(err, validateInstructions(translated)); err != nil {
				t.Errorf("opcode %#x: %v", prefix|suffix, err)
			}
		}
	}
	if validCount < 420 {
		t.Errorf("%d opcodes were valid; expected at least 420", validCount)
	}
}

func requireSuccess(t *testing.T, module []byte) {
	t.Helper()
	if result := runRequest(t, newTestPool(t, Config{}), makeRequest(t, module, nil)); result.Limit != model.LimitNone || result.ExitCode != 0 {
		t.Errorf("limit %q, exit code %d, stderr %q; expected exit code 0", result.Limit, result.ExitCode, result.Stderr)
	}
}

func TestRepeatedFunctionReferenceNeedsNoMemory(t *testing.T) {
	t.Parallel()
	var loop codeWriter
	loop.writeBytes(opcodeLoop, typeEmptyBlock).writeBytes(bytes.Repeat([]byte{opcodeRefFunc, 0, opcodeDrop}, 100)...)
	loop.getLocal(0).writeConstant(opcodeI32Const, 1).writeOpcodes(opcodeI32Add).teeLocal(0)
	loop.writeConstant(opcodeI32Const, 100_000).writeBytes(opcodeI32LtS, opcodeBrIf, 0, opcodeEnd)
	requireSuccess(t, moduleParts{locals: []byte{1, 1, typeI32}, code: loop.code}.encode())
}

func TestTranslatedFunctionMayExceedTheCaps(t *testing.T) {
	t.Parallel()
	var statement codeWriter
	statement.getLocal(0).writeConstant(opcodeI64Const, 7).writeOpcodes(opcodeI64RemS, opcodeF32ConvertI64U, opcodeDrop)
	locals := slices.Concat([]byte{1}, encodeUint32(maxFunctionLocals), []byte{typeI64})
	requireSuccess(t, moduleParts{locals: locals, code: bytes.Repeat(statement.code, (maxFunctionSize-len(locals)-1)/len(statement.code))}.encode())
}

func TestLargestFunctionOfReplacedInstructionsCompiles(t *testing.T) {
	if isRaceDetectorEnabled {
		t.Skip("executors have no memory cap under the race detector")
	}
	t.Parallel()
	for valueType, operation := range map[byte][]byte{
		typeI32: {opcodeI32Clz},
		typeF32: {opcodeLocalGet, 1, opcodeF32ConvertI64U, opcodeF32Mul},
		typeF64: {opcodeLocalGet, 0, opcodeF64Copysign},
	} {
		var body codeWriter
		body.writeConstant(opcodeI32Const, 0).writeConstant(opcodeI32Const, 0).writeOpcodes(loadOpcodes[valueType]).writeBytes(0, 0).teeLocal(0)
		body.writeBytes(bytes.Repeat(operation, (maxFunctionSize-20)/len(operation))...).writeOpcodes(storeOpcodes[valueType]).writeBytes(0, 0)
		requireSuccess(t, moduleParts{memories: []byte{1, 0, 1}, locals: []byte{2, 1, valueType, 1, typeI64}, code: body.code}.encode())
	}
}

// Without the translation, amd64 has room for 2.6 million of these frames. A call in place of i64x2.mul would enlarge them.
func TestTranslationKeepsTheRecursionDepth(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the depth is that of amd64")
	}
	t.Parallel()
	requireSuccess(t, loadModule(t, "vector_recursion"))
}

// Each module refers to the first index that its translation adds.
func TestAddedDeclarationsKeepAModuleInvalid(t *testing.T) {
	for _, test := range []invalidModule{
		{name: "local", reason: "local", module: moduleParts{code: []byte{opcodeI64Const, 1, opcodeF32ConvertI64U, opcodeDrop, opcodeLocalGet, 0, opcodeDrop}}.encode()},
		{name: "global", reason: "global", module: moduleParts{code: []byte{opcodeRefFunc, 0, opcodeDrop, opcodeGlobalGet, 0, opcodeDrop}}.encode()},
		{name: "reference", reason: "undeclared", module: moduleParts{code: []byte{opcodeRefFunc, 1, opcodeDrop}, extraFunctionCount: 1}.encode()},
	} {
		_, err := translateModule(test.module, "amd64")
		checkRejection(t, err, test)
	}
}

func TestElementSegmentMustFitItsTable(t *testing.T) {
	translate := func(offset int32, functions ...byte) error {
		sections, _, err := scanModule(moduleParts{tables: []byte{1, typeFuncref, 0, 127}}.encode())
		requireNoError(t, err)
		segment := slices.Concat([]byte{0, opcodeI32Const}, encodeInt32(offset), []byte{opcodeEnd}, encodeSized(functions))
		_, err = translateModule(encodeModule(extendSection(sections, sectionElement, [][]byte{segment}), nil), runtime.GOARCH)
		return err
	}
	requireNoError(t, translate(126, 0))
	requireNoError(t, translate(127))
	for name, err := range map[string]error{"too long": translate(126, 0, 0), "empty": translate(128), "negative offset": translate(-2, 0)} {
		checkRejection(t, err, invalidModule{name: name, reason: "table 0 has 127 entries"})
	}
}

func TestManyFunctionsOfReplacedInstructionsCompile(t *testing.T) {
	if isRaceDetectorEnabled {
		t.Skip("executors have no memory cap under the race detector")
	}
	t.Parallel()
	truncations := bytes.Repeat([]byte{0xfd, 0xf8, 1}, 500) // i32x4.trunc_sat_f32x4_s
	load, store := []byte{0xfd, 0, 0, 0}, []byte{0xfd, 11, 0, 0}
	code := slices.Concat([]byte{opcodeI32Const, 0, opcodeI32Const, 0}, load, truncations, store)
	requireSuccess(t, moduleParts{memories: []byte{1, 0, 1}, code: code, extraFunctionCount: 1399}.encode())
}
