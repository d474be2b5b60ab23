package outbox

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/node"
)

// maxClosureVersionCount keeps a header below maxHeaderSize. A route that was saved with a dropped version is rejected.
const maxClosureVersionCount = 100

// appendClosureVersion returns versions with that of submission, if it is a route. It does not modify versions.
func appendClosureVersion(versions []string, submission *node.Submission) []string {
	version := submission.Parameters.Environment[client.ClosuresVariable]
	if !closure.IsRoute(submission.Program) || slices.Contains(versions, version) {
		return versions
	}
	return append(slices.Clip(versions[max(0, len(versions)+1-maxClosureVersionCount):]), version)
}

// isClosure reports whether the entry's input is a closure.Event.
func (e *Entry) isClosure() bool {
	return strings.HasPrefix(e.ID, closure.EventPrefix) && e.Spec.Program.Digest == event.ProgramDigest
}

func (o *Outbox) readClosure(entry *Entry) (*closure.Event, error) {
	value, err := readBlob(filepath.Join(o.directory, entry.fileName), entry.Spec.Input)
	if err != nil {
		return nil, err
	}
	return closure.DecodeEvent(value)
}

// ListClosures returns the readable reports that wait here, sorted by ID.
func (o *Outbox) ListClosures() (reports []*closure.Event) {
	for _, entry := range o.List() {
		if !entry.isClosure() {
			continue
		}
		if report, err := o.readClosure(&entry); err == nil {
			reports = append(reports, report)
		}
	}
	return reports
}

// runClosures submits the queued closures beside all other entries, because routes may use a closed road meanwhile.
func (o *Outbox) runClosures(ctx context.Context) {
	for {
		var retry <-chan time.Time
		if len(o.listQueuedEntries((*Entry).isClosure)) > 0 {
			if o.device.GetStatus().HasMajority {
				o.flushEntries(ctx, (*Entry).isClosure)
				signalChannel(o.added) // a route may wait for them
			}
			retry = time.After(o.retryInterval)
		}
		select {
		case <-retry:
		case <-o.closureAdded:
		case <-ctx.Done():
			return
		}
	}
}

// flushClosure deletes the entry only once every later route has its report. No answer of the mesh rejects it.
func (o *Outbox) flushClosure(ctx context.Context, entry *Entry) error {
	report, err := o.readClosure(entry)
	if err == nil {
		_, err = o.closures.SaveEvent(ctx, report)
	}
	switch unavailable, isUnavailable := errors.AsType[*event.UnavailableError](err); {
	case errors.Is(err, errCorrupt):
		return o.rejectEntry(entry, progress{Rejection: err.Error(), IsCorrupt: true})
	case isUnavailable:
		return checkCause(unavailable.Answer)
	case err != nil:
		return err
	}
	return o.finishEntry(entry)
}

// awaitsClosure reports whether entry is a route that would overtake a report of this device. One with a Failure stops no route.
func (o *Outbox) awaitsClosure(entry *Entry) bool {
	return closure.IsRoute(entry.Spec.Program.Digest) &&
		len(o.listQueuedEntries(func(other *Entry) bool { return other.isClosure() && other.Failure == "" })) > 0
}
