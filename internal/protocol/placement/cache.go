package placement

import (
	"sync"
	"sync/atomic"

	"cepheid.example/ceres/internal/protocol/model"
)

const maxCachedViews = 1024

// Cache lets many devices in one process share each View. A nil Cache computes every view.
type Cache struct {
	mutex sync.Mutex
	views map[model.Digest]*View
	order []model.Digest
	// latest avoids encoding and hashing one decision on every device that receives it.
	latest atomic.Pointer[transition]
}

type transition struct {
	previous, next *View
	change         *model.ViewChange
}

// NewCache returns an empty cache. It is safe for concurrent use.
func NewCache() *Cache { return &Cache{views: make(map[model.Digest]*View)} }

// BuildView is the package's BuildView, memoized.
func (c *Cache) BuildView(snapshot *model.Snapshot, shardCount int) *View {
	return c.getView(snapshot.Hash, func() *View { return BuildView(snapshot, shardCount) })
}

// ApplyChange is View.ApplyChange, memoized.
func (c *Cache) ApplyChange(view *View, change *model.ViewChange) *View {
	if c == nil {
		return view.ApplyChange(change)
	}
	if latest := c.latest.Load(); latest != nil && latest.previous == view && latest.change == change {
		return latest.next
	}
	next := c.getView(view.hashSuccessor(change), func() *View { return view.ApplyChange(change) })
	c.latest.Store(&transition{view, next, change})
	return next
}

func (c *Cache) getView(hash model.Digest, compute func() *View) *View {
	if c == nil {
		return compute()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view := c.views[hash]
	if view == nil {
		view = compute()
		c.views[hash], c.order = view, append(c.order, hash)
		if len(c.order) > maxCachedViews {
			delete(c.views, c.order[0])
			c.order = c.order[1:]
		}
	}
	return view
}
