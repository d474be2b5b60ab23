package load

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// Machine is one of Count machines that share a load. It has every Count-th submitter by rank,
// so no machine holds all the busy ones. The zero value is the only machine.
type Machine struct{ Index, Count int }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Machine) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &m.Index, &m.Count)
	if err != nil || m.Index < 0 || m.Index >= m.Count {
		return fmt.Errorf("machine is %q; expected INDEX/COUNT with an index from 0 to COUNT-1, such as 0/50", text)
	}
	return nil
}

// integrateZipf returns the weight of the ranks below count, if that of a rank is about proportional to (rank+1)^-exponent.
func integrateZipf(count int, exponent float64) float64 {
	return math.Pow(float64(count)+0.5, 1-exponent) - math.Pow(0.5, 1-exponent)
}

// drawZipfRank returns a rank below count. It inverts integrateZipf; rand.Zipf accepts only exponents above 1.
func drawZipfRank(count int, exponent float64) int {
	power := 1 - exponent
	return min(max(int(math.Pow(math.Pow(0.5, power)+rand.Float64()*integrateZipf(count, exponent), 1/power)-0.5), 0), count-1)
}

// ComputeShare returns the machine's share of the jobs, if each machine has nodeCount submitters.
func (m *Machine) ComputeShare(nodeCount int, exponent float64) (share float64) {
	for rank := m.Index; rank < nodeCount*m.Count; rank += m.Count {
		share += integrateZipf(rank+1, exponent) - integrateZipf(rank, exponent)
	}
	return share / integrateZipf(nodeCount*m.Count, exponent)
}

// drawSubmitter returns an index below nodeCount.
func (m *Machine) drawSubmitter(nodeCount int, exponent float64) int {
	for machineCount := max(m.Count, 1); ; {
		if rank := drawZipfRank(nodeCount*machineCount, exponent); rank%machineCount == m.Index {
			return rank / machineCount
		}
	}
}
