package catalog

import (
	"reflect"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxChangeSize bounds the bytes of the items in one view change, like the admissions of a large view. The first item may exceed it.
	maxChangeSize = 8 << 10
	// maxQueuedItems bounds the leader's queue. Senders repeat what it drops.
	maxQueuedItems = 512
	// itemLifetimeHeartbeats is how long an item stays queued without a retransmission.
	itemLifetimeHeartbeats = 2
)

// queuedItem is one write or one entry.
type queuedItem struct {
	model.CatalogChange
	receivedAt time.Duration
}

// QueueChange adds to the next view that this device proposes.
func (c *Catalog) QueueChange(change model.CatalogChange) {
	hadChange := c.HasChange()
	change = c.env.View.Catalog.FilterChange(change)
	for index := range change.Writes {
		c.queueItem(model.CatalogChange{Writes: change.Writes[index : index+1]})
	}
	for index := range change.Entries {
		c.queueItem(model.CatalogChange{Entries: change.Entries[index : index+1]})
	}
	if !hadChange && len(c.queue) > 0 {
		c.leadership.OnCatalogQueued()
	}
}

func (c *Catalog) queueItem(item model.CatalogChange) {
	index := slices.IndexFunc(c.queue, func(queued queuedItem) bool {
		return getKey(queued.CatalogChange) == getKey(item) && reflect.DeepEqual(queued.CatalogChange, item)
	})
	if index >= 0 {
		c.queue[index].receivedAt = c.env.Now()
	} else if len(c.queue) < maxQueuedItems {
		c.queue = append(c.queue, queuedItem{item, c.env.Now()})
	}
}

func getKey(item model.CatalogChange) string {
	if len(item.Writes) > 0 {
		return item.Writes[0].Key
	}
	return item.Entries[0].Key
}

func (c *Catalog) isExpired(item queuedItem) bool {
	return c.env.Now()-item.receivedAt > itemLifetimeHeartbeats*c.env.Tuning.HeartbeatInterval
}

func (c *Catalog) discardStaleItems() {
	c.queue = slices.DeleteFunc(c.queue, func(item queuedItem) bool {
		return c.env.View.Catalog.FilterChange(item.CatalogChange).CountItems() == 0
	})
}

// HasChange reports whether ComposeChange would return any item.
func (c *Catalog) HasChange() bool {
	c.queue = slices.DeleteFunc(c.queue, c.isExpired)
	return len(c.queue) > 0
}

// ComposeChange returns the oldest queued items. They stay queued until a view has them, or has made them fail.
func (c *Catalog) ComposeChange() (change model.CatalogChange) {
	if !c.HasChange() {
		return change
	}
	size := 0
	for _, item := range c.queue {
		if size += computeSize(item.CatalogChange); size > maxChangeSize && change.CountItems() > 0 {
			break
		}
		change.Writes, change.Entries = append(change.Writes, item.Writes...), append(change.Entries, item.Entries...)
	}
	return change
}

func computeSize(change model.CatalogChange) int {
	var encoded []byte
	for index := range change.Writes {
		encoded = wire.CatalogWriteFormat.Append(encoded, &change.Writes[index])
	}
	for _, entry := range change.Entries {
		encoded = wire.CatalogEntryFormat.Append(encoded, entry)
	}
	return len(encoded)
}

// limitChange returns the writes of change, and as many of its first entries as fit maxSize with them, but at least one.
func limitChange(change model.CatalogChange, maxSize int) model.CatalogChange {
	size := computeSize(model.CatalogChange{Writes: change.Writes})
	for index := range change.Entries {
		if size += computeSize(model.CatalogChange{Entries: change.Entries[index : index+1]}); size > maxSize && index > 0 {
			return model.CatalogChange{Writes: change.Writes, Entries: change.Entries[:index]}
		}
	}
	return change
}
