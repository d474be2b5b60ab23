package node

import "errors"

// Errors of the package, for errors.Is. The wrapping error names the values.
var (
	ErrInvalidJobID   = errors.New("invalid job ID")
	ErrUnknownProgram = errors.New("program is not stored on this device")
	ErrTooLarge       = errors.New("payload is too large")
	ErrInvalidModule  = errors.New("invalid WebAssembly module")
	ErrDiskFull       = errors.New("not enough disk space")
	// ErrOutputUnavailable means that no holder of a committed output answered.
	ErrOutputUnavailable = errors.New("output is unavailable")
	ErrClosed            = errors.New("device is stopped")
	ErrMeshExists        = errors.New("data directory already belongs to a mesh")
	ErrInviteRequired    = errors.New("the first start of a device needs an invite")
)
