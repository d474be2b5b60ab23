package membership

import (
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/tree"
)

// quorumRule says which sets of votes may change the installed view (V5).
type quorumRule struct {
	// majority is the number of votes that a quorum needs from processes that have not restarted.
	majority int
	// withRestarted is the number that it needs in all otherwise. The extra votes make
	// any two quorums share a device whose disk is not an undetected old image.
	withRestarted int
	// withoutCopies is the number of those that must not come from known copies. It meets every majority.
	withoutCopies int
	// withMarks is the number of votes with complete marks that make the closing marks exact.
	withMarks int
}

func (l *leader) getQuorumRule() quorumRule {
	view := l.env.View
	size, majority := len(view.Members), view.GetMajoritySize()
	if l.amendment != nil && l.amendment.IsRecovery() {
		return quorumRule{majority: majority, withRestarted: (size-l.amendment.countAbandoned(view))/2 + 1, withMarks: majority}
	}
	if mutation.IsRemoved(mutation.ViewNeedsMajority) {
		majority = (size + 1) / 3
	}
	rule := quorumRule{majority: majority, withRestarted: min(size, majority+max(1, size/20)), withoutCopies: size - view.GetMajoritySize() + 1}
	if mutation.IsRemoved(mutation.RestartedNeedsExtra) {
		rule.withRestarted = majority
	}
	if mutation.IsRemoved(mutation.CopiesNeedOthers) {
		rule.withoutCopies = 0
	}
	rule.withMarks = rule.withRestarted
	return rule
}

// isMetWithoutRestarted reports whether votes are a quorum that trusts no disk.
func (q quorumRule) isMetWithoutRestarted(votes tree.VoteCount) bool {
	return votes.Total-votes.Restarted >= q.majority
}

func (q quorumRule) isMet(votes tree.VoteCount) bool {
	return q.isMetWithoutRestarted(votes) || votes.Total >= q.withRestarted && votes.Total-votes.Copied >= q.withoutCopies
}

// hasExactMarks reports whether the marks that votes carry name every member that missed a confirmed write.
func (q quorumRule) hasExactMarks(votes tree.VoteCount) bool {
	return q.isMetWithoutRestarted(votes) || votes.Total-votes.MarksLost >= q.withMarks || mutation.IsRemoved(mutation.RestartedMarksAll)
}
