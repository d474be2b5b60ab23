package routing

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// tickInterval is the period of an active router's maintenance. A dormant one has no timer.
	tickInterval = 500 * time.Millisecond
	// provisionalTime is how long a peer's word keeps a router active until a closed device's advertisement arrives.
	provisionalTime = 10 * time.Second
	// closedTime is how long one proof of a failed first contact keeps this device closed.
	closedTime = 30 * time.Minute
)

// NodeID is the first half of a device ID. It sorts in the same order.
type NodeID uint64

// GetNodeID returns the name of device in headers and advertisements.
func GetNodeID(device model.DeviceID) NodeID { return NodeID(binary.BigEndian.Uint64(device[:])) }

func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Host is what a Router needs of its driver.
type Host interface {
	// SendMessage sends one authenticated datagram directly to to.Address, for HandleMessage of that device.
	// It may drop the datagram. It must neither retain message nor call the Router.
	// With usesSecondPort it leaves from that port, and otherwise from the one at which to.Address was last heard.
	SendMessage(to *model.Peer, message []byte, usesSecondPort bool)
	// OpenSecondPort returns a UDP port that no other device of the site is likely to have, or 0.
	OpenSecondPort() uint16
	// OpenStream tries to reach address without UDP. If that succeeds, the driver calls SetUDPBlocked and RecordData.
	OpenStream(address string)
	// SetSite passes on the detected value of model.Member.Site. It must not call the Router.
	SetSite(site uint32)
	// ReportClone says that the view lists another running process with this device's ID, so this one needs a new ID.
	ReportClone()
}

// Router selects the paths of one device. It is not safe for concurrent use.
// Every time is that of one monotonic clock, whose readings exceed an hour.
type Router struct {
	host   Host
	random *rand.Rand
	id     NodeID
	self   model.Member // with the detected site, unless label is set
	label  uint32

	members         []*model.Member // present, sorted by device
	entries         []*model.Member // those and the absent ones
	viewInstalledAt time.Duration
	isListed        bool
	// site is that of this device's entry in the view, if it has one. It and isListed last changed at listedAt.
	site     model.SiteID
	listedAt time.Duration

	// secondPort is opened by a device that punches holes through a NAT. Such a NAT preserves a port for only one
	// device and destination, and all devices have the same first one.
	secondPort    uint16
	mappedAddress netip.AddrPort // see SetMappedAddress
	otherSubnets  []netip.Prefix // see SetSubnets

	location
	election
	pathTable
	checks      []*path // those with a nextProbeAt
	budget      messageBudget
	checkBudget tokenBucket
	links       []*path // those with a link
	table       table
	routes      routeTable
	explorer    explorer
	publisher   publisher

	isActive             bool
	activeSince          time.Duration
	hasClosedDevice      bool // this one, or one in the table
	provisionalUntil     time.Duration
	localUntil           time.Duration // see isKeptLocal
	closedUntil          time.Duration
	neighborBlockedUntil time.Duration // a local neighbor has reported isUDPBlocked
	isUDPBlocked         bool

	nextTickAt, deadline time.Duration
	buffer               []byte
}

// New returns a dormant router.
func New(self model.Member, host Host, random *rand.Rand) *Router {
	r := &Router{host: host, random: random, id: GetNodeID(self.Device), self: self, label: self.Site, site: self.GetSiteID()}
	r.paths = map[NodeID]*path{}
	r.table.reset(random)
	return r
}

// SetSelf replaces the incarnation, address or site label of this device.
func (r *Router) SetSelf(self model.Member, now time.Duration) {
	if self.Address != r.self.Address {
		r.location, r.closedUntil, r.isolatedUntil = location{}, 0, 0
	}
	previousSite := r.self.Site
	r.self, r.label = self, self.Site
	r.self.Site = cmp.Or(r.label, previousSite)
	r.setToken(r.token, now)
	r.updateListing(now)
	r.requestPublication(now)
}

// SetEntries precedes SetMembers, with the absent members too. They still vote, so they must be found by their sites.
func (r *Router) SetEntries(entries []*model.Member) { r.entries = entries }

// SetMembers installs the present members of a view, which are sorted by device and immutable.
func (r *Router) SetMembers(members []*model.Member, now time.Duration) {
	previous := r.members
	r.members, r.viewInstalledAt = members, now
	r.updateListing(now)
	r.dropIdlePaths(now)
	if previous == nil {
		r.planLocalStart(now)
	}
	if !r.isActive {
		return
	}
	for _, entry := range r.table.entries {
		if isListed(previous, entry.advertisement) && !isListed(members, entry.advertisement) {
			entry.expiresAt = min(entry.expiresAt, now+departedLifetime)
		}
	}
	if !slices.Equal(previous, members) {
		r.explorer.resetBackoff()
	}
}

func isListed(members []*model.Member, subject *advertisement) bool {
	member := findMember(members, subject.origin)
	return member != nil && member.Incarnation == subject.incarnation
}

func findMember(members []*model.Member, id NodeID) *model.Member {
	var device model.DeviceID
	binary.BigEndian.PutUint64(device[:], uint64(id))
	index, _ := slices.BinarySearchFunc(members, device, func(member *model.Member, device model.DeviceID) int {
		return member.Device.Compare(device)
	})
	if index < len(members) && GetNodeID(members[index].Device) == id {
		return members[index]
	}
	return nil
}

// GetDeadline returns when Advance is due, or 0 if it is not. Every other method that takes a time may lower it.
func (r *Router) GetDeadline() time.Duration { return r.deadline }

func (r *Router) scheduleAdvance(at time.Duration) {
	if r.deadline == 0 || at < r.deadline {
		r.deadline = at
	}
}

// Advance runs the timeouts that are due.
func (r *Router) Advance(now time.Duration) {
	if r.deadline == 0 || now < r.deadline {
		return
	}
	r.deadline = 0
	if r.isActive && now >= r.nextTickAt {
		r.runTick(now)
	}
	if r.isActive {
		r.publishIfDue(now)
		r.scheduleAdvance(r.nextTickAt)
	}
	r.advanceChecks(now)
}

func (r *Router) runTick(now time.Duration) {
	r.nextTickAt = now + tickInterval
	if r.table.dropExpired(now) {
		r.routes.isStale = true
	}
	r.hasClosedDevice = r.IsClosed(now) || r.table.hasClosedDevice(r.id)
	if !r.hasClosedDevice && now >= r.provisionalUntil {
		r.deactivate()
		return
	}
	r.dropIdlePaths(now)
	r.maintainLinks(now)
	r.updateRole(now)
	if r.secondPort == 0 && r.publicAddress.IsValid() && !r.isForwarded && !r.usesGateways && r.role.isAdvertised() {
		r.secondPort = r.host.OpenSecondPort()
	}
	r.splitSiteIfApart(now)
	r.explore(now)
	r.requestPublicationIfChanged(now)
}

// IsClosed reports whether some members cannot contact this device first.
func (r *Router) IsClosed(now time.Duration) bool {
	return r.publicAddress.IsValid() && !r.isForwarded || now < r.closedUntil || r.isUDPBlocked
}

// MarkClosed reports that a member cannot reach the advertised address of this device.
func (r *Router) MarkClosed(now time.Duration) {
	r.closedUntil = now + closedTime
	r.announceClosure(now)
}

// SetUDPBlocked sets whether this device reaches some peer only over a stream. It then expects that of all other sites.
func (r *Router) SetUDPBlocked(isBlocked bool, now time.Duration) {
	r.isUDPBlocked = isBlocked
	if isBlocked {
		r.announceClosure(now)
		r.explorer.resetBackoff()
	}
}

func (r *Router) expectsBlockedUDP(now time.Duration) bool {
	return r.isUDPBlocked || now < r.neighborBlockedUntil
}

func (r *Router) announceClosure(now time.Duration) {
	r.hasClosedDevice = true
	r.activate(now)
	r.requestPublicationIfChanged(now)
}

func (r *Router) activate(now time.Duration) {
	if !r.isActive {
		r.isActive, r.activeSince, r.nextTickAt, r.provisionalUntil = true, now, now, now+provisionalTime
		r.checkBudget, r.routes.isStale, r.role = tokenBucket{}, true, roleWaiting
		r.scheduleAdvance(now)
	}
}

func (r *Router) deactivate() {
	for _, neighbor := range r.links {
		neighbor.link = nil
	}
	r.isActive, r.links, r.routes, r.explorer, r.election = false, nil, routeTable{}, explorer{}, election{}
	r.publisher = publisher{sequence: r.publisher.sequence}
	r.table.reset(r.random)
}

// tokenBucket is full when it has its zero value.
type tokenBucket struct{ fullAt time.Duration }

func (b *tokenBucket) takeToken(interval time.Duration, capacity int, now time.Duration) bool {
	fullAt := max(b.fullAt, now) + interval
	if fullAt > now+time.Duration(capacity)*interval {
		return false
	}
	b.fullAt = fullAt
	return true
}
