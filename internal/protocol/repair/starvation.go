package repair

import (
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

// An uplink that quorum traffic fills carries no bulk message. A link that may be starved in that way sends its requests
// as quorum traffic. It asks for an odd page size, which tells the source to do the same with the reply.

const (
	// starvedPageDivisor bounds the pages of a starved link, and with them its share of the source's uplink.
	starvedPageDivisor = 4
	// maxStarvedPageDelay exceeds slowPageDelay, because these pages also wait behind quorum traffic.
	maxStarvedPageDelay = 2 * slowPageDelay
)

func (l *link) getRequestedPageSize() uint32 {
	if l.isStarved {
		return uint32(l.pageSize) | 1
	}
	return uint32(l.pageSize)
}

func needsExpeditedReply(request *wire.SyncRequest) bool { return request.PageSize%2 == 1 }

// detectStarvation precedes each attempt. The last one is always expedited, so that a busy source does not count as silent.
func (r *Repair) detectStarvation(l *link) {
	if len(l.attempts) == maxSendAttempts-1 || len(l.attempts) > 0 && r.env.IsCongested() {
		l.isStarved, l.pageSize = true, r.getMinPageSize()
	}
}

// resizeStarvedPages follows a reply. The link stays starved for as long as the mesh limits its load.
func (r *Repair) resizeStarvedPages(l *link, isFull bool, pageDelay time.Duration) {
	l.isStarved = r.env.IsCongested()
	if pageDelay > maxStarvedPageDelay || r.getPageInterval() > 0 {
		l.pageSize = r.getMinPageSize()
	} else if isFull {
		l.pageSize = max(l.pageSize, min(2*l.pageSize, r.env.Tuning.RepairPageSize/starvedPageDivisor))
	}
}
