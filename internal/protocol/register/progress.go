package register

import (
	"cmp"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// byteTime (256 kbit/s) is the transfer time per byte. It is far below a link's rate, because other workers may share a backhaul.
	byteTime = 32 * time.Microsecond
)

// progress is the state that spans a proposal's ballots and shows whether its job advances.
type progress struct {
	// answeredAt is when a majority had last answered, and answered holds the members that have since.
	answeredAt time.Duration
	answered   model.GroupMask
	// savedStartedAt and doneStartedAt are the starts of the first write of each phase, or 0.
	savedStartedAt, doneStartedAt time.Duration
	// uplinkProgressAt is when the latest blob output that preceded this job's on the uplink was confirmed.
	uplinkProgressAt time.Duration
	// fetching holds the positions that have begun to fetch a blob, and fetchFailed those that have failed to fetch the output.
	fetching, fetchFailed model.GroupMask
	lostLeaseCount        uint8
	// outputProgress is the highest value of Host.GetUploadProgress for the output.
	outputProgress float64
	// transferSeenAt is when the output was last on its way to a majority, and in time.
	transferSeenAt time.Duration
}

// GetLostLeaseCount returns how many earlier holders have let the job's lease lapse, as far as the promises show.
func (p *Proposal) GetLostLeaseCount() int { return int(p.lostLeaseCount) }

func (p *Proposal) recordAnswer(position int) {
	p.answered |= 1 << position
	if p.group.IsMajority(p.answered) {
		p.answeredAt, p.answered = p.env.Now(), 0
	}
}

// recordOutputSent restarts the transfer timeouts of the Done writes that began after that of p, whose blob output
// has shared the uplink with theirs. Later outputs do not count, so that steady traffic hides no stall.
func (p *Proposal) recordOutputSent() {
	for _, other := range p.register.proposals {
		if other.doneStartedAt >= p.doneStartedAt {
			other.uplinkProgressAt = p.env.Now()
		}
	}
}

// IsStalled reports whether no majority answers the proposal, or whether its write is overdue.
// Its Prepares may still arrive, so it keeps other proposers out until it is stopped.
func (p *Proposal) IsStalled(isSaved bool) bool {
	cutoff := p.env.Now() - p.register.getLeaseDuration() - machine.StallMargin
	switch {
	case p.answeredAt < cutoff:
		return true
	case p.IsWritingOutcome():
		if !p.group.IsMajority(p.done.accepted | p.done.withheld | p.fetching&^p.fetchFailed) {
			return p.doneStartedAt < cutoff // No transfer explains the delay.
		}
		return p.isTransferOverdue(isSaved, cutoff)
	case p.saved != nil && !p.saved.isStopped:
		return p.savedStartedAt+time.Duration(p.job.Spec.ComputePayloadSize())*byteTime < cutoff
	}
	return false
}

// isTransferOverdue reports whether the write of the outcome should have been confirmed before cutoff.
func (p *Proposal) isTransferOverdue(isSaved bool, cutoff time.Duration) bool {
	transferTime := time.Duration(p.done.record.Outcome.OutputRef.Size) * byteTime
	switch {
	case !p.group.IsMajority(p.done.accepted) && (!isSaved || p.isOutputLeavingInTime()):
		// Each member may forward an output of every other member at the same time.
		p.transferSeenAt, transferTime = p.env.Now(), transferTime*time.Duration(len(p.group.Members))
	case p.transferSeenAt != 0 && p.transferSeenAt >= cutoff:
		return false
	case isSaved:
		transferTime = min(transferTime, machine.MaxSavedTransferTime)
	}
	return max(p.doneStartedAt, p.uplinkProgressAt)+transferTime < cutoff
}

// isOutputLeavingInTime reports whether another member has the output, or at the rate so far will have it within
// machine.MaxSavedOutputAge or machine.StallMargin from now. A second run on another worker would then gain nothing.
func (p *Proposal) isOutputLeavingInTime() bool {
	if !p.done.record.HasBlobOutput() {
		return false
	}
	if p.register.includesOthers(p.group, p.done.accepted) {
		return true
	}
	p.outputProgress = max(p.outputProgress, p.env.Host.GetUploadProgress(p.done.record.Outcome.OutputRef))
	now := p.env.Now()
	deadline := max(cmp.Or(p.savedStartedAt, p.doneStartedAt)+machine.MaxSavedOutputAge, now+machine.StallMargin)
	return p.outputProgress >= float64(now-p.doneStartedAt)/float64(deadline-p.doneStartedAt)
}

// NeedsOtherWorker reports whether every majority holds an outcome whose output this device cannot reproduce.
func (p *Proposal) NeedsOtherWorker() bool {
	return p.ignored != 0 && !p.group.IsMajority(p.group.GetFullMask()&^p.ignored)
}
