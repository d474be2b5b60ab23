package sheet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// outcomeTimeout bounds the wait for an outcome without which a request cannot continue.
	outcomeTimeout = 10 * time.Second
)

// sending is one call of Send or SendDraft.
type sending struct {
	*Service
	Draft
	content []byte
	reading template.Job
	wait    time.Duration
	// isDelayed means that the file has waited in an outbox or a client, and so may be older than any decision.
	isDelayed bool
}

// Send saves a sheet or a correction, and returns its state.
func (s *Service) Send(ctx context.Context, submission client.SheetSubmission) (client.Sheet, error) {
	if err := s.checkSize(submission.Content); err != nil {
		return client.Sheet{}, err
	}
	var day client.Today
	var dayErr error
	if submission.Replaces == "" {
		day, dayErr = s.chooseDay(ctx, &submission)
	}
	draft, err := s.makeDraft(&submission, day.Day)
	if err != nil || dayErr != nil || day.Doubt != "" {
		return makeDayQuestion(draft.ID, day.Doubt), cmp.Or(err, dayErr)
	}
	r := &sending{Service: s, Draft: draft, content: submission.Content, wait: submission.Wait, isDelayed: submission.IsDelayed}
	repeatedID, loaded, err := r.prepare(ctx, true)
	if err != nil {
		return client.Sheet{}, err
	}
	if submission.Token == "" { // the same request runs again once its arguments or what it has seen have changed
		tally, _ := s.tally.GetReference() // checkSize has read it
		r.ID = r.ID[:len(r.ID)-tokenSize] + resolver.HashKey(slices.Concat([]string{r.ID, tally.Digest.String()}, r.reading.Arguments, r.Event.Seen)...)[:tokenSize]
	}
	state := client.Sheet{Repeated: true}
	if repeatedID != "" {
		r.ID = repeatedID
	} else if state, loaded, err = r.send(ctx, loaded); err != nil || submission.Replaces == "" || loaded == nil {
		return state, err
	}
	checked, err := loaded.CheckEffect(resolver.Command{Action: resolver.ActionSend, ID: r.ID, OtherIDs: []string{loaded.FindFileID(submission.Replaces)}})
	checked.Repeated = state.Repeated
	return checked, err
}

func makeDayQuestion(id, doubt string) client.Sheet {
	return client.Sheet{ID: id, State: client.SheetUndecided, Question: client.QuestionUnknownDay, Reason: doubt}
}

func (s *Service) checkSize(content []byte) error {
	tally, err := s.tally.GetReference()
	if size := int(tally.Size) + len(content); err == nil && size > model.MaxPayloadSize {
		err = fmt.Errorf("%w: program plus input is %d bytes; the limit is %d", node.ErrTooLarge, size, model.MaxPayloadSize)
	}
	return err
}

// prepare sets the arguments of tally. For a correction it loads the target, and with
// isChecked it completes the event, or returns the ID of the sheet that it would only repeat.
func (r *sending) prepare(ctx context.Context, isChecked bool) (repeatedID string, loaded *snapshot, err error) {
	read := template.Sheet{Content: r.content, Day: r.Event.Day, IsDelivery: r.Event.IsDelivery}
	if r.Event.Sheet != "" {
		if loaded, err = r.loadSheets(ctx, resolver.IndexQuery{IDs: []string{r.Event.Sheet}, Fingerprint: r.Event.Fingerprint}); err != nil {
			return "", nil, err
		}
		r.Event.Sheet = loaded.FindFileID(r.Event.Sheet)
		if target, isFound := loaded.GetSheet(r.Event.Sheet); isFound {
			read.Day, read.IsDelivery = target.Day, read.IsDelivery || target.IsDelivery
		}
	}
	if !resolver.IsDay(read.Day) || r.Event.Reason != "" {
		read.Day = ""
	}
	r.reading, err = r.Templates.Prepare(node.ReadHints(ctx), read) // the job follows, and needs the majority
	if err == nil && isChecked && loaded != nil {
		if earlier := loaded.GetRecords().GetEvent(r.ID); earlier != nil { // a retry
			return "", loaded, nil
		}
		repeatedID, err = loaded.PrepareCorrection(&r.Event, computeDigest(r.content), r.reading.Arguments, r.isDelayed)
	}
	return repeatedID, loaded, err
}

// send writes the one job of the sheet. target has the sheet that it corrects. It returns no snapshot if the job is pending.
func (r *sending) send(ctx context.Context, target *snapshot) (state client.Sheet, loaded *snapshot, err error) {
	hintContext := node.ReadHints(ctx)
	found := r.startLookup(hintContext, resolver.IndexQuery{IDs: []string{r.ID}})
	defer found.hints.Wait()
	found.isSending = true
	ownEntry := resolver.IndexEntry{Key: resolver.FormatContentKey(r.Event.Fingerprint), Value: r.ID}
	var concurrent sync.WaitGroup
	defer concurrent.Wait()
	if target != nil { // like a decision, a correction follows its entries
		if found.lists, err = r.appendEntries(ctx, append(target.ListContentEntries(r.ID, r.Event.Sheet), ownEntry)); err != nil {
			return state, nil, err
		}
	} else {
		predicted := resolver.NewRecords()
		predicted.AddJob(&resolver.Job{ID: r.ID, Sent: new(r.Event), Output: r.reading.Output, Stderr: r.reading.Stderr})
		concurrent.Go(func() { _ = found.addOwnEntries(hintContext, predicted.Resolve(""), ownEntry) })
	}
	saved, isNew, err := r.submitJob(ctx)
	if err != nil {
		return state, nil, err
	}
	r.noteSending()
	lateErr := r.noteLateSheet(ctx, GetDay(r.ID))
	found.records.AddJob(r.getIndexCache().addJob(r.events.LoadOutput(ctx, r.ID, saved)))
	alone := found.records.parsed.Clone().Resolve("")
	if state, _ = alone.GetSheet(r.ID); saved.Outcome == nil || lateErr != nil {
		state.Repeated = !isNew
		return state, nil, lateErr
	}
	concurrent.Wait()
	isIndexed := target != nil || found.addOwnEntries(hintContext, alone, ownEntry) == nil // makes no request if the prediction was right
	isNewContent := found.lists[ownEntry.Key] != nil && found.lists[ownEntry.Key][0] == r.ID
	if !isNew || !isNewContent { // later values may follow its own
		clear(found.lists)
	}
	if isIndexed {
		loaded = found.finish(hintContext)
	}
	if loaded == nil {
		if loaded, err = r.load(ctx, makeSheetScope(r.ID)); err != nil {
			return state, nil, err
		}
	}
	if _, isFound := loaded.GetSheet(r.ID); !isFound {
		return state, nil, cmp.Or(event.ConvertFailures(loaded.failures), error(&UnavailableError{}))
	}
	if target != nil {
		if _, err = r.appendEntries(ctx, loaded.ListIndexEntries(r.ID)); err != nil {
			return state, nil, err
		}
	}
	loaded, err = r.addAnswers(ctx, loaded, isNew, isNewContent)
	return r.describeSent(loaded, isNew), loaded, err
}

// addOwnEntries indexes the one sheet of alone, and meanwhile reads the other lists that it needs.
func (l *lookup) addOwnEntries(ctx context.Context, alone *resolver.Resolution, ownEntry resolver.IndexEntry) error {
	entries := slices.DeleteFunc(append([]resolver.IndexEntry{ownEntry}, alone.ListIndexEntries(ownEntry.Value)...), func(entry resolver.IndexEntry) bool {
		return slices.Contains(l.lists[entry.Key], entry.Value)
	})
	keys := slices.DeleteFunc(alone.PlanReads(l.query, nil).Keys, func(key string) bool {
		_, isRead := l.lists[key]
		return isRead || slices.ContainsFunc(entries, func(entry resolver.IndexEntry) bool {
			return entry.Key == key && entry.Value != resolver.ReferencesMark
		})
	})
	var reading sync.WaitGroup
	reading.Go(func() { _ = l.readLists(ctx, l.lists, keys[:min(len(keys), maxIndexRequests)], 2) }) // finish reads a missing one again
	started, err := l.appendEntries(ctx, entries)
	reading.Wait()
	maps.Copy(l.lists, started)
	return err
}

func (r *sending) describeSent(loaded *snapshot, isNew bool) client.Sheet {
	state, _ := loaded.GetSheet(r.ID)
	isAlone := loaded.isIndexed && len(loaded.GetRecords().ListEvents()) == 1
	state.Repeated, state.IsProvisional = !isNew || loaded.IsCopy(r.ID), state.State == client.SheetCounted && (len(loaded.failures) > 0 || isAlone && isNew)
	if r.Event.IsDelivery && state.Repeated && !state.IsDelivery && state.State == client.SheetCounted && state.Reason == "" {
		state.Reason = "it was first sent as a stock count, and stays one until `ceres correct --add`"
	}
	if state.Repeated && state.IsDelivery && state.State == client.SheetCounted && state.Reason == "" && r.Event.Sheet == "" && isNew {
		state.Reason = "if this is another delivery with the same rows, give it another waybill number"
	}
	return state
}

// submitJob reports whether this call has saved the job. It waits for the outcome if the request's effect depends on that.
func (r *sending) submitJob(ctx context.Context) (_ *model.Answer, isNew bool, _ error) {
	r.Event.RecoveryEpoch = uint64(r.device.GetView().Policy.AbandonedBefore)
	submission := node.Submission{ID: r.ID, Wait: r.wait, FileName: r.Event.Name, Time: r.Event.Time}
	submission.Parameters = model.ParameterValues{Arguments: r.reading.Arguments, Environment: map[string]string{eventVariable: string(encodeJSON(r.Event))}}
	submission.Parameters.NeedsVerification = r.Event.NeedsVerification
	if err := submission.Parameters.Validate(); err != nil {
		return nil, false, newError(client.CodeInvalidRequest, "the sheet's name and the ID that it corrects are too long: %v", err)
	}
	saved, spec, err := r.events.SubmitJob(ctx, submission, r.tally, r.content)
	switch {
	case err != nil:
		return nil, false, err
	case saved.Spec.Input != spec.Input:
		return nil, false, newError(client.CodeInvalidRequest, "job ID %q belongs to another file; expected a new token for each file", r.ID)
	case saved.Outcome != nil || r.Event.Sheet == "" && !r.Event.IsSeparate && !r.CountsAgain:
		return saved, saved.Spec == spec, nil
	}
	committed, err := r.events.ReadJob(ctx, r.ID, outcomeTimeout)
	if err == nil && (committed == nil || committed.Outcome == nil) {
		err = newError(client.CodeTimeout, "job %q has not run within %v, so the sheet's state is not known yet; repeating the request is safe", r.ID, outcomeTimeout)
	}
	return committed, saved.Spec == spec, err
}

// addAnswers stores what the request says about the sheets that it has found, each as an event of its own. Without one, the sum asks.
func (r *sending) addAnswers(ctx context.Context, loaded *snapshot, isNew, isNewContent bool) (*snapshot, error) {
	var err error
	if follow := loaded.MakeFollowEvent(r.ID, !isNewContent); isNew && follow != nil {
		loaded, err = r.applyEvents(ctx, loaded, follow)
	}
	if err != nil {
		return loaded, err
	}
	answers := resolver.AdvanceAnswers{IsSeparate: r.Event.IsSeparate, CountsAgain: r.CountsAgain, IsDelayed: r.isDelayed}
	return r.applyEvents(ctx, loaded, loaded.MakeAdvanceEvents(r.ID, answers)...)
}

// applyEvents stores events, and returns loaded with them.
func (s *Service) applyEvents(ctx context.Context, loaded *snapshot, events ...*resolver.Event) (*snapshot, error) {
	after := loaded.addEvents(events...)
	for _, added := range events {
		if err := s.storeDecision(ctx, after, added); err != nil {
			return loaded, err
		}
	}
	return after, nil
}

// addEvents returns the snapshot as it would be with events.
func (c *snapshot) addEvents(events ...*resolver.Event) *snapshot {
	if len(events) == 0 {
		return c
	}
	records := c.GetRecords().Clone()
	for _, added := range events {
		id, _ := deriveEventID(added)
		records.AddEvent(id, *added)
	}
	return &snapshot{records.Resolve(""), c.failures, c.days, c.isIndexed}
}
