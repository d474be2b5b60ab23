package blob

import (
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// stallLifetime is how long the stall of one download affects the others, unless a chunk disproves it.
const stallLifetime = avoidedPolls * pollInterval

// stallHistory shares among all downloads which paths carry polls but no chunks. Each download
// would otherwise wait stalledPolls behind every such device of its chain.
type stallHistory struct {
	// expiresAt holds the sources that have stalled and have delivered no chunk since.
	expiresAt map[model.DeviceID]time.Duration
	// receivesNothingUntil is stallLifetime after the latest stall, or 0 once any source has delivered a chunk.
	receivesNothingUntil time.Duration
}

func (h *stallHistory) recordStall(device model.DeviceID, now time.Duration) {
	maps.DeleteFunc(h.expiresAt, func(_ model.DeviceID, expiresAt time.Duration) bool { return expiresAt <= now })
	h.expiresAt[device], h.receivesNothingUntil = now+stallLifetime, now+stallLifetime
}

func (h *stallHistory) recordChunk(device model.DeviceID) {
	delete(h.expiresAt, device)
	h.receivesNothingUntil = 0
}

// demoteSources moves the stalled ones of sources to its end. They stay usable, because they may be the only holders.
func (h *stallHistory) demoteSources(sources []*source, now time.Duration) {
	getRank := func(candidate *source) int {
		if now < h.expiresAt[candidate.peer.Device] {
			return 1
		}
		return 0
	}
	if len(h.expiresAt) > 0 {
		slices.SortStableFunc(sources, func(left, right *source) int { return getRank(left) - getRank(right) })
	}
}
