package membership

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

// recordUnreachable stores the members that missed a round without a quorum. Until the round is
// final it can only shorten an existing list, because it may not have found every running member yet.
func (l *leader) recordUnreachable(round *tree.Round, isFinal bool) {
	previous := l.unreachable
	l.unreachable = nil
	for index, member := range l.env.View.Members {
		_, isListed := slices.BinarySearchFunc(previous, member.Device, model.DeviceID.Compare)
		if round.GetMemberVotes(index).Present == 0 && (isFinal || isListed || previous == nil) {
			l.unreachable = append(l.unreachable, member.Device)
		}
	}
}

// announceSilentMembers lets every device on a side without a quorum name the missing ones, although few of them ever lead.
func (l *leader) announceSilentMembers(round *tree.Round) {
	members, message := l.env.View.Members, l.makeSilentMembers()
	for index, member := range members {
		if round.GetMemberVotes(index).Present != 0 && index != l.env.SelfIndex {
			l.env.Send(&member.Peer, message)
		}
	}
}

func (l *leader) makeSilentMembers() *wire.SilentMembers {
	message := &wire.SilentMembers{Bitmap: make([]byte, (len(l.env.View.Members)+7)/8)}
	for _, device := range l.unreachable {
		index, _ := l.env.View.FindMember(device)
		message.Bitmap[index/8] |= 1 << (index % 8)
	}
	return message
}

func (l *leader) handleSilentMembers(message *wire.SilentMembers) {
	l.unreachable = nil
	for index, member := range l.env.View.Members {
		if index/8 < len(message.Bitmap) && message.Bitmap[index/8]>>(index%8)&1 != 0 {
			l.unreachable = append(l.unreachable, member.Device)
		}
	}
}
