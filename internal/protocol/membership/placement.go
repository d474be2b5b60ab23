package membership

import "cepheid.example/ceres/internal/protocol/model"

// The devices of a mesh of an earlier release may be upgraded days apart, and those that are late may hold the only
// copies of some shards. Such a mesh keeps its placement until no shard is blocked, so that they find their groups unchanged.

func (l *leader) isPlacementUpgradeDue() bool {
	return l.hasEarlierPlacement() && l.env.Now()-l.unblockedSince >= l.env.Tuning.PlacementUpgradeDelay
}

func (l *leader) hasEarlierPlacement() bool {
	return !l.env.View.Parameters.HasTiers && l.env.View.Policy.FeatureLevel == 0
}

func (l *leader) choosePlacementLimits(change *model.ViewChange) model.PlacementLimits {
	if l.hasEarlierPlacement() && !l.isPlacementUpgradeDue() {
		return l.env.View.Parameters.PlacementLimits
	}
	moveCount := 0
	if l.isSiteMoveAllowed() {
		moveCount, l.siteMovedAt = l.env.Tuning.SiteMoveCount, l.env.Now()
	}
	return l.env.View.ChoosePlacementLimits(change, l.env.Tuning.MaxHeldShare, moveCount)
}

// isSiteMoveAllowed waits for a mesh of nearly its field size, because the sites that remain in a partition are no lasting state.
func (l *leader) isSiteMoveAllowed() bool {
	env := l.env
	return env.Now()-l.siteMovedAt >= env.Tuning.SiteMoveInterval && 5*env.View.PresentCount >= 4*env.View.FieldSize && !env.IsCongested()
}

// isPlacementChangeDue reports whether the placement needs a view although no member has changed.
func (l *leader) isPlacementChangeDue() bool {
	view, tuning := l.env.View, &l.env.Tuning
	if l.hasEarlierPlacement() || !l.isSiteMoveAllowed() {
		return l.isPlacementUpgradeDue()
	}
	if slots := view.ChoosePlacementLimits(&model.ViewChange{}, tuning.MaxHeldShare, tuning.SiteMoveCount).SiteSlots; slots != view.Parameters.SiteSlots {
		l.env.Logger.Info("changing the site slots", "shard_count", slots.ShardCount, "site_count", slots.SiteCount)
		return true
	}
	l.siteMovedAt = l.env.Now()
	return false
}

// SetShardLimit changes this process's limit (C9). Its entry in the view follows.
func (m *Membership) SetShardLimit(limit *model.ShardLimit) {
	if self := *m.env.Self; !self.ShardLimit.IsEqual(limit) {
		self.ShardLimit, m.env.Self = limit, &self
		if limit == nil {
			m.env.Logger.Info("shard limit removed")
		} else {
			m.env.Logger.Info("shard limit changed", "kept_count", len(limit.Kept), "shed_count", len(limit.Shed))
		}
		m.joiner.schedulePoll(0)
	}
}

// inheritShardLimit lets a restarted process join with the limit of its device, so that it enters no further group.
func (m *Membership) inheritShardLimit() {
	if index := m.env.SelfIndex; index >= 0 {
		m.SetShardLimit(m.env.View.Members[index].ShardLimit)
	}
}
