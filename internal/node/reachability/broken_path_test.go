package reachability

import (
	"fmt"
	"testing"

	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/verify/knownbug"
)

func TestOneBrokenPathIsFoundInTime(t *testing.T) {
	var violation error
	for seed := range uint64(20) {
		m := newTestMesh(19, seed, func(index int, _ transport.Probe) bool { return index != 0 })
		if !m.runTicks(25).HasFindings() {
			violation = fmt.Errorf("seed %d: no finding after 25 s", seed)
		}
	}
	knownbug.Expect(t, violation)
}
