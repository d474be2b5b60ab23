package api

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
)

const (
	// maxFileNameSize exceeds the longest file name, and keeps an outbox entry's header within its limit.
	maxFileNameSize = 1024
	todayTimeout    = 2 * time.Second
)

// parseStrictQuery refuses what URL.Query would silently drop.
func parseStrictQuery(request request) (url.Values, error) {
	if request.queryErr != nil {
		return nil, newError(client.CodeInvalidRequest, "query is malformed: %v", request.queryErr)
	}
	return request.query, nil
}

func parseSheetOptions(query url.Values) (options client.SheetOptions, isQueued bool, err error) {
	options = client.SheetOptions{Name: query.Get("name"), Day: query.Get("day"), Replaces: query.Get("replaces")}
	if len(options.Name) > maxFileNameSize {
		return options, false, newError(client.CodeInvalidRequest, "parameter name has %d bytes; the limit is %d", len(options.Name), maxFileNameSize)
	}
	for name, value := range map[string]*bool{
		"add": &options.IsDelivery, "separate": &options.IsSeparate, "again": &options.CountsAgain,
		"other_sites": &options.ChangesSites, "confirm_day": &options.ConfirmsDay, "delayed": &options.IsDelayed, "queue": &isQueued,
	} {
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
	submittedOn := query.Get("submitted_on")
	if _, err := time.Parse(time.DateOnly, submittedOn); err != nil && submittedOn != "" {
		return newError(client.CodeInvalidRequest, "parameter submitted_on is %q; expected a date such as 2027-01-08", submittedOn)
	}
	content, release, err := s.readBody(request)
	if err != nil {
		return err
	}
	defer release()
	if isQueued {
		queued, err := addToOutbox(s, func() (client.Sheet, error) {
			if err := s.checkSumsAwaitOutbox(); err != nil {
				return client.Sheet{}, err
			}
			return s.config.Outbox.AddSheet(options, content, submittedOn)
		})
		if err != nil {
			return err
		}
		return writeJSON(writer, http.StatusOK, queued)
	}
	result, err := s.sheets.Send(request.Context(), client.SheetSubmission{SheetOptions: options, Content: content, Wait: wait, SubmittedOn: submittedOn})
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
		s.recordSubmission(start, recentSubmission{id: result.ID, fileName: options.Name, state: state, failure: failure})
	}
	if options.Replaces != "" || options.Day != "" || options.IsSeparate || options.CountsAgain || options.IsDelivery {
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

// decideSheet calls decide with the state that the request names.
func (s *Server) decideSheet(writer http.ResponseWriter, request request, decide func(seenCount int) (client.Sheet, error)) error {
	query, err := parseStrictQuery(request)
	if err != nil {
		return err
	}
	seenCount := sheet.AnyCount
	if query.Has("decision_count") {
		seenCount, err = strconv.Atoi(query.Get("decision_count"))
		if err != nil || seenCount < 0 {
			return newError(client.CodeInvalidRequest, "parameter decision_count is %q; expected a nonnegative integer", query.Get("decision_count"))
		}
	}
	result, err := decide(seenCount)
	return s.writeDecided(writer, result, err)
}

func (s *Server) confirmSheet(writer http.ResponseWriter, request request) error {
	answer := sheet.Answer{OtherIDs: request.query["other_id"]}
	if question := client.Question(request.query.Get("question")); request.query.Has("question") {
		answer.Question = &question
	}
	return s.decideSheet(writer, request, func(seenCount int) (client.Sheet, error) {
		return s.sheets.Confirm(request.Context(), request.jobID, seenCount, answer)
	})
}

func (s *Server) replaceSheets(writer http.ResponseWriter, request request) error {
	return s.decideSheet(writer, request, func(seenCount int) (client.Sheet, error) {
		return s.sheets.Replace(request.Context(), request.jobID, seenCount, request.query["other_id"])
	})
}

func (s *Server) withdrawSheet(writer http.ResponseWriter, request request) error {
	return s.decideSheet(writer, request, func(seenCount int) (client.Sheet, error) {
		return s.sheets.Withdraw(request.Context(), request.jobID, seenCount)
	})
}

func (s *Server) assignSheet(writer http.ResponseWriter, request request) error {
	return s.decideSheet(writer, request, func(seenCount int) (client.Sheet, error) {
		return s.sheets.Assign(request.Context(), request.jobID, seenCount, request.query.Get("day"))
	})
}

func (s *Server) undoDecision(writer http.ResponseWriter, request request) error {
	result, err := s.sheets.Undo(request.Context(), request.jobID, request.query.Get("decision"), request.credential.role == roleOwner)
	return s.writeDecided(writer, result, err)
}

func (s *Server) writeDecided(writer http.ResponseWriter, result client.Sheet, err error) error {
	if err != nil {
		return err
	}
	s.config.Outbox.TriggerFlush()
	return writeJSON(writer, http.StatusOK, result)
}

func refuseReservedID(handle handler) handler {
	return func(writer http.ResponseWriter, request request) error {
		if err := sheet.CheckJobID(request.jobID); err != nil {
			return err
		}
		return handle(writer, request)
	}
}

// getToday also answers while the node is cut off, from what it last knew.
func (s *Server) getToday(writer http.ResponseWriter, request request) error {
	today := s.sheets.GuessDay(client.SheetOptions{})
	if s.config.Device.GetStatus().HasMajority {
		ctx, cancel := context.WithTimeout(request.Context(), todayTimeout)
		defer cancel()
		today, _ = s.sheets.GetToday(ctx)
	}
	date, err := time.Parse(time.DateOnly, today.Day)
	if err != nil {
		return err
	}
	today.RemainingMillis = time.Until(time.Date(date.Year(), date.Month(), date.Day(), 23, 59, 59, 0, time.Local).Add(time.Second)).Milliseconds()
	return writeJSON(writer, http.StatusOK, today)
}
