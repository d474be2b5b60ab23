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
	"cepheid.example/ceres/internal/crew/sheet/resolver"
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
		"verify": &options.NeedsVerification,
	} {
		*value, err = parseBoolean(query, name)
		if err != nil {
			return options, false, err
		}
	}
	if text := query.Get("modified_ms"); text != "" {
		if options.ModifiedMillis, err = strconv.ParseInt(text, 10, 64); err != nil {
			return options, false, newError(client.CodeInvalidRequest, "parameter modified_ms is %q; expected Unix milliseconds", text)
		}
	}
	if options.Day != "" {
		err = sheet.CheckDay(options.Day)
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
	submission := client.SheetSubmission{SheetOptions: options, Content: content, Wait: wait, SubmittedOn: submittedOn, Token: query.Get("token")}
	if isQueued {
		queued, err := addToOutbox(s, func() (client.Sheet, error) {
			if err := s.sheets.CheckMayQueue(request.Context()); err != nil {
				return client.Sheet{}, err
			}
			return s.config.Outbox.AddSheet(submission)
		})
		if err != nil {
			return err
		}
		return writeJSON(writer, http.StatusOK, queued)
	}
	result, err := s.sheets.Send(request.Context(), submission)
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
	if !result.IsProvisional { // it may have settled a sheet of the outbox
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

// decideSheet returns the handler of the commands with action.
func (s *Server) decideSheet(action resolver.Action) handler {
	return func(writer http.ResponseWriter, request request) error {
		command, err := parseSheetCommand(request, action)
		if err != nil {
			return err
		}
		result, err := s.sheets.Decide(request.Context(), command)
		if err != nil {
			return err
		}
		s.config.Outbox.TriggerFlush()
		return writeJSON(writer, http.StatusOK, result)
	}
}

func parseSheetCommand(request request, action resolver.Action) (command resolver.Command, err error) {
	query, err := parseStrictQuery(request)
	if err != nil {
		return command, err
	}
	command = resolver.Command{Action: action, ID: request.jobID, SeenCount: resolver.AnyCount, IsOwner: request.credential.role == roleOwner}
	switch action {
	case resolver.ActionUndo:
		command.Token = query.Get("decision")
		return command, nil
	case resolver.ActionAssign:
		command.Day = query.Get("day")
	case resolver.ActionReplace:
		command.OtherIDs = query["other_id"]
		command.IsWhole, err = parseBoolean(query, "other_sites")
	case resolver.ActionConfirm:
		if command.OtherIDs = query["other_id"]; query.Has("question") {
			command.Question = new(client.Question(query.Get("question")))
		}
	}
	if text := query.Get("decision_count"); err == nil && query.Has("decision_count") {
		if command.SeenCount, err = strconv.Atoi(text); err != nil || command.SeenCount < 0 {
			err = newError(client.CodeInvalidRequest, "parameter decision_count is %q; expected a nonnegative integer", text)
		}
	}
	return command, err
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
	ctx, cancel := context.WithTimeout(request.Context(), todayTimeout)
	defer cancel()
	today, _ := s.sheets.GetToday(ctx)
	return writeJSON(writer, http.StatusOK, today)
}
