package membership

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxDeferredEnvelopes bounds the messages that wait for their view; senders retransmit the rest.
	maxDeferredEnvelopes = 256
	// maxViewSources bounds the peers that are remembered as being ahead; the least recently heard one is forgotten.
	maxViewSources = 16
	// maxDecisionsSize bounds the decisions in one reply, in bytes.
	maxDecisionsSize = 32 << 10
	// snapshotTimeout replaces the retransmission timeout for a reply that may be a whole view.
	snapshotTimeout = time.Second
	// maxViewTransfers bounds the unacknowledged replies to devices that the view does not list; the others repeat their requests.
	maxViewTransfers = 8
	// The timeout of such a reply grows by byteTransferTime for each byte, as at 256 kbit/s. A snapshot has about 80 bytes per member.
	byteTransferTime   = time.Second / 32_000
	memberTransferTime = 80 * byteTransferTime
	// hintDelay is how long after a view change a lagging sender is assumed to be about to catch up by itself.
	hintDelay = 500 * time.Millisecond
)

type deferredEnvelope struct {
	from     *model.Peer
	envelope wire.Envelope
}

// viewSource is a peer that sent a message of epoch.
type viewSource struct {
	peer  *model.Peer
	epoch model.Epoch
}

// viewTransfer is a reply to a request of epoch. A request of another epoch acknowledges it.
type viewTransfer struct {
	device   model.DeviceID
	epoch    model.Epoch
	deadline time.Duration
}

// history keeps this device's view up to date with its peers', and serves views to those that lag.
type history struct {
	*Membership
	deferred    []deferredEnvelope
	installedAt time.Duration

	sources    []viewSource // the peers that are ahead of the installed view, the latest last
	fetchCount int          // unanswered requests
	fetchTimer machine.Timer

	transfers []viewTransfer
}

func (h *history) getEpoch() model.Epoch {
	if h.env.View == nil {
		return 0
	}
	return h.env.View.Epoch
}

func (h *history) recordView() {
	view := h.env.View
	h.installedAt = h.env.Now()
	h.sources = slices.DeleteFunc(h.sources, func(source viewSource) bool { return source.epoch <= view.Epoch })
}

// handleEnvelope consumes the messages that transfer views and defers those
// from a later epoch. It reports whether the message remains to be processed.
func (h *history) handleEnvelope(from *model.Peer, envelope wire.Envelope) bool {
	epochBefore, isConsumed := h.getEpoch(), true
	switch message := envelope.Message.(type) {
	case *wire.ViewHint:
		h.joiner.handleHint(from, message)
	case *wire.ViewRequest:
		h.serveViews(from, envelope.Epoch)
	case *wire.ViewDecisions:
		for index, decision := range message.Decisions {
			if epochBefore != 0 && message.From+model.Epoch(index) == h.getEpoch() {
				h.handleDecision(from, decision)
			}
		}
		h.acknowledgeTransfer(from, envelope.Epoch)
	case *wire.ViewSnapshot:
		h.handleSnapshot(from, message.Snapshot)
		h.acknowledgeTransfer(from, envelope.Epoch)
	case *wire.RoundRequest:
		if announcement := message.Call.Announcement; announcement != nil && epochBefore != 0 && envelope.Epoch == epochBefore+1 {
			h.handleAnnouncement(from, announcement)
		}
		isConsumed = false
	default:
		isConsumed = false
	}
	if h.getEpoch() != epochBefore {
		h.fetchTimer.Stop()
		h.fetchCount = 0
		h.releaseDeferred()
	}
	if envelope.Epoch <= h.getEpoch() {
		// The view that has just been installed may be of another branch than the envelope.
		return !isConsumed && h.env.View != nil && (h.getEpoch() == epochBefore || h.forks.admitEnvelope(from, envelope))
	}
	if h.isIndependentOfNextView(envelope) {
		h.scheduleFetch(from, envelope.Epoch)
		return true
	}
	if !isConsumed && len(h.deferred) < maxDeferredEnvelopes {
		h.deferred = append(h.deferred, deferredEnvelope{from, envelope})
	}
	h.scheduleFetch(from, envelope.Epoch)
	return false
}

// isIndependentOfNextView reports whether envelope is a register message from the next epoch of
// this branch whose ballot belongs to an installed view. It need not wait for the sender's view.
func (h *history) isIndependentOfNextView(envelope wire.Envelope) bool {
	view := h.env.View
	if view == nil || envelope.Epoch != view.Epoch+1 || envelope.BranchHash != view.GetBranchHash() {
		return false
	}
	switch message := envelope.Message.(type) {
	case *wire.Prepare:
		return message.Ballot.Epoch <= view.Epoch
	case *wire.Accept:
		return message.Record.Ballot.Epoch <= view.Epoch
	case *wire.Promise, *wire.Accepted, *wire.WitnessReply:
		return true // The sender has checked the interval (J1, J3, B5).
	}
	return false
}

// handleAnnouncement installs the next view if its change is known. A ballot proposes only one change.
func (h *history) handleAnnouncement(from *model.Peer, announcement *wire.Announcement) {
	decision := announcement.Decision
	if vote := &h.voter.vote; decision.Change == nil && (vote.Accepted == announcement.Ballot || mutation.IsRemoved(mutation.DecisionNeedsBallot)) {
		decision.Change = vote.Change
	}
	if decision.Change != nil {
		h.handleDecision(from, &decision)
	}
}

func (h *history) handleDecision(from *model.Peer, decision *model.Decision) {
	if decision.Change.StartsBranch && h.forks.challengeBranch() {
		return
	}
	if decision.ParentHash == h.env.View.GetShortHash() || mutation.IsRemoved(mutation.ForkIsRefused) {
		h.applyDecision(decision)
	} else {
		h.voter.hasDiverged = h.voter.hasDiverged || !decision.Change.StartsBranch
		h.forks.refusePeer(from)
	}
}

func (h *history) handleSnapshot(from *model.Peer, snapshot *model.Snapshot) {
	if view := h.env.View; view != nil {
		if snapshot.Epoch <= view.Epoch {
			return
		}
		_, isForked := view.GetHistory().FindFork(model.History{Epoch: snapshot.Epoch, Hash: placement.ShortenHash(snapshot.Hash), Lineage: snapshot.Lineage})
		if isForked && !mutation.IsRemoved(mutation.ForkIsRefused) {
			h.forks.refusePeer(from)
			return
		}
		if h.env.HasQuorum() && snapshot.Epoch-view.Epoch <= model.Epoch(h.env.Tuning.ViewHistoryLength) {
			// The sender has only just joined. Other members have the decisions, and a snapshot would end this membership.
			return
		}
	}
	h.applySnapshot(snapshot)
}

func (h *history) releaseDeferred() {
	deferred := h.deferred
	h.deferred = nil
	for _, waiting := range deferred {
		h.listener.HandleEnvelope(waiting.from, waiting.envelope)
	}
}

// observeEpoch follows a message that was handled without its view. The leader's next round brings a direct successor.
func (h *history) observeEpoch(source *model.Peer, epoch model.Epoch) {
	if epoch > h.getEpoch()+1 || epoch > h.getEpoch() && !h.env.HasQuorum() {
		h.scheduleFetch(source, epoch)
	}
}

func (h *history) scheduleFetch(source *model.Peer, epoch model.Epoch) {
	h.sources = slices.DeleteFunc(h.sources, func(known viewSource) bool { return known.peer.Device == source.Device })
	if len(h.sources) == maxViewSources {
		h.sources = slices.Delete(h.sources, 0, 1)
	}
	h.sources = append(h.sources, viewSource{source, epoch})
	if h.fetchTimer.IsRunning() {
		return
	}
	delay := time.Duration(0)
	if h.env.IsSealed && epoch == h.getEpoch()+1 {
		// The decision is probably on its way down the tree.
		delay = h.env.RoundTrip.GetMean() / 2
	}
	h.env.StartTimer(&h.fetchTimer, delay, h.fetchViews)
}

func (h *history) fetchViews() {
	const maxFetchAttempts = 4
	if len(h.sources) == 0 || h.fetchCount == maxFetchAttempts {
		h.fetchCount, h.deferred = 0, nil
		return
	}
	source, timeout := h.sources[len(h.sources)-1], h.env.RoundTrip.GetBackoff(h.fetchCount)
	if h.env.View == nil {
		// The source ignores a repeated request while its transfer runs.
		timeout = max(timeout, snapshotTimeout)
	} else if source.epoch-h.getEpoch() > model.Epoch(h.env.Tuning.ViewHistoryLength) {
		timeout = max(timeout, snapshotTimeout<<h.fetchCount)
	}
	if h.fetchCount == 0 && !h.env.IsMember {
		// A member hears of a view from its relay, which is near. A joiner may have heard from any site.
		if neighbour := h.joiner.findNeighbour(); neighbour != nil {
			source.peer = &neighbour.Peer
		}
	}
	h.fetchCount++
	h.env.Send(source.peer, &wire.ViewRequest{})
	h.env.StartTimer(&h.fetchTimer, timeout, h.fetchViews)
}

// acknowledgeTransfer ends the viewTransfer of source. If senderEpoch is still ahead, the next fetch does.
func (h *history) acknowledgeTransfer(source *model.Peer, senderEpoch model.Epoch) {
	if h.env.SelfIndex < 0 && senderEpoch <= h.getEpoch() {
		h.env.Send(source, &wire.ViewRequest{})
	}
}

func computeSnapshotTimeout(memberCount int) time.Duration {
	return snapshotTimeout + time.Duration(memberCount)*memberTransferTime
}

// reserveTransfer reports whether device may get a reply now. Acknowledgements pace the replies
// to unlisted devices, so their rate follows the path and not the number of requests.
func (h *history) reserveTransfer(device model.DeviceID, theirEpoch model.Epoch) bool {
	if _, listed := h.env.View.FindMember(device); listed != nil {
		return true
	}
	h.transfers = slices.DeleteFunc(h.transfers, func(transfer viewTransfer) bool { return transfer.deadline <= h.env.Now() })
	if len(h.transfers) == maxViewTransfers || slices.ContainsFunc(h.transfers, func(transfer viewTransfer) bool { return transfer.device == device }) {
		return false
	}
	timeout := computeSnapshotTimeout(len(h.env.View.Members))
	h.transfers = append(h.transfers, viewTransfer{device, theirEpoch, h.env.Now() + timeout})
	return true
}

func (h *history) serveViews(to *model.Peer, theirEpoch model.Epoch) {
	h.transfers = slices.DeleteFunc(h.transfers, func(transfer viewTransfer) bool {
		return transfer.device == to.Device && transfer.epoch != theirEpoch
	})
	if theirEpoch >= h.getEpoch() || !h.reserveTransfer(to.Device, theirEpoch) {
		return
	}
	reply := &wire.ViewDecisions{From: theirEpoch}
	var encoded []byte
	for epoch := theirEpoch; epoch < h.getEpoch() && len(encoded) < maxDecisionsSize; epoch++ {
		decision := h.ledger.GetDecision(epoch)
		if decision == nil {
			h.env.Send(to, &wire.ViewSnapshot{Snapshot: h.env.View.MakeSnapshot()})
			return
		}
		reply.Decisions, encoded = append(reply.Decisions, decision), wire.DecisionFormat.Append(encoded, decision)
	}
	for index, transfer := range h.transfers {
		if transfer.device == to.Device {
			// The loss of a short reply must not block its receiver for a snapshot's timeout.
			h.transfers[index].deadline = h.env.Now() + snapshotTimeout + time.Duration(len(encoded))*byteTransferTime
		}
	}
	h.env.Send(to, reply)
}

// sendViewHint tells the sender of a round of a closed epoch to fetch views.
func (h *history) sendViewHint(to *model.Peer) {
	if h.env.Now()-h.installedAt >= hintDelay {
		h.env.Send(to, &wire.ViewHint{})
	}
}
