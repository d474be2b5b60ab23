package sheet

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"cepheid.example/ceres/client"
)

// maxIndexedSites bounds the records that one sheet writes to find earlier sheets
// with its name. The sum compares all sites.
const maxIndexedSites = 8

// sending is one call of Send.
type sending struct {
	*Service
	client.SheetSubmission
	fingerprint string
	derivedID   string
}

// Send counts a sheet or a correction, unless the mesh has it already or a person must decide about it.
func (s *Service) Send(ctx context.Context, submission client.SheetSubmission) (client.Sheet, error) {
	return s.newSending(submission).sendSheet(ctx, "")
}

func (s *Service) newSending(submission client.SheetSubmission) *sending {
	return &sending{Service: s, SheetSubmission: submission, fingerprint: computeFingerprint(submission.Content)}
}

func (r *sending) sendSheet(ctx context.Context, queuedDay string) (client.Sheet, error) {
	sheet, err := r.sendContent(ctx, queuedDay)
	if sheet.Repeated || r.Replaces != "" {
		sheet, err = r.addAssignedDay(ctx, sheet, err)
	}
	if sheet.Question == client.QuestionOtherDay && sheet.AssignedDay == r.Day {
		sheet = client.Sheet{ID: sheet.ID, State: client.SheetCounted, Repeated: true, AssignedDay: r.Day}
	}
	return sheet, err
}

func (r *sending) sendContent(ctx context.Context, queuedDay string) (client.Sheet, error) {
	var doubt string
	var err error
	if r.Replaces == "" {
		doubt, err = r.chooseDay(ctx, queuedDay)
	}
	if err == nil {
		r.derivedID, err = formatID(r.SheetOptions, r.fingerprint)
	}
	switch {
	case err != nil:
		return client.Sheet{}, err
	case r.Replaces != "":
		return r.sendCorrection(ctx)
	case doubt != "":
		return r.askForDay(ctx, doubt)
	}
	return r.sendOriginal(ctx)
}

// claimContent returns the job ID under which the content was first sent, and
// whether this call is that first time. With a directory, only that batch is considered.
func (r *sending) claimContent(ctx context.Context, directory string) (id string, isNew bool, err error) {
	proposal := record{ID: r.derivedID, Nonce: rand.Text()}
	first, err := r.writeRecord(ctx, formatIndexID("content", r.fingerprint, directory), proposal)
	if err != nil {
		return "", false, err
	}
	return first.ID, *first == proposal, nil
}

func (r *sending) sendOriginal(ctx context.Context) (client.Sheet, error) {
	id, isNew, err := r.claimContent(ctx, "")
	if err != nil {
		return client.Sheet{}, err
	}
	directory := getDirectory(r.derivedID)
	if getDirectory(id) == directory {
		return r.saveOriginal(ctx, id, isNew)
	}
	repetition, err := r.readRecord(ctx, formatIndexID("content", r.fingerprint, directory))
	if err != nil {
		return client.Sheet{}, err
	}
	if repetition == nil && !r.CountsAgain {
		first, err := r.saveOriginal(ctx, id, false)
		if err != nil || first.State == client.SheetRejected || first.State == client.SheetUndecided {
			return first, err
		}
		if first.State != client.SheetWithdrawn {
			return client.Sheet{
				ID: first.ID, State: client.SheetUndecided, Question: client.QuestionOtherDay, OtherID: first.ID, Repeated: true,
				Reason: fmt.Sprintf("it is already counted as %s, and not again on %s", first.ID, r.Day),
			}, nil
		}
	}
	id, isNew, err = r.claimContent(ctx, directory)
	if err != nil {
		return client.Sheet{}, err
	}
	return r.saveOriginal(ctx, id, isNew)
}

// saveOriginal makes sure that job id, which the content index names, is saved, and returns its state.
func (r *sending) saveOriginal(ctx context.Context, id string, isNew bool) (client.Sheet, error) {
	var h *history
	var err error
	if !isNew {
		h, err = r.loadHistory(ctx, id)
		if ignoreNotFound(err) != nil {
			return client.Sheet{}, err
		}
	}
	isRepeated := h != nil
	if !isRepeated {
		saved, err := r.submitSheet(ctx, id, r.Wait)
		if err != nil {
			return client.Sheet{}, err
		}
		h = &history{versions: []*job{saved}, nextID: formatRevisionID(id, 2)}
	}
	sheet, err := r.decideOriginal(ctx, h, isNew)
	sheet.Repeated = sheet.Repeated || isRepeated
	return sheet, err
}

func (r *sending) decideOriginal(ctx context.Context, h *history, isNew bool) (client.Sheet, error) {
	err := r.rerunAfterUpgrade(ctx, h)
	if err != nil {
		return client.Sheet{}, err
	}
	latest := h.getLatest()
	if r.IsSeparate && fingerprintPattern.MatchString(latest.id) {
		_, err = r.writeRecord(ctx, latest.id+confirmedSuffix, record{Question: client.QuestionKnownName})
		if err != nil {
			return client.Sheet{}, err
		}
	}
	sheet, isDecided := describeOutcome(latest), false
	if !isNew {
		sheet, isDecided, err = r.describeSheet(ctx, h, r.Wait)
	}
	isOriginal := fingerprintPattern.MatchString(latest.id)
	if err != nil || !isOriginal || sheet.State == client.SheetPending || sheet.State == client.SheetUndecided {
		return sheet, err
	}
	question, err := r.findNamesake(ctx, h.getLatest())
	if err != nil || question == nil || isDecided || r.IsSeparate {
		return sheet, err
	}
	if question.Question == "" {
		// The file was saved again without a change, which gives a workbook other bytes.
		_, err = r.writeRecord(ctx, latest.id+movedSuffix, *question)
		if err == nil {
			sheet, err = r.Get(ctx, question.ID)
		}
		sheet.Repeated = true
		return sheet, err
	}
	question, err = r.writeRecord(ctx, latest.id+undecidedSuffix, *question)
	if err != nil {
		return sheet, err
	}
	return makeUndecided(latest.id, question), nil
}

// rerunAfterUpgrade adds a revision with the same content, if only other releases of tally have rejected it.
func (r *sending) rerunAfterUpgrade(ctx context.Context, h *history) error {
	digest, err := r.tally.getDigest()
	latest := h.getLatest()
	hasRun := slices.ContainsFunc(h.versions[h.namedIndex:], func(version *job) bool { return version.Spec.Program.Digest == digest })
	if err != nil || hasRun || !latest.isRejected() || latest.Spec.Input != h.getNamed().Spec.Input {
		return err
	}
	rerun, isOwn, err := r.submitJob(ctx, h.nextID, r.tally, r.Content, r.Wait)
	if err != nil {
		return err
	}
	if isOwn {
		h.namedIndex = len(h.versions)
	}
	h.versions = append(h.versions, rerun)
	return nil
}

// findNamesake enters a committed sheet into the name index. It returns a
// question if the sheet may be an edit of an earlier one with its name, and only
// that one's ID if both have the same totals.
func (r *sending) findNamesake(ctx context.Context, own *job) (*record, error) {
	name := FoldName(own.id)
	if name == "" {
		return nil, nil
	}
	first, err := r.writeRecord(ctx, formatIndexID("name", name), record{ID: own.id})
	if err != nil || first.ID == own.id || !own.hasTotals() {
		return nil, err
	}
	totals, err := r.readTotals(ctx, own)
	if err != nil {
		return nil, err
	}
	ownProfile := makeProfile(totals)
	keys := ownProfile.listKeys(maxIndexedSites)
	// A sheet that holds its last key has passed. Sending it again must not raise a question, whatever the others have become.
	last, err := r.readRecord(ctx, formatIndexID("name", name, keys[len(keys)-1]))
	if err != nil || last != nil && last.ID == own.id {
		return nil, err
	}
	question, err := r.compareNamesake(ctx, own, ownProfile, first.ID)
	for _, key := range keys {
		if err != nil || question != nil {
			break
		}
		question, err = r.claimNameKey(ctx, own, ownProfile, name, key)
	}
	return question, err
}

// claimNameKey passes over the holders of a key that no longer resemble the sheet, such as withdrawn ones.
func (r *sending) claimNameKey(ctx context.Context, own *job, ownProfile profile, key ...string) (*record, error) {
	for {
		holder, err := r.writeRecord(ctx, formatIndexID("name", key...), record{ID: own.id})
		if err != nil || holder.ID == own.id {
			return nil, err
		}
		question, err := r.compareNamesake(ctx, own, ownProfile, holder.ID)
		if err != nil || question != nil {
			return question, err
		}
		key = append(key, holder.ID)
	}
}

func (r *sending) compareNamesake(ctx context.Context, own *job, ownProfile profile, otherID string) (*record, error) {
	h, err := r.loadHistory(ctx, otherID)
	if err != nil {
		return nil, ignoreNotFound(err)
	}
	other, err := r.requireOutcome(ctx, h.getLatest())
	if err != nil || other.isWithdrawal() || other.Spec.Input == own.Spec.Input {
		return nil, err
	}
	question := &record{ID: other.id, Question: client.QuestionKnownName, Reason: "it has the name of " + other.id + ", which tally rejected"}
	switch {
	case other.isRejected():
		return question, nil
	case other.Outcome.OutputRef == own.Outcome.OutputRef:
		return &record{ID: other.id}, nil
	}
	totals, err := r.readTotals(ctx, other)
	if err != nil {
		return nil, err
	}
	otherProfile := makeProfile(totals)
	if !ownProfile.resembles(otherProfile) {
		return nil, nil
	}
	question.Reason = fmt.Sprintf("it has the name of %s (sites: %s), with other content", other.id, describeDifference(otherProfile.sites, nil))
	return question, nil
}
