package sheet

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
)

const (
	// assignmentPrefix starts the IDs of the records HASH/N that give a sheet its day. The highest N is in effect.
	assignmentPrefix = ProgramName + "/assignment/"
	// undatedPrefix starts the IDs of the queued files that the mesh holds until a person gives them a day.
	undatedPrefix = ProgramName + "/undated/"
)

func formatAssignmentID(originalID string, index int) string {
	return assignmentPrefix + hashKey(originalID) + "/" + strconv.Itoa(index)
}

// readAssignment returns the number of assignments of the sheet that job id holds, and the day of the last one.
func (s *Service) readAssignment(ctx context.Context, id string) (count int, day string, err error) {
	originalID, _ := splitRevisions(id)
	for ; ; count++ {
		next, err := s.readRecord(ctx, formatAssignmentID(originalID, count))
		if next == nil {
			return count, day, err
		}
		day = next.Day
	}
}

// Assign puts the sheet that job id holds, with all its versions, in the sum of day, which may be [client.NoDay].
func (s *Service) Assign(ctx context.Context, id, day string) (client.Sheet, error) {
	if day != client.NoDay {
		_, err := FormatDayPrefix(day)
		if err != nil {
			return client.Sheet{}, err
		}
	}
	h, err := s.loadHistory(ctx, id)
	if err != nil {
		return client.Sheet{}, err
	}
	originalID, _ := splitRevisions(h.getNamed().id)
	for {
		count, assignedDay, err := s.readAssignment(ctx, originalID)
		switch {
		case err != nil:
			return client.Sheet{}, err
		case assignedDay == day:
			return s.Get(ctx, id)
		}
		_, err = s.submitRecord(ctx, formatAssignmentID(originalID, count), record{ID: originalID, Day: day}, outcomeTimeout)
		if err != nil {
			return client.Sheet{}, err
		}
	}
}

// addAssignedDay completes the result of a request about an existing sheet, unless the request failed with err.
func (s *Service) addAssignedDay(ctx context.Context, sheet client.Sheet, err error) (client.Sheet, error) {
	if err == nil {
		_, sheet.AssignedDay, err = s.readAssignment(ctx, sheet.ID)
	}
	return sheet, err
}

// SendQueued is Send for a sheet that was queued under queuedID, and so belongs to that ID's day.
// Its sender may have left. If Send would save nothing, the file is therefore
// saved without a day, which every sum reports until a person settles it.
func (s *Service) SendQueued(ctx context.Context, submission client.SheetSubmission, queuedID string) (client.Sheet, error) {
	r := s.newSending(submission)
	sheet, sendErr := r.sendSheet(ctx, GetDay(queuedID))
	if ignoreNotFound(sendErr) != nil {
		return sheet, sendErr
	}
	label := cleanName(GetDay(queuedID) + " " + cmp.Or(cleanName(r.Name), "unnamed"))
	undatedID := undatedPrefix + label + "@" + r.fingerprint[:idFingerprintSize]
	if sendErr == nil && sheet.Question != client.QuestionUnknownDay && sheet.Question != client.QuestionOtherDay {
		undated, err := s.readJob(ctx, undatedID, 0)
		if undated != nil {
			_, err = s.writeRecord(ctx, undatedID+movedSuffix, record{ID: sheet.ID})
		}
		return sheet, err
	}
	undated, err := r.saveUndated(ctx, undatedID)
	if err != nil || undated.AssignedDay != "" || undated.State == client.SheetWithdrawn {
		return undated, err
	}
	return sheet, sendErr
}

func (r *sending) saveUndated(ctx context.Context, id string) (client.Sheet, error) {
	if r.Replaces != "" {
		_, err := r.writeRecord(ctx, id+undecidedSuffix, record{Reason: "it was queued as a correction of " + r.Replaces + ", which does not exist"})
		if err != nil {
			return client.Sheet{}, err
		}
	}
	_, _, err := r.submitJob(ctx, id, r.tally, r.Content, r.Wait)
	if err != nil {
		return client.Sheet{}, err
	}
	return r.Get(ctx, id)
}

// explainMissingDay returns why the sheet with originalID needs an assignment.
func explainMissingDay(originalID string) string {
	switch day := GetDay(originalID); {
	case day != "":
		return "the clocks disagreed about the day, and one that may be ahead put it in " + day
	case strings.HasPrefix(originalID, undatedPrefix):
		return "it waits in a device's outbox, because its day or the sheet that it corrects is in doubt"
	}
	return "it was sent under its own job ID, which names no day"
}
