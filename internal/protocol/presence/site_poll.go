package presence

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxSiteCount bounds Tuning.MaxPolledSites. With more than maxSiteSize members in one site, a sample is cheaper too.
	maxSiteCount = 48
	maxSiteSize  = 512
)

// findOwnSite returns this device's site, or nil unless polls go site by site.
func (p *Presence) findOwnSite() *placement.Site {
	view := p.env.View
	if !p.env.Congestion.HasSites || p.env.Tuning.MaxPollSize == 0 {
		return nil
	}
	if len(view.ListSites()) < 2 || p.exceedsSiteLimits() {
		return nil
	}
	return view.FindSiteOfDevice(p.env.Self.Device)
}

// exceedsSiteLimits reports whether the sites are too many or too large for site polls.
func (p *Presence) exceedsSiteLimits() bool {
	sites := p.env.View.ListSites()
	return len(sites) > min(maxSiteCount, p.env.Tuning.MaxPolledSites) ||
		slices.ContainsFunc(sites, func(site placement.Site) bool { return len(site.Members) > maxSiteSize })
}

// avoidsSamples reports whether the backhauls are too few to carry one datagram for each member of a sample.
func (p *Presence) avoidsSamples() bool { return p.env.Congestion.HasSites && !p.exceedsSiteLimits() }

// getSiteInterval returns the least time between two polls of all sites.
func (p *Presence) getSiteInterval() time.Duration {
	return p.env.Tuning.PollIntervalPerSite * time.Duration(len(p.env.View.ListSites()))
}

// countPolledMembers returns how many members of site are in the population.
func (p *Presence) countPolledMembers(site *placement.Site) int {
	if p.omitsRemoteMembers() {
		return len(site.Members) - site.RemoteCount
	}
	return len(site.Members)
}

// countSpareMembers returns how many members a poll from own should be able to lack: the two largest other sites, or a fifth.
func (p *Presence) countSpareMembers(own *placement.Site) int {
	largest, second := 0, 0
	for _, site := range p.env.View.ListSites() {
		if size := p.countPolledMembers(&site); site.ID != own.ID {
			largest, second = max(largest, size), max(second, min(largest, size))
		}
	}
	return max(largest+second, p.countPopulation()/5)
}

// sendSitePolls asks each site's poller for an equal share of its members that are not remote. A repeated poll asks for all members, and the standbys too.
func (p *poller) sendSitePolls(started *poll, own *placement.Site) {
	view, isRepeat := started.view, len(started.requests) == 0
	started.requiredCount, started.siteCounts = p.getQuorumSize(), make(map[model.SiteID]int)
	if planned := p.getSitePlan(); planned.fraction > 0 && !isRepeat {
		started.sitePlan = planned
	}
	reliableCount, send := p.countPopulation()-p.countSpareMembers(own), p.env.Send
	if isRepeat || reliableCount < started.requiredCount {
		reliableCount, send = started.requiredCount, p.env.SendRedundantly
	}
	for _, site := range view.ListSites() {
		size := len(site.Members)
		if reliableCount > started.requiredCount {
			size = p.countPolledMembers(&site)
		}
		if size == 0 {
			continue
		}
		message := &wire.SitePoll{ID: started.id, Epoch: view.Epoch, ExpectedCount: uint16((size*started.requiredCount + reliableCount - 1) / reliableCount)}
		if started.sitePlan.fraction > 0 {
			message.ExpectedCount, message.IsSampled = uint16(started.sitePlan.getSampleSize(len(site.Members))), true
		}
		first, standby := p.findPollerPair(site.Members)
		if site.ID == own.ID {
			first = p.env.Self
		}
		send(&first.Peer, message)
		// The better of two samples is no random sample.
		if site.ID != own.ID && (isRepeat || p.monitor.isOverdue(site.ID)) && !message.IsSampled {
			p.env.Send(&standby.Peer, message)
		}
	}
	p.env.StartTimer(&started.timer, p.latency.GetTimeout(), func() {
		if started.isFinished {
			p.monitor.probeMissingSites(started)
		} else if !isRepeat {
			p.schedulePoll()
		}
	})
}

// handleSiteCount also credits an exact count to the earlier exact polls of the same view, because it follows their requests too.
func (p *poller) handleSiteCount(from *model.Peer, reply *wire.SiteCount) {
	index := slices.IndexFunc(p.polls, func(other *poll) bool { return other.id == reply.ID })
	if index < 0 {
		return
	}
	view := p.polls[index].view
	site := view.FindSiteOfDevice(from.Device)
	if site == nil {
		return
	}
	p.monitor.recordCount(site.ID, p.env.Now()-p.polls[index].startedAt)
	if answered := p.polls[index]; answered.sitePlan.fraction > 0 {
		if _, isCounted := answered.siteCounts[site.ID]; !isCounted {
			p.addSiteCount(index, site.ID, answered.sitePlan.weighReplies(int(reply.Count), len(site.Members)), reply)
		}
		return
	}
	for ; index >= 0 && p.polls[index].view == view && p.polls[index].siteCounts != nil; index-- {
		addedCount := max(0, int(reply.Count)-p.polls[index].siteCounts[site.ID])
		if mutation.IsRemoved(mutation.SiteCountsOnce) {
			addedCount = int(reply.Count)
		}
		if p.polls[index].sitePlan.fraction == 0 {
			p.addSiteCount(index, site.ID, addedCount, reply)
		}
	}
}

func (p *poller) addSiteCount(index int, site model.SiteID, addedCount int, reply *wire.SiteCount) {
	answered := p.polls[index]
	answered.siteCounts[site] += addedCount
	answered.replyCount += addedCount
	answered.hasCatalogChange = answered.hasCatalogChange || reply.HasCatalogChange
	requiredCount := max(answered.requiredCount, answered.sitePlan.requiredCount)
	if mutation.IsRemoved(mutation.SiteSampleNeedsMargin) {
		requiredCount = answered.requiredCount
	}
	if answered.isFinished || answered.replyCount < requiredCount {
		return
	}
	if answered.sitePlan.fraction > 0 {
		p.SampledPollCount++
	}
	p.latency.AddSample(p.env.Now() - answered.startedAt)
	p.sendResults(p.polls[:index+1])
	p.monitor.recordMajority(answered)
}
