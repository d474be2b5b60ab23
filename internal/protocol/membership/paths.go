package membership

import "time"

// isolatedHeartbeats is how much later than the others an isolated, slow or remote device stands for election.
const isolatedHeartbeats = 4

// SetSite changes this process's site. Its entry in the view follows.
func (m *Membership) SetSite(site uint32) {
	if self := *m.env.Self; self.Site != site {
		self.Site, m.env.Self = site, &self
		m.joiner.resetBackoff()
		m.joiner.schedulePoll(0)
	}
}

// SetRemote changes Member.IsRemote of this process. Its entry in the view follows.
func (m *Membership) SetRemote(isRemote bool) {
	if self := *m.env.Self; self.IsRemote != isRemote {
		self.IsRemote, m.env.Self = isRemote, &self
		m.joiner.schedulePoll(0)
	}
}

func (l *leader) setIsolated(isIsolated bool) {
	l.env.IsIsolated = isIsolated
	if isIsolated && l.isLeading && l.amendment == nil {
		l.stopLeading()
		l.startElectionTimer(l.env.Tuning.GetLeaderTimeout())
	}
}

// staysOutOfGroups reports whether this device asks to be evicted and not to be admitted. An isolated
// member answers the leader through relays, but the other members of its groups cannot reach it.
func (j *joiner) staysOutOfGroups() bool {
	return j.env.IsIsolated && j.env.View != nil && !j.env.LacksFieldMajority
}

// isUnsuitable reports whether the view lists this device as slow or remote.
func (l *leader) isUnsuitable() bool {
	return isListedAsSlow(l.env) || l.env.SelfIndex >= 0 && l.env.View.Members[l.env.SelfIndex].IsRemote
}

func (l *leader) getIsolationDelay() time.Duration {
	if l.env.IsIsolated || l.isUnsuitable() {
		return isolatedHeartbeats * l.env.Tuning.HeartbeatInterval
	}
	return 0
}
