package sheet

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/uptime"
)

// Draft is a sheet whose job is not saved yet. An outbox stores it, so its JSON names never change.
type Draft struct {
	ID    string         `json:"id"`
	Event resolver.Event `json:"event"`
	// NamesDay means that a person has chosen Event.Day, so that no clock is checked.
	NamesDay    bool `json:"names_day,omitempty"`
	CountsAgain bool `json:"again,omitempty"`
	// IsConverted means that an earlier release has queued it, and printed ID, which another sheet may have.
	IsConverted bool `json:"converted,omitempty"`
	// Uptime is that of Event.Time, and shows whether the clock has been set since.
	Uptime uptime.Reading `json:"uptime,omitzero"`
}

// makeDraft takes an empty day for a correction.
func (s *Service) makeDraft(submission *client.SheetSubmission, day string) (Draft, error) {
	options := submission.SheetOptions
	options.Day, options.IsDelayed, options.ConfirmsDay = day, false, false
	id, err := FormatID(options, cmp.Or(submission.Token, resolver.HashKey(fmt.Sprintf("%#v", options), computeDigest(submission.Content))[:tokenSize]))
	status := s.device.GetStatus()
	return Draft{ID: id, NamesDay: submission.Day != "", CountsAgain: options.CountsAgain, Event: resolver.Event{
		Action: resolver.ActionSend, Sheet: options.Replaces, Day: GetDay(id), IsWhole: options.ChangesSites, IsDelivery: options.IsDelivery,
		IsSeparate: options.IsSeparate, Name: trimName(options.Name), ModifiedMillis: options.ModifiedMillis, NeedsVerification: options.NeedsVerification,
		Fingerprint: computeFingerprint(submission.Content),
		Time:        s.getTime().Truncate(time.Microsecond), Device: FormatDevice(status.Device), DeviceName: status.DeviceName,
	}}, err
}

// trimName keeps the end of a long path, so that the event fits the parameters of a job.
func trimName(name string) string {
	const maxSize = 128
	return node.TrimFileName(strings.ToValidUTF8(name[max(0, len(name)-maxSize):], ""))
}

// MakeDraft returns the draft of a sheet that is queued now, or else a question about the day that the submission names.
func (s *Service) MakeDraft(submission client.SheetSubmission) (Draft, *client.Sheet, error) {
	today := keepFirstDay(s.GuessToday(), submission.SubmittedOn)
	draft, err := s.makeDraft(&submission, cmp.Or(submission.Day, today.Day))
	draft.Uptime = s.config.ReadUptime()
	switch {
	case submission.Replaces != "":
	case submission.Day == "":
		draft.Event.Reason = today.Doubt
	case !submission.ConfirmsDay && !isNextTo(submission.Day, formatDate(s.getTime())):
		return draft, new(makeDayQuestion(draft.ID, fmt.Sprintf("the day is given as %s, which is not yesterday, today or tomorrow", submission.Day))), err
	}
	return draft, nil, cmp.Or(err, s.checkSize(submission.Content))
}

// GetOptions returns the options with which the draft was made.
func (d *Draft) GetOptions() client.SheetOptions {
	options := client.SheetOptions{
		Name: d.Event.Name, ModifiedMillis: d.Event.ModifiedMillis, Replaces: d.Event.Sheet, IsDelivery: d.Event.IsDelivery, IsSeparate: d.Event.IsSeparate,
		CountsAgain: d.CountsAgain, ChangesSites: d.Event.IsWhole, ConfirmsDay: d.NamesDay, NeedsVerification: d.Event.NeedsVerification,
	}
	if d.NamesDay {
		options.Day = d.Event.Day
	}
	return options
}

// SendDraft is Send for a sheet whose sender may have left. It refuses nothing: a sheet whose day
// is in doubt, or whose target is missing, is saved with a question. It returns the job's ID too.
func (s *Service) SendDraft(ctx context.Context, draft Draft, content []byte, wait time.Duration) (id string, _ client.Sheet, err error) {
	r := &sending{Service: s, Draft: draft, content: content, wait: wait, isDelayed: true}
	if err = s.checkSize(content); err == nil && draft.IsConverted {
		err = r.completeOldDraft(ctx)
	}
	if err == nil && r.Event.Sheet == "" && !r.NamesDay && r.Event.Reason == "" {
		var today client.Today
		today, err = s.GetToday(ctx)
		r.Event.Reason = cmp.Or(keepFirstDay(today, r.Event.Day).Doubt, s.checkQueueTime(&draft))
	}
	var target *snapshot
	if err == nil {
		_, target, err = r.prepare(ctx, false)
	}
	if err != nil {
		return "", client.Sheet{}, err
	}
	state, _, err := r.send(ctx, target)
	return r.ID, state, err
}

// completeOldDraft adds what an earlier release did not store. The draft keeps its printed ID unless another event has that.
func (r *sending) completeOldDraft(ctx context.Context) error {
	status := r.device.GetStatus()
	r.Event.Fingerprint, r.Event.Device, r.Event.DeviceName = computeFingerprint(r.content), FormatDevice(status.Device), status.DeviceName
	r.Event.Name = trimName(r.Event.Name)
	saved, err := r.events.ReadJob(ctx, r.ID, 0)
	if saved == nil {
		return err
	}
	stamp := string(encodeJSON(r.Event.Time))
	if value := saved.Spec.Parameters.Decode().Environment[eventVariable]; !strings.Contains(value, stamp) || !strings.Contains(value, r.Event.Device) ||
		saved.Spec.Input.Digest.String() != "sha256:"+computeDigest(r.content) {
		r.ID = r.ID[:len(r.ID)-tokenSize] + resolver.HashKey(r.ID, stamp, r.Event.Device, computeDigest(r.content))[:tokenSize]
	}
	return nil
}
