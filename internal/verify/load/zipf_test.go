package load

import (
	"math"
	"testing"
)

func TestMachinesTogetherSendOneZipfDistribution(t *testing.T) {
	const machineCount, nodeCount, drawCount, exponent = 50, 20, 20000, 0.5
	totalShare := 0.0
	for index := range machineCount {
		totalShare += (&Machine{index, machineCount}).ComputeShare(nodeCount, exponent)
	}
	first, busiestCount := &Machine{0, machineCount}, 0
	for range drawCount {
		if first.drawSubmitter(nodeCount, exponent) == 0 {
			busiestCount++
		}
	}
	busiestRate := 2000 * first.ComputeShare(nodeCount, exponent) * float64(busiestCount) / drawCount
	if math.Abs(totalShare-1) > 1e-9 || busiestRate < 31 || busiestRate > 36 {
		t.Errorf("the shares add up to %g, and the busiest submitter sends %.1f of 2,000 jobs/s; expected 1 and about 33", totalShare, busiestRate)
	}
}
