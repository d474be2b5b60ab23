package presence

import "cepheid.example/ceres/internal/protocol/model"

// PollCatalog polls from this device, which takes one round trip, and reports whether it does so. If the poll succeeds,
// done gets true unless a view with another catalog may have been decided before this call (N2). It may never be called.
// In a busy mesh the polls of all devices would cost more than the barrier rounds that they share.
func (p *Presence) PollCatalog(done func(isCurrent bool)) (isStarted bool) {
	if !p.isPollPreferred() || p.env.Congestion.IsBusy || p.env.Congestion.ExtraPollerCount > 0 {
		return false
	}
	p.poller.addRequest(request{onCatalogPolled: done})
	return true
}

func changesCatalog(change *model.ViewChange) bool { return change.Catalog.CountItems() > 0 }

// knowsCatalogChange reports whether this device, which can reply to a poll of epoch, has accepted or installed a
// successor of that view that changes the catalog.
func (p *Presence) knowsCatalogChange(epoch model.Epoch) bool {
	installed := p.env.View.Epoch
	return installed == epoch && p.hasAcceptedCatalogChange || installed > epoch && p.hasInstalledCatalogChange
}

func (r request) isForCatalog() bool { return r.onCatalogPolled != nil }
