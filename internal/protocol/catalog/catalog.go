package catalog

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/protocol/barrier"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/presence"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxRequestCount bounds the unanswered requests of one device. Further ones are refused as overloaded.
	maxRequestCount = 4096
	// maxJoinPageSize is small, because each device of a lost history sends the same entries to several peers.
	maxJoinPageSize = 1 << 10
)

// Leadership is what the catalog needs from membership.
type Leadership interface {
	// FindLeader returns the process that proposes views, which may be this one, or nil.
	FindLeader() *model.Peer
	// OnCatalogQueued follows each change of Catalog.HasChange to true.
	OnCatalogQueued()
}

// Catalog is one device's part in the catalog: as a client, as a leader and as the loser of a fork.
type Catalog struct {
	env        *machine.Env
	ledger     *ledger.Ledger
	barrier    *barrier.Client
	presence   *presence.Presence
	leadership Leadership

	requests []*request // oldest first
	queue    []queuedItem
	// unmerged holds the entries of Ledger.GetUnmergedCatalog that the installed view has not seen.
	unmerged []*model.CatalogEntry
}

type request struct {
	change model.CatalogChange
	done   func(model.Catalog, model.Cause)
	// remainingCount is the number of items that the view accepted at the latest sending.
	remainingCount int
	sendCount      int

	// pendingBarrier is nil while the request is sending. barrierEpoch is its result, or 0.
	pendingBarrier *barrier.PendingRequest
	barrierEpoch   model.Epoch
	// appliedCount is the number of writes that had taken effect when the barrier was requested.
	appliedCount int
	// isPolling is set while a read waits only for its poll.
	isPolling, isFinished bool

	sendTimer, timeoutTimer machine.Timer
}

// New loads the catalog of any history that the device has left.
func New(env *machine.Env, store *ledger.Ledger, barriers *barrier.Client, polls *presence.Presence, leadership Leadership) *Catalog {
	return &Catalog{env: env, ledger: store, barrier: barriers, presence: polls, leadership: leadership, unmerged: store.GetUnmergedCatalog()}
}

// Update calls done once, with the latest catalog or with the reason why there is none. The caller tells from
// CatalogEntry.HasWrite which writes have taken effect. After a failure, any item of change may still do so.
func (c *Catalog) Update(change model.CatalogChange, done func(model.Catalog, model.Cause)) {
	if cause := c.findFailure(); cause != model.CauseNone || len(c.requests) == maxRequestCount {
		done(nil, cmp.Or(cause, model.CauseOverloaded))
		return
	}
	added := &request{change: change, done: done}
	c.requests = append(c.requests, added)
	c.startTimeout(added)
	if change.CountItems() > 0 || mutation.IsRemoved(mutation.CatalogReadNeedsBarrier) || !c.startPoll(added) {
		c.advanceRequest(added)
	}
}

// startPoll reports whether a poll serves r, a read. A barrier follows if the poll is late, or shows a change of the catalog.
func (c *Catalog) startPoll(r *request) bool {
	requestBarrier := func() {
		r.isPolling = false
		c.advanceRequest(r)
	}
	timeout := c.presence.PollCatalog(func(isCurrent bool) {
		if isCurrent && !r.isFinished {
			c.finishRequest(r, c.findFailure())
		} else if !r.isFinished {
			requestBarrier()
		}
	})
	if r.isPolling = timeout > 0; r.isPolling {
		c.env.StartTimer(&r.sendTimer, timeout, requestBarrier)
	}
	return r.isPolling
}

// findFailure returns why the installed view may lack a confirmed version, or CauseNone (N2).
func (c *Catalog) findFailure() model.Cause {
	cause := c.env.FindMeshFailure()
	if cause == model.CauseNone && c.env.MayLackJobs() && !mutation.IsRemoved(mutation.CatalogAwaitsMerge) {
		return model.CauseMerging
	}
	return cause
}

func (c *Catalog) startTimeout(r *request) {
	c.env.StartTimer(&r.timeoutTimer, c.env.Tuning.RequestTimeout, func() { c.finishRequest(r, cmp.Or(c.findFailure(), model.CauseTimeout)) })
}

func (c *Catalog) countAppliedWrites(r *request) (count int) {
	for _, write := range r.change.Writes {
		if c.env.View.Catalog.FindEntry(write.Key).HasWrite(write.ID) {
			count++
		}
	}
	return count
}

func (c *Catalog) advanceRequest(r *request) {
	if r.isPolling || r.pendingBarrier != nil && (r.barrierEpoch == 0 || r.barrierEpoch > c.env.View.Epoch) {
		return
	}
	remaining, appliedCount := c.env.View.Catalog.FilterChange(r.change), c.countAppliedWrites(r)
	skipsBarrier := mutation.IsRemoved(mutation.CatalogReadNeedsBarrier) && r.change.CountItems() == 0 ||
		mutation.IsRemoved(mutation.CatalogWriteNeedsBarrier) && appliedCount > 0
	switch {
	case remaining.CountItems() > 0:
		r.pendingBarrier = nil
		c.sendItems(r, remaining)
	case r.pendingBarrier != nil && appliedCount == r.appliedCount, skipsBarrier:
		c.finishRequest(r, c.findFailure())
	default:
		r.sendTimer.Stop()
		r.barrierEpoch, r.appliedCount = 0, appliedCount
		r.pendingBarrier = c.barrier.Request(model.Mark{}, func(epoch model.Epoch) {
			r.barrierEpoch = epoch
			c.advanceRequest(r)
		})
	}
}

// sendItems repeats the request until a view has it. The leader's queue keeps an item for longer than the longest pause.
func (c *Catalog) sendItems(r *request, remaining model.CatalogChange) {
	if remaining.CountItems() < r.remainingCount {
		r.sendCount = 0
		c.startTimeout(r)
	}
	if leader := c.leadership.FindLeader(); leader != nil {
		c.env.Send(leader, &wire.CatalogRequest{Change: limitChange(remaining, maxChangeSize)})
	}
	delay := min(c.env.RoundTrip.GetBackoff(r.sendCount+1), c.env.Tuning.HeartbeatInterval)
	r.remainingCount, r.sendCount = remaining.CountItems(), min(r.sendCount+1, 8)
	c.env.StartTimer(&r.sendTimer, delay, func() { c.advanceRequest(r) })
}

func (c *Catalog) finishRequest(r *request, cause model.Cause) {
	r.isFinished = true
	r.pendingBarrier.Cancel()
	r.sendTimer.Stop()
	r.timeoutTimer.Stop()
	c.requests = slices.DeleteFunc(c.requests, func(other *request) bool { return other == r })
	if cause != model.CauseNone {
		r.done(nil, cause)
	} else {
		r.done(c.env.View.Catalog, cause)
	}
}

// OnViewInstalled must run in the step that stores the view.
func (c *Catalog) OnViewInstalled() {
	c.discardStaleItems()
	if len(c.unmerged) > 0 {
		c.unmerged = c.env.View.Catalog.FilterChange(model.CatalogChange{Entries: c.unmerged}).Entries
		if len(c.unmerged) == 0 {
			c.ledger.DeleteUnmergedCatalog()
		}
	}
	for _, r := range slices.Clone(c.requests) {
		c.advanceRequest(r)
	}
}

// SelectUnmergedEntries returns entries that a view must merge before it admits this device, or nil if there are none (N3).
// They start at a random one, so that the devices of one history offer different ones.
func (c *Catalog) SelectUnmergedEntries() []*model.CatalogEntry {
	if len(c.unmerged) == 0 {
		return nil
	}
	start := c.env.Random.IntN(len(c.unmerged))
	return limitChange(model.CatalogChange{Entries: slices.Concat(c.unmerged[start:], c.unmerged[:start])}, maxJoinPageSize).Entries
}
