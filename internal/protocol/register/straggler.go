package register

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// maxEarlyStragglers is the most missing replies that are taken for losses or failures, such as one of each.
// More suggest a queue, which an early retransmission would deepen, and so do two behind a backhaul.
const maxEarlyStragglers = 2

// findStraggler returns the first position without a device mark that answered lacks, or -1 if there are none or too many.
func (p *Proposal) findStraggler(answered model.GroupMask) int {
	if !p.group.IsMajority(answered) || !p.env.IsRedundancyUseful() {
		return -1
	}
	first, count := -1, 0
	for position, member := range slices.Backward(p.group.Members) {
		if !answered.Contains(position) && !p.env.DeviceMarks.ContainsDevice(member.Device) {
			first, count = position, count+1
		}
	}
	if count > maxEarlyStragglers || count > 1 && p.env.Congestion.HasSites {
		return -1
	}
	return first
}

// getLossDelay returns how much longer the reply from position may take, if the others took elapsed.
func (p *Proposal) getLossDelay(position int, elapsed time.Duration) time.Duration {
	roundTrip := &p.env.RoundTrip
	expected := max(elapsed, roundTrip.GetMean(), p.register.Congestion.GetMinimumRoundTrip(p.group.Members[position].Device))
	if roundTrip.GetTimeout() > 3*expected {
		expected = roundTrip.GetTimeout() // Some members are far away, and this may be one.
	}
	return expected + expected/6 - elapsed
}

func (p *Proposal) scheduleProbe() {
	if position := p.findStraggler(p.responded); position >= 0 && !p.probed.Contains(position) {
		// The spread of the other replies shows the jitter.
		spread := p.env.Now() - p.firstReplyAt
		if p.env.Congestion.HasSites {
			spread = 0
		}
		p.env.StartTimer(&p.probeTimer, max(spread, p.getLossDelay(position, p.env.Now()-p.startedAt)), p.probeStraggler)
	} else {
		p.probeTimer.Stop()
	}
}

// probeStraggler repeats the Prepare. Its reply needs no sync, so a member
// with one lost datagram and a slow disk is not taken for dead.
func (p *Proposal) probeStraggler() {
	position := p.findStraggler(p.responded)
	if position < 0 || p.job == nil {
		return
	}
	member := p.group.Members[position]
	p.probed |= 1 << position
	p.env.Send(&member.Peer, p.makeRenewal())
	p.checkWrites()
}
