package presence

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

// probeSize members of a site must all ignore a probe for the site to count as silent.
const probeSize = 4

// remoteSite is what a poller knows of another site.
type remoteSite struct {
	// latency estimates the time from the start of a poll to the site's count.
	latency machine.Estimator
	// probedAt is the time of a probe since which nothing has arrived from the site, or 0.
	probedAt time.Duration
	// nextProbeAt allows one probe per heartbeat and one more at once. Further ones would deepen the queue that delays a count.
	nextProbeAt time.Duration
}

// siteMonitor obtains device marks on the members of silent sites, and passes them to the members of its own (B4).
// A site is in most groups, so marks for single writes would slow and overload the whole mesh until the evictions.
type siteMonitor struct {
	*Presence
	sites map[model.SiteID]*remoteSite
	// majorityStartedAt is the start of the latest successful poll.
	majorityStartedAt time.Duration
	// round is the latest barrier round of the installed view, and markedSites are the sites that it marks.
	round       *tree.Round
	markedSites []model.SiteID
	roundTimer  machine.Timer
	// suspectedUntil is the time until which this poller counts the sites instead of drawing samples.
	suspectedUntil time.Duration
}

// suspectSite reports whether overdue, a sample of asked, has had no reply from a site of which it asked probeSize members.
func (m *siteMonitor) suspectSite(overdue *poll, asked []*model.Member) bool {
	if !m.env.Congestion.HasSites {
		return false
	}
	silentCounts := make(map[model.SiteID]int)
	for _, member := range overdue.awaited {
		silentCounts[member.GetSiteID()]++
	}
	for _, member := range asked {
		if !slices.Contains(overdue.awaited, member) {
			delete(silentCounts, member.GetSiteID())
		}
	}
	maps.DeleteFunc(silentCounts, func(_ model.SiteID, count int) bool { return count < probeSize })
	if len(silentCounts) > 0 {
		m.suspectedUntil = m.env.Now() + m.env.Tuning.HeartbeatInterval
	}
	return len(silentCounts) > 0
}

func (m *siteMonitor) getSite(id model.SiteID) *remoteSite {
	if m.sites[id] == nil {
		m.sites[id] = &remoteSite{}
	}
	return m.sites[id]
}

func (m *siteMonitor) isOverdue(id model.SiteID) bool { return m.getSite(id).probedAt != 0 }

func (m *siteMonitor) recordCount(id model.SiteID, latency time.Duration) {
	m.getSite(id).latency.AddSample(latency)
}

func (m *siteMonitor) recordMessage(from *model.Peer) {
	if len(m.sites) == 0 {
		return
	}
	if site := m.env.View.FindSiteOfDevice(from.Device); site != nil {
		m.getSite(site.ID).probedAt = 0
	}
}

func (m *siteMonitor) recordMajority(succeeded *poll) {
	m.majorityStartedAt = succeeded.startedAt
	m.markSilentSites()
}

// probeMissingSites asks a few members of each site whose count for overdue, a successful poll, is late.
func (m *siteMonitor) probeMissingSites(overdue *poll) {
	now := m.env.Now()
	for _, site := range overdue.view.ListSites() {
		remote := m.getSite(site.ID)
		if _, hasCount := overdue.siteCounts[site.ID]; hasCount || m.countPolledMembers(&site) == 0 || remote.probedAt != 0 || now < remote.nextProbeAt || remote.latency.GetMinimum() > now-overdue.startedAt {
			continue
		}
		// No view prevents a reply to the highest epoch.
		probe := &wire.PresencePoll{ID: m.env.AllocateID(), Epoch: math.MaxUint64}
		asked := m.drawMembers(slices.Clone(site.Members), min(probeSize, len(site.Members)))
		for index := range probeSize {
			m.env.Send(&asked[index%len(asked)].Peer, probe)
		}
		interval := m.env.Tuning.HeartbeatInterval
		remote.probedAt, remote.nextProbeAt = now, max(remote.nextProbeAt+interval, now)
	}
}

// listSilentSites returns the sites that have ignored a probe although a poll has succeeded that started late enough to
// end after their replies. No timer decides that, so a stalled poller, or one that can only send, lists none.
// It omits a site that the leader would have evicted by now if it could not reach it either.
func (m *siteMonitor) listSilentSites() (ids []model.SiteID, memberCount int) {
	for _, site := range m.env.View.ListSites() {
		remote := m.getSite(site.ID)
		extraLatency := max(0, cmp.Or(remote.latency.GetMean(), m.env.Tuning.HeartbeatInterval)-m.poller.latency.GetMean())
		if remote.probedAt != 0 && remote.probedAt+extraLatency <= m.majorityStartedAt && m.env.Now()-remote.probedAt < 3*m.env.Tuning.EvictionTimeout {
			ids, memberCount = append(ids, site.ID), memberCount+len(site.Members)
		}
	}
	return ids, memberCount
}

// markSilentSites runs a barrier round, unless it would add no mark or mark more than a third of the members.
// Under congestion, loss is the more likely cause of the silence.
func (m *siteMonitor) markSilentSites() {
	view, own := m.env.View, m.findCountingSite()
	ids, memberCount := m.listSilentSites()
	if own != nil && len(ids) > 0 && 50*memberCount > view.PresentCount {
		m.suspectedUntil = m.env.Now() + m.env.Tuning.HeartbeatInterval
	}
	isNew := slices.ContainsFunc(ids, func(id model.SiteID) bool { return !slices.Contains(m.markedSites, id) })
	if own == nil || !isNew || m.env.IsCongested() || 3*memberCount > view.PresentCount {
		return
	}
	m.markedSites = ids
	marks := view.MakeSiteMarks(ids).Subtract(view.OpeningMarks)
	if len(marks) == 0 {
		return
	}
	if mutation.IsRemoved(mutation.SiteMarksNeedBarrier) {
		marks = nil
	}
	m.round.Stop()
	m.round = m.tree.StartRound(wire.Call{Kind: wire.CallBarrier, Marks: marks}, tree.AllMembers, func(round *tree.Round) {
		if round.Counts.Confirmed < view.GetBarrierQuorumSize() {
			return
		}
		round.Stop()
		m.sendMarksToOwnSite(ids)
		for _, site := range view.ListSites() {
			if site.ID != own.ID && m.findOwnSite() == nil { // Otherwise each site has a poller of its own.
				first, _ := m.findPollerPair(site.Members)
				m.env.SendRedundantly(&first.Peer, &wire.SiteMarks{Sites: ids, IsForSite: true})
			}
		}
	})
	m.env.StartTimer(&m.roundTimer, m.env.Tuning.HeartbeatInterval, m.round.Stop)
}

func (m *siteMonitor) sendMarksToOwnSite(ids []model.SiteID) {
	if own, message := m.env.View.FindSiteOfDevice(m.env.Self.Device), (&wire.SiteMarks{Sites: ids}); own != nil {
		for _, member := range own.Members {
			m.env.SendRedundantly(&member.Peer, message)
		}
	}
}

func (m *siteMonitor) onViewInstalled() {
	m.markedSites = nil
	maps.DeleteFunc(m.sites, func(id model.SiteID, _ *remoteSite) bool {
		return m.env.Now()-m.poller.lastStartedAt > m.env.Tuning.EvictionTimeout || m.env.View.FindSite(id) == nil
	})
	if len(m.sites) > 0 {
		m.markSilentSites()
	}
}
