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
	publicationInterval, publicationBurst = time.Second, 16

	// A sequence number that is less than markerWindow above a marker continues from it; see recordRival.
	markerWindow = 1 << 16
	// rivalPeriod lets two processes with a direct path first decide by their priorities which one keeps the ID.
	rivalPeriod = 5 * time.Second

	maxSuspectCount = 16
	maxTableSize    = 16384
)

// advertisement is what one device says of its position in the overlay. It is immutable.
type advertisement struct {
	origin      NodeID
	incarnation model.Incarnation
	sequence    uint64
	site        model.SiteID
	// With roleLeaf, the advertisement only withdraws the previous one.
	role     role
	isClosed bool
	// isIsolated means that some members of its own site cannot contact it.
	isIsolated bool
	// publicAddress is valid behind a NAT.
	publicAddress netip.AddrPort
	// mappedPort, unless 0, is forwarded to the device from the host of publicAddress.
	secondPort, mappedPort uint16
	uplinks                []edge
	// suspects are the neighbors whose links have failed, whichever end has chosen them.
	suspects []NodeID
}

type edge struct {
	neighbor NodeID
	cost     uint8
}

func (a *advertisement) hasSameAddresses(other *advertisement) bool {
	return a.publicAddress == other.publicAddress && a.secondPort == other.secondPort && a.mappedPort == other.mappedPort
}

func (a *advertisement) hasSameContent(other *advertisement) bool {
	return a.incarnation == other.incarnation && a.site == other.site && a.role == other.role &&
		a.isClosed == other.isClosed && a.isIsolated == other.isIsolated && a.hasSameAddresses(other) &&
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

// find returns nil for a leaf.
func (t *table) find(id NodeID) *advertisement {
	if found := t.byOrigin[id]; found != nil && found.role != roleLeaf {
		return found.advertisement
	}
	return nil
}

func (t *table) hasUplink(origin, neighbor NodeID) bool {
	subject := t.find(origin)
	return subject != nil && slices.ContainsFunc(subject.uplinks, func(uplink edge) bool { return uplink.neighbor == neighbor })
}

// isLinked reports whether either end advertises a link, and neither its failure.
func (t *table) isLinked(left, right NodeID) bool {
	return (t.hasUplink(left, right) || t.hasUplink(right, left)) && !t.isLinkFailed(left, right)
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
	stored := r.table.byOrigin[change.origin]
	switch {
	case change.origin == r.id:
		// It may be of an earlier process, whose sequence numbers this one must pass, or have outlived its withdrawal.
		if stored == nil && change.role != roleLeaf || change.sequence > r.publisher.sequence ||
			change.sequence == r.publisher.sequence && change.incarnation != r.self.Incarnation {
			r.recordRival(change.advertisement, now)
			r.publisher.sequence, r.publisher.isOvertaken = max(r.publisher.sequence, change.sequence), true
			r.requestPublication(now)
		}
	case stored == nil && len(r.table.entries) >= maxTableSize, change.expiresAt <= now:
	case stored == nil || cmp.Or(cmp.Compare(change.sequence, stored.sequence), cmp.Compare(change.incarnation, stored.incarnation)) > 0:
		r.storeAdvertisement(change, sourceTableID, now)
	}
}

// recordRival detects a clone that the view lists. The protocol cannot, if no direct path joins the two processes,
// because a relayed datagram names only their common ID.
//
// Rival may be left over from a dead process. So this one skips to a marker, a sequence number that depends on its
// random incarnation. Only a process that has received that continues from it, however long the exchange takes.
func (r *Router) recordRival(rival *advertisement, now time.Duration) {
	state := &r.publisher
	switch {
	case r.isListed || !isListed(r.members, rival) || rival.sequence < state.sequence:
	case state.rival != rival.incarnation || rival.sequence-state.marker >= markerWindow:
		state.marker = rival.sequence + markerWindow + uint64(uint32(r.self.Incarnation))
		state.sequence, state.rival, state.rivalProvenAt = state.marker, rival.incarnation, 0
	case state.rivalProvenAt == 0:
		state.rivalProvenAt = now
	case now-state.rivalProvenAt >= rivalPeriod:
		state.rival = 0
		r.host.ReportClone()
	}
}

func (r *Router) storeAdvertisement(change update, sourceTableID uint32, now time.Duration) {
	if stored := r.table.byOrigin[change.origin]; stored == nil || !stored.hasSameContent(change.advertisement) {
		r.routes.isStale = true
		if len(change.suspects) > 0 {
			r.explorer.resetBackoff()
		}
		if p := r.paths[change.origin]; p != nil && p.isFailed && stored != nil && !stored.hasSameAddresses(change.advertisement) {
			p.nextCheckAt, p.failureCount = 0, 0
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
	isOvertaken          bool // by an advertisement that the next one must replace
	publishedAt, renewAt time.Duration
	budget               tokenBucket
	// rival is the listed incarnation for which marker was chosen. It first continued from marker at rivalProvenAt, or that is 0.
	rival         model.Incarnation
	marker        uint64
	rivalProvenAt time.Duration
}

func (r *Router) makeAdvertisement(now time.Duration) *advertisement {
	own := &advertisement{origin: r.id, incarnation: r.self.Incarnation, site: r.site, role: min(r.role, roleLeaf)}
	if own.role == roleLeaf {
		return own
	}
	own.isClosed, own.publicAddress, own.secondPort = r.IsClosed(now), r.publicAddress, r.secondPort
	if r.mappedAddress.Addr() == r.publicAddress.Addr() {
		own.mappedPort = r.mappedAddress.Port()
	}
	own.isIsolated = now < r.isolatedUntil
	for _, p := range r.links {
		if p.link.isUplink && len(own.uplinks) < maxUplinkCount {
			own.uplinks = append(own.uplinks, edge{p.id, p.link.cost})
		}
		if p.isFailed && !p.link.isToLeaf && (p.link.site == r.site || now-p.failedAt >= 2*r.getFloodDelay()) && len(own.suspects) < maxSuspectCount {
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
	stored := r.table.find(r.id)
	if stored == nil && !r.role.isAdvertised() {
		return
	}
	if stored == nil || now >= r.publisher.renewAt || !stored.hasSameContent(r.makeAdvertisement(now)) {
		r.requestPublication(now)
	}
}

// publishIfDue leaves a publication beyond the budget to the next tick.
func (r *Router) publishIfDue(now time.Duration) {
	state := &r.publisher
	state.isDue = state.isDue && (r.role.isAdvertised() || state.isOvertaken || r.table.find(r.id) != nil)
	if !state.isDue || !state.budget.takeToken(publicationInterval, publicationBurst, now) {
		return
	}
	lifetime := nonmemberLifetime
	if r.isListed && r.role.isAdvertised() {
		lifetime = memberLifetime
	}
	state.sequence++
	state.isDue, state.isOvertaken, state.publishedAt, state.renewAt = false, false, now, now+lifetime/3
	own := r.makeAdvertisement(now)
	own.sequence = state.sequence
	r.storeAdvertisement(update{own, now + lifetime}, 0, now)
}
