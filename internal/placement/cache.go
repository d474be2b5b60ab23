package placement

import "cepheid.example/ceres/internal/model"

const maxCachedViews = 1024

// Cache lets many devices in one process share each View. A nil Cache computes every view.
type Cache struct {
	views map[model.Digest]*View
	order []model.Digest
}

// NewCache returns an empty cache. It is not safe for concurrent use.
func NewCache() *Cache { return &Cache{views: make(map[model.Digest]*View)} }

// BuildView is the package's BuildView, memoized.
func (c *Cache) BuildView(snapshot *model.Snapshot, shardCount int) *View {
	return c.getView(snapshot.Hash, func() *View { return BuildView(snapshot, shardCount) })
}

// ApplyChange is View.ApplyChange, memoized.
func (c *Cache) ApplyChange(view *View, change *model.ViewChange) *View {
	return c.getView(view.hashSuccessor(change), func() *View { return view.ApplyChange(change) })
}

func (c *Cache) getView(hash model.Digest, compute func() *View) *View {
	if c == nil {
		return compute()
	}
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
