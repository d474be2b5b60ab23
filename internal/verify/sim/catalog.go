package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// concurrentKey is the key whose writes have IsConcurrent.
const concurrentKey = "set"

// catalogChecker judges N1 to N3. It orders versions only by the parents that their writers have named, and so shares no logic with the merge.
type catalogChecker struct {
	*simulation
	writes map[uint64]*trackedWrite
	// answeredViews holds, by branch hash, the latest view from which a device has answered.
	answeredViews map[uint64]*placement.View
	// lostViews holds the last view of each device that has left a history, under its new ID.
	lostViews []lostView
	// maxEpochs holds the highest epoch that each device has installed.
	maxEpochs map[model.DeviceID]model.Epoch
	// firstViews holds the first view that had each version.
	firstViews map[uint64]*placement.View
	// requiresRecordedForks extends the check to the answers of another history, once a view has recorded the fork.
	requiresRecordedForks bool

	readTimes, writeTimes      []time.Duration
	refusedCount, failureCount int
}

type trackedWrite struct {
	model.CatalogWrite
	depth       int             // the length of its longest chain of parents
	refusedView *placement.View // of the answer that has refused it, or nil
}

type lostView struct {
	device model.DeviceID
	view   *placement.View
}

func (s *simulation) startCatalogChecker() *catalogChecker {
	s.catalog = &catalogChecker{
		simulation: s, writes: map[uint64]*trackedWrite{}, answeredViews: map[uint64]*placement.View{},
		maxEpochs: map[model.DeviceID]model.Epoch{}, firstViews: map[uint64]*placement.View{},
	}
	return s.catalog
}

// recordView may be called on nil.
func (c *catalogChecker) recordView(d *device, view *placement.View) {
	if c == nil {
		return
	}
	c.maxEpochs[d.id] = max(c.maxEpochs[d.id], view.Epoch)
	if d.lastView != nil && len(view.Catalog) > 0 && len(d.lastView.Catalog) > 0 && &view.Catalog[0] == &d.lastView.Catalog[0] {
		return
	}
	for _, entry := range view.Catalog {
		for _, version := range entry.Versions {
			if c.firstViews[version.ID] == nil {
				c.firstViews[version.ID] = view
			}
		}
	}
}

// recordMove may be called on nil.
func (c *catalogChecker) recordMove(former, renewed *device) {
	if c != nil {
		c.lostViews = append(c.lostViews, lostView{renewed.id, former.lastView})
	}
}

// createWrite returns a write of key that replaces the versions in catalog. Its value has the size of a published name's.
func (c *catalogChecker) createWrite(catalog model.Catalog, key string) model.CatalogChange {
	write := &trackedWrite{CatalogWrite: model.CatalogWrite{
		Key: key, ID: c.random.Uint64(), Value: strings.Repeat("v", 110), Parents: catalog.FindEntry(key).ListVersionIDs(), IsConcurrent: key == concurrentKey,
	}}
	for _, parent := range write.Parents {
		write.depth = max(write.depth, c.writes[parent].depth+1)
	}
	c.writes[write.ID] = write
	return model.CatalogChange{Writes: []model.CatalogWrite{write.CatalogWrite}}
}

// sendUpdate checks the answer of p, and then calls done outside every step, with nil after a failure. It does not call done if p stops first.
func (c *catalogChecker) sendUpdate(p *process, change model.CatalogChange, done func(model.Catalog)) {
	startTime, required := c.now, maps.Clone(c.answeredViews)
	p.scheduleCallback(time.Microsecond, func() {
		p.tracef("%s gets a CATALOG request with %d writes", p.device.name, len(change.Writes))
		startView := p.core.GetView()
		p.core.UpdateCatalog(change, func(catalog model.Catalog, cause model.Cause) {
			p.tracef("%s answers a CATALOG request with %d writes: cause %d", p.device.name, len(change.Writes), cause)
			c.schedule(time.Microsecond, func() { done(catalog) })
			if cause != model.CauseNone {
				c.failureCount++
				return
			}
			view := p.core.GetView()
			c.checkAnswer(p, view, required, c.requiresRecordedForks && len(startView.Policy.Forks) > 0)
			for _, write := range change.Writes {
				c.checkWrite(p, view, c.writes[write.ID])
			}
			if len(change.Writes) == 0 {
				c.readTimes = append(c.readTimes, c.now-startTime)
			} else {
				c.writeTimes = append(c.writeTimes, c.now-startTime)
			}
			if latest := c.answeredViews[view.GetBranchHash()]; latest == nil || latest.Epoch < view.Epoch {
				c.answeredViews[view.GetBranchHash()] = view
			}
		})
	})
}

// areForked reports whether other belongs to another history than view, which has just passed a barrier. So does any later branch.
func areForked(view, other *placement.View) bool {
	_, isForked := view.GetHistory().FindFork(other.GetHistory())
	return isForked || other.Epoch > view.Epoch && other.GetBranchHash() != view.GetBranchHash()
}

// descendsFrom reports whether one of ids is ancestor, or has replaced it directly or indirectly.
func (c *catalogChecker) descendsFrom(ids []uint64, ancestor uint64) bool {
	isVisited, minDepth := map[uint64]bool{}, c.writes[ancestor].depth
	for pending := slices.Clone(ids); len(pending) > 0; pending = pending[1:] {
		id := pending[0]
		if id == ancestor {
			return true
		}
		if !isVisited[id] && c.writes[id].depth > minDepth {
			isVisited[id], pending = true, append(pending, c.writes[id].Parents...)
		}
	}
	return false
}

// requireVersions demands that view has each version of earlier, or a successor.
func (c *catalogChecker) requireVersions(p *process, view, earlier *placement.View, reason string) {
	for _, entry := range earlier.Catalog {
		for _, version := range entry.Versions {
			if c.writes[version.ID] != nil && !c.descendsFrom(view.Catalog.FindEntry(entry.Key).ListVersionIDs(), version.ID) {
				c.fail("stale-name", "%s answers from view %d, in which key %q has no successor of version %x from view %d, %s",
					p.device.name, view.Epoch, entry.Key, version.ID, earlier.Epoch, reason)
			}
		}
	}
}

func (c *catalogChecker) checkAnswer(p *process, view *placement.View, required map[uint64]*placement.View, includesForks bool) {
	for _, branchHash := range slices.Sorted(maps.Keys(required)) {
		if earlier := required[branchHash]; includesForks || !areForked(view, earlier) {
			c.requireVersions(p, view, earlier, "which an earlier answer had")
		}
	}
	for _, lost := range c.lostViews {
		if index, _ := view.FindMember(lost.device); index >= 0 {
			c.requireVersions(p, view, lost.view, "which a member had in another history")
		}
	}
	for _, entry := range view.Catalog {
		ids := entry.ListVersionIDs()
		for _, id := range ids {
			write := c.writes[id]
			if write == nil || write.IsConcurrent { // A client may have taken its parents from another history.
				continue
			}
			if write.refusedView != nil && !areForked(view, write.refusedView) && len(c.lostViews) == 0 {
				c.fail("refused-name", "%s returns version %x of key %q, which view %d has refused", p.device.name, id, entry.Key, write.refusedView.Epoch)
			}
			if len(ids) > 1 && len(c.lostViews) == 0 {
				c.fail("false-conflict", "%s returns %d versions of key %q, but no history was merged", p.device.name, len(ids), entry.Key)
			}
			for _, other := range ids {
				if other != id && c.descendsFrom([]uint64{other}, id) && !c.applyExemption(exemptionForgottenVersion, c.countSuccessors(write) > model.MaxReplacedIDs) {
					c.fail("false-conflict", "%s returns version %x of key %q beside its successor %x", p.device.name, id, entry.Key, other)
				}
			}
		}
	}
}

// countSuccessors counts the writes of the key that have taken effect in any history, and are no ancestors of write.
func (c *catalogChecker) countSuccessors(write *trackedWrite) (count int) {
	for id, other := range c.writes {
		if other.Key == write.Key && c.firstViews[id] != nil && !c.descendsFrom([]uint64{write.ID}, id) {
			count++
		}
	}
	return count
}

func (c *catalogChecker) checkWrite(p *process, view *placement.View, write *trackedWrite) {
	entry := view.Catalog.FindEntry(write.Key)
	if !entry.HasWrite(write.ID) {
		c.refusedCount++
		if !write.IsConcurrent && !slices.ContainsFunc(write.Parents, func(parent uint64) bool { return !c.descendsFrom(entry.ListVersionIDs(), parent) }) {
			write.refusedView = view
		}
		return
	}
	if !c.descendsFrom(entry.ListVersionIDs(), write.ID) {
		c.fail("stale-name", "%s confirms version %x of key %q, which a write that had not seen it has replaced", p.device.name, write.ID, write.Key)
	}
	first, holderCount := c.firstViews[write.ID], 0
	for _, epoch := range c.maxEpochs {
		if first != nil && epoch >= first.Epoch {
			holderCount++
		}
	}
	if first != nil && 2*holderCount <= min(first.FieldSize, view.FieldSize) {
		c.fail("minority-name", "%s confirms version %x of key %q, which %d of %d devices have", p.device.name, write.ID, write.Key, holderCount, view.FieldSize)
	}
}

// publishName reads the catalog through p, and then writes key. It sometimes repeats the write through a process that isEligible selects.
func (c *catalogChecker) publishName(p *process, key string, isEligible func(*process) bool) {
	c.sendUpdate(p, model.CatalogChange{}, func(catalog model.Catalog) {
		if catalog == nil || p.isStopped {
			return
		}
		change := c.createWrite(catalog, key)
		c.sendUpdate(p, change, func(model.Catalog) {})
		if c.random.drawChance(0.2) {
			c.schedule(c.random.drawDuration(0, 4*c.tuning.HeartbeatInterval), func() {
				if other := c.drawProcess(isEligible); other != nil {
					c.sendUpdate(other, change, func(model.Catalog) {})
				}
			})
		}
	})
}

// startClients publishes and reads through the processes that isEligible selects, at the rates per second, for duration.
func (c *catalogChecker) startClients(writeRate, readRate float64, duration time.Duration, isEligible func(*process) bool, drawKey func() string) {
	c.scheduleRepeatedly(writeRate+readRate, duration, func() {
		switch p := c.drawProcess(isEligible); {
		case p == nil:
		case c.random.drawChance(writeRate / (writeRate + readRate)):
			c.publishName(p, drawKey(), isEligible)
		default:
			c.sendUpdate(p, model.CatalogChange{}, func(model.Catalog) {})
		}
	})
}

// startCatalogClients runs clients through all later faults, episodes and checks, in a quarter of the seeds.
func (w *swarm) startCatalogClients() {
	if w.options.Seed%4 == 3 {
		rate := drawChoice(w.random, 0.1, 0.3, 1) / w.tick.Seconds()
		w.startCatalogChecker().startClients(rate, 2*rate, 5*time.Minute, isAnyProcess, func() string { return drawChoice(w.random, "a", "a", "b", concurrentKey) })
	}
}

// requestUpdate advances time until p has answered, and demands success.
func (c *catalogChecker) requestUpdate(p *process, change model.CatalogChange) (catalog model.Catalog) {
	isAnswered := false
	c.sendUpdate(p, change, func(answer model.Catalog) { catalog, isAnswered = answer, true })
	if !c.runUntil(time.Minute, func() bool { return isAnswered }) || catalog == nil {
		c.fail("no-progress", "%s has not answered a request with %d writes", p.device.name, len(change.Writes))
	}
	return catalog
}

// writeKeys replaces all versions of each key through p, in one request.
func (c *catalogChecker) writeKeys(p *process, keys ...string) {
	catalog, change := c.requestUpdate(p, model.CatalogChange{}), model.CatalogChange{}
	for _, key := range keys {
		change.Writes = append(change.Writes, c.createWrite(catalog, key).Writes...)
	}
	c.requestUpdate(p, change)
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s-%d", prefix, index))
	}
	return keys
}
