package cli

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/sheet"
)

// unsettledStates lists the states that leave a sum incomplete. The first one that occurs sets the exit code.
var unsettledStates = []struct {
	state    client.SheetState
	exitCode int
}{
	{client.SheetUndecided, exitSpecMismatch}, {client.SheetRejected, exitJobFailed}, {client.SheetPending, exitPending}, {client.SheetQueued, exitQueued},
}

type unsettledCounts map[client.SheetState]int

func (c unsettledCounts) add(state client.SheetState) { c[state]++ }

// check returns an error if any sheet is not settled.
func (c unsettledCounts) check(subject string) error {
	var exitCode int
	var counts []string
	for _, unsettled := range unsettledStates {
		if count := c[unsettled.state]; count > 0 {
			exitCode, counts = cmp.Or(exitCode, unsettled.exitCode), append(counts, fmt.Sprint(count, " ", unsettled.state))
		}
	}
	if counts == nil {
		return nil
	}
	return newExitError(exitCode, "%s is incomplete: %s", subject, strings.Join(counts, ", "))
}

// checkSheet returns an error, with the reason and the remedy, unless the sheet from the file at path is settled.
func checkSheet(result *client.Sheet, path string) error {
	for _, unsettled := range unsettledStates {
		if unsettled.state == result.State && result.AssignedDay != client.NoDay {
			return newExitError(unsettled.exitCode, "%s: %s%s", escapeLine(result.ID), describeSheet(result, path), listRemedies(result, path))
		}
	}
	return nil
}

// describeSheet returns a sheet's state as its sender reads it. path may be empty.
func describeSheet(result *client.Sheet, path string) string {
	switch {
	case result.AssignedDay == client.NoDay:
		return "assigned to no day's sum"
	case result.State == client.SheetCounted && result.AssignedDay != "":
		return "assigned to the sum of " + result.AssignedDay
	case result.State == client.SheetCounted && sheet.GetDay(result.ID) == "":
		return "counted under its own job ID, in no day's sum"
	case result.State == client.SheetCounted && result.Repeated:
		return strings.TrimSuffix("already counted; "+result.Reason, "; ")
	case result.State == client.SheetCounted:
		return strings.TrimSuffix("counted; "+result.Reason, "; ")
	case result.State == client.SheetDuplicate:
		return "found twice: " + result.Reason
	case result.Question == client.QuestionOtherDay:
		return strings.TrimPrefix(result.Reason, "it is ")
	case result.Repeated && result.State.IsSettled():
		return fmt.Sprintf("already sent, and %s; to restore it, run `%s`", result.Reason, formatCorrection(result.OtherID, path))
	}
	return notCountedPrefix + result.Reason
}

// listRemedies returns the commands that settle a sheet, each on a new line.
func listRemedies(result *client.Sheet, path string) string {
	id := quoteArgument(result.ID)
	var remedies [][2]string
	switch {
	case result.Question == client.QuestionOtherDay:
		return "\n  If the stock is the same on both days, repeat the command with --again."
	case result.Question == client.QuestionUnknownDay:
		return "\n  Nothing was saved. Repeat the command with --day YYYY-MM-DD, and set the clock if it is wrong."
	case result.Question == client.QuestionUnassigned:
		return "\n  To give it a day: ceres assign YYYY-MM-DD " + id + "\n  To keep it out of every day: ceres assign none " + id
	case result.State == client.SheetRejected:
		remedies = [][2]string{{"To send a repaired file", formatCorrection(result.ID, path)}}
	case result.State != client.SheetUndecided:
		return ""
	case result.Question == client.QuestionOtherSites && path != "":
		remedies = [][2]string{{"If that is intended", formatCorrection(result.OtherID, path) + " --other-sites"}, {"If it is a different sheet", "ceres confirm " + id}}
	case result.Question == client.QuestionOtherSites:
		return fmt.Sprintf("\n  If that is intended: ceres confirm %s\n  To restore the earlier sheet: %s", id, formatCorrection(result.ID, path))
	case result.Question == client.QuestionAlreadyCorrected && path != "":
		remedies = [][2]string{{"To replace that correction", formatCorrection(result.OtherID, path)}}
	case result.Question == client.QuestionKnownName:
		remedies = [][2]string{{"If it is a correction", formatCorrection(result.OtherID, path)}, {"If it is a different sheet", "ceres confirm " + id}}
	case result.Question == "" && result.OtherID != "":
		remedies = [][2]string{{"To count both", "ceres confirm " + id}, {"To count it alone", "ceres withdraw " + quoteArgument(result.OtherID)}}
	default:
		remedies = [][2]string{{"To count it as it is", "ceres confirm " + id}}
	}
	var text strings.Builder
	for _, remedy := range append(remedies, [2]string{"To drop it", "ceres withdraw " + id}) {
		fmt.Fprintf(&text, "\n  %s: %s", remedy[0], remedy[1])
	}
	return text.String()
}

func formatCorrection(id, path string) string {
	return "ceres correct " + quoteArgument(id) + " " + quoteArgument(cmp.Or(path, "FILE"))
}

var plainArgument = regexp.MustCompile(`^[\pL\pN\pM@+./_-]+$`)

// quoteArgument keeps a user's text one argument of a POSIX shell command that is suggested for copying.
func quoteArgument(text string) string {
	if plainArgument.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(escapeLine(text), "'", `'\''`) + "'"
}

// announceSheet shows the ID that a sheet gets, unless the mesh has it already.
func (s *session) announceSheet(ctx context.Context, console *Console, submission client.SheetSubmission) (string, error) {
	today, err := callMesh(ctx, s, s.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Today, error) {
		return nodeClient.GetToday(ctx)
	})
	if err != nil {
		return "", err
	}
	submission.Day = cmp.Or(submission.Day, today.Day)
	id, err := sheet.DeriveID(submission.SheetOptions, submission.Content)
	if err == nil {
		console.printNotice("job ID: %s", id)
	}
	return id, err
}

func (s *session) sendSheet(ctx context.Context, submission client.SheetSubmission, timeout time.Duration) (*client.Sheet, error) {
	return callMajority(ctx, s, timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
		return nodeClient.SendSheet(ctx, submission)
	})
}

func (s *session) isQueued(ctx context.Context, id string) bool {
	outbox, err := s.client.Load().GetOutbox(ctx)
	return err == nil && slices.ContainsFunc(outbox.Entries, func(entry client.OutboxEntry) bool { return entry.ID == id })
}
