package membership

// faultyPathHeartbeats is how much later than the others a device with faulty paths stands for election.
const faultyPathHeartbeats = 4

// SetPathFaults records what the driver has measured. An isolated device reaches no majority directly, although
// relays bring it the leader's rounds. Either fault makes it a poor leader, but it still leads if no other device does.
func (m *Membership) SetPathFaults(isIsolated, dropsFullSize bool) {
	l := &m.leader
	m.env.IsIsolated, m.electionDelay = isIsolated, 0
	if !isIsolated && !dropsFullSize {
		return
	}
	m.electionDelay = faultyPathHeartbeats * m.env.Tuning.HeartbeatInterval
	if l.isLeading && l.amendment == nil {
		l.stopLeading()
		l.startElectionTimer(l.getLeaderTimeout())
	}
}
