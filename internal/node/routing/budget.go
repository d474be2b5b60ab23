package routing

import "time"

// Starved processors make every path look failed, and probing them would starve the processors further. So a router
// has a hard budget for the messages that it originates and that get no prompt reply.
// The others are replies, or are forwarded, one for one.
const (
	// The budget grows by baseMessageRate a second, by one for each link, and by gatewayMessageRate on a gateway.
	baseMessageRate, gatewayMessageRate = 4, 20
	// messageBurst is open to links and to the relays in use. A direct path that has stopped answering may use
	// repairBurst of it, and the search for shorter paths only searchBurst, so that it starves neither.
	messageBurst, repairBurst, searchBurst = 384, 256, 128
	// A reply within promptRoundTrip refunds its probe.
	promptRoundTrip = 400 * time.Millisecond
	// budgetDelay is how long a check without budget waits. That counts as no miss.
	budgetDelay = 250 * time.Millisecond
)

// messageBudget is full when it has its zero value.
type messageBudget struct {
	spentCount float64
	updatedAt  time.Duration
}

// hasBudget reports whether a message may be originated. It may overdraw the budget by one round of a check.
func (r *Router) hasBudget(limit int, now time.Duration) bool {
	rate := baseMessageRate + len(r.links)
	if r.role == roleGateway {
		rate += gatewayMessageRate
	}
	budget := &r.budget
	budget.spentCount, budget.updatedAt = max(0, budget.spentCount-float64(rate)*(now-budget.updatedAt).Seconds()), now
	return budget.spentCount < float64(limit)
}

// getBurst returns the part of the budget that a check of p may use.
func (p *path) getBurst(mode checkMode) int {
	switch {
	case p.link != nil || mode == checkIfSilent:
		return messageBurst
	case !p.isFailed && p.unansweredCount >= maxUnansweredCount:
		return repairBurst
	}
	return searchBurst
}
