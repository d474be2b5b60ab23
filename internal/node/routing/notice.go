package routing

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// One closed device activates the whole mesh, so overload must not look like a broken path. It easily does: a full
// socket drops the probes, and their notices arrive late. A notice therefore only starts a series of challenges,
// each of which the sender answers with direct probes and then through the relay. A broken path loses exactly the
// probes. Overload also delays or loses a challenge or an answer, and nothing is repeated, so the series ends.
const (
	helperCount = 4
	// closingChallengeCount challenges must each be answered within challengeTimeout, after challengeProbeCount probes.
	closingChallengeCount, challengeProbeCount = 3, 3
	challengeTimeout                           = 1500 * time.Millisecond
)

type noticeStep uint8

const (
	stepReport noticeStep = iota // the sender's probes have no answer
	stepChallenge
	stepAnswer
)

// notice is a relayed message between two routers. An answer repeats the number of its challenge.
type notice struct {
	Header
	step   noticeStep
	number uint8
}

func decodeNotice(data []byte) (message notice, isValid bool) {
	header, rest, isValid := DecodeHeader(data[1:])
	if !isValid || len(rest) < 2 {
		return notice{}, false
	}
	return notice{header, noticeStep(rest[0]), rest[1]}, true
}

// sendNotice tells the peer, through a relay, that this device is probing it without an answer.
// Without a route, it tries a few of the devices that it hears.
func (r *Router) sendNotice(p *path, now time.Duration) {
	if hop, _ := r.findRelay(p.id, r.id, now); hop != nil && hop != p {
		r.forwardNotice(r.findPeer(hop, now), notice{Header: r.MakeHeader(p.id)})
		return
	}
	if p.helpers == nil {
		// Checks take their helpers in turn, so that one burst tries them all.
		for step := 0; step < recentPathCount && len(p.helpers) < helperCount; step++ {
			r.helperIndex = (r.helperIndex + 1) % recentPathCount
			if helper := r.recent[r.helperIndex]; helper != nil && helper != p && now-helper.heardAt < maxSendGap {
				p.helpers = append(p.helpers, helper)
			}
		}
	}
	// Each probe uses every second helper, because most checks concern a dead device. A dormant router asks each helper once.
	for index, helper := range p.helpers {
		if len(p.helpers) == 1 || (index+p.sentCount)%2 == 1 && (r.isActive || p.sentCount <= 2) {
			r.forwardNotice(r.findPeer(helper, now), notice{Header: r.MakeHeader(p.id)})
		}
	}
}

func (r *Router) forwardNotice(to *model.Peer, message notice) {
	if to != nil {
		r.buffer = append(message.Append(append(r.buffer[:0], kindNotice)), byte(message.step), message.number)
		r.host.SendMessage(to, r.buffer, false)
		if message.Source == r.id {
			r.budget.spentCount++
		}
	}
}

// returnNotice sends a notice to the peer of p, whose last one the adjacent device from has delivered.
func (r *Router) returnNotice(p *path, from *model.Peer, step noticeStep, number uint8, now time.Duration) {
	if hop, _ := r.findRelay(p.id, r.id, now); hop != nil && hop != p {
		from = r.findPeer(hop, now)
	}
	r.forwardNotice(from, notice{r.MakeHeader(p.id), step, number})
}

func (r *Router) handleNotice(from *model.Peer, message notice, now time.Duration) {
	previous := GetNodeID(from.Device)
	if message.Destination != r.id {
		r.probeStranger(r.getPath(previous, now), now)
		if hop := r.findNextHop(message.Destination, previous, now); hop != nil && message.HopLimit > 0 && hop.id != previous {
			message.HopLimit--
			r.probeStranger(r.getPath(hop.id, now), now)
			r.forwardNotice(r.findPeer(hop, now), message)
		}
		return
	}
	if message.Source == r.id {
		return
	}
	switch p := r.getPath(message.Source, now); message.step {
	case stepReport:
		r.handleReport(p, from, now)
	case stepChallenge:
		if peer := r.findPeer(p, now); peer != nil && r.hasBudget(repairBurst, now) {
			for range challengeProbeCount {
				r.sendProbes(p, peer, now)
			}
			r.returnNotice(p, from, stepAnswer, message.number, now)
		}
	case stepAnswer:
		r.handleAnswer(p, from, message.number, now)
	}
}

func (r *Router) handleReport(p *path, from *model.Peer, now time.Duration) {
	if now-p.probedAt < maxSendGap {
		r.startOptionalCheck(p, now) // The probes arrive, so the replies may not.
		return
	}
	markedUntil := r.closedUntil
	if r.isInOwnSite(p.id) {
		markedUntil = r.isolatedUntil
	}
	if now-p.challengedAt > challengeTimeout && markedUntil-now < closedTime/2 && r.hasBudget(repairBurst, now) {
		p.challengeCount = 0
		r.sendChallenge(p, from, now)
	}
	if r.isActive && p.nextProbeAt == 0 && r.takeCheckToken(now) {
		if now < r.closedUntil && !r.isInOwnSite(p.id) {
			r.closedUntil = now + closedTime // The hole will hide the firewall from later notices.
		}
		// Probes from both ends at once open a path through two NATs or firewalls.
		r.startCheck(p, checkQuietly, now)
	}
}

func (r *Router) sendChallenge(p *path, from *model.Peer, now time.Duration) {
	p.challengeCount, p.challengedAt = p.challengeCount+1, now
	r.returnNotice(p, from, stepChallenge, uint8(p.challengeCount), now)
}

func (r *Router) handleAnswer(p *path, from *model.Peer, number uint8, now time.Duration) {
	switch {
	case int(number) != p.challengeCount || now-p.challengedAt > challengeTimeout:
	case now-max(p.provenAt, p.probedAt) < maxSendGap:
		p.challengeCount = 0
	case p.challengeCount < closingChallengeCount:
		r.sendChallenge(p, from, now)
	default:
		if r.isInOwnSite(p.id) {
			r.isolatedUntil = now + closedTime
		}
		p.challengeCount = 0
		r.MarkClosed(now)
	}
}
