package sandbox

import _ "unsafe" // for go:linkname

// maxInterpreterCallDepth replaces wazero's 2,000 frames, at which an ordinary recursive
// search would trap on a device that interprets and succeed on one that compiles.
// A frame takes 6.2 KB of Go stack on 386. The stack grows by doubling, and 64 MiB is the last size that fits in maxExecutorMemory.
const maxInterpreterCallDepth = 8_000

// interpreterCallDepth has no setter in wazero. TestInterpreterCallDepth fails if an upgrade renames it.
//
//go:linkname interpreterCallDepth github.com/tetratelabs/wazero/internal/engine/interpreter.callStackCeiling
var interpreterCallDepth int

//nolint:gochecknoinits // every engine in the process reads it without a lock
func init() { interpreterCallDepth = maxInterpreterCallDepth }
