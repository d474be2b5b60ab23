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
	"cepheid.example/ceres/internal/crew/sheet"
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
		if unsettled.state == result.State && result.Day != client.NoDay {
			return newExitError(unsettled.exitCode, "%s: %s%s%s", escapeLine(result.ID), describeSheet(result), describeOthers(result), listRemedies(result, path))
		}
	}
	return nil
}

// describeSheet returns a sheet's state as its sender reads it.
func describeSheet(result *client.Sheet) string {
	notes := append([]string{describeState(result)}, result.Omissions...)
	if result.State == client.SheetCounted && result.Reason != "" {
		notes = slices.Insert(notes, 1, result.Reason)
	}
	return strings.Join(notes, "; ")
}

func describeState(result *client.Sheet) string {
	switch {
	case result.State == client.SheetCounted && result.Day == client.NoDay:
		return "assigned to no day's sum"
	case result.State == client.SheetCounted && result.AssignedDay != "":
		return "assigned to the sum of " + result.AssignedDay
	case result.State == client.SheetCounted && result.Day == "":
		return "counted under its own job ID, in no day's sum"
	case result.State == client.SheetCounted:
		return map[bool]string{true: "already "}[result.Repeated] + "counted" + map[bool]string{true: " as a delivery"}[result.IsDelivery]
	case result.State == client.SheetDuplicate:
		return "found twice: " + result.Reason
	case result.Repeated && result.State == client.SheetReplaced:
		return fmt.Sprintf("already sent, and %s; to restore it, run `ceres replace %s %s --decision-count %d`", result.Reason, quoteSheetID(result), quoteArgument(result.OtherID), result.DecisionCount)
	case result.Repeated && result.State == client.SheetWithdrawn:
		return fmt.Sprintf("already sent, and %s; to restore it, run `ceres undo %s --decision-count %d`", result.Reason, quoteSheetID(result), result.DecisionCount)
	}
	return notCountedPrefix + result.Reason
}

// describeOthers returns the sheets that a question refers to, with the totals that differ, each on a new line.
func describeOthers(result *client.Sheet) string {
	var text strings.Builder
	if len(result.Others) > 0 && !result.SentAt.IsZero() {
		text.WriteString("\n  This sheet" + escapeLine(describeOrigin(result.SheetOrigin)))
	}
	for _, other := range result.Others {
		fmt.Fprintf(&text, "\n  %s%s", escapeLine(other.ID), escapeLine(describeOrigin(other.SheetOrigin)))
		for _, difference := range other.Differences {
			text.WriteString("\n    " + escapeLine(fmt.Sprintf("%s, %s: %s there, %s in this sheet", difference.Site, difference.Item,
				formatQuantity(difference.OtherQuantity, difference.Unit), formatQuantity(difference.Quantity, difference.Unit))))
		}
		if omittedCount := other.DifferenceCount - len(other.Differences); omittedCount > 0 {
			fmt.Fprintf(&text, "\n    and %d more differences", omittedCount)
		} else if other.DifferenceCount == 0 {
			text.WriteString("\n    the same totals")
		}
	}
	return text.String()
}

func formatQuantity(quantity, unit string) string {
	if quantity == "" {
		return "none"
	}
	return strings.TrimSpace(quantity + " " + unit)
}

func describeOrigin(origin client.SheetOrigin) string {
	if origin.SentAt.IsZero() {
		return ""
	}
	return fmt.Sprintf(": %s %q, sent %s from %s", describeKind(origin), origin.Name, formatSendTime(origin), describeSender(origin.Device, origin.DeviceName))
}

func describeSender(shortID, name string) string {
	if name == "" {
		return "device " + shortID
	}
	return fmt.Sprintf("device %s (%q)", shortID, name)
}

func describeKind(origin client.SheetOrigin) string {
	if origin.IsDelivery {
		return "delivery"
	}
	return "stock count"
}

func formatSendTime(origin client.SheetOrigin) string {
	if origin.SentAt.IsZero() {
		return ""
	}
	return origin.SentAt.Format("2006-01-02 15:04")
}

// listRemedies returns the commands that settle a sheet, each on a new line. They name its state, because they may be run at any later time.
func listRemedies(result *client.Sheet, path string) string {
	id := quoteSheetID(result)
	seenState := fmt.Sprint(" --decision-count ", result.DecisionCount)
	confirmation := "ceres confirm " + id + " --question " + quoteArgument(string(result.Question)) + seenState
	var remedies []string
	switch {
	case result.Question == client.QuestionUnknownDay:
		return "\n  Nothing was saved. Repeat the command with --day YYYY-MM-DD --confirm-day, and set the clock if it is wrong."
	case result.Question == client.QuestionUnassigned:
		return "\n  To give it a day: ceres assign YYYY-MM-DD " + id + seenState + "\n  To keep it out of every day: ceres assign none " + id + seenState
	case result.State == client.SheetRejected:
		remedies = []string{"To send a repaired file: " + formatCorrection(result, path)}
	case result.State != client.SheetUndecided:
		return ""
	case len(result.Others) > 0:
		var otherIDs []string
		for _, other := range result.Others {
			otherIDs = append(otherIDs, quoteArgument(sheet.FormatCommandID(other.ID, other.SheetOrigin)))
		}
		arguments := id + " " + strings.Join(otherIDs, " ") + seenState
		remedies = []string{"If it replaces that sheet: ceres replace " + arguments, "If it adds to it: ceres confirm " + arguments}
		if len(otherIDs) > 1 {
			remedies = []string{"If it replaces them (omit those that it does not): ceres replace " + arguments, "If it adds to them: ceres confirm " + arguments}
		}
	case result.Question == client.QuestionUnknownSite:
		remedies = []string{"If the name is misspelt: " + formatCorrection(result, path), "If it is another site: " + confirmation}
	default:
		remedies = []string{"To count it as it is: " + confirmation}
	}
	return "\n  " + strings.Join(append(remedies, "To drop it: ceres withdraw "+id+seenState), "\n  ")
}

func formatCorrection(result *client.Sheet, path string) string {
	return "ceres correct " + quoteSheetID(result) + " " + quoteArgument(cmp.Or(path, "FILE"))
}

func quoteSheetID(result *client.Sheet) string {
	return quoteArgument(sheet.FormatCommandID(result.ID, result.SheetOrigin))
}

var plainArgument = regexp.MustCompile(`^[\pL\pN\pM@+./_-]+$`)

// quoteArgument keeps a user's text one argument of a POSIX shell command that is suggested for copying.
func quoteArgument(text string) string {
	if plainArgument.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(escapeLine(text), "'", `'\''`) + "'"
}

func (s *session) getToday(ctx context.Context) (*client.Today, error) {
	return callMesh(ctx, s, s.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Today, error) {
		return nodeClient.GetToday(ctx)
	})
}

// setSubmissionDay makes all attempts keep today, unless that is in doubt.
func setSubmissionDay(submission *client.SheetSubmission, today *client.Today) {
	if today.Doubt == "" {
		submission.SubmittedOn = today.Day
	}
}

// predictSheetID returns the ID that a sheet gets unless the mesh knows its fingerprint. Only the node's answer has the final ID.
func predictSheetID(submission client.SheetSubmission, today *client.Today) (string, error) {
	submission.Day = cmp.Or(submission.Day, today.Day)
	return sheet.DeriveID(submission.SheetOptions, submission.Content)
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
