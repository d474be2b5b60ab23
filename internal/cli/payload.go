package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

// stdinPath stands for standard input in place of a file name.
const stdinPath = "-"

type programArgument struct {
	Program string `arg:"" help:"A WASI preview 1 module, the name of a built-in or published program, or a digest."`
}

// getBuiltinName is empty for a file, which is preferred to the built-in program of the same name.
func (a *programArgument) getBuiltinName() string {
	info, err := os.Stat(a.Program)
	if errors.Is(err, os.ErrNotExist) || (err == nil && info.IsDir()) {
		return a.Program
	}
	return ""
}

func (a *programArgument) loadProgram() (client.Program, error) {
	if a.getBuiltinName() != "" {
		module, err := programs.Load(a.Program)
		if err != nil {
			return client.Program{}, newUsageError("program %q is neither a file nor a built-in program; `ceres programs` lists those", a.Program)
		}
		return client.NewProgram(module), nil
	}
	module, err := readPayloadFile(a.Program, 0)
	return client.NewProgram(module), err
}

// loadMeshProgram is loadProgram that also reads a published program. Any other digest must have been uploaded to the node.
func (a *programArgument) loadMeshProgram(ctx context.Context, flags *meshFlags) (client.Program, error) {
	name := a.getBuiltinName()
	if digest, _, isBuiltin := programs.Describe(name); isBuiltin { // Loading would take 50 ms, and the node usually has the module.
		return client.Program{Digest: digest, LoadModule: func() ([]byte, error) { return programs.Load(name) }}, nil
	}
	program, localErr := a.loadProgram()
	digest, isDigest := model.ParseDigest(a.Program)
	if localErr == nil || !isDigest && shared.CheckName(name) != nil {
		return program, localErr
	}
	session, err := flags.openSession(ctx)
	if err != nil {
		return program, fmt.Errorf("%s. Published programs cannot be read: %w", localErr.Error(), err)
	}
	module, err := session.readShared(ctx, a.Program)
	if errors.Is(err, client.CodeNotFound) {
		if isDigest {
			return client.Program{Digest: digest.String()}, nil
		}
		err = newUsageError("%v, and `ceres shared` the published ones", localErr)
	}
	return client.NewProgram(module), err
}

// jobArguments name the program and the input of a single job.
type jobArguments struct {
	programArgument
	Input string `arg:"" optional:"" help:"The file that becomes the job's stdin; - is this command's stdin. The default is empty."`
}

func (a *jobArguments) loadJob(ctx context.Context, console *Console) (program client.Program, input []byte, err error) {
	program, err = a.loadProgram()
	if err == nil {
		input, err = readInput(ctx, console, a.Input, program)
	}
	return program, input, err
}

// readInput returns the content of path, which may be stdinPath or empty.
func readInput(ctx context.Context, console *Console, path string, program client.Program) ([]byte, error) {
	moduleSize := len(program.Module)
	if program.LoadModule != nil {
		_, moduleSize, _ = programs.Describe(programs.FindName(program.Digest))
	}
	switch path {
	case "":
		return nil, nil
	case stdinPath:
		return readStdin(ctx, console, moduleSize)
	}
	return readPayloadFile(path, moduleSize)
}

// readStdin abandons the read, which a signal does not interrupt, when ctx ends.
func readStdin(ctx context.Context, console *Console, usedSize int) ([]byte, error) {
	var content []byte
	done := make(chan error, 1)
	go func() {
		var err error
		content, err = readPayload(console.Stdin, "standard input", usedSize)
		done <- err
	}()
	select {
	case err := <-done:
		return content, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func readPayloadFile(path string, usedSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, newUsageError("%v", err)
	}
	defer file.Close()
	return readPayload(file, path, usedSize)
}

// readPayload reads at most what usedSize leaves of the payload limit.
func readPayload(source io.Reader, name string, usedSize int) ([]byte, error) {
	maxSize := model.MaxPayloadSize - usedSize
	content, err := io.ReadAll(io.LimitReader(source, int64(maxSize)+1))
	switch {
	case err != nil:
		return nil, newUsageError("%v", err)
	case len(content) > maxSize:
		return nil, newUsageError("%s exceeds %d bytes: program plus input is limited to 8 MiB", name, maxSize)
	}
	return content, nil
}

// jobID is a flag or argument value that is validated while parsing, so that an
// empty --id is an error and not a request for a generated ID.
type jobID string

func (id *jobID) UnmarshalText(text []byte) error {
	*id = jobID(text)
	return model.ValidateJobID(string(text))
}
