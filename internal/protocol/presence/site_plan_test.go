package presence

import (
	"math"
	"slices"
	"testing"
)

// computeSitePassProbability convolves the exact distributions of the sites' weighted replies.
func computeSitePassProbability(planned sitePlan, sizes, sideCounts []int) (probability float64) {
	sums := map[int]float64{0: 1}
	for index, size := range sizes {
		next, sampleSize, sideCount := map[int]float64{}, planned.getSampleSize(size), sideCounts[index]
		for hitCount := max(0, sampleSize-(size-sideCount)); hitCount <= min(sampleSize, sideCount); hitCount++ {
			chance := math.Exp(computeLogBinomial(sideCount, hitCount) + computeLogBinomial(size-sideCount, sampleSize-hitCount) - computeLogBinomial(size, sampleSize))
			for sum, earlier := range sums {
				next[sum+planned.weighReplies(hitCount, size)] += earlier * chance
			}
		}
		sums = next
	}
	for sum, chance := range sums {
		if sum >= planned.requiredCount {
			probability += chance
		}
	}
	return probability
}

func TestMinorityPassesASampleOfSitesWithinTheErrorBound(t *testing.T) {
	for _, sizes := range [][]int{
		slices.Repeat([]int{200}, 20),
		slices.Repeat([]int{500}, 12),
		slices.Concat(slices.Repeat([]int{400}, 9), slices.Repeat([]int{33, 7, 1}, 10)),
	} {
		count := 0
		for _, size := range sizes {
			count += size
		}
		quorumSize := getQuorumSize(count, 0)
		planned := makeSitePlan(sizes, count*4/5, quorumSize)
		if planned.fraction == 0 || 4*planned.fraction > fractionSteps {
			t.Fatalf("%d members in %d sites have the plan %+v; expected a sample of at most a quarter", count, len(sizes), planned)
		}
		// The minority fills the last sites up to a share of each.
		for _, percent := range []int{51, 60, 80, 100} {
			sideCounts, remaining := make([]int, len(sizes)), quorumSize-1
			for index, size := range slices.Backward(sizes) {
				sideCounts[index] = min(remaining, (size*percent+99)/100)
				remaining -= sideCounts[index]
			}
			if probability := computeSitePassProbability(planned, sizes, sideCounts); remaining != 0 || probability > math.Ldexp(1, -80) {
				t.Errorf("%+v: the minority %v passes with probability %g; expected at most 2^-80", planned, sideCounts, probability)
			}
		}
	}
}

func TestSmallSitesAreCountedExactly(t *testing.T) {
	if planned := makeSitePlan(slices.Repeat([]int{125}, 8), 750, getQuorumSize(1000, 0)); planned != (sitePlan{}) {
		t.Errorf("the plan is %+v; expected none", planned)
	}
}
