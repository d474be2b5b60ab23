package routing

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// A device renews its advertisement after a third of its lifetime. That of a member ends early if a view drops it.
	memberLifetime    = 10 * time.Minute
	nonmemberLifetime = 30 * time.Second
	departedLifetime  = 10 * time.Second
	// Publications are limited to one in each publicationInterval, after a burst.
	publicationInterval, publicationBurst = 2 * time.Second, 8
	// minAddressLifetime is how long after a publication this device keeps its public address.
	minAddressLifetime = 2 * time.Second

	maxSuspectCount = 16
	maxTableSize    = 16384
)

// advertisement is what one device says of its position in the overlay. It is immutable.
type advertisement struct {
	origin      NodeID
	incarnation model.Incarnation
	sequence    uint64
	isClosed    bool
	// publicAddress is valid behind a NAT.
	publicAddress netip.AddrPort
	uplinks       []edge
	// suspects are the neighbors whose links have failed, whichever end has chosen them.
	suspects []NodeID
}

type edge struct {
	neighbor NodeID
	cost     uint8
}

func (a *advertisement) hasSameContent(other *advertisement) bool {
	return a.incarnation == other.incarnation && a.isClosed == other.isClosed && a.publicAddress == other.publicAddress &&
		slices.Equal(a.uplinks, other.uplinks) && slices.Equal(a.suspects, other.suspects)
}

// update is an advertisement in transit. Its encoding has the remaining lifetime.
type update struct {
	*advertisement
	expiresAt time.Duration
}

type entry struct {
	update
	version uint64
	// sourceTableID is that of the neighbor that supplied it, or 0.
	sourceTableID uint32
}

// table holds the latest advertisement of each device. Each change gets the next version, so a neighbor's
// state is one number. id, which is not 0, changes whenever the content is lost.
type table struct {
	id       uint32
	version  uint64
	entries  []*entry // by version
	byOrigin map[NodeID]*entry
}

// reset keeps the version, so that a late acknowledgment covers no new entry.
func (t *table) reset(random *rand.Rand) { *t = table{id: random.Uint32() | 1, version: t.version} }

func (t *table) find(id NodeID) *advertisement {
	if found := t.byOrigin[id]; found != nil {
		return found.advertisement
	}
	return nil
}

// listChanges returns the entries with a version above version.
func (t *table) listChanges(version uint64) []*entry {
	index, _ := slices.BinarySearchFunc(t.entries, version+1, func(e *entry, version uint64) int {
		return cmp.Compare(e.version, version)
	})
	return t.entries[index:]
}

func (t *table) put(change update, sourceTableID uint32) {
	if previous := t.byOrigin[change.origin]; previous != nil {
		index := len(t.entries) - len(t.listChanges(previous.version-1))
		t.entries = slices.Delete(t.entries, index, index+1)
	} else if t.byOrigin == nil {
		t.byOrigin = map[NodeID]*entry{}
	}
	t.version++
	added := &entry{change, t.version, sourceTableID}
	t.entries, t.byOrigin[change.origin] = append(t.entries, added), added
}

func (t *table) dropExpired(now time.Duration) (hasChanged bool) {
	t.entries = slices.DeleteFunc(t.entries, func(e *entry) bool {
		if e.expiresAt <= now {
			delete(t.byOrigin, e.origin)
			hasChanged = true
		}
		return e.expiresAt <= now
	})
	return hasChanged
}

func (t *table) hasClosedDevice(excluded NodeID) bool {
	return slices.ContainsFunc(t.entries, func(e *entry) bool { return e.isClosed && e.origin != excluded })
}

// isLinkFailed reports whether either end suspects the other.
func (t *table) isLinkFailed(left, right NodeID) bool {
	isSuspected := func(observer, suspect NodeID) bool {
		subject := t.find(observer)
		return subject != nil && slices.Contains(subject.suspects, suspect)
	}
	return isSuspected(left, right) || isSuspected(right, left)
}

// applyUpdate stores and passes on an advertisement that is newer than the stored one.
func (r *Router) applyUpdate(change update, sourceTableID uint32, now time.Duration) {
	stored := r.table.find(change.origin)
	switch {
	case change.origin == r.id:
		// It is of an earlier process, whose sequence numbers this one must pass.
		if change.sequence >= r.publisher.sequence && (stored == nil || !change.hasSameContent(stored) || change.sequence > stored.sequence) {
			r.publisher.sequence = change.sequence
			r.requestPublication(now)
		}
	case stored == nil && len(r.table.entries) >= maxTableSize, change.expiresAt <= now:
	case stored == nil || cmp.Or(cmp.Compare(change.sequence, stored.sequence), cmp.Compare(change.incarnation, stored.incarnation)) > 0:
		r.storeAdvertisement(change, sourceTableID, now)
	}
}

func (r *Router) storeAdvertisement(change update, sourceTableID uint32, now time.Duration) {
	if stored := r.table.find(change.origin); stored == nil || !stored.hasSameContent(change.advertisement) {
		r.routes.isStale = true
		if len(change.suspects) > 0 {
			r.explorer.resetBackoff()
		}
	}
	r.table.put(change, sourceTableID)
	r.hasClosedDevice = r.hasClosedDevice || change.isClosed
	for _, p := range r.links {
		r.pushChanges(p, now)
	}
}

// publisher is the state of this device's own advertisement.
type publisher struct {
	sequence             uint64
	isDue                bool
	publishedAt, renewAt time.Duration
	budget               tokenBucket
}

func (r *Router) makeAdvertisement(now time.Duration) *advertisement {
	own := &advertisement{origin: r.id, incarnation: r.self.Incarnation, isClosed: r.IsClosed(now), publicAddress: r.publicAddress}
	for _, p := range r.links {
		if p.link.isUplink {
			own.uplinks = append(own.uplinks, edge{p.id, p.link.cost})
		}
		if p.isFailed && len(own.suspects) < maxSuspectCount {
			own.suspects = append(own.suspects, p.id)
		}
	}
	return own
}

func (r *Router) requestPublication(now time.Duration) {
	if r.isActive {
		r.publisher.isDue = true
		r.scheduleAdvance(now)
	}
}

func (r *Router) requestPublicationIfChanged(now time.Duration) {
	if stored := r.table.find(r.id); stored == nil || now >= r.publisher.renewAt || !stored.hasSameContent(r.makeAdvertisement(now)) {
		r.requestPublication(now)
	}
}

// publishIfDue leaves a publication beyond the budget to the next tick.
func (r *Router) publishIfDue(now time.Duration) {
	state := &r.publisher
	if !state.isDue || !state.budget.takeToken(publicationInterval, publicationBurst, now) {
		return
	}
	lifetime := nonmemberLifetime
	if r.isListed {
		lifetime = memberLifetime
	}
	state.sequence++
	state.isDue, state.publishedAt, state.renewAt = false, now, now+lifetime/3
	own := r.makeAdvertisement(now)
	own.sequence = state.sequence
	r.storeAdvertisement(update{own, now + lifetime}, 0, now)
}
