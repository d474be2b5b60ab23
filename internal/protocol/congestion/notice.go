package congestion

import "cepheid.example/ceres/internal/protocol/wire"

// noticeRelayCount is the number of members of each subtree that the leader tells of a cut.
const noticeRelayCount = 2

// announceCut sends the signal to every subtree. Rounds are slowest when it is needed most, and
// a burst adds to the backlog until the last device has it.
func (m *Monitor) announceCut() {
	notice := &wire.CongestionNotice{Signal: m.env.Congestion, Estimates: m.controller.exportEstimates(), IsForRelay: true}
	for _, indexes := range m.tree.GetLayout().Subtrees {
		for range noticeRelayCount {
			m.env.Send(&m.env.View.Members[indexes[m.env.Random.IntN(len(indexes))]].Peer, notice)
		}
	}
}

func (c *controller) exportEstimates() wire.CongestionEstimates {
	return wire.CongestionEstimates{
		BaselineLossPermille: uint32(1000 * c.baseline.loss), BaselineDelayMillis: uint32(1000 * c.baseline.delay),
		TargetDelayMillis: uint32(1000 * c.targetDelay), Capacity: uint32(c.capacity),
	}
}

func (c *controller) importEstimates(estimates wire.CongestionEstimates) {
	c.baseline.adopt(float64(estimates.BaselineLossPermille)/1000, float64(estimates.BaselineDelayMillis)/1000)
	c.targetDelay, c.capacity = max(minTargetDelay, float64(estimates.TargetDelayMillis)/1000), float64(estimates.Capacity)
}

func (m *Monitor) handleNotice(notice *wire.CongestionNotice) {
	isNew := notice.Signal.Version > m.noticeVersion
	m.noticeVersion = max(m.noticeVersion, notice.Signal.Version)
	m.AdoptSignal(notice.Signal)
	if isNew && !m.isLeading() {
		m.controller.importEstimates(notice.Estimates)
	}
	if !isNew || !notice.IsForRelay || m.env.SelfIndex < 0 {
		return
	}
	relayed := &wire.CongestionNotice{Signal: notice.Signal, Estimates: notice.Estimates}
	for _, index := range m.tree.GetLayout().Subtrees[m.tree.GetSubtree(m.env.SelfIndex)] {
		if member := m.env.View.Members[index]; !member.IsAbsent() {
			m.env.Send(&member.Peer, relayed)
		}
	}
}
