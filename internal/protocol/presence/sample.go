package presence

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// sample counts the replies of some members of view.
type sample struct {
	id         uint64
	view       *placement.View
	startedAt  time.Duration
	timer      machine.Timer
	awaited    []*model.Member // have not replied
	replyCount int
	// hasCatalogChange is set if any counted reply was a wire.CatalogChangeReply.
	hasCatalogChange bool
}

func (p *Presence) makeSample(view *placement.View) sample {
	return sample{id: p.env.AllocateID(), view: view, startedAt: p.env.Now()}
}

// drawMembers moves count random members to the front of members, and returns them.
func (p *Presence) drawMembers(members []*model.Member, count int) []*model.Member {
	for index := range count {
		other := index + p.env.Random.IntN(len(members)-index)
		members[index], members[other] = members[other], members[index]
	}
	return members[:count]
}

func (p *Presence) sendPoll(sent *sample) {
	message := &wire.PresencePoll{ID: sent.id, Epoch: sent.view.Epoch}
	for _, member := range sent.awaited {
		p.env.Send(&member.Peer, message)
	}
}

// addReply counts the reply of from, and reports whether it was awaited.
func (s *sample) addReply(from *model.Peer, hasCatalogChange bool) bool {
	position := slices.IndexFunc(s.awaited, func(member *model.Member) bool { return member.IsSameProcess(from) })
	if position < 0 {
		return false
	}
	s.awaited, s.replyCount = slices.Delete(s.awaited, position, position+1), s.replyCount+1
	s.hasCatalogChange = s.hasCatalogChange || hasCatalogChange
	return true
}
