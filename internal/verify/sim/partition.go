package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/verify/history"
)

// partition is a cut between side and all other slots. Several may overlap.
type partition struct {
	side      slotFilter
	isOneWay  bool // messages are lost in one direction only, by default from side
	startTime time.Duration
	faults    []*linkFault
	// These are set once the side, or the rest, has held a majority of a view during the cut.
	hasSideMajority, hasRestMajority bool
}

// startPartition cuts side off until healPartition or the end of duration.
func (s *simulation) startPartition(side slotFilter, isOneWay bool, duration time.Duration) *partition {
	s.tracef("partition of %s for %v (one-way: %t)", s.formatSlots(side), duration, isOneWay)
	cut := &partition{side: side, isOneWay: isOneWay, startTime: s.now}
	cut.faults = []*linkFault{{senders: side, receivers: side.invert(), classes: classAll}}
	if !isOneWay {
		cut.faults = append(cut.faults, &linkFault{senders: side.invert(), receivers: side, classes: classAll})
	}
	s.linkFaults = append(s.linkFaults, cut.faults...)
	s.partitions = append(s.partitions, cut)
	s.countSides(cut, s.latestView)
	s.schedule(duration, func() { s.healPartition(cut) })
	return cut
}

// reverse makes a one-way cut lose the messages to its side instead.
func (cut *partition) reverse() {
	fault := cut.faults[0]
	fault.senders, fault.receivers = fault.receivers, fault.senders
}

// countSides notes which sides of cut hold a majority both of view and of the field.
func (s *simulation) countSides(cut *partition, view *placement.View) {
	sideCount, restCount := 0, 0
	for _, member := range view.Members {
		holders := s.devicesByID[member.Device]
		if slices.ContainsFunc(holders, func(d *device) bool { return cut.side.matches(d.slot) }) {
			sideCount++
		}
		if slices.ContainsFunc(holders, func(d *device) bool { return !cut.side.matches(d.slot) }) {
			restCount++
		}
	}
	halfSize := float64(max(len(view.Members), s.field.minSize)) / 2
	cut.hasSideMajority = cut.hasSideMajority || float64(sideCount) > halfSize
	cut.hasRestMajority = cut.hasRestMajority || float64(restCount) > halfSize
}

func (cut *partition) isMinority(candidate *slot) bool {
	if cut.side.matches(candidate) {
		return !cut.hasSideMajority
	}
	return !cut.hasRestMajority
}

// healPartition ends cut, if it is still in effect, and adds it to the history.
func (s *simulation) healPartition(cut *partition) {
	index := slices.Index(s.partitions, cut)
	if index < 0 {
		return
	}
	s.tracef("partition of %s heals", s.formatSlots(cut.side))
	s.countSides(cut, s.latestView)
	s.partitions = slices.Delete(s.partitions, index, index+1)
	for _, fault := range cut.faults {
		s.removeLinkFault(fault)
	}
	record := history.Partition{Interval: history.Interval{Start: cut.startTime, End: s.now}, IsOneWay: cut.isOneWay}
	for _, candidate := range s.slots {
		if cut.isMinority(candidate) {
			record.Minority = append(record.Minority, candidate.index)
		}
		if cut.isMinority(candidate) || cut.side.matches(candidate) {
			s.markImpaired(candidate, s.now)
		}
	}
	s.history.Partitions = append(s.history.Partitions, record)
}

func (s *simulation) healAllPartitions() {
	for len(s.partitions) > 0 {
		s.healPartition(s.partitions[0])
	}
}

// isCutOff reports whether candidate is on the side that a partition has cut off.
func (s *simulation) isCutOff(candidate *slot) bool {
	return slices.ContainsFunc(s.partitions, func(cut *partition) bool { return cut.side.matches(candidate) })
}

// isReachable reports whether p runs, and is neither cut off, forked, revoked nor abandoned in a fork.
func isReachable(p *process) bool {
	return p != nil && !p.isStopped && !p.device.isForked && !p.simulation.isCutOff(p.device.slot) &&
		(p.simulation.latestView == nil || !p.simulation.latestView.Policy.IsRevoked(p.device.id)) &&
		(p.simulation.fork == nil || !p.simulation.latestView.Policy.IsAbandoned(p.device.id))
}

func (s *simulation) markImpaired(impaired *slot, until time.Duration) {
	impaired.impairedUntil = max(impaired.impairedUntil, until)
}
