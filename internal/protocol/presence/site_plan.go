package presence

import (
	"math"

	"cepheid.example/ceres/internal/protocol/placement"
)

const (
	// A sample of the sites takes a multiple of 1/fractionSteps of each one's members, rounded up.
	fractionSteps = 64
	// lostReplyPercent of the members of a sample may be dead, or lose a datagram.
	lostReplyPercent = 5
)

// sitePlan describes a poll in which each site asks a random fraction of its members, and each reply stands for as many
// as it was drawn from. Its zero value means that such a poll would save little.
type sitePlan struct {
	fraction int // in fractionSteps
	// requiredCount is the number of members for which the replies must stand.
	requiredCount int
}

func (s sitePlan) getSampleSize(siteSize int) int {
	return (siteSize*s.fraction + fractionSteps - 1) / fractionSteps
}

// weighReplies rounds down, so that the bound of makeSitePlan holds.
func (s sitePlan) weighReplies(replyCount, siteSize int) int {
	return min(replyCount, s.getSampleSize(siteSize)) * siteSize / s.getSampleSize(siteSize)
}

// makeSitePlan returns the smallest poll of sites with the given sizes that succeeds without all but reliableCount members,
// and that fewer than quorumSize pass with probability at most 2^-errorBits, in whichever sites they are.
//
// Scaled by the fraction, each reply adds at most 1, and the expected sum is the scaled number of members that can reply.
// Hoeffding's bound on such a sum also holds for samples without replacement.
func makeSitePlan(sizes []int, reliableCount, quorumSize int) sitePlan {
	planned, presentCount := sitePlan{requiredCount: reliableCount * (100 - lostReplyPercent) / 100}, 0
	for _, size := range sizes {
		presentCount += size
	}
	for planned.fraction = 1; planned.requiredCount >= quorumSize; planned.fraction++ {
		sampleSize := 0
		for _, size := range sizes {
			sampleSize += planned.getSampleSize(size)
		}
		// An exact count asks presentCount × quorumSize / reliableCount members, and replies without waiting for the last.
		if 2*sampleSize*reliableCount > presentCount*quorumSize {
			break
		}
		scale := float64(planned.fraction) / fractionSteps / float64(sampleSize)
		if float64(sampleSize)*computeDivergence(scale*float64(planned.requiredCount), scale*float64(quorumSize-1)) >= errorBits*math.Ln2 {
			return planned
		}
	}
	return sitePlan{}
}

// computeDivergence returns the relative entropy of two probabilities between 0 and 1.
func computeDivergence(observed, expected float64) float64 {
	return observed*math.Log(observed/expected) + (1-observed)*math.Log((1-observed)/(1-expected))
}

// getSitePlan returns the plan for the installed view. It is the same on every poller, so that they share each site's sample.
func (p *Presence) getSitePlan() sitePlan {
	if view := p.env.View; p.sitePlanEpoch != view.Epoch {
		var sizes []int
		for _, site := range view.ListSites() {
			if p.countPolledMembers(&site) > 0 {
				sizes = append(sizes, len(site.Members))
			}
		}
		p.sitePlan = makeSitePlan(sizes, p.countPopulation()-p.countSpareMembers(&placement.Site{}), p.getQuorumSize())
		p.sitePlanEpoch = view.Epoch
	}
	return p.sitePlan
}
