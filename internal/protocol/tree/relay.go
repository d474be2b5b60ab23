package tree

import (
	"math/bits"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxRelays bounds the rounds that one device relays at once; the oldest is forgotten.
	maxRelays = 32
	// earlyReplyPercent is the share of its subtree at which a relay replies without
	// waiting for the rest. At 1% loss half of all subtrees lose at least one reply.
	earlyReplyPercent = 85
)

// relay gathers the replies of one subtree for the origin.
type relay struct {
	tree          *Tree
	origin        *model.Peer
	reply         wire.RoundReply
	expected      uint64
	reported      uint64
	needsEveryone bool
	timeout       time.Duration
	timer         machine.Timer
}

// HandleRequest answers a request of the installed view and relays it if asked to.
func (t *Tree) HandleRequest(from *model.Peer, request *wire.RoundRequest) {
	if t.env.SelfIndex < 0 {
		return
	}
	if len(request.Relays) > 0 {
		delegated := *request
		if from, delegated.Forward = t.acceptDelegation(request); from == nil {
			return
		}
		request = &delegated
	}
	subtree, bit := t.locateMember(t.env.SelfIndex)
	forward := request.Forward & t.getSubtreeMask(subtree) &^ bit
	if forward == 0 {
		votes, findings := t.answerRequest(request, bit)
		t.env.Send(from, &wire.RoundReply{ID: request.ID, Subtree: uint32(subtree), Votes: votes, Findings: findings})
		return
	}
	forwarded := &wire.RoundRequest{ID: request.ID, Origin: request.Origin, Call: omitAcceptedChange(request)}
	if request.Call.Kind != wire.CallBarrier {
		forwarded.RelaySyncMicros = uint32(min(t.env.SyncTime, time.Minute).Microseconds())
	}
	// Forward first: responding may fence later output behind a disk sync.
	t.sendToMembers(subtree, forward, forwarded)
	if previous := t.findRelay(request.ID); previous != nil {
		previous.stop()
	} else if len(t.relays) == maxRelays {
		t.relays[0].stop()
	}
	r := &relay{
		tree: t, origin: from, expected: forward | bit, needsEveryone: needsEveryMember(request.Call) || t.isMajorityTight(),
		timeout: time.Duration(request.RelayTimeout) * time.Millisecond,
		reply:   wire.RoundReply{ID: request.ID, Subtree: uint32(subtree)},
	}
	t.relays = append(t.relays, r)
	r.addReply(t.answerRequest(request, bit))
}

// omitAcceptedChange returns the call to forward. An announcement then names only its ballot, which nearly every member has
// accepted, and the others fetch the change from this relay. A retransmission goes to few members, and keeps the change.
func omitAcceptedChange(request *wire.RoundRequest) *wire.Call {
	if request.Call.Announcement == nil || bits.OnesCount64(request.Forward) <= maxDirectSends {
		return request.Call
	}
	call, announcement := *request.Call, *request.Call.Announcement
	call.Announcement, announcement.Decision.Change = &announcement, nil
	return &call
}

func (t *Tree) findRelay(id uint64) *relay {
	for _, r := range t.relays {
		if r.reply.ID == id {
			return r
		}
	}
	return nil
}

// isMostOf reports whether part has at least earlyReplyPercent of the members of whole.
func isMostOf(part, whole uint64) bool {
	return 100*bits.OnesCount64(part) >= earlyReplyPercent*bits.OnesCount64(whole)
}

func (r *relay) addReply(votes wire.Votes, findings wire.Findings) {
	mergeVotes(&r.reply.Votes, votes)
	mergeFindings(&r.reply.Findings, findings)
	present := r.reply.Votes.Present
	switch {
	case r.expected&^present == 0, isMostOf(present, r.expected) && !r.needsEveryone:
		r.report()
		r.stop()
	case isMostOf(present, r.expected) && !isMostOf(r.reported, r.expected):
		r.report()
	default:
		r.tree.env.AdvanceTimer(&r.timer, r.timeout, r.report)
	}
}

func (r *relay) report() {
	if r.reply.Votes.Present != r.reported {
		reply := r.reply
		r.reported = reply.Votes.Present
		r.tree.env.Send(r.origin, &reply)
	}
}

func (r *relay) stop() {
	r.timer.Stop()
	r.tree.removeRelay(r)
}
