package closure

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// indexKey is the key of the catalog whose values are the model.BlobRef of an index.
	indexKey = "/closures"
	// maxIndexedLayerSize keeps the geometry of points and short lines in the index, so that a route reads no event for them.
	maxIndexedLayerSize = 256
)

// index is the state after a set of events. The union of two is the state after the union of their events.
// Its stored form is gzip-compressed JSON. A stored or cached one is immutable.
type index struct {
	Open  map[string]*Event `json:"open"`
	Ended map[string]bool   `json:"ended"`
}

func newIndex() *index { return &index{Open: map[string]*Event{}, Ended: map[string]bool{}} }

func (x *index) addEvent(added *Event) {
	for _, id := range added.EndedIDs {
		x.Ended[id] = true
		delete(x.Open, id)
	}
	if added.Report == nil || x.hasReport(added.ID) {
		return
	}
	if added.Report.LayerSize > maxIndexedLayerSize {
		report := *added.Report
		report.Layer, added = nil, &Event{ID: added.ID, Sender: added.Sender, Report: &report}
	}
	x.Open[added.ID] = added
}

func (x *index) addIndex(other *index) {
	x.addEvent(&Event{EndedIDs: slices.Collect(maps.Keys(other.Ended))})
	for _, report := range other.Open {
		x.addEvent(report)
	}
}

func (x *index) hasReport(id string) bool { return x.Open[id] != nil || x.Ended[id] }

// hasEvent reports whether addEvent would change nothing.
func (x *index) hasEvent(candidate *Event) bool {
	return (candidate.Report == nil || x.hasReport(candidate.ID)) && !slices.ContainsFunc(candidate.EndedIDs, func(id string) bool { return !x.Ended[id] })
}

// checkCapacity refuses a report beyond the limits. Concurrent reports and the merge of a fork may exceed them.
func (x *index) checkCapacity(added *Event) error {
	if added.Report == nil || x.hasReport(added.ID) {
		return nil
	}
	size := added.Report.LayerSize
	for _, open := range x.Open {
		size += open.Report.LayerSize
	}
	if len(x.Open) >= maxOpenReports || size > shared.MaxClosureSize {
		return newError(client.CodeTooLarge, "the open reports would be %d with %d bytes, and the limits are %d and %d; end some with `ceres closures reopen`",
			len(x.Open)+1, size, maxOpenReports, shared.MaxClosureSize)
	}
	return nil
}

func (s *Service) loadIndex(ctx context.Context, version model.CatalogVersion) (*index, error) {
	return s.indexes.getValue(version.Value, func() (*index, error) {
		var ref model.BlobRef
		if _, err := binary.Decode([]byte(version.Value), binary.BigEndian, &ref); err != nil {
			return nil, fmt.Errorf("decode the reference to the index of closures: %w", err)
		}
		content, err := s.files.ReadContent(ctx, ref)
		if errors.Is(err, node.ErrOutputUnavailable) || errors.Is(err, client.CodeSharedMissing) {
			return nil, shared.NewUnavailableError("no reachable device has the index %s of the closures, so a route might miss one; "+
				"it is back within a minute of its holders, and if a recovery has given them up, run `ceres closures rebuild`", ref.Digest)
		} else if err != nil {
			return nil, err
		}
		loaded := newIndex()
		reader, err := gzip.NewReader(bytes.NewReader(content))
		if err == nil {
			err = json.NewDecoder(reader).Decode(loaded)
		}
		return loaded, err
	})
}

// mergeIndexes returns the union of the readable indexes of catalog, their version IDs, and the error of any other.
func (s *Service) mergeIndexes(ctx context.Context, catalog model.Catalog) (union *index, ids []uint64, err error) {
	union = newIndex()
	versions := catalog.FindEntry(indexKey).ListVersions()
	type result struct {
		index *index
		err   error
	}
	results, _ := shared.MapConcurrently(versions, func(version model.CatalogVersion) (result, error) {
		loaded, err := s.loadIndex(ctx, version)
		return result{loaded, err}, nil
	})
	for position, loaded := range results {
		if loaded.err != nil {
			err = loaded.err
			continue
		}
		union.addIndex(loaded.index)
		ids = append(ids, versions[position].ID)
	}
	return union, ids, err
}

// writeIndex stores next in place of parents, beside any other index. isWritten is false if the key has too many.
func (s *Service) writeIndex(ctx context.Context, next *index, parents []uint64) (catalog model.Catalog, isWritten bool, err error) {
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	if err := errors.Join(json.NewEncoder(compressor).Encode(next), compressor.Close()); err != nil {
		return nil, false, err
	}
	if err := s.files.StoreContent(ctx, content.Bytes(), ""); err != nil {
		return nil, false, err
	}
	value, _ := binary.Append(nil, binary.BigEndian, model.MakeBlobRef(content.Bytes())) // fails only for a type of variable size
	s.indexes.putValue(string(value), next)
	write := model.CatalogWrite{Key: indexKey, ID: rand.Uint64(), Value: string(value), Parents: parents, IsConcurrent: true}
	catalog, err = s.files.UpdateCatalog(ctx, model.CatalogChange{Writes: []model.CatalogWrite{write}})
	return catalog, catalog.FindEntry(indexKey).HasWrite(write.ID), err
}
