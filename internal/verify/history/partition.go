package history

import (
	"fmt"
	"time"
)

// maxCommitInFlightTime is how long after a cut an execution may end and still
// count as "a commit already under way". It applies only to jobs submitted before
// the cut, whose barrier replies may have crossed it in time.
const maxCommitInFlightTime = time.Second

type cut struct {
	*Partition
	isMinority map[int]bool
}

func indexPartitions(partitions []Partition) []cut {
	cuts := make([]cut, len(partitions))
	for index := range partitions {
		cuts[index] = cut{&partitions[index], make(map[int]bool, len(partitions[index].Minority))}
		for _, node := range partitions[index].Minority {
			cuts[index].isMinority[node] = true
		}
	}
	return cuts
}

// isIsolated reports whether the operation overlaps a cut that had its node on the minority side.
func (c *checker) isIsolated(operation *Operation) bool {
	for _, cut := range c.cuts {
		if operation.Start <= cut.End && operation.End >= cut.Start && cut.isMinority[operation.Node] {
			return true
		}
	}
	return false
}

// checkMinority forbids a minority side to report as saved or committed a job first
// submitted after the cut, or as committed a job that was still executing at the cut.
func (c *checker) checkMinority(job *jobHistory) {
	if len(job.submissions) == 0 {
		return
	}
	firstStart := job.submissions[0].Start
	earliestFinish := firstStart + job.submissions[0].MinRunTime
	for _, submission := range job.submissions {
		earliestFinish = min(earliestFinish, submission.Start+submission.MinRunTime)
	}
	uncertainty := c.options.ClockUncertainty
	for _, cut := range c.cuts {
		forbiddenStatus := StatusSaved
		switch {
		case firstStart > cut.Start+uncertainty:
		case earliestFinish > cut.Start+uncertainty+maxCommitInFlightTime && !cut.IsOneWay:
			forbiddenStatus = StatusCommitted
		default:
			continue
		}
		judgedUntil := cut.End
		for _, operation := range job.operations {
			if cut.IsOneWay && operation.Kind == KindSubmit && !cut.isMinority[operation.Node] {
				judgedUntil = min(judgedUntil, operation.Start)
			}
		}
		for _, operation := range job.operations {
			if !cut.isMinority[operation.Node] || operation.End < cut.Start || operation.End+uncertainty >= judgedUntil {
				continue
			}
			isConfirmed := operation.Status >= forbiddenStatus
			c.report.MinorityOperationCount++
			if isConfirmed {
				c.report.MinorityConfirmationCount++
			}
			c.report.assert(P4, RuleMinorityConfirmed, job.id, !isConfirmed, func() string {
				return fmt.Sprintf("%v on the minority side of the cut [%v, %v]; first submitted at %v", operation, cut.Start, cut.End, firstStart)
			})
		}
	}
}
