package repair

import (
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// If the members with space for a shard are no majority of its group, the next devices in its ranking keep standby copies (C11).
// Such a device merges the shard as a new member would, and is then a former holder: it offers the copy, and drops it by C4.

const (
	standbyPassInterval = 3 * time.Second
	// A member's lack of space, and a device's consent to standby copies, count for spaceReportLifetime.
	spaceReportLifetime = 30 * time.Second
	// maxStandbyCandidates bounds the devices behind the group in a shard's ranking that are asked.
	maxStandbyCandidates = 32
)

// standbyState is empty, and its timer stopped, in a mesh whose devices have space.
type standbyState struct {
	// uncopiedUntil holds, for each shard, until when the members that have reported it as uncopied count as such.
	uncopiedUntil map[model.Shard]map[model.DeviceID]time.Duration
	// consentUntil holds the devices that have answered a StandbyOffer.
	consentUntil map[model.DeviceID]time.Duration
	timer        machine.Timer
}

// isStandby reports whether s is merging a standby copy, so that its catchUp does not lead to a vote.
func (s *shard) isStandby() bool { return s.catchUp != nil && s.catchUp.standbySource != nil }

// UpdateUncopiedShards sets what the next heartbeat reports, and has the groups of these shards told.
func (r *Repair) UpdateUncopiedShards() {
	r.env.HasUncopiedShard = r.catchUpCount > 0 && slices.ContainsFunc(r.shards, func(s *shard) bool { return s != nil && r.LacksSpace(s.id) })
	if r.env.HasUncopiedShard {
		r.scheduleStandbyPass()
	}
}

func (r *Repair) scheduleStandbyPass() {
	r.env.AdvanceTimer(&r.standby.timer, r.env.StretchTimeout(standbyPassInterval), r.runStandbyPass)
}

func (r *Repair) recordUncopiedShards(member model.DeviceID, shards []model.Shard) {
	for _, id := range shards {
		if int(id) >= len(r.shards) || !r.hasShardCopy(id) {
			continue
		}
		if r.standby.uncopiedUntil[id] == nil {
			r.standby.uncopiedUntil[id] = make(map[model.DeviceID]time.Duration)
		}
		r.standby.uncopiedUntil[id][member] = r.env.Now() + spaceReportLifetime
		r.scheduleStandbyPass()
	}
}

// runStandbyPass tells the groups which shards this device has no space for, and offers the shards of full groups to other devices.
func (r *Repair) runStandbyPass() {
	state := &r.standby
	isExpired := func(_ model.DeviceID, until time.Duration) bool { return until <= r.env.Now() }
	maps.DeleteFunc(state.consentUntil, isExpired)
	if r.env.IsMember {
		r.reportUncopiedShards()
	}
	var offers handoverQueries
	for _, id := range slices.Sorted(maps.Keys(state.uncopiedUntil)) {
		maps.DeleteFunc(state.uncopiedUntil[id], isExpired)
		needsCopies := r.needsStandbyCopies(id)
		r.restorer.SetAuditOfHeldOutputs(id, needsCopies)
		if needsCopies {
			r.addStandbyOffers(&offers, id)
		}
		if len(state.uncopiedUntil[id]) == 0 {
			delete(state.uncopiedUntil, id)
		}
	}
	for _, offer := range offers.list {
		if _, hasConsented := state.consentUntil[offer.device]; !hasConsented {
			offer.shards = nil // Otherwise every candidate with space would take a copy.
		}
		r.env.Send(offer.peer, &wire.StandbyOffer{Shards: offer.shards})
	}
	if len(state.uncopiedUntil) > 0 {
		r.scheduleStandbyPass()
	}
}

// reportUncopiedShards uses the reply that former holders get for their queries.
func (r *Repair) reportUncopiedShards() {
	var reports handoverQueries
	for _, s := range r.shards {
		if s == nil || !r.LacksSpace(s.id) {
			continue
		}
		for _, member := range r.env.View.GetGroup(s.id).Members {
			if member.Device != r.env.Self.Device {
				reports.addShard(member, s.id, false)
			}
		}
	}
	for _, report := range reports.list {
		r.env.Send(report.peer, &wire.HandoverReply{UncopiedShards: report.shards})
	}
}

// listSitesWithSpace returns the site of each member of the group that has space for the shard.
func (r *Repair) listSitesWithSpace(id model.Shard) (sites []model.SiteID) {
	for _, member := range r.env.View.GetGroup(id).Members {
		if _, isUncopied := r.standby.uncopiedUntil[id][member.Device]; !isUncopied && (member.Device != r.env.Self.Device || !r.LacksSpace(id)) {
			sites = append(sites, member.GetSiteID())
		}
	}
	return sites
}

// needsStandbyCopies reports whether the members with space are no majority, and this device has records to offer.
func (r *Repair) needsStandbyCopies(id model.Shard) bool {
	return r.env.IsMember && r.hasShardCopy(id) && r.ledger.GetNextSequence(id) != 0 && 2*len(r.listSitesWithSpace(id)) <= len(r.env.View.GetGroup(id).Members)
}

// addStandbyOffers follows the ranking, so that all holders choose the same devices.
func (r *Repair) addStandbyOffers(offers *handoverQueries, id model.Shard) {
	view := r.env.View
	group, copySites := view.GetGroup(id), r.listSitesWithSpace(id)
	quota, targetCount := view.MakeSiteQuota(group), len(group.Members)/2+1
	for _, member := range view.ListRankedMembers(id, view.GroupSize+maxStandbyCandidates) {
		_, hasConsented := r.standby.consentUntil[member.Device]
		switch {
		case group.FindDevice(member.Device) >= 0 || !quota.NeedsCopyAt(copySites, member.GetSiteID(), targetCount):
			continue
		case member.Device == r.env.Self.Device:
			hasConsented = r.acceptsStandbyCopies()
		default:
			offers.addShard(member, id, false)
		}
		if hasConsented {
			copySites = append(copySites, member.GetSiteID())
		}
	}
}

func (r *Repair) acceptsStandbyCopies() bool {
	return r.env.IsMember && r.departure == nil && !r.env.Host.IsDiskLow(0)
}

func (r *Repair) handleStandbyOffer(from *model.Peer, offer *wire.StandbyOffer) {
	if !r.acceptsStandbyCopies() {
		return
	}
	r.env.Send(from, &wire.StandbyReply{})
	for _, id := range offer.Shards {
		if int(id) >= len(r.shards) || r.env.View.GetGroup(id).FindDevice(r.env.Self.Device) >= 0 {
			continue
		}
		s := r.obtainShard(id)
		if s.isHeld() || s.catchUp != nil || s.verification != nil {
			continue
		}
		if s.handover == nil {
			r.storeShard(s) // A later process finds a partial copy by its state.
			r.startHandover(s)
		} else if s.handover.isKept {
			s.handover.restart(r.env.Now())
		}
		s.catchUp = &catchUp{standbySource: from}
		r.catchUpCount++
		r.retryCatchUp(s)
	}
	r.scheduleHandovers()
}

func (r *Repair) handleStandbyReply(from *model.Peer) {
	r.standby.consentUntil[from.Device] = r.env.Now() + spaceReportLifetime
}

// advanceStandbyCopy makes one attempt. The source repeats its offer.
func (r *Repair) advanceStandbyCopy(s *shard) {
	c := s.catchUp
	if slices.Contains(c.tried, c.standbySource.Device) {
		r.stopCatchUp(s)
		return
	}
	c.tried = append(c.tried, c.standbySource.Device)
	r.startTransfer(s, c.standbySource)
}
