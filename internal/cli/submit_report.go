package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"cepheid.example/ceres/client"
)

// submitResult is a line of `ceres submit --json`.
type submitResult struct {
	ID   string `json:"id"`
	File string `json:"file,omitempty"`
	*client.Job
	Sheet *client.Sheet `json:"sheet,omitempty"`
	Error *client.Error `json:"error,omitempty"`

	// note says what else the sender should know of a job that is not a sheet.
	note string
	// verdict is set if the job is saved and does not count.
	verdict error
}

// submitReport prints one line per job, and a progress bar below them on a terminal.
type submitReport struct {
	console   *Console
	isJSON    bool
	itemCount int
	progress  *mpb.Progress // nil without a bar
	bar       *mpb.Bar
	stdout    io.Writer

	mutex           sync.Mutex
	savedCount      int // without the jobs that are known to have failed
	pendingCount    int // of savedCount
	queuedCount     int
	mismatchCount   int
	notCountedCount int
	mismatchErr     error // the first
	otherErr        error // the first
}

func newSubmitReport(console *Console, itemCount int, isJSON bool) *submitReport {
	report := &submitReport{console: console, isJSON: isJSON, itemCount: itemCount, stdout: console.Stdout}
	if itemCount > 1 && !isJSON && isTerminal(console.Stderr) {
		report.progress = mpb.New(mpb.WithOutput(console.Stderr))
		report.bar = report.progress.AddBar(int64(itemCount),
			mpb.PrependDecorators(decor.CountersNoUnit("%d/%d jobs")), mpb.AppendDecorators(decor.AverageETA(decor.ET_STYLE_GO)))
		if isTerminal(console.Stdout) {
			report.stdout = report.progress
		}
	}
	return report
}

func (r *submitReport) addResult(result submitResult, err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bar != nil {
		defer r.bar.Increment()
	}
	if err != nil {
		result.Error = describeError(err)
		result.Job = result.Error.Job
	}
	description := r.countResult(&result, err)
	if r.isJSON {
		return r.console.PrintJSON(result)
	}
	_, err = fmt.Fprintf(r.stdout, "%s\t%s\n", escapeLine(cmp.Or(result.ID, result.File)), escapeLine(description))
	return err
}

// countResult returns the text of a result.
func (r *submitReport) countResult(result *submitResult, err error) string {
	switch {
	case err != nil && result.Error.Code == client.CodeSpecMismatch:
		r.mismatchCount++
		r.mismatchErr = cmp.Or(r.mismatchErr, err)
		return "mismatch: the ID belongs to a different program or input"
	case err != nil:
		r.otherErr = cmp.Or(r.otherErr, err)
		if result.Sheet != nil && result.Sheet.Question == client.QuestionUnknownDay {
			return describeSheet(result.Sheet)
		}
		return "failed: " + err.Error()
	case result.Job != nil && result.State == client.StateQueued:
		r.queuedCount++
		return "queued, not saved"
	}
	r.countSavedJob(result)
	var description string
	switch {
	case result.Job != nil && result.Receipt != nil:
		receipt := result.Receipt
		description = fmt.Sprintf("%s in epoch %d by %d of %d devices: %s",
			result.State, receipt.Epoch, len(receipt.StoredBy), len(receipt.Group), strings.Join(abbreviateDeviceIDs(receipt.StoredBy), " "))
	case result.Sheet != nil:
		description = describeSheet(result.Sheet)
	case result.Outcome.DescribeFailure() != "":
		description = notCountedPrefix + result.Outcome.DescribeFailure()
	default:
		description = string(result.State)
	}
	return strings.TrimSuffix(description+"; "+result.note, "; ")
}

func (r *submitReport) countSavedJob(result *submitResult) {
	r.otherErr = cmp.Or(r.otherErr, result.verdict)
	switch chooseExitCode(result.verdict) {
	case exitJobFailed, exitLimitExceeded:
		return
	case exitSpecMismatch:
		r.mismatchErr = cmp.Or(r.mismatchErr, result.verdict)
	}
	r.savedCount++
	if result.verdict != nil {
		r.notCountedCount++
	} else if result.Job != nil && result.State == client.StateSaved {
		r.pendingCount++
	}
}

// finishReport returns the error that sets the exit code. A mismatch or an
// undecided sheet ranks first, because repeating the command cannot resolve it.
func (r *submitReport) finishReport() error {
	if r.progress != nil {
		r.progress.Wait()
	}
	if r.itemCount > 1 {
		r.console.printNotice("%d jobs: %d saved, %d queued, %d mismatched, %d failed",
			r.itemCount, r.savedCount, r.queuedCount, r.mismatchCount, r.itemCount-r.savedCount-r.queuedCount-r.mismatchCount)
		if r.notCountedCount > 0 {
			r.console.printNotice("%d of the saved jobs are not counted", r.notCountedCount)
		}
		if r.pendingCount > 0 {
			r.console.printNotice("%d of the saved jobs have no outcome yet and may still fail; `ceres list` shows their outcomes", r.pendingCount)
		}
	}
	err := cmp.Or(r.mismatchErr, r.otherErr)
	if err == nil && r.queuedCount > 0 {
		return newExitError(exitQueued, "queued, not saved: the node submits its outbox when the mesh is available; `ceres outbox` lists what is left")
	}
	return err
}

// abbreviateDeviceIDs keeps 32 bits of each ID.
func abbreviateDeviceIDs(ids []string) []string {
	abbreviated := make([]string, len(ids))
	for index, id := range ids {
		abbreviated[index] = fmt.Sprintf("%.8s", id)
	}
	return abbreviated
}
