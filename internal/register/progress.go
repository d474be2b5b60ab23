package register

import (
	"time"

	"cepheid.example/ceres/internal/model"
)

const (
	// stallMargin is how long beyond one lease a proposal may wait for its group. It outlasts an eviction or a change of leader.
	stallMargin = 6 * time.Second
	// savedJobByteTime (2.7 Mbit/s) is the time per byte of a saved job's output. After 8 MiB it still leaves time for a takeover (P4).
	savedJobByteTime = 3 * time.Microsecond
	// unsavedJobByteTime (256 kbit/s) applies before the job is saved, when no other device could take it over.
	unsavedJobByteTime = 32 * time.Microsecond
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
	cutoff := p.env.Now() - p.register.getLeaseDuration() - stallMargin
	switch {
	case p.answeredAt < cutoff:
		return true
	case p.IsWritingOutcome():
		startedAt, byteTime := max(p.doneStartedAt, p.uplinkProgressAt), unsavedJobByteTime
		if !p.group.IsMajority(p.done.accepted | p.fetching&^p.fetchFailed) {
			startedAt, byteTime = p.doneStartedAt, 0 // No transfer explains the delay.
		} else if isSaved {
			byteTime = savedJobByteTime
		}
		return startedAt+time.Duration(p.done.record.Outcome.OutputRef.Size)*byteTime < cutoff
	case p.saved != nil && !p.saved.isStopped:
		return p.savedStartedAt+time.Duration(p.job.Spec.Program.Size+p.job.Spec.Input.Size)*unsavedJobByteTime < cutoff
	}
	return false
}

// NeedsOtherWorker reports whether every majority holds an outcome whose output this device cannot reproduce.
func (p *Proposal) NeedsOtherWorker() bool {
	return p.ignored != 0 && !p.group.IsMajority(p.group.GetFullMask()&^p.ignored)
}
