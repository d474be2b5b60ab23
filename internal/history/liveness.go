package history

import (
	"fmt"
	"time"
)

// getDeadline returns the end of the first CommitTimeout without an outage that begins at or after start.
func (c *checker) getDeadline(start time.Duration) time.Duration {
	for _, outage := range c.outages {
		if outage.Start < start+CommitTimeout {
			start = max(start, outage.End)
		}
	}
	return start + CommitTimeout + c.options.ClockUncertainty
}

// checkDeadline requires a saved job to commit within CommitTimeout of stability.
// Each "shard blocked" answer from the majority side restarts the timeout.
func (c *checker) checkDeadline(job *jobHistory) {
	committed := job.firstCommitted
	deadline := c.getDeadline(job.firstSaved.End)
	var lastAnswer, lateAnswer *Operation
	wasBlocked := false
	for _, operation := range job.operations {
		if committed != nil && operation.Start > committed.End || operation.End < job.firstSaved.End || c.isIsolated(operation) {
			continue
		}
		switch operation.Status {
		case StatusBlocked:
			wasBlocked = true
			deadline = max(deadline, c.getDeadline(operation.End))
			lastAnswer, lateAnswer = operation, nil
		case StatusSaved:
			lastAnswer = operation
			if operation.Start > deadline {
				lateAnswer = operation
			}
		}
	}
	if wasBlocked {
		c.report.BlockedJobCount++
	}
	if committed == nil {
		isStillBlocked := lastAnswer != nil && lastAnswer.Status == StatusBlocked
		if isStillBlocked {
			c.report.StillBlockedJobCount++
		}
		c.report.assert(P4, RuleNeverCommitted, job.id, isStillBlocked && c.options.AllowsBlockedJobs, func() string {
			return fmt.Sprintf("%v; deadline %v; last operation: %v", job.firstSaved, deadline, job.operations[len(job.operations)-1])
		})
		return
	}
	c.report.MaxCommitDelay = max(c.report.MaxCommitDelay, committed.End-job.firstSaved.End)
	if committed.End > deadline && lateAnswer == nil {
		c.report.UntimedJobCount++
		return
	}
	c.report.assert(P4, RuleLateCommit, job.id, lateAnswer == nil, func() string {
		return fmt.Sprintf("%v, after the deadline %v of %v", lateAnswer, deadline, job.firstSaved)
	})
}
