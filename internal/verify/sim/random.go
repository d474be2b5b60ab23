package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// generator is the seeded source of every choice that the simulator makes.
type generator struct{ *rand.Rand }

func newGenerator(seed uint64) generator {
	return generator{rand.New(rand.NewPCG(mixHash(0, seed), seed))}
}

// mixHash returns a hash of the pair (hash, value).
func mixHash(hash, value uint64) uint64 {
	hash = (hash ^ value) * 0x9e3779b97f4a7c15
	return hash ^ hash>>29
}

func (g generator) drawChance(probability float64) bool {
	return probability > 0 && g.Float64() < probability
}

// drawDuration returns a uniform value in [low, high].
func (g generator) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(g.Int64N(int64(high-low)+1))
}

// drawInterval returns the time to the next event of a Poisson process with the given events per second.
func (g generator) drawInterval(rate float64) time.Duration {
	return time.Duration(g.ExpFloat64() / rate * float64(time.Second))
}

// fillBytes overwrites data, whose length is a multiple of 8.
func (g generator) fillBytes(data []byte) {
	for ; len(data) > 0; data = data[8:] {
		binary.LittleEndian.PutUint64(data, g.Uint64())
	}
}

func drawChoice[T any](g generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func shuffleSlice[T any](g generator, values []T) {
	g.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
}
