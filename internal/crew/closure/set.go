package closure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/protocol/model"
)

// storeTimeout bounds how long the first route after a change waits until other devices can read its closures by digest.
const storeTimeout = 3 * time.Second

// Set is all closures at one time. It is immutable.
type Set struct {
	// Reports are the open ones, oldest first.
	Reports []*Event
	// Layers are the published files with the role closures. All versions of a name with a conflict apply.
	Layers []shared.File
	// Version is the digest of the input that a route gets, or client.ClosuresNone if that is empty.
	Version string

	content []byte
	// geometries holds the compiled geometry of the reports by ID.
	geometries map[string][]byte
}

// ListReports returns the Set of table without Version, which needs no geometry.
func (s *Service) ListReports(ctx context.Context, table shared.Table) (*Set, error) {
	layers, layerErr := table.ListLayers(shared.RoleClosures)
	state, _, err := s.mergeIndexes(ctx, table.Catalog)
	reports := slices.SortedFunc(maps.Values(state.Open), func(left, right *Event) int {
		return cmp.Or(cmp.Compare(left.Sender.UnixSeconds, right.Sender.UnixSeconds), cmp.Compare(left.ID, right.ID))
	})
	return &Set{Reports: reports, Layers: layers}, cmp.Or(layerErr, err)
}

// GetSet returns every closure that table has, or an error. While they are unchanged it sends no message.
func (s *Service) GetSet(ctx context.Context, table shared.Table) (*Set, error) {
	layers, err := table.ListLayers(shared.RoleClosures)
	if err != nil {
		return nil, err
	}
	set, err := s.sets.getValue(fmt.Sprint(table.Catalog.FindEntry(indexKey).ListVersionIDs(), layers), func() (*Set, error) {
		set, err := s.ListReports(ctx, table)
		if err != nil {
			return nil, err
		}
		return set, s.composeContent(ctx, set)
	})
	if err != nil {
		return nil, err
	}
	s.latestSet.Store(set)
	s.sets.putValue(set.Version, set)
	return set, nil
}

// FindCachedContent returns the bytes of a version that this device has just computed, also while it is cut off.
func (s *Service) FindCachedContent(version string) (content []byte, isCached bool) {
	if set, isCached := s.sets.findValue(version); isCached && set.Version == version && len(set.content) > 0 {
		return set.content, true
	}
	return nil, false
}

// composeContent sets the other fields of set. Every device computes the same bytes.
func (s *Service) composeContent(ctx context.Context, set *Set) error {
	layers, err := shared.MapConcurrently(set.Layers, func(file shared.File) ([]byte, error) {
		if file.Layer.Size == 0 {
			return nil, nil
		}
		return s.files.ReadContent(ctx, file.Layer)
	})
	if err != nil {
		return err
	}
	reports := slices.SortedFunc(slices.Values(set.Reports), func(left, right *Event) int { return cmp.Compare(left.ID, right.ID) })
	geometries, err := shared.MapConcurrently(reports, func(report *Event) ([]byte, error) { return s.loadGeometry(ctx, report) })
	if err != nil {
		return err
	}
	set.content, set.geometries, set.Version = slices.Concat(append(layers, geometries...)...), map[string][]byte{}, client.ClosuresNone
	for position, report := range reports {
		set.geometries[report.ID] = geometries[position]
	}
	if len(set.content) == 0 {
		return nil
	}
	digest := model.MakeBlobRef(set.content).Digest
	set.Version = digest.String()
	// A route needs only the bytes on this device, so a failure here only keeps others from reading an outdated version.
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if _, err := s.files.FindContent(ctx, digest); errors.Is(err, client.CodeSharedMissing) {
		_ = s.files.StoreContent(ctx, set.content, "")
	}
	return nil
}

func (s *Service) loadGeometry(ctx context.Context, report *Event) ([]byte, error) {
	if len(report.Report.Layer) == report.Report.LayerSize {
		return report.Report.Layer, nil
	}
	if latest := s.latestSet.Load(); latest != nil && latest.geometries[report.ID] != nil {
		return latest.geometries[report.ID], nil
	}
	stored, err := s.events.Read(ctx, EventPrefix+report.ID)
	if err != nil {
		return nil, err
	} else if stored == nil {
		return nil, shared.NewUnavailableError("the mesh lacks the geometry of closure %s, so a route might cross it; it is back within a minute if a device that "+
			"has it has just returned, and otherwise a recovery has lost it: report it again, and then run `ceres closures reopen %[1]s`", report.ID)
	}
	decoded, err := DecodeEvent(stored.Value)
	if err != nil {
		return nil, err
	}
	return decoded.Report.Layer, nil
}
