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
	case result.State == client.SheetCounted && result.IsProvisional:
		return "counted" + map[bool]string{true: " as a delivery"}[result.IsDelivery] + " unless the sum has a question"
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
	case !result.State.IsSettled() && strings.Contains(result.Reason, answerCommandMention):
		remedies = []string{"To answer: ceres answer " + id}
		if result.Question == client.QuestionChangedAnswer {
			remedies = append(remedies, "To count it as it is: "+confirmation)
		}
	case result.State == client.SheetRejected:
		remedies = []string{"To send a repaired file: " + formatCorrection(result, path)}
	case result.State != client.SheetUndecided:
		return ""
	case len(result.Others) > 0:
		var otherIDs []string
		for _, other := range result.Others {
			otherIDs = append(otherIDs, quoteArgument(other.ID))
		}
		remedies = listAnswers(result.Others, id+" "+strings.Join(otherIDs, " ")+seenState)
	case result.Question == client.QuestionUnknownSite:
		remedies = []string{"If the name is misspelt: " + formatCorrection(result, path), "If it is another site: " + confirmation}
	default:
		remedies = []string{"To count it as it is: " + confirmation}
	}
	return "\n  " + strings.Join(append(remedies, "To drop it: ceres withdraw "+id+seenState), "\n  ")
}

// listAnswers returns the commands that answer a question about others.
func listAnswers(others []client.OtherSheet, arguments string) (remedies []string) {
	replaced, added := "that sheet", "it"
	if len(others) > 1 {
		replaced, added = "them (omit those that it does not)", "them"
	}
	var otherSites []string
	needsFlag := false
	for _, other := range others {
		otherSites, needsFlag = append(otherSites, other.OtherSites...), needsFlag || other.NeedsOtherSites
	}
	switch sites := escapeLine(sheet.JoinSites(otherSites)); {
	case needsFlag:
		remedies = []string{"If it replaces " + replaced + ", and the totals that it lacks leave the sum: ceres replace " + arguments + " --other-sites"}
	case otherSites != nil:
		remedies = []string{
			"If it replaces " + replaced + " at its own sites, and the totals of " + sites + " stay: ceres replace " + arguments,
			"If the totals of " + sites + " leave the sum too: ceres replace " + arguments + " --other-sites",
		}
	default:
		remedies = []string{"If it replaces " + replaced + ": ceres replace " + arguments}
	}
	return append(remedies, "If it adds to "+added+": ceres confirm "+arguments)
}

func formatCorrection(result *client.Sheet, path string) string {
	return "ceres correct " + quoteSheetID(result) + " " + quoteArgument(cmp.Or(path, "FILE"))
}

func quoteSheetID(result *client.Sheet) string {
	return quoteArgument(result.ID)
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

// fixIdentity makes all attempts one event: they share a token, and keep today unless that is in doubt. It returns the ID of the job.
func fixIdentity(submission *client.SheetSubmission, today *client.Today) (string, error) {
	if submission.Token = client.GenerateToken(); today.Doubt == "" {
		submission.SubmittedOn = today.Day
	}
	options := submission.SheetOptions
	options.Day = cmp.Or(options.Day, today.Day)
	return sheet.FormatID(options, submission.Token)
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
