package sandbox

import (
	"fmt"
	"hash/crc32"
	"runtime"
)

// minCompiledSpeed lies between the speed scores of the interpreter on the fastest core and of compiled code on the slowest.
// wazero chooses its engine in each executor, and does not report the choice.
const minCompiledSpeed = 40

// ComputePlatform returns model.Member.Platform for a device with this speed score. It covers all that can change the bits of a NaN:
// the instruction set, the translation, the engine, and the Go compiler that has built the interpreter.
func ComputePlatform(speed uint32) uint32 {
	engine := "compiler"
	if speed < minCompiledSpeed {
		engine = runtime.Version()
	}
	return max(1, crc32.ChecksumIEEE(fmt.Append(nil, cacheFormat, " ", engine)))
}
