package congestion

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// readsPerProbe keeps probes below a tenth of the traffic of reads.
	readsPerProbe = 4
	// probeGap separates the two transmissions of a probe, and probeLifetime is how long it awaits their replies.
	probeGap      = 100 * time.Millisecond
	probeLifetime = 3 * time.Second
	maxProbeCount = 8
)

// probe samples one path as a ballot does: a reply to the second transmission alone shows that the first was lost.
type probe struct {
	sentAt time.Duration
	timer  machine.Timer
}

// SampleRead sometimes probes a random member. A read of a committed job ends with its
// first reply, so a flood of reads would otherwise show neither loss nor delay.
func (m *Monitor) SampleRead() {
	members := m.env.View.Members
	member := members[m.env.Random.IntN(len(members))]
	if len(m.probes) == maxProbeCount || m.env.Random.IntN(readsPerProbe) != 0 || member.IsAbsent() || member.Device == m.env.Self.Device {
		return
	}
	id, p := m.env.AllocateID(), &probe{sentAt: m.env.Now()}
	m.probes[id] = p
	m.env.Send(&member.Peer, &wire.PathProbe{ID: id})
	m.env.StartTimer(&p.timer, max(probeGap, m.env.RoundTrip.GetTimeout()), func() {
		m.env.Send(&member.Peer, &wire.PathProbe{ID: id, IsRepeat: true})
		m.env.StartTimer(&p.timer, probeLifetime, func() { delete(m.probes, id) })
	})
}

func (m *Monitor) handleProbe(from *model.Peer, message *wire.PathProbe) {
	if !message.IsReply {
		m.env.Send(from, &wire.PathProbe{ID: message.ID, IsRepeat: message.IsRepeat, IsReply: true})
		return
	}
	p := m.probes[message.ID]
	if p == nil {
		return
	}
	p.timer.Stop()
	delete(m.probes, message.ID)
	if message.IsRepeat {
		m.RecordLoss(m.env.Now() - p.sentAt)
	} else {
		m.RecordRoundTrip(from.Device, m.env.Now()-p.sentAt)
	}
}
