package programs_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestMain(m *testing.M) {
	sandbox.RunExecutorIfRequested()
	m.Run()
}

func TestEveryProgramIsEmbedded(t *testing.T) {
	for _, program := range programs.List() {
		module, err := programs.Load(program.Name)
		if err == nil {
			err = sandbox.ValidateModule(module)
		}
		sample, sampleErr := programs.LoadSample(program.Name)
		source, sourceErr := os.ReadFile(filepath.Join("../../programs", program.Name, program.SampleName))
		if err != nil || sampleErr != nil || sourceErr != nil || !bytes.Equal(sample, source) {
			t.Errorf("%s is missing or stale (%v, %v, %v); run go generate", program.Name, err, sampleErr, sourceErr)
		}
	}
	if _, err := programs.Load("../tally"); err == nil || !strings.Contains(err.Error(), "expected one of tally") {
		t.Errorf("an unknown name gave %v; expected the list of names", err)
	}
}

func TestGuestsMatchTheirGoTwins(t *testing.T) {
	pool, err := sandbox.NewPool(sandbox.Config{Workers: 1, CacheDirectory: t.TempDir(), InputDirectory: os.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	largeInput := bytes.Repeat([]byte{0xff, 0, 7}, 50_000)
	for _, test := range []struct {
		name            string
		input, expected []byte
	}{
		{"checksum", nil, programs.ComputeChecksumOutput(nil)},
		{"checksum", largeInput, programs.ComputeChecksumOutput(largeInput)},
		{"spin", programs.BuildSpinInput(0, 5), programs.ComputeSpinOutput(0, 5)},
		{"spin", programs.BuildSpinInput(1_234_567, 1<<64-1), programs.ComputeSpinOutput(1_234_567, 1<<64-1)},
		{"spin", []byte("12"), nil},
	} {
		module, err := programs.Load(test.name)
		if err != nil {
			t.Fatal(err)
		}
		request := sandbox.Request{Program: model.MakeBlobRef(module), ProgramPath: filepath.Join(t.TempDir(), "module"), Input: test.input}
		if err := os.WriteFile(request.ProgramPath, module, 0o600); err != nil {
			t.Fatal(err)
		}
		if result, err := pool.Run(t.Context(), request); err != nil || !bytes.Equal(result.Output, test.expected) || (result.ExitCode == 0) != (test.expected != nil) {
			t.Errorf("%s of %.30q gave %+v, %v; expected %q", test.name, test.input, result, err, test.expected)
		}
	}
}
