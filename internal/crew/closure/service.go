// Package closure keeps the reported road closures, and adds them to every route.
//
// A report, and a reopening that names the reports which it ends, is an immutable event. The closures are a function
// of the set of events, so concurrent reports and the two sides of a fork add up.
//
// Listing the events asks every device, which is too slow for each route. So a writer also stores the resulting state, the index,
// as shared content, and puts its digest in the view's catalog. That write replaces only the indexes which the writer
// has merged, and a reader takes the union of all that remain. An event is confirmed once an index in the catalog has it.
//
// A route gets one more shared input: the compiled geometry of the published closure layers and of the open reports.
// Its digest is the version of the closures, which the job's environment repeats.
package closure

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxOpenReports bounds an index, which every event stores anew, at about 140 KB.
	maxOpenReports = 2000
	// The caches hold the indexes of concurrent writers, and the versions that clients have just resolved.
	cachedIndexCount, cachedSetCount = 8, 4
)

// Service is safe for concurrent use.
type Service struct {
	device shared.Device
	files  *shared.Service
	events *event.Store

	indexes   *cache[*index] // by the value of their catalog version
	sets      *cache[*Set]   // by the versions of the index and of the layers, and by Set.Version
	latestSet atomic.Pointer[Set]
}

// NewService returns a service with empty caches. files belongs to device.
func NewService(device shared.Device, files *shared.Service) *Service {
	return &Service{
		device: device, files: files, events: event.NewStore(device),
		indexes: newCache[*index](cachedIndexCount), sets: newCache[*Set](2 * cachedSetCount),
	}
}

func newError(code client.Code, format string, arguments ...any) error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// SaveEvent returns once every later route has the event. Repeating it, on any device, is safe. isEnded means that it is a report that was reopened since.
// An unreadable index stops no report: it stays beside the new one.
func (s *Service) SaveEvent(ctx context.Context, saved *Event) (isEnded bool, err error) {
	catalog, err := s.files.UpdateCatalog(ctx, model.CatalogChange{})
	for isStored := false; err == nil; isStored = true {
		next, parents, _ := s.mergeIndexes(ctx, catalog)
		if next.hasEvent(saved) {
			_, err = s.files.UpdateCatalog(ctx, model.CatalogChange{}) // The earlier attempt may lack its barrier.
			return next.Ended[saved.ID], err
		}
		if !isStored {
			if err := next.checkCapacity(saved); err != nil {
				return false, err
			}
			// Another value under the ID is an earlier attempt, with the same geometry.
			if _, err := s.events.Append(ctx, EventPrefix+saved.ID, saved.Encode()); err != nil {
				return false, err
			}
		}
		next.addEvent(saved)
		var isWritten bool
		if catalog, isWritten, err = s.writeIndex(ctx, next, parents); isWritten {
			break
		}
	}
	return false, err
}

// Reopen ends the reports with ids. One that has ended already is no error.
func (s *Service) Reopen(ctx context.Context, ids []string) error {
	if len(ids) == 0 || len(ids) > maxOpenReports {
		return newError(client.CodeInvalidRequest, "the reopening names %d reports; expected 1 to %d", len(ids), maxOpenReports)
	}
	catalog, err := s.files.UpdateCatalog(ctx, model.CatalogChange{})
	if err != nil {
		return err
	}
	known, _, err := s.mergeIndexes(ctx, catalog)
	if index := slices.IndexFunc(ids, func(id string) bool { return !known.hasReport(id) }); index >= 0 {
		return cmp.Or(err, newError(client.CodeNotFound, "no report has the ID %.64q, so nothing was reopened; "+
			"`ceres closures list` has the IDs, and `ceres unpublish` removes a published layer", ids[index]))
	}
	_, err = s.SaveEvent(ctx, s.makeReopening(ids))
	return err
}

// Rebuild replaces all indexes by one of the readable ones and of all stored events. It gives up a report that neither has.
func (s *Service) Rebuild(ctx context.Context) error {
	for {
		catalog, err := s.files.UpdateCatalog(ctx, model.CatalogChange{})
		if err != nil {
			return err
		}
		stored, err := s.events.List(ctx, EventPrefix)
		if err != nil {
			return err
		}
		next, _, _ := s.mergeIndexes(ctx, catalog)
		for _, listed := range stored {
			decoded, err := DecodeEvent(listed.Value)
			if err != nil {
				return err
			}
			next.addEvent(decoded)
		}
		if _, isWritten, err := s.writeIndex(ctx, next, catalog.FindEntry(indexKey).ListVersionIDs()); isWritten || err != nil {
			return err
		}
	}
}
