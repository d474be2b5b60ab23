package membership

import (
	"fmt"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/catalog"
	"cepheid.example/ceres/internal/protocol/fork"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxContacts bounds the configured and discovered peers; the oldest discovered one is forgotten.
	maxContacts = 64
	// pollFanOut is the number of contacts, and of members, that one poll tries while none has answered.
	pollFanOut = 3
	// maxEagerJoiners is the number of devices whose requests, about three a second each, take a quarter of the leader's field link.
	maxEagerJoiners = 1024
	// maxNamedJoins is the number of requests after which a joiner also uses its view's addresses as contacts, at the cost of a handshake each.
	maxNamedJoins = 8
	// widePollPeriod is how often a joiner whose requests are forwarded asks others too, in case they do not arrive.
	widePollPeriod = 8
	// After maxStalledPolls answered polls without a new view, an unlisted device doubles its interval, up to maxPollDoublings times.
	maxStalledPolls  = 2
	maxPollDoublings = 3
	// maxNewcomerLag is the number of views by which the request of a device that its own view does not list may lag.
	maxNewcomerLag = 2
	// leaveTimeout is how long a leaving device waits for the view that removes it.
	leaveTimeout = 3 * time.Second
)

// joiner gets this device into the view and out of it, and looks for newer
// views whenever the leader is silent.
type joiner struct {
	env       *machine.Env
	tree      *tree.Tree
	catalog   *catalog.Catalog
	installer *installer
	viewSync  *viewSync
	leader    *leader
	forks     *fork.Guard

	contacts    []model.Peer
	responsive  *model.Peer   // answered the last poll
	isForwarded bool          // a member has passed the last request to its leader
	referral    *model.Member // the neighbour that a member has named, until this device has a view
	moved       *model.Member // the last device that asked to join from a new address
	joinCount   int           // requests since this device was last a member
	pollTimer   machine.Timer
	startedAt   time.Duration
	// probedAddress is the last address at which the view listed another process of this device, since probedAt.
	probedAddress string
	probedAt      time.Duration

	stalledCount int // answered polls since the last installed view
	skipCount    int // polls to omit before the next one
	// polledAddresses has the receivers of those polls. A hint from any other address is a probe, and no answer.
	polledAddresses map[string]bool

	isLeaving        bool
	isLeavePermanent bool
	// hasLoweredFieldSize means that the view which ended this membership was no eviction.
	hasLoweredFieldSize bool
	onLeft              func()
	leaveTimer          machine.Timer
}

func (j *joiner) start(contacts []model.Peer) {
	j.startedAt = j.env.Now()
	for _, contact := range contacts {
		j.addContact(contact)
	}
}

// addLeaveVotes tells the origin of a round that this device has asked to leave.
func (j *joiner) addLeaveVotes(votes *wire.Votes, bit uint64) {
	if j.isLeaving || j.staysOutOfGroups() {
		votes.Leaving = bit
	}
	if j.isLeavePermanent {
		votes.Permanent = bit
	}
}

func (j *joiner) addContact(contact model.Peer) {
	if contact.Device == j.env.Self.Device || contact.Address == j.env.Self.Address {
		return
	}
	if j.hasMoved(&contact) && !j.env.HasQuorum() {
		// The transport learns the new address from this exchange, in both directions.
		j.env.Send(&contact, &wire.ViewRequest{})
	}
	j.contacts = slices.DeleteFunc(j.contacts, func(known model.Peer) bool { return known.Address == contact.Address })
	if len(j.contacts) == maxContacts {
		j.contacts = slices.Delete(j.contacts, maxContacts/2, maxContacts/2+1)
	}
	j.contacts = append(j.contacts, contact)
}

func (j *joiner) leave(done func()) {
	j.isLeaving, j.onLeft = true, done
	timeout := leaveTimeout
	if !j.env.HasQuorum() || j.env.View.PresentCount <= getMinPresentCount(j.env.View.FieldSize) {
		timeout = 0
	}
	j.env.StartTimer(&j.leaveTimer, timeout, done)
}

func (j *joiner) leavePermanently(done func(error)) {
	view := j.env.View
	switch {
	case j.isLeaving || !j.env.HasQuorum():
		done(fmt.Errorf("%w: this device is already leaving, or is no member of a view with a quorum", ErrAmendmentRefused))
	case view.PresentCount <= getMinPresentCount(subtractDeparture(view, j.env.Self.Device, view.FieldSize)):
		done(makeTooFewMembersError(view.PresentCount-1, subtractDeparture(view, j.env.Self.Device, view.FieldSize)))
	default:
		j.isLeaving, j.isLeavePermanent, j.hasLoweredFieldSize = true, true, false
		j.onLeft = func() {
			if j.hasLoweredFieldSize {
				done(nil)
				return
			}
			j.isLeaving, j.isLeavePermanent = false, false
			j.schedulePoll(0)
			done(ErrAmendmentTimeout)
		}
		j.env.StartTimer(&j.leaveTimer, amendmentTimeout, j.onLeft)
	}
}

func (j *joiner) setAddress(address string) {
	self := *j.env.Self
	self.Address, j.env.Self = address, &self
	j.resetBackoff()
	j.schedulePoll(0)
}

// isEntryCurrent compares the fields of a member that change while its process runs.
func isEntryCurrent(listed, member *model.Member) bool {
	return listed.Address == member.Address && listed.Site == member.Site && listed.IsSlow == member.IsSlow &&
		listed.IsRemote == member.IsRemote && listed.Stability == member.Stability &&
		listed.ShardLimit.IsEqual(member.ShardLimit)
}

func (j *joiner) isListedCorrectly() bool {
	return j.env.IsMember && isEntryCurrent(j.env.View.Members[j.env.SelfIndex], j.env.Self)
}

func (j *joiner) handleHint(from *model.Peer, hint *wire.ViewHint) {
	j.responsive, j.isForwarded = from, j.isForwarded || hint.IsJoinForwarded
	if hint.IsJoinForwarded && j.staysOutOfGroups() && !j.env.IsMember {
		j.leader.recordQuorum() // The driver ends the isolation once the quorum has expired.
	}
	if hint.Neighbour != nil && hint.Neighbour.Device != j.env.Self.Device {
		j.referral = hint.Neighbour
	}
	if hint.Moved != nil && j.hasMoved(&hint.Moved.Peer) {
		j.addContact(hint.Moved.Peer)
	}
}

// findNeighbour returns the member nearest to this device, or nil if there is none or the view is small.
func (j *joiner) findNeighbour() *model.Member {
	switch {
	case j.env.View == nil:
		return j.referral
	case j.tree.IsFlat():
		return nil
	}
	return j.tree.GetLayout().FindNeighbour(j.env.View, j.env.Self)
}

// hasMoved reports whether the view lists peer's device under another address.
func (j *joiner) hasMoved(peer *model.Peer) bool {
	if j.env.View == nil {
		return false
	}
	_, listed := j.env.View.FindMember(peer.Device)
	return listed != nil && listed.Address != peer.Address
}

func (j *joiner) schedulePoll(delay time.Duration) { j.env.StartTimer(&j.pollTimer, delay, j.poll) }

// postponePoll is called on every sign that the installed view is current.
func (j *joiner) postponePoll() {
	if j.isListedCorrectly() {
		j.schedulePoll(j.env.Tuning.HeartbeatInterval * 3 / 2)
	}
}

func (j *joiner) onViewInstalled(transition Transition) {
	previousIncarnation := model.Incarnation(0)
	if transition.Previous != nil {
		if _, listed := transition.Previous.FindMember(j.env.Self.Device); listed != nil {
			previousIncarnation = listed.Incarnation
		}
	}
	j.rememberRemoved(transition)
	j.resetBackoff()
	switch {
	case j.env.IsMember:
		if !transition.WasMember {
			j.joinCount = 0
			j.forks.TellFormerMembers()
		}
		j.postponePoll()
	case j.isLeaving:
		if decision := transition.Decision; transition.WasMember && decision != nil {
			j.hasLoweredFieldSize = j.env.SelfIndex < 0 && decision.Change.CountDepartures(transition.Previous.FieldSize) > 0
		}
		if j.leaveTimer.IsRunning() {
			// Stay briefly, in case this device decided the view and is the only one that knows it.
			j.env.AdvanceTimer(&j.leaveTimer, j.tree.Latency.GetTimeout(), j.onLeft)
		}
	case transition.WasMember || transition.Decision == nil || previousIncarnation != j.getListedIncarnation():
		j.schedulePoll(0)
	}
}

func (j *joiner) getListedIncarnation() model.Incarnation {
	if j.env.SelfIndex < 0 {
		return 0
	}
	return j.env.View.Members[j.env.SelfIndex].Incarnation
}

// getJoinInterval backs off in a large view, where all members join at once after a mass restart.
func (j *joiner) getJoinInterval() time.Duration {
	factor := 1
	if j.env.View != nil {
		factor += min(j.joinCount/2, len(j.env.View.Members)/maxEagerJoiners)
	}
	return j.env.Tuning.HeartbeatInterval * time.Duration(factor)
}

func (j *joiner) resetBackoff() { j.stalledCount, j.skipCount, j.polledAddresses = 0, 0, nil }

func (j *joiner) sendPoll(to *model.Peer, message wire.Message) {
	if j.polledAddresses == nil {
		j.polledAddresses = map[string]bool{}
	}
	j.polledAddresses[to.Address] = true
	j.env.Send(to, message)
}

// skipPoll backs off an unlisted device that gets answers but no view, because the joiners' own requests may be the cause.
func (j *joiner) skipPoll() bool {
	if j.skipCount > 0 {
		j.skipCount--
		return true
	}
	if j.env.SelfIndex < 0 && j.responsive != nil && j.polledAddresses[j.responsive.Address] {
		j.stalledCount++
	}
	j.skipCount = 1<<min(max(j.stalledCount-maxStalledPolls, 0), maxPollDoublings) - 1
	return false
}

func (j *joiner) poll() {
	env := j.env
	if j.isLeaving {
		return
	}
	isSkipped := j.skipPoll()
	if isSkipped {
		// The timer keeps its period, because the driver's path checks run only in a step.
		j.schedulePoll(env.Tuning.HeartbeatInterval/2 + env.DrawDuration(env.Tuning.HeartbeatInterval/2))
		return
	}
	// Every member polls while the leader is silent, which may be because of overload, so they poll little.
	interval, fanOut := 2*env.Tuning.HeartbeatInterval, 1
	if env.Now() >= env.QuorumUntil {
		fanOut = 2 // This device has probably been evicted, and half of its view may not know either.
	}
	var message wire.Message = &wire.ViewRequest{}
	awaitsListedProcess := j.probeListedProcess()
	if !j.isListedCorrectly() {
		interval, fanOut = j.getJoinInterval(), pollFanOut
	}
	if !j.isListedCorrectly() && !awaitsListedProcess {
		j.joinCount++
		join := &wire.Join{Member: env.Self, Replaces: j.getListedIncarnation(), Unmerged: j.catalog.SelectUnmergedEntries()}
		if j.staysOutOfGroups() {
			// No leader admits an absent entry. The answer shows whether the others still have a majority.
			entry := *env.Self
			entry.AbsentSince, join.Member = env.View.Epoch, &entry
		}
		message = join
		if j.leader.isLeading {
			j.leader.addJoin(join)
		}
	}
	j.schedulePoll(interval/2 + env.DrawDuration(interval/2))
	isForwarded := j.isForwarded
	j.isForwarded = false
	if isForwarded && j.joinCount%widePollPeriod != 0 {
		// The device is only queued. Its requests and the views that answer them then stay within its site.
		if neighbour := j.findNeighbour(); neighbour != nil {
			j.sendPoll(&neighbour.Peer, message)
			return
		}
	}
	if j.responsive != nil {
		j.sendPoll(j.responsive, message)
		// The responsive peer may itself be outside the mesh and poll only this device, so keep looking.
		if isForwarded || env.View == nil || env.View.FindPresentMember(j.responsive.Device) != nil {
			fanOut = 1
		}
		j.responsive = nil
		if leader := j.leader.knownLeader; leader != nil {
			j.sendPoll(&leader.Peer, message)
		}
	}
	contactCount := fanOut
	if j.getSearchTime() > 0 && env.View != nil && !j.forks.IsAbandoned() {
		// The fewer members the stored view has, the fewer old disks are a quorum of it, and the more each must try.
		contactCount = max(fanOut, maxContacts/len(env.View.Members))
	}
	for _, index := range env.Random.Perm(len(j.contacts))[:min(contactCount, len(j.contacts))] {
		contact := j.contacts[index]
		j.sendPoll(&contact, message)
	}
	if sources := j.viewSync.sources; env.View != nil && len(sources) > 0 && !j.viewSync.fetchTimer.IsRunning() {
		// The fetch has failed. These peers may be the only reachable ones, and the installed view may not list them.
		j.sendPoll(sources[env.Random.IntN(len(sources))].peer, &wire.ViewRequest{})
	}
	if env.View != nil {
		first := env.Random.IntN(len(env.View.Members))
		for rank := range min(fanOut, len(env.View.Members)) {
			if member := env.View.GetMemberByRank(first + rank); member.Device != env.Self.Device {
				j.sendPoll(&member.Peer, message)
			}
		}
		// A joiner that gets answers is probably just queued, and each further request loads the leader.
		isStalled := j.joinCount > maxNamedJoins && (fanOut == pollFanOut || j.joinCount%maxNamedJoins == 0)
		if address := env.View.GetMemberByRank(first).Address; isStalled && address != env.Self.Address {
			// The address may have passed to another device of the mesh, which cannot read a message for the listed one.
			j.sendPoll(&model.Peer{Address: address}, message)
		}
	}
}

// handleJoin passes a request to the leader. A joiner must have a view first, so
// that it installs every view that lists it in order.
func (j *joiner) handleJoin(from *model.Peer, senderEpoch model.Epoch, join *wire.Join) {
	isFromJoiner := from.IsSameProcess(&join.Member.Peer) && from.Key == join.Member.Key
	if isFromJoiner {
		// Members that have all moved can find each other only through the devices that they each reach.
		hint := &wire.ViewHint{Moved: j.moved, IsJoinForwarded: j.env.HasQuorum() && (j.leader.isLeading || j.leader.knownLeader != nil)}
		if senderEpoch == 0 && !j.tree.IsFlat() {
			hint.Neighbour = j.tree.GetLayout().FindNeighbour(j.env.View, join.Member)
		}
		hint.IsJoinForwarded = hint.IsJoinForwarded && (!join.Member.IsAbsent() || j.env.HasMajority())
		j.env.Send(from, hint)
		if len(j.leader.unreachable) > 0 && join.Replaces == 0 {
			// The view does not list the joiner, so no candidate tells it whom the mesh waits for.
			j.env.Send(from, j.leader.makeSilentMembers())
		}
		if j.hasMoved(&join.Member.Peer) {
			j.moved = join.Member
		}
	} else if _, forwarder := j.env.View.FindMember(from.Device); forwarder == nil {
		return
	}
	switch {
	case senderEpoch == 0 || j.env.View.Epoch-senderEpoch > model.Epoch(j.env.Tuning.ViewHistoryLength/2):
	case join.Replaces == 0 && senderEpoch+maxNewcomerLag < j.env.View.Epoch:
		// A newcomer that receives views too slowly would count in the majority without voting.
	case senderEpoch+1 < j.env.View.Epoch && j.hasMoved(&join.Member.Peer) && j.env.View.FindPresentMember(join.Member.Device) != nil:
		// A clone must not displace its original before it has installed the views, which may reveal a fork (V7).
	case j.leader.isLeading:
		j.leader.addJoin(join)
	case isFromJoiner && j.leader.knownLeader != nil:
		j.env.Send(&j.leader.knownLeader.Peer, join)
	}
}
