package congestion

import (
	"math"
	"time"
)

const (
	// A quorum operation is overdue after overdueTimeout plus overdueRoundTrips round trips with empty queues.
	overdueTimeout    = 1500 * time.Millisecond
	overdueRoundTrips = 6
	// The mesh has a backlog from maxOverdueShare overdue operations per start on.
	maxOverdueShare = 0.2
	// The time constants are in seconds. backlogTimeConstant is long enough that a change of leader is no backlog.
	startTimeConstant       = 0.5
	backlogTimeConstant     = 3
	demandTimeConstant      = 1.0
	usualDemandTimeConstant = 30.0
	// suspicionTimeout is how long a rise in a device's demand, or an overdue operation, makes it suspect the load.
	suspicionTimeout = 2 * time.Second
)

// RecordPendingOperation records that a quorum operation without a blob transfer is still incomplete at age.
func (m *Monitor) RecordPendingOperation(age time.Duration) {
	if age > overdueTimeout+overdueRoundTrips*m.GetPathDelay() {
		m.openReport().OverdueCount++
		m.suspectedUntil = m.env.Now() + suspicionTimeout
	}
}

// recordDemand counts one request of a client.
func (m *Monitor) recordDemand() {
	now := m.env.Now()
	seconds := (now - m.demandAt).Seconds()
	m.demand = m.demand*math.Exp(-seconds/demandTimeConstant) + 1/demandTimeConstant
	m.usualDemand = m.usualDemand*math.Exp(-seconds/usualDemandTimeConstant) + 1/usualDemandTimeConstant
	m.demandAt = now
	if isSignificantlyAbove(m.demand*demandTimeConstant, m.usualDemand*demandTimeConstant) {
		m.suspectedUntil = now + suspicionTimeout
	}
}

// IsLoadSuspected reports whether the load may be the cause of this device's delays. It is not after a stall or a change of route alone.
func (m *Monitor) IsLoadSuspected() bool {
	return m.env.IsCongested() || m.env.Now() < m.suspectedUntil || m.queueDelay > maxRandomDelay+estimateFenceDelay(m.env)
}

// load holds exponentially decaying counts for the whole mesh, as of updatedAt.
type load struct {
	// recentStartCount decays with startTimeConstant, and the others with backlogTimeConstant.
	recentStartCount, startCount, overdueCount float64
	updatedAt                                  time.Duration
}

func (l *load) addCounts(startCount, overdueCount float64, now time.Duration) {
	seconds := (now - l.updatedAt).Seconds()
	decay := math.Exp(-seconds / backlogTimeConstant)
	l.recentStartCount = l.recentStartCount*math.Exp(-seconds/startTimeConstant) + startCount
	l.startCount, l.overdueCount, l.updatedAt = l.startCount*decay+startCount, l.overdueCount*decay+overdueCount, now
}

// exceedsRate reports whether significantly more than startRate jobs and reads start per second.
func (l *load) exceedsRate(startRate float64) bool {
	return isSignificantlyAbove(l.recentStartCount, 1.1*startRate*startTimeConstant)
}

func (l *load) hasBacklog() bool {
	return isSignificantlyAbove(l.overdueCount, maxOverdueShare*l.startCount)
}

// isSignificantlyAbove reports whether count is over four standard deviations above mean. A decaying count has a variance of mean/2.
func isSignificantlyAbove(count, mean float64) bool { return count > mean+3*math.Sqrt(mean+1) }
