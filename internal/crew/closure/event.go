package closure

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/mapfile"
)

const (
	// EventPrefix starts the job IDs of the events.
	EventPrefix = "ceres/closures/"
	// idLength is the number of hexadecimal digits of a report's ID. Two of 10,000 collide with a probability of 2 in 10 million.
	idLength    = 12
	maxNoteSize = 200
)

// Event is the stored form of a report or a reopening.
type Event struct {
	ID     string  `json:"id"`
	Sender Sender  `json:"sender"`
	Report *Report `json:"report,omitempty"`
	// EndedIDs are the reports that a reopening ends.
	EndedIDs []string `json:"ends,omitempty"`
}

// Sender is the stored form of a model.Origin.
type Sender struct {
	Device      []byte `json:"device"`
	DeviceName  string `json:"name,omitempty"`
	UnixSeconds uint32 `json:"time"`
	FileName    string `json:"file,omitempty"`
}

// Report is a closure as one crew has reported it.
type Report struct {
	Note         string     `json:"note,omitempty"`
	Bounds       [4]float64 `json:"bbox"`
	BlockedRoads []string   `json:"roads,omitempty"`
	LayerSize    int        `json:"size"`
	// Layer is the compiled geometry. The index omits it above maxIndexedLayerSize.
	Layer []byte `json:"layer,omitempty"`
}

func makeSender(origin model.Origin) Sender {
	return Sender{origin.Device[:], origin.DeviceName, origin.UnixSeconds, origin.FileName}
}

// GetOrigin returns where and when the event was made.
func (e *Event) GetOrigin() model.Origin {
	origin := model.Origin{DeviceName: e.Sender.DeviceName, UnixSeconds: e.Sender.UnixSeconds, FileName: e.Sender.FileName}
	copy(origin.Device[:], e.Sender.Device)
	return origin
}

// Encode returns the value of the event's job.
func (e *Event) Encode() []byte {
	value, _ := json.Marshal(e) // fails only for a bound that is not finite, which no checked layer has
	return value
}

// DecodeEvent is the inverse of Event.Encode.
func DecodeEvent(value []byte) (*Event, error) {
	decoded := &Event{}
	if err := json.Unmarshal(value, decoded); err != nil {
		return nil, fmt.Errorf("decode a closure event of %d bytes: %w", len(value), err)
	}
	return decoded, nil
}

// Request is a closure that a crew reports: either Content, a map, or Position.
type Request struct {
	Content  []byte
	FileName string
	// Position is the latitude and longitude, or nil. With a RadiusMetres of 0 it closes the road there.
	Position     *[2]float64
	RadiusMetres float64
	Note         string
	// MapOptions has the answers to the questions about Content. Its other fields are ignored.
	MapOptions roadmap.Options
	// RequestID is optional. All attempts with one ID and equal other fields are one report.
	RequestID string
}

func deriveID(texts ...string) string {
	return fmt.Sprintf("%016x", shared.HashTexts(texts...))[:idLength]
}

func (r *Request) deriveID() string {
	return deriveID(cmp.Or(r.RequestID, rand.Text()), string(r.Content), fmt.Sprint(r.Position, r.RadiusMetres), r.Note, fmt.Sprint(r.MapOptions))
}

// CheckReport returns the event for request, and the notices of its check. With usesMesh it compares the closure with the published roads.
func (s *Service) CheckReport(ctx context.Context, request *Request, usesMesh bool) (*Event, []string, error) {
	switch {
	case (request.Position == nil) == (len(request.Content) == 0):
		return nil, nil, newError(client.CodeInvalidRequest, "a report needs either a position or a map file that is not empty")
	case request.Position == nil && request.RadiusMetres != 0:
		return nil, nil, newError(client.CodeInvalidRequest, "radius applies only to a position; give a point in a file the property radius_m")
	case len(request.Note) > maxNoteSize || !utf8.ValidString(request.Note):
		return nil, nil, newError(client.CodeInvalidRequest, "note has %d bytes; expected UTF-8 of at most %d", len(request.Note), maxNoteSize)
	case request.Position == nil && !mapfile.IsMap(request.Content):
		return nil, nil, newError(client.CodeInvalidRequest, "the file is no map; expected GeoJSON, OpenStreetMap data, KML, KMZ or a zipped shapefile")
	}
	id, answers := request.deriveID(), request.MapOptions
	options := roadmap.Options{Role: roadmap.RoleClosures, Label: "closure " + id, Ignore: answers.Ignore, Closes: answers.Closes, Bounds: answers.Bounds}
	if usesMesh {
		table, err := s.files.ReadTable(ctx)
		if err != nil {
			return nil, nil, err
		}
		options.Roads = s.files.ReadRoads(ctx, table)
	}
	layer, err := compileRequest(request, options)
	if err != nil {
		return nil, nil, newError(client.CodeInvalidRequest, "%v", err)
	} else if layer.Summary.ClosureCount == 0 {
		return nil, nil, newError(client.CodeInvalidRequest, "the map has no geometry, or none within bbox, so it closes nothing; `ceres closures reopen` ends a report")
	} else if len(layer.Content) > shared.MaxClosureSize {
		return nil, nil, newError(client.CodeTooLarge, "the compiled closure has %d bytes, and the limit is %d; cut it with --bbox", len(layer.Content), shared.MaxClosureSize)
	}
	report := &Report{Note: request.Note, Bounds: layer.Summary.Bounds, BlockedRoads: layer.Summary.BlockedRoads, LayerSize: len(layer.Content), Layer: layer.Content}
	return &Event{ID: id, Sender: makeSender(s.device.MakeOrigin(request.FileName)), Report: report}, layer.Notices, nil
}

func compileRequest(request *Request, options roadmap.Options) (*roadmap.Layer, error) {
	if request.Position != nil {
		return roadmap.CompilePoint(request.Position[0], request.Position[1], request.RadiusMetres, options)
	}
	return mapfile.Compile(request.Content, options)
}

// makeReopening returns one event for one set of reports.
func (s *Service) makeReopening(ids []string) *Event {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	return &Event{ID: "reopening/" + deriveID(strings.Join(ids, " ")), Sender: makeSender(s.device.MakeOrigin("")), EndedIDs: ids}
}
