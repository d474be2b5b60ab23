package sandbox

import _ "unsafe" // for go:linkname

// maxInterpreterCallDepth replaces wazero's 2,000 frames, at which an ordinary recursive
// search would trap on a device that interprets and succeed on one that compiles.
// The interpreter recurses on the Go stack, which must fit in maxExecutorMemory.
const maxInterpreterCallDepth = 50_000

// interpreterCallDepth has no setter in wazero. TestInterpreterCallDepth fails if an upgrade renames it.
//
//go:linkname interpreterCallDepth github.com/tetratelabs/wazero/internal/engine/interpreter.callStackCeiling
var interpreterCallDepth int

//nolint:gochecknoinits // every engine in the process reads it without a lock
func init() { interpreterCallDepth = maxInterpreterCallDepth }
