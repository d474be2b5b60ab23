package history

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"
)

// The limits that the promises state.
const (
	CommitTimeout       = 60 * time.Second
	MaxExecutionsPerJob = 1.05
)

// Rule names one check.
type Rule string

// The values of Rule.
const (
	RuleInvalidReceipt     Rule = "invalid-receipt"
	RuleLostJob            Rule = "lost-job"
	RuleNeverSubmitted     Rule = "never-submitted"
	RuleSecondOutcome      Rule = "second-outcome"
	RuleWrongResult        Rule = "wrong-result"
	RulePendingAfterCommit Rule = "pending-after-commit"
	RuleSecondSpec         Rule = "second-spec"
	RuleFalseMismatch      Rule = "false-mismatch"
	RuleMinorityConfirmed  Rule = "minority-confirmed"
	RuleLateCommit         Rule = "late-commit"
	RuleNeverCommitted     Rule = "never-committed"
	RuleTooManyExecutions  Rule = "too-many-executions"
	RuleNotLinearizable    Rule = "not-linearizable"
)

// Options describe the run. The zero value is valid.
type Options struct {
	// MinGroupSize and MaxGroupSize bound the group of a receipt; 0 means no bound.
	MinGroupSize, MaxGroupSize int
	// ClockUncertainty is the largest offset between the clocks of two recorders.
	// One operation precedes another only if it does so by more than this.
	ClockUncertainty time.Duration
	// Blockages holds, by job ID, the periods in which a recorder that inspects the devices has found the job's shard blocked.
	Blockages map[string][]Interval
}

// Check judges history. Before calling it, the recorder reads every saved job
// until the job is committed or its deadline has passed: a saved job that was
// never seen committed violates P4.
func Check(history *History, options Options) *Report {
	c := checker{
		options:   options,
		report:    &Report{OperationCount: len(history.Operations)},
		cuts:      indexPartitions(history.Partitions),
		outages:   sortIntervals(history.Outages),
		processes: indexProcesses(history.Processes),
	}
	for operations := range groupByJob(history.Operations) {
		job := summarizeJob(operations)
		c.report.JobCount++
		if job.firstSaved != nil {
			c.report.SavedJobCount++
			c.checkReceipts(&job)
			c.checkDurability(&job)
			c.checkSpecs(&job)
			c.checkDeadline(&job)
		}
		if job.firstCommitted != nil {
			c.report.CommittedJobCount++
			c.checkOutcomes(&job)
		}
		c.checkMinority(&job)
		c.checkLinearizability(&job)
	}
	c.checkExecutions(history)
	c.report.setVerdicts()
	return c.report
}

type checker struct {
	options   Options
	report    *Report
	cuts      []cut
	outages   []Interval // sorted by Start
	processes map[DeviceID][]Process
}

// precedes reports whether first certainly ended before second began.
func (c *checker) precedes(first, second *Operation) bool {
	return first.End+c.options.ClockUncertainty < second.Start
}

// chanceSpotCheckCount spot checks are not held against P5, which bounds an average: one check in a run of ten jobs is chance.
// A 1% sample exceeds 5% of any number of jobs by more than this with a probability below 10⁻⁶.
const chanceSpotCheckCount = 5

func (c *checker) checkExecutions(history *History) {
	if c.report.SavedJobCount == 0 {
		return
	}
	c.report.ExecutionsPerJob = float64(history.ExecutionCount+history.SpotCheckCount) / float64(c.report.SavedJobCount)
	// Fewer executions than commits means that the recorder could not count them all.
	if history.HasFaults || history.ExecutionCount < uint64(c.report.CommittedJobCount) {
		return
	}
	judgedCount := history.ExecutionCount + history.SpotCheckCount - min(history.SpotCheckCount, chanceSpotCheckCount)
	c.report.assert(P5, RuleTooManyExecutions, "", float64(judgedCount)/float64(c.report.SavedJobCount) <= MaxExecutionsPerJob, func() string {
		return fmt.Sprintf("%d executions and %d spot checks for %d saved jobs", history.ExecutionCount, history.SpotCheckCount, c.report.SavedJobCount)
	})
}

// jobHistory holds the operations on one job ID.
type jobHistory struct {
	id         string
	operations []*Operation // sorted by Start
	// submissions has the earliest submission of each distinct spec, sorted by Start.
	submissions []*Operation
	// firstSaved is the earliest answer that shows the job saved or committed, and
	// firstCommitted the earliest that shows it committed.
	firstSaved, firstCommitted *Operation
}

func summarizeJob(operations []*Operation) jobHistory {
	job := jobHistory{id: operations[0].JobID, operations: operations}
	for _, operation := range operations {
		if operation.Kind == KindSubmit && job.findSubmission(operation.Spec) == nil {
			job.submissions = append(job.submissions, operation)
		}
		if operation.Status >= StatusSaved && (job.firstSaved == nil || operation.End < job.firstSaved.End) {
			job.firstSaved = operation
		}
		if operation.Status == StatusCommitted && (job.firstCommitted == nil || operation.End < job.firstCommitted.End) {
			job.firstCommitted = operation
		}
	}
	return job
}

func (j *jobHistory) findSubmission(spec Fingerprint) *Operation {
	for _, submission := range j.submissions {
		if submission.Spec == spec {
			return submission
		}
	}
	return nil
}

// groupByJob yields the operations of each job ID sorted by Start, in the order
// of the IDs' first appearance, so that a report is deterministic.
func groupByJob(operations []Operation) iter.Seq[[]*Operation] {
	return func(yield func([]*Operation) bool) {
		jobIndexes := make(map[string]int, len(operations)/2)
		var jobs [][]*Operation
		for index := range operations {
			operation := &operations[index]
			jobIndex, isKnown := jobIndexes[operation.JobID]
			if !isKnown {
				jobIndex = len(jobs)
				jobIndexes[operation.JobID] = jobIndex
				jobs = append(jobs, nil)
			}
			jobs[jobIndex] = append(jobs[jobIndex], operation)
		}
		for _, job := range jobs {
			slices.SortStableFunc(job, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
			if !yield(job) {
				return
			}
		}
	}
}
