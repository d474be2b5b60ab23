package sandbox

import (
	"errors"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Exit codes of results for which the guest did not choose one.
const (
	// ExitCodeInvalidModule is the exit code of a program that cannot be compiled.
	ExitCodeInvalidModule = 126
	// ExitCodeTrap is the exit code of a guest that trapped.
	ExitCodeTrap = model.ExitCodeTrap
)

// Failures of the device that callers can distinguish.
var (
	// ErrStalled reports an executor that was killed because its CPU clock stopped.
	ErrStalled = errors.New("executor made no CPU progress")
	// ErrCorruptProgram reports that the program file does not match its digest.
	ErrCorruptProgram = errors.New("program file does not match its digest")
	// ErrCorruptInput reports that the input file does not match its digest.
	ErrCorruptInput = errors.New("input file does not match its digest")
	// ErrClosed reports a call on a closed Pool.
	ErrClosed = errors.New("sandbox pool is closed")
)

// InvalidModuleError reports a module that is malformed, is not a WASI command,
// or exceeds a cap of the compiler. Retrying does not help.
type InvalidModuleError struct {
	Reason string
	// Limit is the job limit that the module exceeds before it starts, if any.
	Limit model.Limit
}

func (e *InvalidModuleError) Error() string { return "invalid module: " + e.Reason }

// Request is one execution of a program.
type Request struct {
	Program model.BlobRef
	// ProgramPath is read, and checked against Program, only if the program must be compiled.
	ProgramPath string
	// Input is the guest's stdin, unless InputPath is set.
	Input []byte
	// InputPath is a file with the guest's stdin. Its content must match InputRef.
	InputPath  string
	InputRef   model.BlobRef
	Parameters model.Parameters
	// SharedPaths has the file of each shared input of Parameters.
	SharedPaths []string
}

// FailureSource says whether a failed execution is certainly the job's own failure, or what else may have caused it.
type FailureSource uint8

// The values of FailureSource.
const (
	FailureSourceJob FailureSource = iota
	// FailureSourceEngine is an overflow of the call stack, which is far smaller in the interpreter.
	FailureSourceEngine
	// FailureSourceDevice is a failure of the compiler, the runtime or a self-check, which a module and a damaged device can both cause.
	FailureSourceDevice
)

// Result is the product of one execution. After an exceeded limit the output is
// empty and the exit code is zero.
type Result struct {
	FailureSource FailureSource
	Limit         model.Limit
	ExitCode      uint32
	OutputRef     model.BlobRef
	// Output is set if OutputRef.IsInline().
	Output []byte
	// OutputPath is otherwise an unsynced file, which the caller moves or removes.
	OutputPath string
	// Stderr is the last model.MaxStderrSize bytes, ending with the trap if any.
	Stderr  []byte
	CPUTime time.Duration
	// PeakMemory is the final size of the linear memory in bytes, or zero if the
	// executor was killed.
	PeakMemory uint32
}
