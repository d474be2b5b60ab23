package congestion

import (
	"math"
	"time"
)

// bucketSeconds is the time in which an empty tokenBucket fills.
const bucketSeconds = 1

// tokenBucket enforces the rate limit. It issues fractions of a token, as probabilities, because
// a whole token on each of 4,000 idle devices would be a burst of 4,000 jobs, however low the limit.
type tokenBucket struct {
	tokenCount, rate float64
	updatedAt        time.Duration
}

// takeToken removes and returns up to one token. rate is in tokens per second, and may be infinite.
func (b *tokenBucket) takeToken(rate float64, now time.Duration) float64 {
	seconds := (now - b.updatedAt).Seconds()
	if rate < b.rate {
		b.tokenCount = 0 // Saved tokens would delay the effect of a cut.
	}
	b.rate, b.updatedAt = rate, now
	if math.IsInf(rate, 1) {
		return 1
	}
	b.tokenCount = min(b.tokenCount+rate*seconds, rate*bucketSeconds)
	taken := min(1, b.tokenCount)
	b.tokenCount -= taken
	return taken
}
