package node

import (
	"errors"

	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/proxy"
)

// Errors of the package, for errors.Is. The wrapping error names the values.
var (
	ErrInvalidJobID   = errors.New("invalid job ID")
	ErrUnknownProgram = errors.New("program is not stored on this device")
	ErrTooLarge       = errors.New("payload is too large")
	ErrInvalidModule  = errors.New("invalid WebAssembly module")
	ErrDiskFull       = errors.New("not enough disk space")
	// ErrOutputUnavailable means that no holder of a committed output answered.
	ErrOutputUnavailable = errors.New("output is unavailable")
	// ErrClosed means that the device has stopped, or is restarting as a new device.
	ErrClosed = errors.New("device is stopped")
	// ErrMemberOnly refuses, on an attached device, what needs a view or a vote.
	ErrMemberOnly = errors.New("this device is attached, and the request needs a member")
	// ErrForbidden refuses what exceeds the rights of a guest.
	ErrForbidden = errors.New("the device's invite gives it only a guest's rights")
	// ErrNoProxy, ErrProxyBusy and ErrProxyFailed end a request of an attached device that has no model.Cause.
	ErrNoProxy     = proxy.ErrNoProxy
	ErrProxyBusy   = proxy.ErrBusy
	ErrProxyFailed = proxy.ErrUnfit

	ErrInvalidConfig  = datadir.ErrInvalidConfig
	ErrMeshExists     = errors.New("data directory already belongs to a mesh")
	ErrInviteRequired = datadir.ErrInviteRequired
	// ErrJoinRefused stops a device that has never joined and that every contact refuses.
	ErrJoinRefused = errors.New("the mesh refused this device")
)

// errDeviceCloned restarts the device under a new ID.
var errDeviceCloned = errors.New("another running process has this device ID")
