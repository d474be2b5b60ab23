package membership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/mutation"
)

const (
	// minViewSize keeps a second member in the view, so that one rolled-back disk cannot decide alone (V2).
	minViewSize = 2
	// removalsPerCensusStep is the share of the view that the leader removes in one census step. At 30 s it is 1.5 times field churn.
	removalsPerCensusStep = 0.075
)

// countKeeper is the leader's part of V6: it lets the majority count fall no faster than
// field churn explains.
type countKeeper struct {
	// censusTime has not yet been added to the view's census. It advances only while rounds reach a quorum.
	censusTime  time.Duration
	accountedAt time.Duration
	// budgetEmptyAt is the time from which the removal budget accrues. Every device
	// accounts for every decided removal, so that a change of leader does not refill it.
	budgetEmptyAt time.Duration
}

// getRemovalCost returns the budget that the removal of one absent member takes.
func (l *leader) getRemovalCost() time.Duration {
	return time.Duration(float64(l.env.Tuning.CensusInterval) / removalsPerCensusStep / float64(len(l.env.View.Members)))
}

// getRemovalBudget starts at 0, because a new process does not know of earlier removals.
func (l *leader) getRemovalBudget() time.Duration {
	return min(l.env.Now()-max(l.count.budgetEmptyAt, l.joiner.startedAt), max(l.env.Tuning.CensusInterval, l.getRemovalCost()))
}

// accountQuorumTime is called after each heartbeat with a quorum. A longer gap was a pause or had none.
func (l *leader) accountQuorumTime() {
	elapsed := min(l.env.Now()-l.count.accountedAt, 2*l.env.Tuning.HeartbeatInterval)
	l.count.censusTime, l.count.accountedAt = l.count.censusTime+elapsed, l.env.Now()
}

func (l *leader) getCensusStepCount() uint32 {
	return uint32(l.count.censusTime / l.env.Tuning.CensusInterval)
}

// accountChange spends the time that a decided change has used.
func (l *leader) accountChange(change *model.ViewChange) {
	l.count.censusTime = max(0, l.count.censusTime-time.Duration(change.CensusStepCount)*l.env.Tuning.CensusInterval)
	l.count.budgetEmptyAt = l.env.Now() - max(0, l.getRemovalBudget()-time.Duration(len(change.Removed))*l.getRemovalCost())
}

// computeMinCount returns the size below which the next view must not fall if presentCount of its members are present.
func (l *leader) computeMinCount(presentCount int) int {
	if mutation.IsRemoved(mutation.CountKeepsAbsent) {
		return max(minViewSize, presentCount)
	}
	view := l.env.View
	census := view.Census.Advance(l.getCensusStepCount(), view.PresentCount)
	dailyFloor := int(math.Ceil(float64(census.GetDailyPeak()) * l.env.Tuning.MinCountShare))
	// An even count has the same majority as the odd count above it, which has one more device to draw on.
	return max(minViewSize, presentCount, census.GetRecentPeak(), dailyFloor) | 1
}

// selectRemovals returns those of the absent candidates that leave a next view of size members, presentCount of them present.
func (l *leader) selectRemovals(candidates []*model.Member, size, presentCount int) []*model.Member {
	allowed := int(l.getRemovalBudget() / l.getRemovalCost())
	if mutation.IsRemoved(mutation.CountKeepsAbsent) {
		allowed = size
	}
	slices.SortStableFunc(candidates, func(left, right *model.Member) int { return cmp.Compare(left.AbsentSince, right.AbsentSince) })
	return candidates[:max(0, min(len(candidates), allowed, size-l.computeMinCount(presentCount)))]
}
