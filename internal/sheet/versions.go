package sheet

import (
	"context"
	"errors"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/supply"
)

// maxRevisionGap bounds the reads for the predecessors of a hand-made revision number.
const maxRevisionGap = 100

// history holds the versions of a sheet, oldest first.
type history struct {
	versions   []*job
	namedIndex int // of the version that the request names
	nextID     string
}

func (h *history) getNamed() *job  { return h.versions[h.namedIndex] }
func (h *history) getLatest() *job { return h.versions[len(h.versions)-1] }

// loadHistory reads the sheet of which job id is a version, or into which that job has moved.
func (s *Service) loadHistory(ctx context.Context, id string) (*history, error) {
	if fingerprintPattern.MatchString(id) {
		moved, err := s.readRecord(ctx, id+movedSuffix)
		if err != nil {
			return nil, err
		}
		if moved != nil {
			id = moved.ID
		}
	}
	named, err := s.readJob(ctx, id, 0)
	if err != nil {
		return nil, err
	}
	if named == nil || IsRecord(id, named.Spec) {
		return nil, newError(client.CodeNotFound, "no sheet has the job ID %q", id)
	}
	h := &history{}
	stem, namedNumber, isRevision := cutRevision(id)
	var earlierIDs []string
	if isRevision {
		earlierIDs = append(earlierIDs, stem)
	}
	for number := max(2, namedNumber-min(namedNumber, maxRevisionGap)); number < namedNumber; number++ {
		earlierIDs = append(earlierIDs, formatRevisionID(stem, number))
	}
	for _, earlierID := range earlierIDs {
		earlier, err := s.readJob(ctx, earlierID, 0)
		if err != nil {
			return nil, err
		}
		if earlier != nil {
			h.versions = append(h.versions, earlier)
		}
	}
	h.namedIndex, h.versions = len(h.versions), append(h.versions, named)
	for number := max(namedNumber, 1) + 1; ; number++ {
		h.nextID = formatRevisionID(stem, number)
		later, err := s.readJob(ctx, h.nextID, 0)
		if later == nil {
			return h, err
		}
		h.versions = append(h.versions, later)
	}
}

// describeVersion returns the state of the history's named version, apart from any question.
func (s *Service) describeVersion(ctx context.Context, h *history, wait time.Duration) (client.Sheet, error) {
	named, latest := h.getNamed(), h.getLatest()
	if latest.isPending() && wait > 0 {
		committed, err := s.readJob(ctx, latest.id, wait)
		if err != nil {
			return client.Sheet{}, err
		}
		if committed != nil {
			latest, h.versions[len(h.versions)-1] = committed, committed
		}
	}
	switch {
	case latest.isWithdrawal():
		return makeWithdrawn(named.id, latest.id), nil
	case named.Spec.Input != latest.Spec.Input:
		return makeReplaced(named.id, latest.id), nil
	}
	return describeOutcome(latest), nil
}

func makeReplaced(id, latestID string) client.Sheet {
	return client.Sheet{ID: id, State: client.SheetReplaced, OtherID: latestID, Reason: "it was replaced by " + latestID}
}

func makeWithdrawn(id, withdrawalID string) client.Sheet {
	return client.Sheet{ID: id, State: client.SheetWithdrawn, OtherID: withdrawalID, Reason: "it was withdrawn by " + withdrawalID}
}

func makePending(id string) client.Sheet {
	return client.Sheet{ID: id, State: client.SheetPending, Reason: "it is saved, and has not run yet"}
}

func describeOutcome(version *job) client.Sheet {
	switch {
	case version.isPending():
		return makePending(version.id)
	case version.isRejected():
		return client.Sheet{ID: version.id, State: client.SheetRejected, Reason: DescribeFailure(version.Outcome)}
	}
	return client.Sheet{ID: version.id, State: client.SheetCounted}
}

func (s *Service) readTotals(ctx context.Context, version *job) ([]supply.Total, error) {
	output, err := s.readOutput(ctx, version)
	if err != nil {
		return nil, err
	}
	totals, err := supply.ParseTotals(output)
	if err != nil {
		return nil, newError(client.CodeInvalidRequest, "job %q is not a sheet, because its output is not that of %s: %v", version.id, ProgramName, err)
	}
	return totals, nil
}

// Get returns the state of the sheet that job id holds.
func (s *Service) Get(ctx context.Context, id string) (client.Sheet, error) {
	h, err := s.loadHistory(ctx, id)
	if err != nil {
		return client.Sheet{}, err
	}
	sheet, _, err := s.describeSheet(ctx, h, 0)
	return s.addAssignedDay(ctx, sheet, err)
}

// describeSheet is describeVersion with the open question, if any. It also reports whether the sheet is past all questions.
func (s *Service) describeSheet(ctx context.Context, h *history, wait time.Duration) (sheet client.Sheet, isDecided bool, err error) {
	sheet, err = s.describeVersion(ctx, h, wait)
	if err != nil || sheet.State != client.SheetCounted || !fingerprintPattern.MatchString(sheet.ID) {
		return sheet, true, err
	}
	confirmation, err := s.readRecord(ctx, sheet.ID+confirmedSuffix)
	if err != nil || confirmation != nil {
		return sheet, true, err
	}
	question, err := s.readRecord(ctx, sheet.ID+undecidedSuffix)
	if err != nil || question == nil {
		return sheet, false, err
	}
	sheet = makeUndecided(sheet.ID, question)
	// The other sheet may have been corrected since the question was recorded.
	other, err := s.loadHistory(ctx, question.ID)
	if err == nil {
		sheet.OtherID = other.getLatest().id
	}
	return sheet, true, ignoreNotFound(err)
}

// ignoreNotFound is for a job that a record names. An interrupted request may not have saved it, and a recovery may have lost it.
func ignoreNotFound(err error) error {
	if errors.Is(err, client.CodeNotFound) {
		return nil
	}
	return err
}

func makeUndecided(id string, question *record) client.Sheet {
	return client.Sheet{ID: id, State: client.SheetUndecided, Question: question.Question, OtherID: question.ID, Reason: question.Reason}
}

// Confirm makes the sheet that job id holds count despite any question about it.
func (s *Service) Confirm(ctx context.Context, id string) (client.Sheet, error) {
	h, err := s.loadHistory(ctx, id)
	if err != nil {
		return client.Sheet{}, err
	}
	_, err = s.writeRecord(ctx, h.getNamed().id+confirmedSuffix, record{})
	if err != nil {
		return client.Sheet{}, err
	}
	sheet, err := s.describeVersion(ctx, h, 0)
	return s.addAssignedDay(ctx, sheet, err)
}

// withdrawalContent is the output of a withdrawal, which adds no row to a merged table.
const withdrawalContent = "site,item,quantity,unit\n"

// Withdraw replaces the sheet that job id holds with nothing.
func (s *Service) Withdraw(ctx context.Context, id string) (client.Sheet, error) {
	for {
		h, err := s.loadHistory(ctx, id)
		if err != nil {
			return client.Sheet{}, err
		}
		sheet, err := s.describeVersion(ctx, h, 0)
		// A job that has moved was offered for withdrawal as an undecided sheet, and is now another sheet's correction.
		isMoved := h.getNamed().id != id
		switch {
		case err != nil || sheet.State == client.SheetWithdrawn:
			return sheet, err
		case sheet.State == client.SheetReplaced || isMoved:
			return sheet, newError(client.CodeInvalidRequest, "sheet %q is now %q; to withdraw that version, name it", id, h.getLatest().id)
		}
		_, _, err = s.submitJob(ctx, h.nextID, s.record, []byte(withdrawalContent), 0)
		if err != nil {
			return sheet, err
		}
	}
}
