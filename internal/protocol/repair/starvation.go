package repair

import "time"

// An uplink that quorum traffic fills carries no bulk message. A link that may be starved in that way sends its requests
// as quorum traffic. NeedsExpeditedReply tells the source to do the same with the reply.

const (
	// starvedPageDivisor bounds the pages of a starved link, and with them its share of the source's uplink.
	starvedPageDivisor = 4
	// maxStarvedPageDelay exceeds slowPageDelay, because these pages also wait behind quorum traffic.
	maxStarvedPageDelay = 2 * slowPageDelay
	// Each normal request on a starved link costs two timeouts. The pages between two such
	// requests therefore grow by starvedPageCountFactor, up to maxStarvedPageCount.
	starvedPageCountFactor = 4
	maxStarvedPageCount    = 64
)

// starvationBackoff counts the pages for which a link stays starved without a load limit.
// The first starvation has none, because random loss also causes two timeouts.
type starvationBackoff struct{ remainingPageCount, nextPageCount int }

func (b *starvationBackoff) recordStarvation() {
	b.remainingPageCount, b.nextPageCount = b.nextPageCount, min(maxStarvedPageCount, starvedPageCountFactor*max(1, b.nextPageCount))
}

// detectStarvation precedes each attempt. The last one is always expedited, so that a busy source does not count as silent.
func (r *Repair) detectStarvation(l *link) {
	isLastAttempt := len(l.attempts) == maxSendAttempts-1
	if isLastAttempt && !l.isStarved {
		l.backoff.recordStarvation()
	}
	if isLastAttempt || len(l.attempts) > 0 && r.env.IsCongested() {
		l.isStarved, l.pageSize = true, r.getMinPageSize()
	}
}

// resizeStarvedPages follows a reply. The link stays starved for as long as the mesh limits its load, or its backoff lasts.
func (r *Repair) resizeStarvedPages(l *link, isFull bool, pageDelay time.Duration) {
	l.isStarved = r.env.IsCongested() || l.backoff.remainingPageCount > 0
	l.backoff.remainingPageCount = max(0, l.backoff.remainingPageCount-1)
	if pageDelay > maxStarvedPageDelay || r.getPageInterval() > 0 {
		l.pageSize = r.getMinPageSize()
	} else if isFull {
		l.pageSize = max(l.pageSize, min(2*l.pageSize, r.env.Tuning.RepairPageSize/starvedPageDivisor))
	}
}
