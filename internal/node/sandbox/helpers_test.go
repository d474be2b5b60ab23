package sandbox

import (
	"cmp"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

//go:generate wat2wasm testdata/behaviors.wat -o testdata/behaviors.wasm

func TestMain(m *testing.M) {
	RunExecutorIfRequested()
	os.Exit(m.Run())
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func newTestPool(tb testing.TB, config Config) *Pool {
	tb.Helper()
	if config.CacheDirectory == "" {
		config.CacheDirectory = tb.TempDir()
	}
	config.InputDirectory = cmp.Or(config.InputDirectory, os.TempDir())
	config.Workers = max(config.Workers, 1)
	pool, err := NewPool(config)
	requireNoError(tb, err)
	tb.Cleanup(func() { requireNoError(tb, pool.Close()) })
	return pool
}

// loadModule returns a module of testdata/ or a built-in guest.
func loadModule(tb testing.TB, name string) []byte {
	tb.Helper()
	module, err := os.ReadFile(filepath.Join("testdata", name+".wasm"))
	if err != nil {
		module, err = programs.Load(name)
	}
	requireNoError(tb, err)
	return module
}

func writeTemporaryFile(tb testing.TB, content []byte) string {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), "file")
	requireNoError(tb, os.WriteFile(path, content, 0o600))
	return path
}

func makeRequest(tb testing.TB, module, input []byte) Request {
	tb.Helper()
	return Request{Program: model.MakeBlobRef(module), ProgramPath: writeTemporaryFile(tb, module), Input: input}
}

func runRequest(tb testing.TB, pool *Pool, request Request) Result {
	tb.Helper()
	result, err := pool.Run(tb.Context(), request)
	requireNoError(tb, err)
	return result
}

// requireChecksum runs a checksum guest and checks its output.
func requireChecksum(tb testing.TB, pool *Pool, module []byte) {
	tb.Helper()
	input := []byte("water")
	result := runRequest(tb, pool, makeRequest(tb, module, input))
	if expected := programs.ComputeChecksumOutput(input); string(result.Output) != string(expected) {
		tb.Fatalf("output is %q with stderr %q; expected %q", result.Output, result.Stderr, expected)
	}
}

func waitUntil(tb testing.TB, description string, isSatisfied func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timed out waiting until %s", description)
		}
	}
}

func encodeUint32(value uint32) []byte { return binary.AppendUvarint(nil, uint64(value)) }

func encodeSized(parts ...[]byte) []byte {
	content := slices.Concat(parts...)
	return append(encodeUint32(uint32(len(content))), content...)
}

func encodeSection(id byte, parts ...[]byte) []byte {
	return append([]byte{id}, encodeSized(parts...)...)
}

// makeVariant returns an equivalent module with another digest.
func makeVariant(module []byte, index int) []byte {
	return slices.Concat(module, encodeSection(sectionCustom, encodeSized([]byte("variant")), encodeUint32(uint32(index))))
}

// moduleParts describes a command whose functions all have the same body.
type moduleParts struct {
	imports, tables, memories []byte // section contents; nil omits the section
	locals, code              []byte
	extraFunctionCount        int
}

func (m moduleParts) encode() []byte {
	encodeOptional := func(id byte, content []byte) []byte {
		if content == nil {
			return nil
		}
		return encodeSection(id, content)
	}
	if m.locals == nil {
		m.locals = []byte{0}
	}
	functionCount := 1 + m.extraFunctionCount
	startIndex := byte(min(1, len(m.imports)))
	return slices.Concat([]byte(moduleHeader),
		encodeSection(1, []byte{1, 0x60, 0, 0}),
		encodeOptional(sectionImport, m.imports),
		encodeSection(3, encodeSized(make([]byte, functionCount))),
		encodeOptional(sectionTable, m.tables),
		encodeOptional(sectionMemory, m.memories),
		encodeSection(sectionExport, []byte{1}, encodeSized([]byte("_start")), []byte{kindFunction, startIndex}),
		encodeSection(sectionCode, encodeUint32(uint32(functionCount)), slices.Repeat(encodeSized(m.locals, m.code, []byte{0x0b}), functionCount)))
}

func encodeImport(moduleName, name string) []byte {
	return slices.Concat([]byte{1}, encodeSized([]byte(moduleName)), encodeSized([]byte(name)), []byte{kindFunction, 0})
}
