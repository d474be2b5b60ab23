package register

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// outdatedWrite is a Done whose interval ended while its replies were on their way. They still confirm
// it if they come from every member that had no device mark in the interval's last epoch (J6).
type outdatedWrite struct {
	record                    *model.Record
	group                     *placement.Group
	accepted, voters, awaited model.GroupMask
	majorityAcceptedAt        time.Duration
}

// restartInNewInterval implements J6.
func (p *Proposal) restartInNewInterval() {
	if w := p.done; w != nil && p.env.IsMember && p.ballot.Incarnation == p.env.Self.Incarnation && p.ballot.Epoch >= p.env.View.Policy.GetVerificationEpoch() {
		p.outdated = &outdatedWrite{
			record: w.record, group: w.group, accepted: w.accepted, voters: w.voters, awaited: w.unmarked, majorityAcceptedAt: w.majorityAcceptedAt,
		}
	}
	p.Restart()
}

func (p *Proposal) addOutdatedAcceptance(from *model.Peer, reply *wire.Accepted) {
	w := p.outdated
	if w == nil || !reply.IsDone || reply.Tag != w.record.Ballot.GetTag() || w.group.FindProcess(from) < 0 {
		return
	}
	bit := model.GroupMask(1) << w.group.FindProcess(from)
	if !w.group.IsMajority(w.accepted) {
		w.majorityAcceptedAt = p.env.Now()
	}
	w.accepted |= bit
	if reply.IsVoter {
		w.voters |= bit
	}
	p.checkOutdatedWrite()
}

func (p *Proposal) checkOutdatedWrite() {
	w := p.outdated
	if w == nil || w.awaited&^w.accepted != 0 && !mutation.IsRemoved(mutation.OutdatedWriteNeedsAll) ||
		!w.group.IsMajority(w.voters) || !p.early.isFreshAt(w.majorityAcceptedAt) {
		return
	}
	p.outdated = nil
	committed := *w.record
	committed.IsCommitted = true
	// Members may hold the record under either ballot by now, so a Confirm would not do.
	message, current := &wire.Committed{Record: &committed, ReplacesConfirm: true}, p.env.View.GetGroup(p.key.GetShard())
	p.env.SendToGroup(current, current.GetFullMask(), message)
	for _, member := range w.group.Members {
		if current.FindDevice(member.Device) < 0 {
			p.env.Send(&member.Peer, message)
		}
	}
	p.register.announceCommitted(p.key, &committed, nil)
}
