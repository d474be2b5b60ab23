package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
)

// Verdict joins all evidence on the correctness of a run.
type Verdict struct {
	History  *history.Report `json:"history"`
	Defects  Defects         `json:"invalid_answers"`
	ReadBack ReadBack        `json:"read_back"`
}

// Judge reads every job back for at most readBackTimeout, completes record with the
// driver's operations and the cluster's executions and processes, and checks it.
func (d *Driver) Judge(ctx context.Context, record *history.History, cluster *harness.Cluster, readBackTimeout time.Duration) Verdict {
	readBack := d.ReadBack(ctx, math.MaxInt, readBackTimeout)
	record.Operations = d.Recorder.ListOperations()
	counters := cluster.MeasureUsage(ctx).Counters
	record.ExecutionCount, record.SpotCheckCount = uint64(counters[harness.CounterExecutions]), uint64(counters[harness.CounterSpotChecks])
	record.Processes = cluster.ListProcesses(d.Recorder.GetOrigin())
	return Verdict{
		History: history.Check(record, history.Options{MaxGroupSize: cluster.GetGroupSize()}),
		Defects: d.Recorder.GetDefects(), ReadBack: readBack,
	}
}

// CountViolations counts broken promises and invalid answers.
func (v *Verdict) CountViolations() int { return v.History.CountViolations() + v.Defects.Count }

// GetError returns nil if the run was correct, had saved jobs, and all of them could be read back.
func (v *Verdict) GetError() error {
	switch {
	case v.CountViolations() > 0:
		return fmt.Errorf("found %d violations, such as %s", v.CountViolations(), v.describeFirstViolation())
	case v.ReadBack.UnreadableCount > 0:
		return fmt.Errorf("%d saved jobs could not be read back, of which the load limit still refused %d when the time ended; for example %q",
			v.ReadBack.UnreadableCount, v.ReadBack.RefusedCount, v.ReadBack.UnreadableExample)
	case v.History.CommittedJobCount == 0:
		return errors.New("no job was committed")
	}
	return nil
}

func (v *Verdict) describeFirstViolation() string {
	if violations := v.History.ListViolations(); len(violations) > 0 {
		return violations[0].String()
	}
	return fmt.Sprintf("%q", v.Defects.Examples[:min(1, len(v.Defects.Examples))])
}

func (v *Verdict) String() string {
	var text strings.Builder
	text.WriteString(v.History.String())
	fmt.Fprintf(&text, "read back %d job IDs; %d saved jobs were unreadable\n", v.ReadBack.ReadCount, v.ReadBack.UnreadableCount)
	if v.ReadBack.UnreadableCount > 0 {
		fmt.Fprintf(&text, "    %q\n", v.ReadBack.UnreadableExample)
	}
	if v.Defects.Count > 0 {
		fmt.Fprintf(&text, "%d answers broke the API's contract\n", v.Defects.Count)
	}
	for _, example := range v.Defects.Examples {
		fmt.Fprintf(&text, "    %q\n", example)
	}
	return text.String()
}
