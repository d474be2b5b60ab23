package history

import (
	"fmt"
	"strings"
	"time"
)

// Promise is the index of a promise in Report.Promises.
type Promise uint8

// The promises, and the independent cross-check of P1 to P3.
const (
	P1 Promise = iota
	P2
	P3
	P4
	P5
	Linearizability
	promiseCount
)

var promiseTitles = [promiseCount]string{
	"a saved job has a valid receipt and is never lost",
	"one outcome per ID, correct and identical on every read",
	"a resubmission returns the committed outcome",
	"saved jobs commit in time, never on a minority side",
	"at most 1.05 executions per job without faults",
	"each ID is a linearizable register (Porcupine)",
}

func (p Promise) String() string {
	return [promiseCount]string{"P1", "P2", "P3", "P4", "P5", "linearizability"}[p]
}

// Verdict is the result of checking one promise.
type Verdict string

// The values of Verdict.
const (
	VerdictHeld       Verdict = "held"
	VerdictViolated   Verdict = "VIOLATED"
	VerdictNotChecked Verdict = "not checked" // the history has no case to judge
)

// MaxExampleCount bounds the violations that a report describes for each promise.
const MaxExampleCount = 10

// Violation describes one breach of a promise.
type Violation struct {
	Rule    Rule   `json:"rule"`
	JobID   string `json:"job_id,omitempty"`
	Message string `json:"message"`
}

func (v Violation) String() string { return fmt.Sprintf("%s: job %q: %s", v.Rule, v.JobID, v.Message) }

// PromiseReport is the verdict on one promise.
type PromiseReport struct {
	Name           string      `json:"name"`
	Verdict        Verdict     `json:"verdict"`
	CheckedCount   int         `json:"checked"`
	ViolationCount int         `json:"violations"`
	Examples       []Violation `json:"examples,omitempty"`
}

// Report is the result of Check.
type Report struct {
	Promises [promiseCount]PromiseReport `json:"promises"`

	OperationCount    int `json:"operations"`
	JobCount          int `json:"jobs"`
	SavedJobCount     int `json:"saved_jobs"` // committed jobs included
	CommittedJobCount int `json:"committed_jobs"`
	// BlockedJobCount counts saved jobs whose shard was blocked before their commit was
	// seen: the exception to P4. StillBlockedJobCount of them were never seen committed.
	BlockedJobCount      int `json:"blocked_jobs"`
	StillBlockedJobCount int `json:"still_blocked_jobs"`
	// UnconfirmedBlockedJobCount counts saved jobs with a "shard blocked" answer that no
	// known absence of devices explains. Their deadline does not restart.
	UnconfirmedBlockedJobCount int `json:"unconfirmed_blocked_jobs"`
	// UntimedJobCount counts saved jobs first seen committed after their deadline,
	// with no answer that proves the commit late.
	UntimedJobCount int `json:"untimed_jobs"`
	// MinorityOperationCount counts the requests that a minority side had to
	// refuse, and MinorityConfirmationCount those that it confirmed.
	MinorityOperationCount    int `json:"minority_operations"`
	MinorityConfirmationCount int `json:"minority_confirmations"`
	// InconclusiveJobCount counts the IDs on which Porcupine timed out.
	InconclusiveJobCount int `json:"inconclusive_jobs"`
	// MaxCommitDelay is the longest time from "saved" to the first report of the commit.
	MaxCommitDelay   time.Duration `json:"max_commit_delay_ns"`
	ExecutionsPerJob float64       `json:"executions_per_job"`
}

// CountViolations returns the number of violations of all promises.
func (r *Report) CountViolations() int {
	count := 0
	for _, promise := range r.Promises {
		count += promise.ViolationCount
	}
	return count
}

// ListViolations returns the examples of all promises.
func (r *Report) ListViolations() []Violation {
	var violations []Violation
	for _, promise := range r.Promises {
		violations = append(violations, promise.Examples...)
	}
	return violations
}

// String formats the verdicts, one promise a line, each followed by its examples.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d operations on %d job IDs: %d saved, %d committed, %.3f executions per job\n",
		r.OperationCount, r.JobCount, r.SavedJobCount, r.CommittedJobCount, r.ExecutionsPerJob)
	for index, promise := range r.Promises {
		fmt.Fprintf(&text, "%-15s %-11s %s (%d checks, %d violations)\n",
			promise.Name, promise.Verdict, promiseTitles[index], promise.CheckedCount, promise.ViolationCount)
		for _, violation := range promise.Examples {
			fmt.Fprintf(&text, "    %v\n", violation)
		}
	}
	if r.BlockedJobCount > 0 {
		fmt.Fprintf(&text, "%d saved jobs waited for a blocked shard; %d of them still do\n", r.BlockedJobCount, r.StillBlockedJobCount)
	}
	if r.UnconfirmedBlockedJobCount > 0 {
		fmt.Fprintf(&text, "%d saved jobs were reported blocked with most of their group present, and kept their deadline\n", r.UnconfirmedBlockedJobCount)
	}
	if r.UntimedJobCount > 0 {
		fmt.Fprintf(&text, "%d saved jobs were first seen committed after their deadline, so their commit time is unknown\n", r.UntimedJobCount)
	}
	if r.InconclusiveJobCount > 0 {
		fmt.Fprintf(&text, "Porcupine timed out on %d job IDs\n", r.InconclusiveJobCount)
	}
	return text.String()
}

// assert counts one check of promise, and a violation of rule unless isSatisfied.
// describe is called only for the violations that become examples.
func (r *Report) assert(promise Promise, rule Rule, jobID string, isSatisfied bool, describe func() string) {
	entry := &r.Promises[promise]
	entry.CheckedCount++
	if isSatisfied {
		return
	}
	entry.ViolationCount++
	if len(entry.Examples) < MaxExampleCount {
		entry.Examples = append(entry.Examples, Violation{Rule: rule, JobID: jobID, Message: describe()})
	}
}

func (r *Report) setVerdicts() {
	for promise := range promiseCount {
		entry := &r.Promises[promise]
		entry.Name = promise.String()
		switch {
		case entry.ViolationCount > 0:
			entry.Verdict = VerdictViolated
		case entry.CheckedCount > 0:
			entry.Verdict = VerdictHeld
		default:
			entry.Verdict = VerdictNotChecked
		}
	}
}

func (o *Operation) String() string {
	text := fmt.Sprintf("%s on node %d [%v, %v]", o.Kind, o.Node, o.Start, o.End)
	if o.Kind == KindSubmit {
		text += fmt.Sprintf(" of spec %v", o.Spec)
	}
	text += " = " + o.Status.String()
	if o.Status == StatusCommitted {
		text += fmt.Sprintf(" outcome %v result %v", o.Outcome.Whole, o.Outcome.Result)
	}
	if o.Failure != "" {
		text += " (" + o.Failure + ")"
	}
	if o.IsMismatch {
		text += " (spec mismatch)"
	}
	return text
}
