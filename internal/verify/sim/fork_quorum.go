package sim

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// viewDecision describes how a view was decided. It rests on the simulated processes and links, and not on the view's lineage.
type viewDecision struct {
	previous *viewDecision
	quorum   model.QuorumClass
}

// recordDecision classifies view, if d is the first to install it, by the members of previous that d can reach.
func (s *simulation) recordDecision(d *device, previous, view *placement.View) {
	if s.decisions[view.Hash] != nil {
		return
	}
	if s.decisions == nil {
		s.decisions = map[model.Digest]*viewDecision{}
	}
	decision := &viewDecision{quorum: model.QuorumRestarted}
	s.decisions[view.Hash] = decision
	if previous == nil {
		return
	}
	decision.previous = s.decisions[previous.Hash]
	var reachableCount, runningCount int
	for _, member := range previous.Members {
		isInRange := func(other *device) bool { return other.process != nil && s.isConnected(other.slot, d.slot) }
		if slices.ContainsFunc(s.devicesByID[member.Device], isInRange) {
			reachableCount++
		}
		if slices.ContainsFunc(s.devicesByID[member.Device], func(other *device) bool {
			return isInRange(other) && other.process.peer.IsSameProcess(&member.Peer)
		}) {
			runningCount++
		}
	}
	switch {
	case 2*runningCount > len(previous.Members):
		decision.quorum = model.QuorumRunning
	case 2*reachableCount <= len(previous.Members) && view.Policy.AbandonedBefore > previous.Policy.AbandonedBefore:
		decision.quorum = model.QuorumMinority
	}
}

// classifySide returns the quorum by which the history of own has left the last view that it shares with that of other.
// A history that has needed another quorum since then has not kept running.
func (s *simulation) classifySide(own, other *placement.View) model.QuorumClass {
	if own == nil || other == nil {
		return model.QuorumRestarted
	}
	isShared := map[*viewDecision]bool{nil: true}
	for decision := s.decisions[other.Hash]; decision != nil; decision = decision.previous {
		isShared[decision] = true
	}
	class := model.QuorumRunning
	for decision := s.decisions[own.Hash]; !isShared[decision]; decision = decision.previous {
		class = min(decision.quorum, max(class, model.QuorumRestarted))
	}
	return class
}
