package congestion

import "time"

const (
	// A view that evicts at least minMassEvictionCount members, and one in massEvictionDivisor, starts catch-ups in most groups at once.
	minMassEvictionCount = 4
	massEvictionDivisor  = 16
	// catchUpBurstTime is how long the reports show the first pages of those catch-ups, which can overflow a backhaul's queue.
	catchUpBurstTime = 1500 * time.Millisecond
)

// evictionWatch tells the loss of such a burst from an overload. The burst ends by itself, so a limit would refuse jobs for nothing.
type evictionWatch struct {
	presentCount int
	burstEndsAt  time.Duration
}

// isInBurst must be called at each decision, with the present members of the installed view.
func (w *evictionWatch) isInBurst(presentCount int, now time.Duration) bool {
	if w.presentCount-presentCount >= max(minMassEvictionCount, w.presentCount/massEvictionDivisor) {
		w.burstEndsAt = now + catchUpBurstTime
	}
	w.presentCount = presentCount
	return now < w.burstEndsAt
}
