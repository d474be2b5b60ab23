package history

import (
	"fmt"
	"slices"
	"time"
)

// getDeadline returns the end of the first CommitTimeout that begins at or after start and overlaps no outage. outages is sorted by Start.
func (c *checker) getDeadline(start time.Duration, outages []Interval) time.Duration {
	for _, outage := range outages {
		if outage.Start < start+CommitTimeout {
			start = max(start, outage.End)
		}
	}
	return start + CommitTimeout + c.options.ClockUncertainty
}

// checkDeadline requires a saved job to commit within CommitTimeout of stability. A blocked
// shard restarts the timeout only if a client was told of it and the recorder's own knowledge confirms it.
func (c *checker) checkDeadline(job *jobHistory) {
	committed := job.firstCommitted
	answers := slices.DeleteFunc(slices.Clone(job.operations), func(operation *Operation) bool {
		return operation.Status != StatusSaved && operation.Status != StatusBlocked ||
			committed != nil && operation.Start > committed.End || operation.End < job.firstSaved.End || c.isIsolated(operation)
	})
	outages, blockages := c.outages, c.options.Blockages[job.id]
	if slices.ContainsFunc(answers, func(answer *Operation) bool { return answer.Status == StatusBlocked }) {
		blockages = append(c.findGroupAbsences(job), blockages...)
		if len(blockages) == 0 {
			c.report.UnconfirmedBlockedJobCount++
		}
	}
	if len(blockages) > 0 {
		c.report.BlockedJobCount++
		outages = sortIntervals(slices.Concat(outages, blockages))
	}
	deadline, last := c.getDeadline(job.firstSaved.End, outages), job.operations[len(job.operations)-1]
	if committed == nil {
		isExempt := deadline >= Forever
		if isExempt && len(blockages) > 0 {
			c.report.StillBlockedJobCount++
		}
		c.report.assert(P4, RuleNeverCommitted, job.id, isExempt, func() string {
			return fmt.Sprintf("%v; deadline %v; last operation: %v", job.firstSaved, deadline, last)
		})
		return
	}
	c.report.MaxCommitDelay = max(c.report.MaxCommitDelay, committed.End-job.firstSaved.End)
	lateIndex := slices.IndexFunc(answers, func(answer *Operation) bool {
		// A shard that is blocked for a known cause, or on a device that has just been cut off, may hide a commit that was in time.
		isRecent := func(period Interval) bool {
			return period.Start <= answer.End && answer.Start <= period.End+CommitTimeout
		}
		isExplained := answer.Status == StatusBlocked && (slices.ContainsFunc(outages, isRecent) ||
			slices.ContainsFunc(c.cuts, func(cut cut) bool { return cut.isMinority[answer.Node] && isRecent(cut.Interval) }))
		return answer.Start > deadline && !isExplained
	})
	if committed.End > deadline && lateIndex < 0 {
		c.report.UntimedJobCount++
		return
	}
	c.report.assert(P4, RuleLateCommit, job.id, lateIndex < 0, func() string {
		return fmt.Sprintf("%v, after the deadline %v of %v", answers[lateIndex], deadline, job.firstSaved)
	})
}
