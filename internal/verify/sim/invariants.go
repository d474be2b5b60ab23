package sim

import (
	"fmt"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

const (
	maxRecentViews = 64
	// evictionGracePeriod is how long after a fault an eviction still counts as its consequence.
	evictionGracePeriod = 10 * time.Second
)

// observeView checks that all devices install the same view for each epoch, and
// that each view keeps a majority of its predecessor.
func (s *simulation) observeView(p *process, view *placement.View) {
	if s.fork.claimsView(p, view) {
		return
	}
	if int(view.Epoch) <= len(s.viewHashes) {
		if expected := s.viewHashes[view.Epoch-1]; view.Hash != expected {
			s.fail("view-fork", "%s installs view %d with hash %x; another device installed %x", p.device.name, view.Epoch, view.Hash[:4], expected[:4])
		}
		return
	}
	if int(view.Epoch) != len(s.viewHashes)+1 {
		s.fail("view-gap", "%s installs view %d, but the latest is %d", p.device.name, view.Epoch, len(s.viewHashes))
		return
	}
	if s.latestView == nil {
		s.groupHistory = make([][]*placement.Group, view.GetShardCount())
	} else {
		s.checkEvictions(s.latestView, view)
	}
	s.updateField(s.latestView, view)
	if s.latestView != nil && len(view.Policy.RevokedKeys) > len(s.latestView.Policy.RevokedKeys) {
		s.abandonJobsOfRevokedHolders(&view.Policy)
	}
	s.recordView(view)
	for _, cut := range s.partitions {
		s.countSides(cut, view)
	}
	if s.onSend != nil {
		defer s.onSend(sentMessage{sender: p.device, receiver: p.device, class: classDecision})
	}
	if s.options.Trace != nil {
		s.tracef("VIEW %d is %s", view.Epoch, s.formatValue(view.Members))
		for _, shard := range view.ChangedShards[:min(len(view.ChangedShards), maxTracedElements)] {
			s.tracef("VIEW %d gives shard %d the group %s", view.Epoch, shard, s.formatValue(view.GetGroup(shard).Members))
		}
	}
}

// recordView makes view the latest one.
func (s *simulation) recordView(view *placement.View) {
	s.latestView, s.viewHashes = view, append(s.viewHashes, view.Hash)
	s.recentViews = append(s.recentViews[max(0, len(s.recentViews)-maxRecentViews):], view)
	for _, shard := range view.ChangedShards {
		s.groupHistory[shard] = append(s.groupHistory[shard], view.GetGroup(shard))
	}
}

// forgetViewsAfter lets the mesh decide the views after epoch again.
func (s *simulation) forgetViewsAfter(epoch model.Epoch) {
	s.viewHashes = s.viewHashes[:epoch]
	s.recentViews = slices.DeleteFunc(s.recentViews, func(view *placement.View) bool { return view.Epoch > epoch })
	for shard, groups := range s.groupHistory {
		s.groupHistory[shard] = slices.DeleteFunc(groups, func(group *placement.Group) bool { return group.IntervalStart > epoch })
	}
}

func (s *simulation) checkEvictions(previous, next *placement.View) {
	keptCount := 0
	for _, member := range previous.Members {
		_, successor := next.FindMember(member.Device)
		if successor != nil || next.Policy.IsRevoked(member.Device) || next.Policy.IsAbandoned(member.Device) ||
			slices.ContainsFunc(s.devicesByID[member.Device], func(d *device) bool { return d.hasAskedToLeave }) {
			keptCount++
		}
		if member.IsAbsent() || successor != nil && !successor.IsAbsent() {
			continue
		}
		p := s.findProcess(&member.Peer)
		if isReachable(p) && !p.device.hasAskedToLeave && (p.device.slot.impairedUntil == 0 || s.now > p.device.slot.impairedUntil+evictionGracePeriod) {
			s.tracef("view %d evicts healthy %s", next.Epoch, p.device.name)
			s.statistics.HealthyEvictionCount++
		}
	}
	if keptCount < previous.GetMajoritySize() {
		s.fail("majority-evicted", "view %d keeps %d of the %d members of its predecessor", next.Epoch, keptCount, len(previous.Members))
	}
}

// write is one version of a job's record.
type write struct {
	ballot model.Ballot
	isDone bool
	// The first bytes of the input digest and of the execution ID identify the value.
	spec, outcome [8]byte
	isConfirmed   bool
}

func summarizeRecord(record *model.Record) write {
	summary := write{ballot: record.Ballot, isDone: record.IsDone(), spec: [8]byte(record.Spec.Input.Digest[:])}
	if summary.isDone {
		summary.outcome = [8]byte(record.Outcome.ExecutionID[:])
	}
	return summary
}

// isBefore reports whether w has a lower version than other.
func (w *write) isBefore(other *write) bool {
	if order := w.ballot.Compare(other.ballot); order != 0 {
		return order < 0
	}
	return !w.isDone && other.isDone
}

// hasRankOf reports whether w is a Done of a lost fork that overrides the same versions as saved does (V7).
func (w *write) hasRankOf(saved *write) bool {
	return w.isDone && !saved.isDone && w.ballot == saved.ballot.GetPredecessor()
}

// isPreservedBy reports whether other has the spec of w, and its outcome if w has one.
func (w *write) isPreservedBy(other *write) bool {
	return w.spec == other.spec && (!w.isDone || w.outcome == other.outcome)
}

func (s *simulation) formatWrite(w *write) string {
	if w.isDone {
		return fmt.Sprintf("Done(spec-%x, outcome-%x) at %s", w.spec[:2], w.outcome[:2], s.formatValue(w.ballot))
	}
	return fmt.Sprintf("Saved(spec-%x) at %s", w.spec[:2], s.formatValue(w.ballot))
}

func (j *trackedJob) findWrite(ballot model.Ballot, isDone bool) *write {
	for index := range j.writes {
		if w := &j.writes[index]; w.ballot == ballot && w.isDone == isDone {
			return w
		}
	}
	return nil
}

// isPreservedBy reports whether record, which may be nil, is at least as late as every confirmed write of j, and of the latest epoch.
func (j *trackedJob) isPreservedBy(record *model.Record) bool {
	if record == nil {
		return false
	}
	held := summarizeRecord(record)
	return !slices.ContainsFunc(j.writes, func(w write) bool { return held.isBefore(&w) && (w.isConfirmed || w.ballot.Epoch > held.ballot.Epoch) })
}

// observeWrite checks that a version has only one value (J2).
func (s *simulation) observeWrite(job *trackedJob, record *model.Record) {
	observed := summarizeRecord(record)
	switch known := job.findWrite(observed.ballot, observed.isDone); {
	case known == nil:
		job.writes = append(job.writes, observed)
		s.checkConfirmedValues(job)
	case !known.isPreservedBy(&observed):
		s.fail("ballot-reused", "job %s has both %s and %s", job.id, s.formatWrite(known), s.formatWrite(&observed))
	}
}

// observeConfirmation reports whether this is the first news of the write's confirmation.
func (s *simulation) observeConfirmation(job *trackedJob, ballot model.Ballot, isDone bool) bool {
	confirmed := job.findWrite(ballot, isDone)
	if confirmed == nil || confirmed.isConfirmed {
		return false
	}
	if s.options.Trace != nil {
		s.tracef("CONFIRMED %s: %s", job.id, s.formatWrite(confirmed))
	}
	confirmed.isConfirmed = true
	s.checkConfirmedValues(job)
	return true
}

// checkConfirmedValues checks the invariant of Paxos: every version above a confirmed one keeps its value.
func (s *simulation) checkConfirmedValues(job *trackedJob) {
	for confirmedIndex := range job.writes {
		confirmed := &job.writes[confirmedIndex]
		for index := 0; confirmed.isConfirmed && index < len(job.writes); index++ {
			if later := &job.writes[index]; confirmed.isBefore(later) && !confirmed.isPreservedBy(later) {
				s.fail("confirmed-value-changed", "job %s: %s was confirmed, and %s was proposed", job.id, s.formatWrite(confirmed), s.formatWrite(later))
			}
		}
	}
}

// findInterval returns the group of shard in epoch, and the first epoch after
// its interval, which is 0 if the interval has not ended.
func (s *simulation) findInterval(shard model.Shard, epoch model.Epoch) (group *placement.Group, end model.Epoch) {
	for _, group = range slices.Backward(s.groupHistory[shard]) {
		if group.IntervalStart <= epoch {
			break
		}
		end = group.IntervalStart
	}
	return group, end
}

// isWithdrawn reports whether record can stem from a committed one that has lost its flag after a branch or a fork (C7).
func (s *simulation) isWithdrawn(job *trackedJob, record *model.Record) bool {
	held := summarizeRecord(record)
	return held.isDone && slices.ContainsFunc(job.writes, func(w write) bool {
		return w.isDone && w.isConfirmed && w.ballot.Epoch < s.latestView.GetVerificationEpoch() && !held.isBefore(&w)
	})
}

// precedesFork reports whether the ballot of w is from before the view that recorded the latest fork.
func (s *simulation) precedesFork(w *write) bool {
	forks := s.latestView.Policy.Forks
	return len(forks) > 0 && w.ballot.Epoch < forks[len(forks)-1].Epoch
}

// checkCoverage checks that a device which covers a finished interval and all
// before it holds each write that was confirmed in it, or a higher version, with
// its blobs unless that is committed (C6). A write may be confirmed in any epoch of its ballot's interval.
func (s *simulation) checkCoverage(p *process, job *trackedJob) {
	shard := job.key.GetShard()
	coveredEnd := p.core.GetCoverage(shard).GetPrefixEnd()
	for index := range job.writes {
		confirmed := &job.writes[index]
		if !confirmed.isConfirmed {
			continue
		}
		if _, end := s.findInterval(shard, confirmed.ballot.Epoch); end == 0 || end > coveredEnd {
			continue
		}
		record := p.device.readRecord(job.key)
		if record == nil {
			s.fail("false-coverage", "%s covers shard %d before epoch %d, but lacks job %s: %s", p.device.name, shard, coveredEnd, job.id, s.formatWrite(confirmed))
			return
		}
		held := summarizeRecord(record)
		isOutdated := held.isBefore(confirmed) && !record.IsCommitted &&
			!s.applyExemption(exemptionWithdrawnBallot, s.isWithdrawn(job, record)) &&
			!s.applyExemption(exemptionForkedBallot, s.precedesFork(confirmed) && held.hasRankOf(confirmed))
		if isOutdated || !confirmed.isPreservedBy(&held) {
			s.fail("false-coverage", "%s covers shard %d before epoch %d, but holds job %s as %s; expected %s",
				p.device.name, shard, coveredEnd, job.id, s.formatWrite(&held), s.formatWrite(confirmed))
		}
		if !record.IsCommitted {
			s.checkPayload(p, job, confirmed, record)
		}
	}
}

// checkAccounting checks that no running device has leaked a save permit, a slot or backlog.
func (s *simulation) checkAccounting() {
	for _, d := range s.listDevices() {
		if d.process == nil {
			continue
		}
		if err := d.process.core.CheckAccounting(); err != nil {
			s.fail("scheduler-leak", "%s: %v", d.name, err)
		}
	}
}

// checkDisks checks every running device's coverage of every job, and that no
// confirmed job has vanished from all disks although most of each of its groups survives (P1).
func (s *simulation) checkDisks() {
	devices := s.listDevices()
	s.checkAccounting()
	for _, job := range s.jobs {
		confirmedIndex := slices.IndexFunc(job.writes, func(w write) bool { return w.isConfirmed })
		if confirmedIndex < 0 {
			continue
		}
		for _, d := range devices {
			if d.process != nil && !d.isForked {
				s.checkCoverage(d.process, job)
			}
		}
		if !slices.ContainsFunc(devices, func(d *device) bool { return d.readRecord(job.key) != nil }) &&
			!s.applyExemption(exemptionGroupFailed, s.hasHalfOfGroupFailed(job.key.GetShard(), job.writes[confirmedIndex].ballot.Epoch, s.isDestroyed)) {
			s.fail("lost-write", "no device holds job %s, which had a confirmed write", job.id)
		}
		s.checkOutput(job, devices)
	}
}
