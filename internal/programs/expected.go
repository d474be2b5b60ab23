package programs

import (
	"fmt"
	"hash/fnv"
)

// ComputeChecksumOutput returns the output of the checksum guest for input.
func ComputeChecksumOutput(input []byte) []byte {
	hash := fnv.New64a()
	hash.Write(input)
	return formatHexLine(hash.Sum64())
}

// SpinIterationsPerMillisecond is the approximate speed of the spin guest on a
// 3 GHz core, where an iteration takes 4 cycles.
const SpinIterationsPerMillisecond = 750_000

// BuildSpinInput returns the input that makes the spin guest run iterationCount
// iterations from seed.
func BuildSpinInput(iterationCount, seed uint64) []byte {
	return fmt.Appendf(nil, "%d %d\n", iterationCount, seed)
}

// ComputeSpinOutput returns the output of the spin guest for
// BuildSpinInput(iterationCount, seed), in O(log iterationCount) time.
func ComputeSpinOutput(iterationCount, seed uint64) []byte {
	// One iteration is an affine map. Each turn of the loop composes it with itself.
	multiplier, increment := uint64(6364136223846793005), uint64(1442695040888963407)
	state := seed
	for ; iterationCount > 0; iterationCount >>= 1 {
		if iterationCount&1 == 1 {
			state = state*multiplier + increment
		}
		multiplier, increment = multiplier*multiplier, increment*multiplier+increment
	}
	return formatHexLine(state)
}

func formatHexLine(value uint64) []byte { return fmt.Appendf(nil, "%016x\n", value) }
