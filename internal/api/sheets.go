package api

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/sheet"
)

const (
	// maxFileNameSize exceeds the longest file name, and keeps an outbox entry's header within its limit.
	maxFileNameSize = 1024
	todayTimeout    = 2 * time.Second
)

// parseStrictQuery refuses what URL.Query would silently drop.
func parseStrictQuery(request request) (url.Values, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, newError(client.CodeInvalidRequest, "query is malformed: %v", err)
	}
	return query, nil
}

func parseSheetOptions(query url.Values) (options client.SheetOptions, isQueued bool, err error) {
	options = client.SheetOptions{Name: query.Get("name"), Day: query.Get("day"), Replaces: query.Get("replaces")}
	if len(options.Name) > maxFileNameSize {
		return options, false, newError(client.CodeInvalidRequest, "parameter name has %d bytes; the limit is %d", len(options.Name), maxFileNameSize)
	}
	for name, value := range map[string]*bool{"separate": &options.IsSeparate, "again": &options.CountsAgain, "other_sites": &options.ChangesSites, "queue": &isQueued} {
		*value, err = parseBoolean(query, name)
		if err != nil {
			return options, false, err
		}
	}
	if options.Day != "" {
		_, err = sheet.FormatDayPrefix(options.Day)
	}
	return options, isQueued, err
}

func (s *Server) postSheet(writer http.ResponseWriter, request request) error {
	start := time.Now()
	query, err := parseStrictQuery(request)
	if err != nil {
		return err
	}
	options, isQueued, err := parseSheetOptions(query)
	wait, waitErr := parseWait(query)
	if err != nil || waitErr != nil {
		return cmp.Or(err, waitErr)
	}
	content, release, err := s.readBody(request)
	if err != nil {
		return err
	}
	defer release()
	if isQueued {
		id, err := s.config.Outbox.AddSheet(options, content)
		if err != nil {
			return err
		}
		return writeJSON(writer, http.StatusOK, client.Sheet{ID: id, State: client.SheetQueued, Reason: "it is queued on this device, and not saved"})
	}
	result, err := s.sheets.Send(request.Context(), client.SheetSubmission{SheetOptions: options, Content: content, Wait: wait})
	if err != nil {
		s.recordError(err)
		return err
	}
	state, failure := client.StateCommitted, ""
	if result.State == client.SheetPending {
		state = client.StateSaved
	} else if !result.State.IsSettled() {
		failure = result.Reason
	}
	if result.Question != client.QuestionUnknownDay {
		s.recordSubmission(start, result.ID, state, failure)
	}
	if options.Replaces != "" || options.Day != "" || options.IsSeparate || options.CountsAgain {
		s.config.Outbox.TriggerFlush()
	}
	return writeJSON(writer, http.StatusOK, result)
}

func (s *Server) getSheet(writer http.ResponseWriter, request request) error {
	result, err := s.sheets.Get(request.Context(), request.jobID)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, result)
}

func (s *Server) assignSheet(writer http.ResponseWriter, request request) error {
	return s.settleSheet(func(ctx context.Context, id string) (client.Sheet, error) {
		return s.sheets.Assign(ctx, id, request.query.Get("day"))
	})(writer, request)
}

func (s *Server) settleSheet(settle func(ctx context.Context, id string) (client.Sheet, error)) handler {
	return func(writer http.ResponseWriter, request request) error {
		result, err := settle(request.Context(), request.jobID)
		if err != nil {
			return err
		}
		s.config.Outbox.TriggerFlush()
		return writeJSON(writer, http.StatusOK, result)
	}
}

// getToday also answers while the node is cut off, from what it last knew.
func (s *Server) getToday(writer http.ResponseWriter, request request) error {
	today := s.sheets.GuessToday()
	if s.config.Device.GetStatus().HasMajority {
		ctx, cancel := context.WithTimeout(request.Context(), todayTimeout)
		defer cancel()
		today, _ = s.sheets.GetToday(ctx)
	}
	return writeJSON(writer, http.StatusOK, today)
}
