package presence

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// catalogPolls is the state of the lookups that go to the shared pollers.
type catalogPolls struct {
	// callbacks is indexed by the ID of a request, until its result or its timeout.
	callbacks map[uint64]func(isCurrent bool)
	// changeEpoch is the latest installed epoch whose predecessor may have had another catalog or policy.
	changeEpoch model.Epoch
}

// PollCatalog starts a poll, and returns the time after which it is late, or 0 if barriers replace polls. If the poll succeeds,
// done gets true unless a view with another catalog may have been decided before this call (N2). It may never be called.
func (p *Presence) PollCatalog(done func(isCurrent bool)) (timeout time.Duration) {
	switch {
	case !p.isPollPreferred():
		return 0
	case p.canPollAlone():
		p.poller.addRequest(request{onCatalogPolled: done})
		return p.env.RoundTrip.GetTimeout() + p.env.Tuning.PollInterval
	}
	message, candidates := &wire.CatalogPollRequest{ID: p.env.AllocateID()}, p.listPollerCandidates()
	p.catalogPolls.callbacks[message.ID], timeout = done, p.client.getRepeatDelay()
	p.env.SendRedundantly(&p.findPoller(candidates, p.getOwnPollerNumber(), nil).Peer, message)
	p.env.StartTimer(new(machine.Timer), 2*timeout, func() { delete(p.catalogPolls.callbacks, message.ID) })
	return timeout
}

// canPollAlone reports whether this device polls for itself, which takes one round trip instead of two.
// In a busy mesh the polls of all devices would cost more than their jobs, and the shared pollers run anyway.
func (p *Presence) canPollAlone() bool {
	isCheap := p.findOwnSite() != nil || p.findCountingSite() == nil && p.getPlan().sampleSize <= p.env.Tuning.MaxPollSize
	return isCheap && !p.env.Congestion.IsBusy && p.env.Congestion.ExtraPollerCount == 0
}

// handleCatalogMessage reports whether envelope has a request or a result of PollCatalog.
func (p *Presence) handleCatalogMessage(from *model.Peer, envelope wire.Envelope) bool {
	switch message := envelope.Message.(type) {
	case *wire.CatalogPollRequest:
		p.poller.addRequest(request{onCatalogPolled: func(isCurrent bool) {
			hasCatalog := envelope.Epoch >= p.catalogPolls.changeEpoch || mutation.IsRemoved(mutation.CatalogPollComparesViews)
			p.env.SendRedundantly(from, &wire.CatalogPollResult{ID: message.ID, IsCurrent: isCurrent && hasCatalog})
		}})
	case *wire.CatalogPollResult:
		if done := p.catalogPolls.callbacks[message.ID]; done != nil {
			delete(p.catalogPolls.callbacks, message.ID)
			done(message.IsCurrent)
		}
	default:
		return false
	}
	return true
}

// recordView takes a decision that is nil unless it has led to the installed view.
func (c *catalogPolls) recordView(epoch model.Epoch, decision *model.Decision) {
	if decision == nil || decision.Change.Policy != nil || changesCatalog(decision.Change) {
		c.changeEpoch = epoch
	}
}

func changesCatalog(change *model.ViewChange) bool { return change.Catalog.CountItems() > 0 }

// knowsCatalogChange reports whether this device, which can reply to a poll of epoch, has accepted or installed a
// successor of that view that changes the catalog.
func (p *Presence) knowsCatalogChange(epoch model.Epoch) bool {
	installed := p.env.View.Epoch
	return installed == epoch && p.hasAcceptedCatalogChange || installed > epoch && p.hasInstalledCatalogChange
}

func (r request) isForCatalog() bool { return r.onCatalogPolled != nil }
