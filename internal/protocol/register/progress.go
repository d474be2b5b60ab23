package register

import (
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
		if !p.group.IsMajority(p.done.accepted | p.fetching&^p.fetchFailed) {
			return p.doneStartedAt < cutoff // No transfer explains the delay.
		}
		transferTime := time.Duration(p.done.record.Outcome.OutputRef.Size) * byteTime
		if isSaved {
			transferTime = min(transferTime, machine.MaxSavedTransferTime)
		}
		return max(p.doneStartedAt, p.uplinkProgressAt)+transferTime < cutoff
	case p.saved != nil && !p.saved.isStopped:
		return p.savedStartedAt+time.Duration(p.job.Spec.ComputePayloadSize())*byteTime < cutoff
	}
	return false
}

// NeedsOtherWorker reports whether every majority holds an outcome whose output this device cannot reproduce.
func (p *Proposal) NeedsOtherWorker() bool {
	return p.ignored != 0 && !p.group.IsMajority(p.group.GetFullMask()&^p.ignored)
}
