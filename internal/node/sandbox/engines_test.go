package sandbox

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"
	"golang.org/x/sync/errgroup"
)

// scripts/compare-engines.sh sets these flags.
var (
	generatedFunctionCount = flag.Int("functions", 400, "number of functions that TestEnginesAgree generates")
	firstGeneratorSeed     = flag.Uint64("first-seed", 1, "seed of the first module of TestEnginesAgree")
	referencePath          = flag.String("reference", "", "file with the expected results of TestEnginesAgree; a 64-bit build creates it if it is missing")
	skipsTranslation       = flag.Bool("untranslated", false, "run TestEnginesAgree without the workarounds, to see whether wazero still needs them")
)

// runGeneratedModule sets each element of results to the traps and memory checksums of one function on several inputs.
func runGeneratedModule(ctx context.Context, config wazero.RuntimeConfig, module []byte, seed uint64, results []string) error {
	const inputCount = 6
	engine := wazero.NewRuntimeWithConfig(ctx, config)
	defer engine.Close(ctx)
	instance, err := engine.InstantiateWithConfig(ctx, module, wazero.NewModuleConfig().WithStartFunctions())
	if err != nil {
		return fmt.Errorf("seed %d: %w", seed, err)
	}
	memory, _ := instance.Memory().Read(0, generatedMemorySize)
	random := rand.New(rand.NewPCG(seed, 1))
	for range inputCount {
		var input []byte
		for len(input) < len(memory) {
			input = binary.LittleEndian.AppendUint64(input, drawBits(random))
		}
		for index := range results {
			copy(memory, input)
			if _, err := instance.ExportedFunction(strconv.Itoa(index)).Call(ctx); err != nil {
				trap, _, _ := strings.Cut(err.Error(), "\n")
				results[index] += "(" + trap + ")"
			}
			results[index] += fmt.Sprintf("%08x ", crc32.ChecksumIEEE(memory))
		}
	}
	return nil
}

// runGeneratedFunctions returns one line for each function. It translates for architecture unless that is empty.
func runGeneratedFunctions(t *testing.T, config wazero.RuntimeConfig, architecture string) []string {
	t.Helper()
	results := make([]string, *generatedFunctionCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < len(results); start += generatedFunctionsPerModule {
		group.Go(func() (err error) {
			seed := *firstGeneratorSeed + uint64(start/generatedFunctionsPerModule)
			module := generateModule(seed)
			if architecture != "" && !*skipsTranslation {
				if module, err = translateModule(module, architecture); err != nil {
					return fmt.Errorf("seed %d: %w", seed, err)
				}
			}
			return runGeneratedModule(t.Context(), config, module, seed, results[start:min(start+generatedFunctionsPerModule, len(results))])
		})
	}
	requireNoError(t, group.Wait())
	return results
}

// loadReferenceResults returns the results of the untranslated functions in a 64-bit interpreter.
func loadReferenceResults(t *testing.T) []string {
	t.Helper()
	if content, err := os.ReadFile(*referencePath); err == nil {
		return strings.Split(string(content), "\n")
	}
	if strconv.IntSize < 64 {
		if *referencePath == "" {
			t.Skip("a 32-bit build needs -reference; run scripts/compare-engines.sh")
		}
		t.Fatalf("cannot read -reference %s", *referencePath)
	}
	results := runGeneratedFunctions(t, wazero.NewRuntimeConfigInterpreter(), "")
	if *referencePath != "" {
		requireNoError(t, os.WriteFile(*referencePath, []byte(strings.Join(results, "\n")), 0o600))
	}
	return results
}

func compareGeneratedResults(t *testing.T, actual, expected []string) {
	t.Helper()
	if len(actual) != len(expected) {
		t.Fatalf("the reference has %d functions; expected %d", len(expected), len(actual))
	}
	var differenceCount, trapCount int
	for index := range actual {
		if strings.Contains(expected[index], "(") {
			trapCount++
		}
		if actual[index] == expected[index] {
			continue
		}
		differenceCount++
		if differenceCount <= 10 {
			seed := *firstGeneratorSeed + uint64(index/generatedFunctionsPerModule)
			t.Errorf("seed %d, function %d gives\n%s; expected\n%s", seed, index%generatedFunctionsPerModule, actual[index], expected[index])
		}
	}
	t.Logf("%s: %d of %d functions differ; %d trap on some input", runtime.GOARCH, differenceCount, len(actual), trapCount)
}

func TestEnginesAgree(t *testing.T) {
	expected := loadReferenceResults(t)
	compareGeneratedResults(t, runGeneratedFunctions(t, chooseEngine(), runtime.GOARCH), expected)
}
