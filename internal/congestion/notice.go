package congestion

import "cepheid.example/ceres/internal/wire"

// noticeRelayCount is the number of members of each subtree that the leader tells of a cut.
const noticeRelayCount = 2

// announceCut sends the signal to every subtree. Rounds are slowest when it is needed most, and
// a burst adds to the backlog until the last device has it.
func (m *Monitor) announceCut() {
	notice := &wire.CongestionNotice{Signal: m.env.Congestion, IsForRelay: true}
	for _, indexes := range m.tree.GetLayout().Subtrees {
		for range noticeRelayCount {
			m.env.Send(&m.env.View.Members[indexes[m.env.Random.IntN(len(indexes))]].Peer, notice)
		}
	}
}

func (m *Monitor) handleNotice(notice *wire.CongestionNotice) {
	isNew := notice.Signal.Version > m.env.Congestion.Version
	m.AdoptSignal(notice.Signal)
	if !isNew || !notice.IsForRelay || m.env.SelfIndex < 0 {
		return
	}
	relayed := &wire.CongestionNotice{Signal: notice.Signal}
	for _, index := range m.tree.GetLayout().Subtrees[m.tree.GetSubtree(m.env.SelfIndex)] {
		if member := m.env.View.Members[index]; !member.IsAbsent() {
			m.env.Send(&member.Peer, relayed)
		}
	}
}
