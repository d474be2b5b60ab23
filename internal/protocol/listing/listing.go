package listing

import (
	"time"

	"cepheid.example/ceres/internal/protocol/barrier"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/register"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxPages bounds the pages that one device assembles at once.
const maxPages = 4

// Reader reads single jobs, which resolves the records that a page finds unconfirmed.
type Reader interface {
	Read(id string, wait time.Duration, done func(model.Answer)) (cancel func())
}

// Listing is one device's state machine for listings: its own, and its replies to those of others.
type Listing struct {
	env      *machine.Env
	ledger   *ledger.Ledger
	barrier  *barrier.Client
	coverage register.Coverage
	reader   Reader
	pages    [maxPages]*page
	// Until limitedUntil, this device sends no reply to any other before nextReplyAt.
	limitedUntil, nextReplyAt time.Duration
	continuedCount            int
}

// New returns an idle Listing.
func New(env *machine.Env, store *ledger.Ledger, barriers *barrier.Client, coverage register.Coverage, reader Reader) *Listing {
	return &Listing{env: env, ledger: store, barrier: barriers, coverage: coverage, reader: reader}
}

// ListPage calls done once, with the page that starts at from. The page ends once it holds about maxSize bytes.
func (l *Listing) ListPage(filter model.ListFilter, from model.JobKey, maxSize int, done func(model.ListPage)) {
	// A probe lists no job, so it omits none of another history.
	isIncomplete := func() bool { return l.env.MayLackJobs() && !filter.IsProbe }
	cause := l.env.FindMeshFailure()
	if cause == model.CauseNone && isIncomplete() {
		cause = model.CauseMerging
	}
	if cause == model.CauseNone {
		for index, active := range l.pages {
			if active == nil {
				p := &page{env: l.env, barrier: l.barrier, reader: l.reader, id: l.env.AllocateID(), filter: filter, from: from, maxSize: maxSize}
				p.bypassesLoadLimits = l.env.BypassesLoadLimits
				p.onFinished = func(result model.ListPage) {
					l.pages[index] = nil
					if isIncomplete() {
						result = model.ListPage{Cause: model.CauseMerging}
					}
					l.env.Emit(func() { done(result) })
				}
				l.pages[index] = p
				p.start()
				return
			}
		}
		cause = model.CauseOverloaded
	}
	l.env.Emit(func() { done(model.ListPage{Cause: cause}) })
}

// OnViewInstalled restarts the shards whose interval has ended before their barrier.
func (l *Listing) OnViewInstalled() {
	for _, p := range l.pages {
		if p != nil {
			p.restartOutdatedShards()
		}
	}
}

// HandleMessage processes a message whose view is installed, and reports whether it belongs to a listing.
func (l *Listing) HandleMessage(from *model.Peer, senderEpoch model.Epoch, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.ListRequest:
		l.serveRequest(from, message, maxRepliesPerRequest)
	case *wire.ListReply:
		for _, p := range l.pages {
			if p != nil && p.id == message.PageID {
				p.handleReply(from, senderEpoch, message)
			}
		}
	default:
		return false
	}
	return true
}
