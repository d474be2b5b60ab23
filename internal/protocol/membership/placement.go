package membership

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// The devices of a mesh of an earlier release may be upgraded days apart, and those that are late may hold the only
// copies of some shards. Such a mesh keeps its placement until no shard is blocked, so that they find their groups unchanged.

// placementUpgradeDelay exceeds the time in which the late devices are evicted and their shards reported as blocked.
const placementUpgradeDelay = 30 * time.Second

func (l *leader) isPlacementUpgradeDue() bool {
	return l.hasEarlierPlacement() && l.env.Now()-l.unblockedSince >= placementUpgradeDelay
}

func (l *leader) hasEarlierPlacement() bool {
	return !l.env.View.Parameters.HasTiers && l.env.View.Policy.FeatureLevel == 0
}

func (l *leader) choosePlacementLimits(change *model.ViewChange) model.PlacementLimits {
	if l.hasEarlierPlacement() && !l.isPlacementUpgradeDue() {
		return l.env.View.Parameters.PlacementLimits
	}
	return l.env.View.ChoosePlacementLimits(change, l.env.Tuning.MaxHeldShare)
}
