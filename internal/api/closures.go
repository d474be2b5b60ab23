package api

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/outbox"
)

func convertClosure(report *closure.Event, state client.ClosureState) client.Closure {
	return client.Closure{
		ID: report.ID, State: state, Note: report.Report.Note, Bounds: report.Report.Bounds[:], BlockedRoads: report.Report.BlockedRoads,
		Origin: convertOrigin(report.GetOrigin()),
	}
}

// listRoads omits a name with a conflict, which its own lookup explains. closure.Service.GetSet reports any error of table.
func listRoads(table shared.Table) []client.SharedFile {
	roads := []client.SharedFile{}
	names, _ := table.ListNames()
	for _, versions := range names {
		if versions.CheckConflict() == nil && versions[0].Role == shared.RoleRoads {
			roads = append(roads, convertSharedFile(versions[0]))
		}
	}
	return roads
}

func (s *Server) listClosures(writer http.ResponseWriter, request request) error {
	isBrief, briefErr := parseBoolean(request.query, "brief")
	isRecent, err := parseBoolean(request.query, "recent")
	if err = cmp.Or(briefErr, err); err != nil {
		return err
	}
	list := client.ClosureList{Reports: []client.Closure{}}
	var table shared.Table
	if isRecent {
		table, list.IsOutdated, err = s.shared.ReadRecentTable(request.Context())
	} else {
		table, err = s.shared.ReadTable(request.Context())
	}
	if err != nil {
		return err
	}
	list.Roads = listRoads(table)
	set, err := s.closures.GetSet(request.Context(), table)
	if errors.Is(err, node.ErrOutputUnavailable) && !isBrief { // The remedy may need the ID of a report.
		list.Problem = err.Error()
		set, err = s.closures.ListReports(request.Context(), table)
	}
	if err != nil {
		return err
	}
	list.Version, list.ReportCount, list.Layers = set.Version, len(set.Reports), convertSharedFiles(set.Layers)
	isActive := map[string]bool{}
	for _, report := range set.Reports {
		if isActive[report.ID] = true; !isBrief {
			list.Reports = append(list.Reports, convertClosure(report, client.ClosureActive))
		}
	}
	for _, report := range s.config.Outbox.ListClosures() {
		if !isActive[report.ID] {
			list.Reports = append(list.Reports, convertClosure(report, client.ClosureQueued))
		}
	}
	return writeJSON(writer, http.StatusOK, list)
}

// parseNumber also accepts the minus sign that documents and phones insert.
func parseNumber(text string) (value float64, isValid bool) {
	value, err := strconv.ParseFloat(strings.ReplaceAll(strings.TrimSpace(text), "\u2212", "-"), 64)
	return value, err == nil && !math.IsNaN(value) && !math.IsInf(value, 0)
}

func parseClosureRequest(request request) (*closure.Request, error) {
	query, err := parseStrictQuery(request)
	if err != nil {
		return nil, err
	}
	parsed := &closure.Request{FileName: query.Get("file"), Note: query.Get("note"), MapOptions: parseMapOptions(query), RequestID: query.Get("request_id")}
	if text := query.Get("position"); text != "" {
		latitudeText, longitudeText, _ := strings.Cut(text, ",")
		latitude, hasLatitude := parseNumber(latitudeText)
		longitude, hasLongitude := parseNumber(longitudeText)
		if !hasLatitude || !hasLongitude || math.Abs(latitude) > 90 || math.Abs(longitude) > 180 {
			return nil, newError(client.CodeInvalidRequest, "position is %.80q; expected LATITUDE,LONGITUDE in degrees with decimal points, such as -19.61,34.74", text)
		}
		parsed.Position = &[2]float64{latitude, longitude}
	}
	if text := query.Get("radius"); text != "" {
		var isValid bool
		if parsed.RadiusMetres, isValid = parseNumber(text); !isValid || parsed.RadiusMetres < 0 {
			return nil, newError(client.CodeInvalidRequest, "radius is %.80q; expected 0 or more metres", text)
		}
	}
	return parsed, nil
}

func (s *Server) postClosure(writer http.ResponseWriter, request request) error {
	parsed, err := parseClosureRequest(request)
	if err != nil {
		return err
	}
	isQueued, err := parseBoolean(request.query, "queue")
	if err != nil {
		return err
	}
	content, release, err := s.readBody(request)
	if err != nil {
		return err
	}
	defer release()
	parsed.Content = content
	report, notices, err := s.closures.CheckReport(request.Context(), parsed, !isQueued)
	if err != nil {
		return err
	}
	answer := convertClosure(report, client.ClosureActive)
	var isEnded bool
	if isQueued {
		answer.State, err = client.ClosureQueued, s.enqueueClosure(request, report)
	} else if isEnded, err = s.closures.SaveEvent(request.Context(), report); isEnded {
		answer.State = client.ClosureEnded
	}
	if err != nil {
		return err
	}
	answer.Notices = notices
	return writeJSON(writer, http.StatusOK, answer)
}

func (s *Server) enqueueClosure(request request, report *closure.Event) error {
	if _, err := s.config.Device.PutProgram(request.Context(), bytes.NewReader(event.GetModule())); err != nil {
		return err
	}
	job := outbox.Job{ID: closure.EventPrefix + report.ID, Program: event.ProgramDigest, Input: report.Encode(), FileName: report.Sender.FileName}
	_, err := addToOutbox(s, func() (outbox.Entry, error) { return s.config.Outbox.Add(job) })
	if errors.Is(err, outbox.ErrSpecMismatch) {
		return nil // An earlier attempt has queued the report, with another time.
	}
	return err
}

func (s *Server) postReopening(writer http.ResponseWriter, request request) error {
	query, err := parseStrictQuery(request)
	if err == nil {
		err = s.closures.Reopen(request.Context(), query["id"])
	}
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (s *Server) rebuildClosures(writer http.ResponseWriter, request request) error {
	err := s.closures.Rebuild(request.Context())
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}
