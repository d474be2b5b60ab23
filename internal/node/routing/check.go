package routing

import (
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// watchDelay is how long a relay may be silent after a datagram for it, before it is probed.
	watchDelay = 100 * time.Millisecond
	// A check fails after probeCount probes, which are at least minProbeInterval apart.
	probeCount       = 4
	minProbeInterval = 75 * time.Millisecond
	// minCheckInterval bounds the share of a link that advertisements take.
	minCheckInterval = 50 * time.Millisecond
	// A failed link is checked every retryInterval. For other paths that doubles, up to maxRetryDoublings times.
	retryInterval     = time.Second
	maxRetryDoublings = 8
	// dormantHoldTime follows a passed check. Some exchanges have many messages and no answer, and would cause one each time.
	dormantHoldTime = 2 * time.Minute

	// These limit the checks that no link or relay needs: one in each interval, after a burst.
	dormantCheckInterval, dormantCheckBurst = 5 * time.Second, 4
	activeCheckInterval, activeCheckBurst   = 100 * time.Millisecond, 32
)

type checkMode uint8

const (
	// checkQuietly only probes.
	checkQuietly checkMode = iota
	// checkWithNotices also sends a notice through a relay with each probe.
	checkWithNotices
	// checkIfSilent starts after watchDelay, unless data arrives first.
	checkIfSilent
)

// check is the state of the probes of one path.
type check struct {
	nextProbeAt time.Duration // 0 unless a check runs
	isQueued    bool          // in Router.checks
	mode        checkMode
	startedAt   time.Duration // of the first probe
	sentCount   int
	helpers     []*path // relay the notices while no route is known

	nextCheckAt  time.Duration
	heldUntil    time.Duration // see dormantHoldTime
	failureCount int

	// challengeCount challenges have been sent in a row, the last at challengedAt.
	challengeCount int
	challengedAt   time.Duration
	probedAt       time.Duration // when the peer's latest probe arrived
}

func (c *check) cancelWatch() {
	if c.mode == checkIfSilent && c.sentCount == 0 {
		c.nextProbeAt = 0
	}
}

func (r *Router) takeCheckToken(now time.Duration) bool {
	if r.isActive {
		return r.checkBudget.takeToken(activeCheckInterval, activeCheckBurst, now)
	}
	return r.checkBudget.takeToken(dormantCheckInterval, dormantCheckBurst, now)
}

func (r *Router) startOptionalCheck(p *path, now time.Duration) {
	if p.nextProbeAt == 0 && now >= p.nextCheckAt && (r.isActive || now >= p.heldUntil) &&
		r.hasBudget(p.getBurst(checkWithNotices), now) && (p.link != nil || r.takeCheckToken(now)) {
		r.startCheck(p, checkWithNotices, now)
	}
}

// watchRelay makes sure that the failure of p, over which a datagram is relayed, is found within a second.
// The last datagram of an exchange has no answer, so only a later one starts the watch.
func (r *Router) watchRelay(p *path, now time.Duration) {
	if r.countUnanswered(p, now) >= watchDelay/2 && p.nextProbeAt == 0 && (!p.isFailed || now >= p.nextCheckAt) {
		r.startCheck(p, checkIfSilent, now)
	}
}

// startCheck does nothing if probes are already under way. Advance sends them.
func (r *Router) startCheck(p *path, mode checkMode, now time.Duration) {
	p.cancelWatch()
	if p.nextProbeAt != 0 {
		return
	}
	p.nextProbeAt, p.mode, p.sentCount, p.helpers = max(now, p.startedAt+minCheckInterval), mode, 0, nil
	if mode == checkIfSilent {
		p.nextProbeAt += watchDelay
	}
	if !p.isQueued {
		p.isQueued, r.checks = true, append(r.checks, p)
	}
	r.scheduleAdvance(p.nextProbeAt)
}

func (r *Router) advanceChecks(now time.Duration) {
	for index := 0; index < len(r.checks); index++ { // A check may start another.
		if p := r.checks[index]; p.nextProbeAt != 0 && now >= p.nextProbeAt {
			r.advanceCheck(p, now)
		}
	}
	r.checks = slices.DeleteFunc(r.checks, func(p *path) bool {
		p.isQueued = p.nextProbeAt != 0
		if p.isQueued {
			r.scheduleAdvance(p.nextProbeAt)
		}
		return !p.isQueued
	})
}

func (r *Router) advanceCheck(p *path, now time.Duration) {
	if p.sentCount == probeCount {
		r.failCheck(p, now)
		return
	}
	if !r.hasBudget(p.getBurst(p.mode), now) {
		p.nextProbeAt = now + budgetDelay
		if p.getBurst(p.mode) != messageBurst {
			p.nextProbeAt, p.nextCheckAt = 0, now+retryInterval // Whatever has asked for it asks again.
		}
		return
	}
	if p.sentCount == 0 {
		p.startedAt = now
	}
	if peer := r.findPeer(p, now); peer != nil {
		r.sendProbes(p, peer, now)
		// Most checks end with their first probe, unless they punch a hole.
		// Without UDP the fault is this device's, and a notice would close the peer.
		if p.mode == checkWithNotices && (r.isActive && !p.isProven(now) || p.sentCount > 0) && (!r.expectsBlockedUDP(now) || r.isInOwnSite(p.id)) {
			r.sendNotice(p, now)
		}
	}
	p.sentCount++
	p.nextProbeAt = now + max(minProbeInterval, p.roundTrip/2)
	if p.mode == checkQuietly && p.link != nil && r.isOverlayLarge() {
		p.nextProbeAt += p.roundTrip // No datagram waits for this check, and a repetition would carry its update again.
	}
	if p.sentCount == probeCount {
		p.nextProbeAt += p.roundTrip
	}
}

func (r *Router) failCheck(p *path, now time.Duration) {
	p.nextProbeAt, p.nextCheckAt, p.unansweredCount = 0, now+retryInterval, 0
	if p.mode != checkWithNotices && p.provenAt > p.startedAt {
		return // The peer still sends. If it hears nothing, it reports the failure itself.
	}
	if p.link == nil || now-p.link.renewedAt > linkTimeout {
		p.nextCheckAt = now + retryInterval<<min(p.failureCount, maxRetryDoublings)
	}
	p.failureCount++
	r.setFailed(p, true, now)
	if r.isActive {
		r.considerStream(p, now)
	}
}

func (r *Router) setFailed(p *path, isFailed bool, now time.Duration) {
	if p.isFailed != isFailed {
		p.isFailed, p.failedAt = isFailed, now
		if p.link != nil && !p.link.isToLeaf {
			r.recordLinkChange(now)
		}
	}
}

// sendProbes tries the address from which the peer was last heard and, unless that is likely to work, all others.
func (r *Router) sendProbes(p *path, peer *model.Peer, now time.Duration) {
	request := r.makeProbe(p)
	request.timestamp = now
	if p.link != nil {
		p.link.hasAskedToMute = request.isMuted
		r.fillUpdate(&request, p.link, now)
	}
	targets := []target{{address: peer.Address}}
	if !p.isProven(now) || p.sentCount >= probeCount/2 {
		targets = r.appendTargets(targets, p.id)
	}
	for index, next := range targets {
		if !slices.Contains(targets[:index], next) {
			to := *peer
			to.Address = next.address
			r.sendProbe(&to, &request, next.usesSecondPort)
			r.budget.spentCount++
		}
	}
}

// target is one way to send a probe.
type target struct {
	address        string
	usesSecondPort bool
}

// appendTargets adds the listed address of id and, behind a NAT, its public ones.
func (r *Router) appendTargets(targets []target, id NodeID) []target {
	member, subject := findMember(r.members, id), r.table.find(id)
	var listed netip.AddrPort
	if member != nil {
		targets = append(targets, target{address: member.Address})
		listed, _ = netip.ParseAddrPort(member.Address)
	}
	hasSecondPort := r.secondPort != 0
	switch {
	case subject == nil || !subject.isClosed || subject.publicAddress.IsValid() && subject.publicAddress.Addr() == r.publicAddress.Addr():
	case !subject.publicAddress.IsValid():
		if member != nil {
			targets = append(targets, target{member.Address, hasSecondPort}) // through a firewall
		}
	default:
		// The NAT may map a port alike for all peers, preserve ports, or forward the listed one.
		ip := subject.publicAddress.Addr()
		targets = append(targets, target{address: subject.publicAddress.String()})
		if subject.mappedPort != 0 {
			targets = append(targets, target{address: netip.AddrPortFrom(ip, subject.mappedPort).String()})
		}
		if subject.secondPort != 0 {
			targets = append(targets, target{netip.AddrPortFrom(ip, subject.secondPort).String(), hasSecondPort})
		}
		if listed.IsValid() && !listed.Addr().IsPrivate() {
			targets = append(targets, target{address: netip.AddrPortFrom(ip, listed.Port()).String()})
		}
	}
	return targets
}

func (r *Router) makeProbe(p *path) probe {
	return probe{
		isActive: r.isActive, hasClosedDevice: r.hasClosedDevice, tableID: r.table.id, siteClaim: r.makeSiteClaim(),
		isUplink: p.link != nil && p.link.isUplink, isLeaf: !r.role.isAdvertised(), isWaiting: r.role == roleWaiting,
		isUDPBlocked: r.isUDPBlocked, site: r.site, isMuted: r.isMuted(p),
	}
}

func (r *Router) sendProbe(to *model.Peer, message *probe, usesSecondPort bool) {
	message.observed, _ = netip.ParseAddrPort(to.Address)
	r.buffer = message.append(r.buffer[:0])
	r.host.SendMessage(to, r.buffer, usesSecondPort)
}

// HandleMessage processes a routing message, and reports whether it is well formed. from has its source address,
// and is immutable. local is its destination address, if that is known.
func (r *Router) HandleMessage(from *model.Peer, local netip.Addr, data []byte, now time.Duration) bool {
	id := GetNodeID(from.Device)
	if len(data) == 0 || id == r.id {
		return len(data) > 0
	}
	switch data[0] {
	case kindProbe:
		message, isValid := decodeProbe(data, now)
		if isValid {
			r.handleProbe(r.getPath(id, now), from, local, &message, now)
		}
		return isValid
	case kindNotice:
		message, isValid := decodeNotice(data)
		if isValid {
			r.recordSource(r.getPath(id, now), from, now)
			r.handleNotice(from, message, now)
		}
		return isValid
	}
	return true // of a later release
}

func (r *Router) handleProbe(p *path, from *model.Peer, local netip.Addr, message *probe, now time.Duration) {
	r.recordSource(p, from, now)
	wasActive := r.isActive
	if message.hasClosedDevice {
		r.activate(now)
		r.provisionalUntil = now + provisionalTime
	}
	r.recordObservedAddress(message.observed, local, now)
	if message.isReply {
		r.handleReply(p, message, local, now)
	}
	if message.isUDPBlocked && p.isLocal {
		r.neighborBlockedUntil = now + linkTimeout
	}
	if message.isReply {
		return
	}
	p.probedAt = now
	if r.role == roleWaiting && r.isListed && message.isWaiting && message.hasClosedDevice && !r.hasWorkingLink() && r.findEntry(p.id) == nil {
		r.setRole(roleRouter, now) // It is the contact of the first closed device, and the overlay starts here.
		r.hasClosedDevice = true
	}
	if r.isActive {
		r.handleUpdate(p, message, now)
	}
	reply := r.makeProbe(p)
	reply.isReply, reply.isActive, reply.timestamp, reply.version = true, wasActive, message.timestamp, message.version
	reply.isAtOwnAddress, reply.isNominee = r.isOwnAddress(message.observed, local), message.isWaiting && r.isNominee(p)
	r.sendProbe(from, &reply, false)
	if p.isFailed && now >= p.nextCheckAt || r.role == roleWaiting && message.hasClosedDevice && !message.isWaiting && !r.hasWorkingLink() {
		r.startCheck(p, checkQuietly, now)
	} else if message.isActive && !message.isLeaf {
		r.probeStranger(p, now)
	}
}

// probeStranger checks a neighbor that acts like no leaf, and has no advertisement here. It may be dormant, or in
// another part of the overlay, and this device may be the only one that reaches it.
func (r *Router) probeStranger(p *path, now time.Duration) {
	if r.isActive && (r.role != roleWaiting || r.isListed) && p.link == nil && r.table.find(p.id) == nil &&
		p.nextProbeAt == 0 && now >= p.nextCheckAt && r.takeCheckToken(now) {
		r.startCheck(p, checkQuietly, now)
	}
}

func (r *Router) handleReply(p *path, reply *probe, local netip.Addr, now time.Duration) {
	if reply.timestamp > now || now-reply.timestamp > proofLifetime {
		return // It answers an earlier process.
	}
	sample := now - reply.timestamp
	if sample <= promptRoundTrip {
		r.budget.spentCount = max(0, r.budget.spentCount-1)
	}
	// The estimate rises at once and falls slowly, so that a growing queue slows the probes.
	p.roundTrip, p.provenAt, p.unansweredCount = max(sample, (3*p.roundTrip+sample)/4), now, 0
	p.nextCheckAt, p.failureCount = now+retryInterval, 0
	// If a second reply to an earlier check ended this one too, every retransmission would double the probes.
	if reply.timestamp >= p.startedAt && p.sentCount > 0 {
		p.nextProbeAt = 0
	}
	r.setFailed(p, false, now)
	r.recordSiteClaim(p, reply, local, sample, now)
	switch {
	case !r.isActive:
		if p.mode == checkWithNotices {
			p.heldUntil = now + dormantHoldTime
		}
	case p.link != nil:
		r.recordAcknowledgment(p, reply, now)
	case (reply.isActive || len(r.links) == 0) && r.needsUplink(p.id, reply) && r.isNeedLasting(p, reply, now):
		// A peer that this probe has activated chooses its own uplinks, or a contact would list all its joiners.
		r.addUplink(p, now)
		p.link.site = reply.site
	}
}
