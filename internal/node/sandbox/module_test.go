package sandbox

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const wasiModuleName = "wasi_snapshot_preview1"

type invalidModule struct {
	name   string
	module []byte
	reason string
	limit  model.Limit
}

func listMalformedModules() []invalidModule {
	valid := moduleParts{}.encode()
	encodeLocals := func(count uint32) []byte { return append(encodeUint32(count), 0x7f) }
	return []invalidModule{
		{"empty", nil, "header", 0},
		{"text", []byte("site,item,quantity\n"), "header", 0},
		{"component", []byte("\x00asm\x0d\x00\x01\x00"), "preview 1", 0},
		{"too large", append(valid, make([]byte, model.MaxPayloadSize)...), "the limit is 8388608", 0},
		{"truncated", valid[:len(valid)-1], "truncated", 0},
		{"library", []byte(moduleHeader), "_start", 0},
		{"repeated section", slices.Concat(valid, encodeSection(1, []byte{0})), "repeated", 0},
		{"huge vector", slices.Concat(valid, encodeSection(11, encodeUint32(1<<31))), "2147483648 elements", 0},
		{"foreign import", moduleParts{imports: encodeImport("gojs", "debug")}.encode(), `"debug" from "gojs"`, 0},
		{"huge table", moduleParts{tables: append([]byte{1, typeFuncref, 0}, encodeUint32(1<<27)...)}.encode(), "134217728 entries", 0},
		{"many tables", moduleParts{tables: append([]byte{5}, bytes.Repeat([]byte{typeFuncref, 0, 1}, 5)...)}.encode(), "4 tables", 0},
		{"huge memory", moduleParts{memories: append([]byte{1, 0}, encodeUint32(257)...)}.encode(), "initial memory", model.LimitMemory},
		{"shared memory", moduleParts{memories: []byte{1, 3, 1, 1}}.encode(), "shared", 0},
		{"many locals", moduleParts{locals: append([]byte{1}, encodeLocals(4e9)...)}.encode(), "4000000000 locals", 0},
		{"local count wraps", moduleParts{locals: slices.Concat([]byte{2}, encodeLocals(1<<31), encodeLocals(1<<31))}.encode(), "locals", 0},
		{"huge function", moduleParts{code: bytes.Repeat([]byte{1}, maxFunctionSize)}.encode(), "bytes of code", 0},
	}
}

func checkRejection(t *testing.T, err error, test invalidModule) {
	t.Helper()
	if invalid, ok := errors.AsType[*InvalidModuleError](err); !ok || !strings.Contains(invalid.Reason, test.reason) || invalid.Limit != test.limit {
		t.Errorf("%s: error is %v; expected an InvalidModuleError with %q and limit %q", test.name, err, test.reason, test.limit)
	}
}

func TestValidateModule(t *testing.T) {
	for _, test := range listMalformedModules() {
		checkRejection(t, ValidateModule(test.module), test)
	}
	for _, name := range []string{"behaviors", "checksum", "tally"} {
		requireNoError(t, ValidateModule(loadModule(t, name)))
	}
}

// requireRejection checks that a module is refused at upload, and that a job
// that has it anyway gets an outcome without another compilation.
func requireRejection(t *testing.T, pool *Pool, test invalidModule) {
	t.Helper()
	request := makeRequest(t, test.module, nil)
	checkRejection(t, pool.Prepare(t.Context(), request.Program, request.ProgramPath), test)
	before := pool.GetStats()
	result := runRequest(t, pool, request)
	if result.Limit != test.limit || (result.ExitCode == ExitCodeInvalidModule) != (test.limit == model.LimitNone) ||
		!strings.Contains(string(result.Stderr), test.reason) || pool.GetStats() != before {
		t.Errorf("%s: limit %q, exit code %d, stderr %q, stats %+v after %+v", test.name, result.Limit, result.ExitCode, result.Stderr, pool.GetStats(), before)
	}
}

// scripts/compare-engines.sh also runs this as a 32-bit program, in which wazero's check overflows.
func TestHugeAlignmentIsRefused(t *testing.T) {
	for _, load := range []opcode{0x28, 0x35, 0xfd00, 0xfd5d} {
		var body codeWriter
		body.writeOpcodes(opcodeUnreachable, load).writeBytes(31, 0, opcodeDrop)
		_, err := translateModule(moduleParts{memories: []byte{1, 0, 1}, code: body.code}.encode(), "amd64")
		checkRejection(t, err, invalidModule{name: "load", reason: "alignment"})
	}
}

func TestInvalidModulesReachAnOutcome(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	for _, test := range append(listMalformedModules(),
		invalidModule{"type error", moduleParts{code: []byte{0x6a}}.encode(), "i32.add", 0},
		invalidModule{"unknown import", moduleParts{imports: encodeImport(wasiModuleName, "fork")}.encode(), `"fork"`, 0},
		invalidModule{"wrong signature", moduleParts{imports: encodeImport(wasiModuleName, "fd_read")}.encode(), `"fd_read"`, 0},
	) {
		requireRejection(t, pool, test)
	}
}

// makeCompileBomb returns a valid module whose compilation is quadratic: each of
// many locals is live across each of many loops.
func makeCompileBomb(localCount, loopCount, functionCount int) []byte {
	code := bytes.Repeat([]byte{0x03, 0x40, 0x20, 0, 0x0d, 0, 0x0b}, loopCount) // loop (br_if 0 (local.get 0)) end
	for index := range localCount {
		code = slices.Concat(code, []byte{0x20}, encodeUint32(uint32(index)), []byte{0x1a}) // drop (local.get index)
	}
	locals := slices.Concat([]byte{1}, encodeUint32(uint32(localCount)), []byte{0x7f})
	return moduleParts{locals: locals, code: code, extraFunctionCount: functionCount - 1}.encode()
}

func TestCompileTimeCap(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	setSpeed(pool, model.ReferenceSpeed)
	pool.compileBudget.cpuTime = 100 * time.Millisecond
	requireRejection(t, pool, invalidModule{"slow module", makeCompileBomb(100, 100, 2000), "of CPU time", model.LimitTime})
}

func TestCompileMemoryCap(t *testing.T) {
	if isRaceDetectorEnabled {
		t.Skip("executors have no memory cap under the race detector")
	}
	if runtime.GOARCH != "amd64" && runtime.GOARCH != "arm64" {
		t.Skip("the module is not expensive for wazero's interpreter")
	}
	t.Parallel()
	pool := newTestPool(t, Config{})
	pool.executorConfig.memoryCap = 32 << 20 // reached sooner
	requireRejection(t, pool, invalidModule{"large module", makeCompileBomb(maxFunctionLocals, 20_000, 1), "MiB of memory", model.LimitMemory})
	requireChecksum(t, pool, loadModule(t, "checksum"))
}

func FuzzValidateModule(f *testing.F) {
	f.Add(loadModule(f, "behaviors"))
	f.Add(loadModule(f, "checksum"))
	for _, test := range listMalformedModules() {
		f.Add(test.module[:min(len(test.module), 200)])
	}
	f.Fuzz(func(t *testing.T, module []byte) {
		rewritten, err := rewriteModule(module)
		if err != nil {
			if _, ok := errors.AsType[*InvalidModuleError](err); !ok {
				t.Fatalf("error %v is not an InvalidModuleError", err)
			}
			return
		}
		if again, err := rewriteModule(rewritten); err != nil || !bytes.Equal(again, rewritten) {
			t.Fatalf("rewriting is not idempotent: %x became %x, %v", rewritten, again, err)
		}
	})
}
