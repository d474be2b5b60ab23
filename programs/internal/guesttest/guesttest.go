// Package guesttest compiles an example's source and runs it in the real sandbox.
package guesttest

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/programs/toolchain"
	"cepheid.example/ceres/internal/protocol/model"
)

var (
	pool     *sandbox.Pool
	template sandbox.Request
	// cSourceDirectories holds the directories of a C guest and of wasi.h.
	cSourceDirectories []string
)

// RunTests is the body of TestMain for the built-in guest name, whose source is
// in the working directory. After the tests it fails if the embedded module is
// not the build of that source.
func RunTests(m *testing.M, name string) {
	sandbox.RunExecutorIfRequested()
	module, err := toolchain.CompileModule(".", "local")
	exitOnError(err)
	runTestsOnModule(m, name, module)
	exitOnError(checkEmbeddedModule(name, module))
}

// RunCTests is the body of TestMain for the built-in C guest name. The bytes of
// a build depend on the clang version, so only .ci/run compares it with the embedded module.
func RunCTests(m *testing.M, name, sourceDirectory string) {
	sandbox.RunExecutorIfRequested()
	cSourceDirectories = []string{sourceDirectory, filepath.Join(sourceDirectory, "..")}
	module, err := loadCModule(name, sourceDirectory)
	exitOnError(err)
	runTestsOnModule(m, name, module)
}

func loadCModule(name, sourceDirectory string) ([]byte, error) {
	for _, tool := range []string{"clang", "wasm-ld"} {
		_, err := exec.LookPath(tool)
		if err != nil {
			log.Printf("testing the embedded %s module instead of its source: %v", name, err)
			return programs.Load(name)
		}
	}
	return toolchain.CompileModule(sourceDirectory, "")
}

func checkEmbeddedModule(name string, module []byte) error {
	pinnedVersion, err := toolchain.GetPinnedGoVersion()
	if err != nil {
		return err
	}
	if runtime.Version() != pinnedVersion {
		// .ci/run compares the modules with the pinned version, whichever is installed.
		log.Printf("the embedded %s module is not compared with its source: that needs %s, not %s", name, pinnedVersion, runtime.Version())
		return nil
	}
	embeddedModule, err := programs.Load(name)
	if err == nil && !bytes.Equal(embeddedModule, module) {
		return fmt.Errorf("the embedded %s module differs from the build of its source; run: go run -C internal/programs generate.go %[1]s", name)
	}
	return err
}

func runTestsOnModule(m *testing.M, name string, module []byte) {
	directory, err := os.MkdirTemp("", "guesttest")
	exitOnError(err)
	defer os.RemoveAll(directory)
	template = sandbox.Request{Program: model.MakeBlobRef(module), ProgramPath: filepath.Join(directory, name+".wasm")}
	exitOnError(os.WriteFile(template.ProgramPath, module, 0o600))
	pool, err = sandbox.NewPool(sandbox.Config{Workers: 1, CacheDirectory: filepath.Join(directory, "cache"), InputDirectory: directory})
	exitOnError(err)
	defer pool.Close()
	m.Run()
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// RunJob returns the result for input, with Output set whatever its size. It
// fails the test if the job is too large to submit or exceeds a limit.
func RunJob(tb testing.TB, input []byte, arguments ...string) sandbox.Result {
	tb.Helper()
	if size := len(input) + int(template.Program.Size); size > model.MaxPayloadSize {
		tb.Fatalf("program and input have %d bytes; the limit is %d", size, model.MaxPayloadSize)
	}
	// go test reuses a cached result unless a file or directory that a running test opened has changed.
	for _, directory := range cSourceDirectories {
		_, err := os.ReadDir(directory)
		if err != nil {
			tb.Fatal(err)
		}
	}
	request := template
	request.Input, request.Parameters = input, (&model.ParameterValues{Arguments: arguments}).Encode()
	result, err := pool.Run(tb.Context(), request)
	if err == nil && result.OutputPath != "" {
		result.Output, err = os.ReadFile(result.OutputPath)
	}
	if err != nil || result.Limit != model.LimitNone {
		tb.Fatalf("job has error %v, limit %q, stderr %.300q", err, result.Limit, result.Stderr)
	}
	if len(input) > 1<<20 {
		tb.Logf("%d bytes of input: %v of CPU time, %d KiB of memory", len(input), result.CPUTime, result.PeakMemory>>10)
	}
	return result
}

// RequireOutput returns the output of a job that must succeed.
func RequireOutput(tb testing.TB, input []byte) []byte {
	tb.Helper()
	result := RunJob(tb, input)
	if result.ExitCode != 0 {
		tb.Fatalf("input %.200q gave exit code %d: %.500s", input, result.ExitCode, result.Stderr)
	}
	return result.Output
}

// ExpectFailure checks that a job has no output, exitCode, and message in its stderr.
func ExpectFailure(tb testing.TB, input []byte, exitCode uint32, message string) {
	tb.Helper()
	if result := RunJob(tb, input); result.ExitCode != exitCode || len(result.Output) > 0 || !strings.Contains(string(result.Stderr), message) {
		tb.Errorf("input %.200q gave exit code %d, output %.200q, stderr %.300q; expected %d and %q", input, result.ExitCode, result.Output, result.Stderr, exitCode, message)
	}
}

// LoadSample returns the embedded sample input of the built-in guest name.
func LoadSample(tb testing.TB, name string) []byte {
	tb.Helper()
	sample, err := programs.LoadSample(name)
	if err != nil {
		tb.Fatal(err)
	}
	return sample
}
