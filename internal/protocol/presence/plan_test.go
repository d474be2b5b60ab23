package presence

import (
	"math/big"
	"testing"

	"cepheid.example/ceres/internal/protocol/machine"
)

// countPassingSamples counts exactly the samples in which sideCount members can give the required replies.
func countPassingSamples(planned plan, presentCount, sideCount int) *big.Int {
	total := new(big.Int)
	for hitCount := planned.requiredCount; hitCount <= planned.sampleSize; hitCount++ {
		hits := new(big.Int).Binomial(int64(sideCount), int64(hitCount))
		total.Add(total, hits.Mul(hits, new(big.Int).Binomial(int64(presentCount-sideCount), int64(planned.sampleSize-hitCount))))
	}
	return total
}

func TestMinorityPassesWithinTheErrorBound(t *testing.T) {
	for _, count := range []int{17, 50, 100, 150, 300, 1000, 4000, 20000} {
		for _, presentPercent := range []int{100, 98, 90, 80, 70, 60, 51} {
			presentCount := (count*presentPercent + 99) / 100
			planned := makePlan(getQuorumSize(count, 0), presentCount, machine.DefaultTuning().MaxPollSize)
			t.Logf("count %d, present %d: %+v", count, presentCount, planned)
			if planned.sampleSize == 0 {
				if presentPercent >= 80 {
					t.Errorf("count %d, present %d: no plan; expected one", count, presentCount)
				}
				continue
			}
			passing := countPassingSamples(planned, presentCount, getQuorumSize(count, 0)-1)
			if planned.isSampled == (passing.Sign() == 0) {
				t.Errorf("count %d, present %d: isSampled is %t, but %v samples pass without a quorum", count, presentCount, planned.isSampled, passing)
			}
			if passing.Lsh(passing, 80).Cmp(new(big.Int).Binomial(int64(presentCount), int64(planned.sampleSize))) > 0 {
				t.Errorf("count %d, present %d: %+v passes without a quorum with a probability above 2^-80", count, presentCount, planned)
			}
		}
	}
}

func TestQuorumIsAMajorityOfEverySmallSuccessor(t *testing.T) {
	for count := 2; count <= 4000; count++ {
		for percent := range uint8(maxTurnoverPercent + 1) {
			for removedCount := range getChangeLimit(count, percent) + 1 {
				nextCount := count + getChangeLimit(count, percent) - 2*removedCount
				if keptCount := getQuorumSize(count, percent) - removedCount; 2*keptCount <= nextCount {
					t.Fatalf("count %d, %d removed: a quorum keeps %d of %d members; expected a majority", count, removedCount, keptCount, nextCount)
				}
			}
		}
	}
}
