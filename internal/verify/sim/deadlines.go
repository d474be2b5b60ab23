package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	deadlinePollInterval = time.Second
	// minWatchedAge is the age below which no exemption extends a job's deadline. It keeps most jobs out of the polls.
	minWatchedAge = 10 * time.Second
)

// deadline is the time by which a saved job must commit (P4).
type deadline struct {
	job            *trackedJob
	savedTime, end time.Duration
	// exemption is the cause of the latest extension of end.
	exemption Exemption
	isMet     bool
}

// markSaved notes that a client has seen job saved, and starts its deadline.
func (s *simulation) markSaved(job *trackedJob) {
	if !job.isSaved {
		job.isSaved = true
		s.deadlines = append(s.deadlines, deadline{job: job, savedTime: s.now, end: s.now + history.CommitTimeout})
	}
}

// hasCommittedCopy reports whether a reachable member of job's group holds its committed record.
func (s *simulation) hasCommittedCopy(job *trackedJob) bool {
	return slices.ContainsFunc(s.latestView.GetGroup(job.key.GetShard()).Members, func(member *model.Member) bool {
		p := s.findReachableProcess(member.Device)
		if p == nil {
			return false
		}
		record := p.device.readRecord(job.key)
		return record != nil && record.IsCommitted
	})
}

// stall is an exemption from P4, with the earliest time at which the 60 s of its end can have begun.
type stall struct {
	exemption  Exemption
	stableTime time.Duration
}

// findMeshStall judges the devices that no fault affects now, and then those that have been stable for 60 s.
// If the latter are no majority, they may be one at the next poll, which then is the deadline.
func (s *simulation) findMeshStall() stall {
	nextPollTime := s.now + deadlinePollInterval
	if exemption := (region{s, s.now}).findMeshExemption(); exemption != "" {
		return stall{exemption, nextPollTime}
	}
	exemption := s.getStableRegion().findMeshExemption()
	if exemption.lacksViewMajority() || exemption == exemptionNoFieldMajority {
		return stall{exemption, nextPollTime - history.CommitTimeout}
	}
	return stall{exemption, nextPollTime}
}

// findShardStall judges the devices that no fault affects now, and then the stable majority if there is one.
func (s *simulation) findShardStall(shard model.Shard, hasStableMajority bool) stall {
	exemption := (region{s, s.now}).findShardExemption(shard)
	if exemption == "" && hasStableMajority {
		exemption = s.getStableRegion().findShardExemption(shard)
	}
	return stall{exemption, s.now + deadlinePollInterval}
}

func (s *simulation) getStableRegion() region { return region{s, s.now - history.CommitTimeout} }

// watchDeadlines checks for the whole run, during faults too and without sending a request, that each saved job
// commits within 60 s of a stable majority. It gives the history checker the same exemptions, until a client has seen the commit.
func (s *simulation) watchDeadlines() {
	s.schedule(deadlinePollInterval, s.watchDeadlines)
	s.deadlines = slices.DeleteFunc(s.deadlines, func(d deadline) bool { return d.job.isCommitted || d.job.isGivenUp })
	if len(s.deadlines) == 0 || s.now-s.deadlines[0].savedTime < minWatchedAge {
		return
	}
	meshStall, shardStalls := s.findMeshStall(), map[model.Shard]stall{}
	s.history.Outages = meshStall.extend(s.history.Outages)
	for index := 0; index < len(s.deadlines) && s.now-s.deadlines[index].savedTime >= minWatchedAge; index++ {
		d := &s.deadlines[index]
		shard := d.job.key.GetShard()
		if _, isKnown := shardStalls[shard]; !isKnown {
			shardStalls[shard] = s.findShardStall(shard, meshStall.exemption == "")
		}
		shardStall := shardStalls[shard]
		if shardStall.exemption != "" {
			s.blockages[d.job.id] = shardStall.extend(s.blockages[d.job.id])
		}
		s.checkDeadline(d, meshStall, shardStall)
	}
}

// extend adds the stall, if it has an exemption, to intervals.
func (st stall) extend(intervals []history.Interval) []history.Interval {
	last := len(intervals) - 1
	switch {
	case st.exemption == "":
	case last >= 0 && st.stableTime <= intervals[last].End+deadlinePollInterval:
		intervals[last].End = max(intervals[last].End, st.stableTime)
	default:
		return append(intervals, history.Interval{Start: st.stableTime - deadlinePollInterval, End: st.stableTime})
	}
	return intervals
}

func (s *simulation) checkDeadline(d *deadline, stalls ...stall) {
	d.isMet = d.isMet || s.hasCommittedCopy(d.job)
	if d.isMet {
		return
	}
	if exemption := s.findPayloadExemption(d.job); exemption != "" && s.now >= d.savedTime+history.CommitTimeout {
		d.end, d.exemption = s.now+history.CommitTimeout, exemption
	}
	for _, st := range stalls {
		if end := st.stableTime + history.CommitTimeout; st.exemption != "" && end > d.end {
			d.end, d.exemption = end, st.exemption
		}
	}
	if s.now >= d.savedTime+history.CommitTimeout && !s.applyExemption(d.exemption, s.now < d.end) {
		s.fail("no-progress", "job %s of shard %d, saved at %v, has not committed in %v of a stable majority", d.job.id, d.job.key.GetShard(), d.savedTime, history.CommitTimeout)
	}
}

// checkHistory judges what the clients sent and got back.
func (s *simulation) checkHistory() *history.Report {
	reachable := s.getReachableRegion()
	for _, job := range s.jobs {
		if job.isSaved && !job.isCommitted && (reachable.findMeshExemption() != "" || reachable.findShardExemption(job.key.GetShard()) != "" || s.isPayloadLost(job)) {
			s.exemptForever(job)
		}
	}
	s.healAllPartitions()
	for index := range s.history.Operations {
		operation := &s.history.Operations[index]
		operation.End = min(operation.End, s.now)
	}
	report := history.Check(&s.history, history.Options{MaxGroupSize: s.groupSize, Blockages: s.blockages})
	for _, violation := range report.ListViolations() {
		s.fail(string(violation.Rule), "job %s: %s", violation.JobID, violation.Message)
	}
	return report
}

// exemptForever tells the history checker that job need not commit. watchDeadlines has judged it until now.
func (s *simulation) exemptForever(job *trackedJob) {
	s.blockages[job.id] = []history.Interval{{End: history.Forever}}
}
