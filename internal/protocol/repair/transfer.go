package repair

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/coverage"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// firstLookback is how many sequences before its newest a receiver assumes to be equal on both sides, once it has found a difference.
	firstLookback  = 8
	lookbackFactor = 4
)

// transfer merges one shard from one source.
type transfer struct {
	shard    *shard
	device   model.DeviceID // of the source
	cursor   wire.Cursor
	lookback uint64
	// urgency orders the transfers, the highest first.
	urgency int
	// needsComparison holds the transfer back until a comparison has shown that the source has more.
	needsComparison bool
	// The following describe the source at the first page.
	state        *wire.ShardState
	source       coverage.Source
	incarnation  model.Incarnation
	disputeCount uint32

	hasPrefetches bool
	// A prefetch has a parent, and ends before endSequence.
	parent      *transfer
	endSequence uint64
}

func (t *transfer) isCurrent() bool {
	if t.parent != nil {
		return t.isPrefetchUseful()
	}
	return t.shard.catchUp != nil && t.shard.catchUp.transfer == t
}

// findEntryGap returns the uncovered interval that preceded this device's entry into the group, or else the latest. s must have a gap.
func (r *Repair) findEntryGap(s *shard) model.PastInterval {
	for _, gap := range slices.Backward(s.state.Gaps) {
		if !slices.Contains(gap.Devices, r.env.Self.Device) {
			return gap
		}
	}
	return s.state.Gaps[len(s.state.Gaps)-1]
}

// computeUrgency counts the copies that the shard's group lacks once the newcomers before this device have theirs.
// All newcomers share the same sources, so every shard regains its majority before any gets a further copy.
// A shard that a job or a read waits for outranks all others.
func (r *Repair) computeUrgency(s *shard) (urgency int) {
	if r.IsVoter(s.id) {
		return 0
	}
	if len(s.state.Gaps) > 0 {
		previous := r.findEntryGap(s).Devices
		for _, member := range r.env.View.GetGroup(s.id).Members {
			switch {
			case slices.Contains(previous, member.Device):
			case member.Device == r.env.Self.Device:
				urgency = 1
			default:
				urgency++
			}
		}
	}
	if s.catchUp.isRequested {
		urgency += model.MaxGroupSize + 1
	}
	return urgency
}

func (r *Repair) startTransfer(s *shard, source *model.Peer) {
	t := &transfer{shard: s, device: source.Device, urgency: r.computeUrgency(s), needsComparison: !slices.Contains(s.catchUp.differing, source.Device)}
	r.rewindTransfer(t)
	s.catchUp.transfer = t
	r.queueTransfer(t, source)
}

// rewindTransfer makes the transfer compare the last lookback sequences key by key, and the earlier ones by fingerprint.
func (r *Repair) rewindTransfer(t *transfer) {
	next := r.ledger.GetNextSequence(t.shard.id)
	t.cursor.NextCommitted = model.Position{Sequence: next - min(next, t.lookback)}
}

// abortTransfers moves the shard of each transfer on to its next source.
func (r *Repair) abortTransfers(transfers []*transfer) {
	for _, t := range transfers {
		if t.parent == nil && t.isCurrent() {
			r.advanceCatchUp(t.shard)
		}
	}
}

func (r *Repair) makeQuery(t *transfer) wire.ShardQuery {
	query := wire.ShardQuery{Shard: t.shard.id, Cursor: t.cursor, NeedsGaps: t.state == nil && len(r.findUnknownEpochs(t.shard)) > 0}
	if !t.cursor.IsPastPrefix {
		query.PrefixFingerprint = r.ledger.ComputePrefixFingerprint(t.shard.id, t.cursor.NextCommitted)
	}
	r.ledger.ScanCommitted(t.shard.id, t.cursor.NextCommitted, func(entry ledger.Entry) bool {
		if len(query.KnownKeys) == r.env.Tuning.RepairKeyCount {
			query.KnownUntil = &entry.Position
			return false
		}
		query.KnownKeys = append(query.KnownKeys, entry.Position.Key)
		return true
	})
	return query
}

// admitPage passes on the records of page that this device needs and can store, or ends the transfer.
func (r *Repair) admitPage(t *transfer, page wire.ShardPage, peer *model.Peer, source coverage.Source) {
	if !r.requireCheck(t.shard, page.State.VerifiedEpoch, peer) {
		return
	}
	if claimed := r.claimPage(t.shard, page); claimed != nil {
		r.receivePage(t, receivedPage{claimed, peer, source})
	} else {
		r.abortTransfers([]*transfer{t})
	}
}
