package presence

import "math"

// errorBits sizes the sample: a minority passes a poll with probability at most 2^-errorBits (B3).
const errorBits = 80

// A small change adds and removes up to usualTurnoverPercent of the members, and maxTurnoverPercent more in a discovery storm.
const usualTurnoverPercent, maxTurnoverPercent = 2, 10

// A poll asks minSpareCount members, and one in spareDivisor, beyond the replies that it needs. At 1% loss each
// way and field churn, over 99% of polls then succeed without a retransmission.
const (
	minSpareCount = 3
	spareDivisor  = 18
)

func addSpares(requiredCount int) int {
	return requiredCount + minSpareCount + requiredCount/spareDivisor
}

// plan is the size of a poll. Its zero value means that no poll can succeed.
type plan struct {
	sampleSize, requiredCount int
	isSampled                 bool // requiredCount is below the presence quorum
}

// getChangeLimit returns how many devices the successor of a view of count members may add and remove without delaying a poll.
func getChangeLimit(count int, turnoverPercent uint8) int {
	return 1 + count*(usualTurnoverPercent+int(turnoverPercent))/100
}

// getQuorumSize returns the number of members that are a barrier quorum both of a view whose
// GetBarrierCount is count, and of every successor within the change limit.
func getQuorumSize(count int, turnoverPercent uint8) int {
	return (count+getChangeLimit(count, turnoverPercent))/2 + 1
}

// makePlan returns the smallest poll of the presentCount members that fewer than quorumSize pass
// with probability at most 2^-errorBits. From a quorum of replies on, that probability is 0.
func makePlan(quorumSize, presentCount, maxSize int) plan {
	for requiredCount := 1; quorumSize <= presentCount; requiredCount++ {
		sampleSize := min(presentCount, addSpares(requiredCount))
		if sampleSize > maxSize {
			break
		}
		if computePassProbability(presentCount, quorumSize-1, sampleSize, requiredCount) <= math.Ldexp(1, -errorBits) {
			return plan{sampleSize: sampleSize, requiredCount: requiredCount, isSampled: requiredCount < quorumSize}
		}
	}
	return plan{}
}

// computePassProbability returns the hypergeometric probability that at least requiredCount
// of sampleSize members, drawn from presentCount, are among a given sideCount.
func computePassProbability(presentCount, sideCount, sampleSize, requiredCount int) (probability float64) {
	otherCount := presentCount - sideCount
	for hitCount := max(requiredCount, sampleSize-otherCount); hitCount <= min(sampleSize, sideCount); hitCount++ {
		probability += math.Exp(computeLogBinomial(sideCount, hitCount) + computeLogBinomial(otherCount, sampleSize-hitCount) -
			computeLogBinomial(presentCount, sampleSize))
	}
	return probability
}

func computeLogBinomial(total, chosen int) float64 {
	computeLogFactorial := func(value int) float64 {
		logarithm, _ := math.Lgamma(float64(value + 1))
		return logarithm
	}
	return computeLogFactorial(total) - computeLogFactorial(chosen) - computeLogFactorial(total-chosen)
}
