package register

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxHedgeTimeouts is the number of timeouts after which a write leaves its stragglers to a barrier.
const maxHedgeTimeouts = 3

// maxRoundTripSpread is the excess of the timeout over the mean round trip from which some site counts as distant.
const maxRoundTripSpread = 150 * time.Millisecond

// hedge obtains witnessed marks on the stragglers of one write (B5). Their acceptances still count if they come first.
type hedge struct {
	// view is that of all requests, or nil before the first. Marks that close different epochs would not suffice together (J4).
	view                 *placement.View
	requested, witnessed model.GroupMask
	// awaited holds, by position, the witnesses that have not replied.
	awaited      []placement.Witnesses
	timeoutCount int
	timer        machine.Timer
}

// advanceHedge marks the members of missing once all of them are overdue, and reports whether a barrier should wait for that.
func (w *write) advanceHedge(missing model.GroupMask) bool {
	h, unmarked := &w.hedge, missing&w.unmarked
	if unmarked == 0 || h.timeoutCount == maxHedgeTimeouts || w.hasBlobPayload() || !w.env.IsRedundancyUseful() || w.env.View.CountWitnesses() == 0 {
		return false
	}
	switch {
	case h.timeoutCount == 0 && !h.timer.IsRunning():
		w.env.StartTimer(&h.timer, w.computeHedgeDelay(unmarked), w.handleHedgeTimeout)
	case h.timeoutCount == 0:
	case h.timeoutCount == 1 && !w.isRedundant && unmarked&w.proposal.responded != 0:
		// One lost datagram is more likely, and its retransmission is as quick.
	case unmarked.Count() > 1 && w.env.Congestion.HasSites:
		return false // Several stragglers suggest a queue on a backhaul, which the requests would deepen.
	case (unmarked&^w.proposal.responded).Count() <= 1 || w.proposal.early.hasResult: // Marks on several silent members wait for the early barrier (J4).
		w.requestWitnessedMarks(missing &^ h.requested)
	}
	if w.awaitsMarkedWitnesses(unmarked) {
		return false
	}
	// More than the spare witnesses may be in a distant site, while a barrier needs only a majority.
	roundTrip := &w.env.RoundTrip
	return !w.env.Congestion.HasSites || w.env.Self.IsRemote || roundTrip.GetTimeout()-roundTrip.GetMean() < maxRoundTripSpread
}

// awaitsMarkedWitnesses reports whether a requested mark on one of positions needs a witness with a site mark, which is probably dead.
func (w *write) awaitsMarkedWitnesses(positions model.GroupMask) bool {
	h := &w.hedge
	for position, awaited := range h.awaited {
		markedCount := 0
		for _, index := range awaited.Indexes {
			if w.env.DeviceMarks.ContainsDevice(h.view.Members[index].Device) {
				markedCount++
			}
		}
		if positions.Contains(position) && markedCount > awaited.SpareCount {
			return true
		}
	}
	return false
}

// computeHedgeDelay returns how much longer the acceptances of awaited may take. It follows
// their deviation, so that a mesh in which all disks are slow does not mark in every write.
func (w *write) computeHedgeDelay(awaited model.GroupMask) time.Duration {
	elapsed := w.env.Now() - w.startedAt
	delay := w.getLatency().GetTimeout()*7/8 - elapsed
	for position := range w.group.Members {
		if awaited.Contains(position) {
			delay = max(delay, w.proposal.getLossDelay(position, elapsed))
		}
	}
	return delay
}

// hedgeEarly marks the member that has been probed and not answered, so that the marks arrive with the other acceptances.
// Of two silent members that is always the same one, so a side that can only send leaves the other unmarked.
func (w *write) hedgeEarly() {
	silent := w.group.GetFullMask() &^ w.proposal.responded
	if overdue := silent & w.proposal.probed & w.unmarked; w.isRedundant && overdue != 0 {
		w.requestWitnessedMarks((overdue | silent&^w.unmarked) &^ w.hedge.requested)
	}
}

func (w *write) handleHedgeTimeout() {
	h := &w.hedge
	h.timeoutCount++
	if h.timeoutCount < maxHedgeTimeouts {
		w.env.StartTimer(&h.timer, w.env.RoundTrip.GetTimeout(), w.handleHedgeTimeout)
		w.requestWitnessedMarks(h.requested &^ h.witnessed &^ w.accepted)
	}
	w.checkProgress()
}

// requestWitnessedMarks sends a request to each awaited witness of positions.
func (w *write) requestWitnessedMarks(positions model.GroupMask) {
	h := &w.hedge
	if positions == 0 || w.proposal.isOutdated() || !w.env.ClaimRedundancy(positions.Count()*w.env.View.CountWitnesses()) {
		return
	}
	if h.view == nil {
		h.view, h.awaited = w.env.View, make([]placement.Witnesses, len(w.group.Members))
	}
	for position, member := range w.group.Members {
		if !positions.Contains(position) {
			continue
		}
		if index, _ := h.view.FindMember(member.Device); !h.requested.Contains(position) {
			h.awaited[position] = h.view.SelectWitnesses(index)
		}
		request := &wire.WitnessRequest{Key: w.proposal.key, Epoch: h.view.Epoch, Position: uint8(position)}
		for _, index := range h.awaited[position].Indexes {
			w.env.Send(&h.view.Members[index].Peer, request)
		}
	}
	h.requested |= positions
}

func (p *Proposal) handleWitnessReply(from *model.Peer, reply *wire.WitnessReply) {
	for _, w := range [...]*write{p.done, p.saved} {
		if w == nil || !w.hedge.requested.Contains(int(reply.Position)) || reply.Epoch != w.hedge.view.Epoch {
			continue
		}
		awaited := &w.hedge.awaited[reply.Position]
		awaited.Indexes = slices.DeleteFunc(awaited.Indexes, func(index int) bool { return w.hedge.view.Members[index].IsSameProcess(from) })
		if len(awaited.Indexes) <= awaited.SpareCount || mutation.IsRemoved(mutation.MarkNeedsWitnesses) {
			w.hedge.witnessed |= 1 << reply.Position
			w.checkProgress()
		}
	}
}

// hasWitnessedMarks reports whether each member of missing has a witnessed mark that closes no earlier epoch than that of any acceptance (J4).
func (w *write) hasWitnessedMarks(missing model.GroupMask) bool {
	h := &w.hedge
	return h.view != nil && missing&^h.witnessed == 0 && (w.proposal.acceptedEpoch <= h.view.Epoch+1 || mutation.IsRemoved(mutation.WitnessFollowsAcceptances))
}
