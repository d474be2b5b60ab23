package sheet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
)

// sendCorrection first runs the content as an undecided sheet, the candidate. If the
// correction is then refused or interrupted, the sum reports that candidate.
// Otherwise the content becomes the next revision, which only one correction can.
func (r *sending) sendCorrection(ctx context.Context) (client.Sheet, error) {
	h, err := r.loadHistory(ctx, r.Replaces)
	if err != nil {
		return client.Sheet{}, err
	}
	if h.getNamed().hasTotals() {
		_, err = r.readTotals(ctx, h.getNamed())
		if err != nil {
			return client.Sheet{}, err
		}
	}
	firstID, _, err := r.claimContent(ctx, "")
	candidateID := firstID
	if directory := getDirectory(r.derivedID); err == nil && getDirectory(firstID) != directory {
		candidateID, _, err = r.claimContent(ctx, directory)
	}
	if err != nil {
		return client.Sheet{}, err
	}
	candidate, isMovable, err := r.runCandidate(ctx, h, candidateID)
	if err != nil {
		return client.Sheet{}, err
	}
	sheet, revisionID, err := r.addRevision(ctx, h, candidate)
	if err == nil && revisionID != "" && isMovable {
		_, err = r.writeRecord(ctx, candidate.id+movedSuffix, record{ID: revisionID})
	}
	if err != nil || sheet.State != client.SheetCounted || firstID == candidateID {
		return sheet, err
	}
	first, err := r.Get(ctx, firstID)
	if first.State == client.SheetCounted {
		sheet.OtherID, sheet.Reason = first.ID, "the same file also counts as "+first.ID+"; withdraw that if it was meant as this correction"
	}
	return sheet, ignoreNotFound(err)
}

// runCandidate returns job id, which has the content, once it is committed.
// It is movable unless it is the first version of that sheet, or has corrections of its own.
func (r *sending) runCandidate(ctx context.Context, h *history, id string) (candidate *job, isMovable bool, err error) {
	revision, err := r.readJob(ctx, formatRevisionID(id, 2), 0)
	if revision != nil && revision.isWithdrawal() {
		revision, err = r.readJob(ctx, formatRevisionID(id, 3), 0)
	}
	if err != nil {
		return nil, false, err
	}
	isMovable = revision == nil && id != h.versions[0].id
	candidate, err = r.readJob(ctx, id, 0)
	if err == nil && candidate == nil {
		named := h.getNamed().id
		_, err = r.writeRecord(ctx, id+undecidedSuffix, record{
			ID: named, Question: client.QuestionKnownName, Reason: "it was sent as a correction of " + named + ", and has not replaced that sheet",
		})
		if err == nil {
			candidate, err = r.submitSheet(ctx, id, outcomeTimeout)
		}
	}
	if err == nil {
		candidate, err = r.requireOutcome(ctx, candidate)
	}
	return candidate, isMovable, err
}

// addRevision returns the correction's state and, unless it is undecided, the ID of the version that has its content.
func (r *sending) addRevision(ctx context.Context, h *history, candidate *job) (sheet client.Sheet, revisionID string, err error) {
	for isRepeated := true; ; isRepeated = false {
		ownIndex, rival, err := r.findSuccessors(ctx, h, candidate)
		switch {
		case err != nil:
			return sheet, "", err
		case ownIndex >= 0:
			h.namedIndex = ownIndex
			sheet, err = r.describeVersion(ctx, h, r.Wait)
			sheet.Repeated = isRepeated
			return sheet, h.getNamed().id, cmp.Or(err, r.confirmSites(ctx, h.getNamed().id))
		case rival != nil:
			latestID := h.getLatest().id
			return makeUndecided(candidate.id, &record{
				ID: latestID, Question: client.QuestionAlreadyCorrected, Reason: fmt.Sprintf("%s has already been replaced by %s", h.getNamed().id, latestID),
			}), "", nil
		}
		question, err := r.compareSites(ctx, h, candidate)
		if err != nil {
			return sheet, "", err
		}
		if question != nil {
			return makeUndecided(candidate.id, question), "", nil
		}
		_, _, err = r.submitJob(ctx, h.nextID, r.tally, r.Content, r.Wait)
		if err == nil {
			h, err = r.loadHistory(ctx, h.getNamed().id)
		}
		if err != nil {
			return sheet, "", err
		}
	}
}

// findSuccessors returns the index of the version that already is this
// correction, or -1, and else another correction that came first. A rejected one is no obstacle.
func (r *sending) findSuccessors(ctx context.Context, h *history, candidate *job) (ownIndex int, rival *job, err error) {
	digest, err := r.tally.getDigest()
	if err != nil {
		return -1, nil, err
	}
	input := model.MakeBlobRef(r.Content)
	for index := h.namedIndex; index < len(h.versions); index++ {
		version, isSuccessor := h.versions[index], index > h.namedIndex
		hasContent := version.Spec.Input == input || version.Spec.Input == candidate.Spec.Input
		isCurrentRun := version.Spec.Program.Digest == digest
		if hasContent && isCurrentRun && (isSuccessor || version == h.getLatest()) {
			return index, nil, nil
		}
		if !isSuccessor {
			continue
		}
		version, err = r.requireOutcome(ctx, version)
		switch {
		case err != nil:
			return -1, nil, err
		case version.isRejected():
			h.versions[index] = version
		case hasContent:
			return index, nil, nil
		default:
			rival = version
		}
	}
	return -1, rival, nil
}

// compareSites returns a question if the candidate covers other sites than the last version with totals.
func (r *sending) compareSites(ctx context.Context, h *history, candidate *job) (*record, error) {
	if r.ChangesSites || !candidate.hasTotals() {
		return nil, nil
	}
	for _, version := range slices.Backward(h.versions) {
		version, err := r.requireOutcome(ctx, version)
		if err != nil {
			return nil, err
		}
		if !version.hasTotals() {
			continue
		}
		otherTotals, otherErr := r.readTotals(ctx, version)
		totals, err := r.readTotals(ctx, candidate)
		change := describeSiteChange(makeProfile(totals), makeProfile(otherTotals), version.id)
		err = cmp.Or(otherErr, err)
		if err != nil || change == "" {
			return nil, err
		}
		return &record{ID: h.getNamed().id, Question: client.QuestionOtherSites, Reason: change}, nil
	}
	return nil, nil
}

func (r *sending) confirmSites(ctx context.Context, revisionID string) error {
	if !r.ChangesSites {
		return nil
	}
	_, err := r.writeRecord(ctx, revisionID+confirmedSuffix, record{Question: client.QuestionOtherSites})
	return err
}
