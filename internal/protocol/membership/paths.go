package membership

import "time"

// isolatedHeartbeats is how much later than the others an isolated or slow device stands for election.
const isolatedHeartbeats = 4

// SetIsolated records whether the driver's probes reach no majority, although relays bring the leader's rounds.
// Joins and barrier requests would not reach such a leader, but it still leads if no other device does.
func (m *Membership) SetIsolated(isIsolated bool) {
	m.env.IsIsolated = isIsolated
	if l := &m.leader; isIsolated && l.isLeading && l.amendment == nil {
		l.stopLeading()
		l.startElectionTimer(l.getLeaderTimeout())
	}
}

func (l *leader) getIsolationDelay() time.Duration {
	if l.env.IsIsolated || l.isListedAsSlow() {
		return isolatedHeartbeats * l.env.Tuning.HeartbeatInterval
	}
	return 0
}
