package sheet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// indexingTimeout is how long a node waits to index a sheet whose sender has not waited for tally.
const indexingTimeout = time.Minute

// sending is one call of Send.
type sending struct {
	*request
	client.SheetSubmission
	fingerprint string
	queued      Queued // zero unless isQueued
	isQueued    bool
	// movedID is the sheet that has the content, and has left the day; see sendAfterMove.
	movedID string
	// rerunOf is the sheet whose content runs again under a derived fingerprint, or nil.
	rerunOf *version
	// isCorrection means that the sender has set Replaces, and not rerunSheet.
	isCorrection bool
	// namedTargetID is Replaces as the sender has set it.
	namedTargetID string
	// arguments are those of tally, with the answers about the sheet.
	arguments []string
}

func (s *Service) newSending(ctx context.Context, submission client.SheetSubmission) *sending {
	return &sending{
		request: s.newRequest(ctx), SheetSubmission: submission, fingerprint: computeFingerprint(submission.Content),
		isCorrection: submission.Replaces != "", namedTargetID: submission.Replaces,
	}
}

// isLate reports whether the request has waited in an outbox or a client, and so may be older than a decision.
func (r *sending) isLate() bool { return r.isQueued || r.IsDelayed }

// Send saves a sheet or a correction, unless its day has that content already, and returns its state.
func (s *Service) Send(ctx context.Context, submission client.SheetSubmission) (client.Sheet, error) {
	return s.newSending(ctx, submission).sendSheet()
}

func (r *sending) sendSheet() (client.Sheet, error) {
	tally, err := r.tally.getReference()
	if size := int(tally.Size) + len(r.Content); err == nil && size > model.MaxPayloadSize {
		err = fmt.Errorf("%w: program plus input is %d bytes; the limit is %d", node.ErrTooLarge, size, model.MaxPayloadSize)
	}
	if err != nil || r.err != nil {
		return client.Sheet{}, cmp.Or(err, r.err)
	}
	if r.Replaces != "" {
		return r.sendCorrection()
	}
	day, err := r.openDay(r.ctx, r.SheetOptions, r.getOriginalDay())
	id, idErr := formatID(client.SheetOptions{Name: r.Name, Day: day.Day}, r.fingerprint)
	if err == nil && idErr == nil {
		day.Doubt = r.findQueuedDoubt(id, day.Doubt)
		err = r.err
	}
	if err != nil || idErr != nil || day.Doubt != "" {
		return client.Sheet{ID: id, State: client.SheetUndecided, Question: client.QuestionUnknownDay, Reason: day.Doubt}, cmp.Or(idErr, err)
	}
	r.noteSentDay(day.Day)
	return r.saveSheet(record{ID: id})
}

// getOriginalDay returns the day on which the sheet was queued or first attempted, or "".
func (r *sending) getOriginalDay() string {
	if r.Day != "" {
		return GetDay(r.queued.ID)
	}
	return cmp.Or(GetDay(r.queued.ID), r.SubmittedOn)
}

// sendCorrection gives the file the day and the kind of the sheet that it replaces.
func (r *sending) sendCorrection() (client.Sheet, error) {
	_, r.err = formatID(r.SheetOptions, r.fingerprint)
	if r.isCorrection && !r.isQueued && r.rerunOf == nil {
		r.Replaces = r.findNamedSheet(r.Replaces)
	} else {
		r.Replaces = r.findSheet(r.Replaces)
	}
	if r.err != nil {
		return r.finish()
	}
	target, sent := r.versions[r.Replaces], record{Others: []string{r.Replaces}}
	r.IsDelivery, sent.IsDated = r.IsDelivery || target.isDelivery, target.isDated
	if target.day != GetDay(target.id) {
		sent.Day = target.day
	}
	sent.ID, r.err = formatID(r.SheetOptions, r.fingerprint)
	if target.needsReassignment() {
		r.err = newError(client.CodeInvalidRequest, "sheet %q has no day, because %s; assign it before correcting it", target.id, unorderedReason)
	}
	if target.state == client.SheetRejected && target.outputDigest != "" {
		r.err = newError(client.CodeInvalidRequest, "job %q is not a sheet: %s", target.id, target.reason)
	}
	return r.saveSheet(sent)
}

// saveSheet writes the first entry of the sheet's log, the job, the site index and the sender's answers, in this order.
func (r *sending) saveSheet(sent record) (client.Sheet, error) {
	if r.err == nil && r.rerunOf == nil {
		r.arguments, r.err = r.Templates.Prepare(r.ctx, template.Sheet{Content: r.Content, Day: cmp.Or(sent.Day, GetDay(sent.ID)), IsDelivery: r.IsDelivery})
	}
	r.claimContent(sent)
	r.linkRerun()
	isRepeated := r.records.jobs[r.id] != nil
	r.runTally()
	if r.err != nil {
		return r.finish()
	}
	if fingerprint := r.chooseRerunFingerprint(r.getSheet()); fingerprint != "" {
		return r.rerunSheet(sent.ID, fingerprint)
	}
	if r.isSentAfterMove(r.getSheet(), sent.ID) || r.isCorrectedFromOtherDay(r.getSheet(), sent.ID) {
		return r.sendAfterMove(sent)
	}
	if own := r.getSheet(); !r.isCorrection && (own.correctedID != r.Replaces || own.isDecidedSinceCorrecting(r.Replaces)) {
		r.Replaces = "" // the rerun exists already, so this is a repetition
	}
	r.checkCorrection()
	r.repeatOnConflict(r.applyKind)
	hasNeighbors := r.updateIndex(r.id)
	if hasNeighbors || !r.isNew || len(r.getUnindexedSheets(r.getSheet().day).idsBySite) > 0 {
		r.loadNeighbors()
	}
	isRepeated = r.mergeWithCopy() || isRepeated
	if r.err == nil {
		r.err = r.restoreAnnouncement(r.ctx, r.getSheet())
	}
	r.checkMovedDelivery(sent.ID)
	r.orderAfterNeighbors()
	r.repeatOnConflict(r.applyAnswers)
	sheet, err := r.finishCommand(r.getEffect())
	sheet.Repeated = isRepeated
	if err == nil && r.needsDeliveryKind() && (sheet.State == client.SheetCounted || sheet.State == client.SheetUndecided) {
		sheet.Reason = strings.TrimPrefix(sheet.Reason+"; it was first sent as a stock count, and stays one until `ceres correct --add`", "; ")
	}
	if sheet.State == client.SheetPending {
		go r.indexWhenCommitted(context.WithoutCancel(r.ctx), r.id, r.isNew)
	}
	return sheet, err
}

// getEffect is empty for a new sheet, which only has to be saved, and for a queued one, whose sender cannot be refused.
func (r *sending) getEffect() effect {
	if !r.isCorrection || r.isQueued {
		return effect{}
	}
	return effect{isCounted: true, replacedIDs: []string{r.Replaces}, isDelivery: r.IsDelivery && r.getSheet().kind != supply.KindStock}
}

// mergeWithCopy makes the sheet an alias of one that has brought its content into the day by an assignment, and reports whether it did.
// A sheet that the day had first, or that has a decision, stays. So does one whose request fails here, and the sum asks about both.
func (r *sending) mergeWithCopy() bool {
	own := r.getSheet()
	if r.err != nil || r.Replaces != "" || own.isImported() || own.correctedID != "" || own.listDecisions() != nil {
		return false
	}
	conflicts := r.listConflicts(own, math.MaxInt, false)
	for _, other := range slices.SortedFunc(maps.Values(r.versions), compareOrder) {
		isOriginal := other != own && isDay(own.day) && other.day == own.day && other.aliasedID == "" && (other.duplicatedID == "" || other.isWithdrawn)
		if isOriginal && haveSameContent(own, other) && (r.isNew || slices.Contains(conflicts, other.getCurrent())) {
			r.appendToSheet(r.id, record{Action: actionMove, Token: hashKey(actionMove, other.id), Others: []string{other.id}})
			r.isNew = false
			r.openSheet(other.id)
			return true
		}
	}
	return false
}

func haveSameContent(left, right *version) bool {
	_, leftFingerprint := cutFingerprint(left.id)
	_, rightFingerprint := cutFingerprint(right.id)
	return left.contentKey == right.contentKey || leftFingerprint != "" && leftFingerprint == rightFingerprint
}

// claimContent sets r.id to the sheet that has the content on its day, and loads that unless it is new.
func (r *sending) claimContent(sent record) {
	day, log := GetDay(sent.ID), formatSheetLog(sent.ID)
	legacyID := r.getUnindexedSheets(day).idsByLog[log]
	if legacyID != "" || r.err != nil {
		r.openSheet(legacyID)
		return
	}
	entries, _ := r.days.getEntries()
	days := listDays(entries)
	sent.RecoveryEpoch = r.device.GetView().Policy.AbandonedBefore
	sent.Action, sent.Token, sent.Time, sent.IsDelivery = actionSend, MakeToken(), r.startTime.Truncate(time.Microsecond), r.IsDelivery
	status := r.device.GetStatus()
	sent.Name, sent.Device, sent.DeviceName, sent.IsSeparate = r.Name, FormatDevice(status.Device), status.DeviceName, r.IsSeparate
	sent.IsDated = sent.IsDated || r.Replaces == "" && slices.Contains(listEarlyDays(days, day, ""), day)
	sent.VariantDigests, sent.CountsAgain = computeVariantDigests(r.Content), r.CountsAgain
	if r.rerunOf != nil {
		sent.RerunOfID = r.rerunOf.id
	}
	var claimed *record
	id := sent.ID
	steps := []func() error{r.loadSiteDecisions, func() (err error) {
		if day != "" || sent.Day != "" {
			sent.FirstID, err = r.indexContent(id)
			sent.FirstID = cmp.Or(r.movedID, sent.FirstID)
		} else {
			sent.Fingerprint = r.fingerprint
		}
		if err == nil {
			claimed, err = r.writeRecord(r.ctx, log+"0", sent)
		}
		return err
	}}
	if day != "" && !slices.Contains(days, day) {
		steps = append(steps, func() error { return r.announceDay(r.ctx, id, day) })
	}
	r.err = runSteps(steps...)
	if r.err != nil {
		return
	}
	r.id, r.isNew = cmp.Or(claimed.ID, sent.ID), claimed.Token == sent.Token
	r.isLoaded[r.id] = r.isNew
	r.records.addEntries(log, claimed)
	r.loadSheets(r.id)
	if claimed.ID == "" { // a foreign job has the first index
		r.appendToSheet(r.id, sent)
	}
	r.linkTargets(claimed.Others)
	if r.err == nil && cmp.Or(claimed.FirstID, sent.FirstID) != "" {
		r.noteRepetition(r.id, cmp.Or(claimed.FirstID, sent.FirstID))
	}
	if r.err == nil && r.getSheet().aliasedID != "" {
		r.id = r.findSheet(r.id)
	}
}

// runTally waits for the outcome if an answer of the sender depends on it, or a rerun with other bytes does.
func (r *sending) runTally() {
	if known := r.records.jobs[r.id]; r.err != nil || known != nil && known.state != client.SheetPending {
		return
	}
	submission := node.Submission{ID: r.id, Wait: r.Wait, FileName: r.Name, Time: r.startTime, Parameters: model.ParameterValues{Arguments: r.arguments}}
	saved, _, err := r.submitJob(r.ctx, submission, r.tally, r.Content)
	if err == nil && (r.Replaces != "" || r.IsSeparate || saved.Spec.Input != model.MakeBlobRef(r.Content)) {
		saved, err = r.requireOutcome(r.ctx, r.id, saved)
	}
	if err == nil {
		err = r.addJob(r.ctx, r.records, r.id, saved)
	}
	r.err = err
	r.resolveRecords()
}

// chooseRerunFingerprint returns the fingerprint under which the content of v runs again, or "". The outcome may
// differ with another release of tally or with other bytes, because the fingerprint ignores empty lines, and tally does not.
func (r *sending) chooseRerunFingerprint(v *version) string {
	tally, _ := r.tally.getReference() // sendSheet has checked the error
	hasOtherInput := v.spec.InputSHA256 != r.computeInputDigest()
	arguments := strings.Join(r.arguments, "\x00")
	hasOtherAnswers := template.HasAnswers(r.arguments) && !strings.Contains(strings.ReplaceAll(strings.Join(v.spec.Arguments, "\x00"), "\x00a--", "\x00--"), arguments)
	if !hasOtherInput && !hasOtherAnswers && v.spec.Program == tally.Digest.String() {
		return ""
	}
	byProgram, byInput := hashKey(r.fingerprint, v.spec.Program), hashKey(r.fingerprint, v.spec.InputSHA256)
	if hasOtherAnswers {
		byProgram = hashKey(r.fingerprint, arguments)
	}
	isRejected, isCurrent := v.state == client.SheetRejected, !v.isWithdrawn && v.head == nil
	for _, fingerprint := range []string{byProgram, byInput} {
		rerunID, _ := formatID(client.SheetOptions{Replaces: v.id}, fingerprint)
		if (isRejected || v.head != nil) && slices.Contains(v.successorIDs, rerunID) {
			return fingerprint
		}
	}
	isNeeded := isCurrent && r.Replaces == v.id || isRejected && (isCurrent || hasOtherInput || r.isCorrection && !r.isLate())
	switch {
	case !isNeeded:
		return ""
	case hasOtherInput:
		return byInput
	}
	return byProgram
}

// rerunSheet sends the content under fingerprint instead of that in id. A correction
// keeps its target. Any other file replaces the sheet that has its content, unless that is withdrawn.
func (r *sending) rerunSheet(id, fingerprint string) (client.Sheet, error) {
	r.rerunOf, r.fingerprint = r.getSheet(), fingerprint
	if r.Replaces == "" && r.rerunOf.isWithdrawn {
		stem, _ := cutFingerprint(id)
		return r.saveSheet(record{ID: stem + "@" + fingerprint[:idFingerprintSize]})
	}
	r.Replaces = cmp.Or(r.Replaces, r.id)
	return r.sendCorrection()
}

// orderAfterNeighbors makes a new sheet the one that is asked about, even if the node's clock is behind.
func (r *sending) orderAfterNeighbors() {
	if r.err != nil || !r.isNew {
		return
	}
	order := r.getSheet().order
	for _, other := range r.listConflicts(r.getSheet(), math.MaxInt, true) {
		if other.order < math.MaxInt64 {
			order = max(order, other.order+1)
		}
	}
	if order > r.getSheet().order {
		r.appendToSheet(r.id, record{Action: actionReorder, Time: time.UnixMicro(order).UTC()})
	}
}

// indexWhenCommitted may fail, because a sum or a read of the sheet repairs the index.
func (s *Service) indexWhenCommitted(ctx context.Context, id string, isNew bool) {
	r := s.newRequest(ctx)
	r.isNew = isNew
	r.err = r.loadJob(id, indexingTimeout)
	r.updateIndex(r.findSheet(id))
}
