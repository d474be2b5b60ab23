package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/outbox"
	"cepheid.example/ceres/internal/protocol/model"
)

const maxSumTransferTime = 10 * time.Minute

func (s *Server) getSum(writer http.ResponseWriter, request request) error {
	startTime := time.Now()
	day, filter, err := s.parseSumScope(request)
	if err != nil {
		return err
	}
	// On slow links a large batch takes longer than the server's write timeout.
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Time{}) // fails only on a closed connection
	if err := s.waitForSumSlot(request.Context()); err != nil {
		return err
	}
	defer func() { <-s.sumSlot }()
	// The outbox is read first, so that a sheet that leaves it meanwhile is in one of the two.
	unsaved := s.listUnsavedSheets(day, filter)
	sum, failures, err := s.sheets.Sum(request.Context(), day, filter.Prefix)
	if err != nil {
		return err
	}
	sum.Sheets, sum.FailedShards = mergeUnsaved(unsaved, sum.Sheets), convertPage(&model.ListPage{Failures: failures}, false).FailedShards
	sum.Complete = sum.Complete && len(failures) == 0 && !slices.ContainsFunc(sum.Sheets, func(listed client.Sheet) bool { return listed.State == client.SheetQueued })
	_ = controller.SetWriteDeadline(time.Now().Add(maxSumTransferTime))
	// The page tells a slow sum from a stalled link by this header.
	writer.Header().Set("Server-Timing", fmt.Sprintf("sum;dur=%d", time.Since(startTime).Milliseconds()))
	return writeSum(writer, sum)
}

// writeSum encodes one sheet at a time, because json.Marshal allocates three times the size of its result.
func writeSum(writer http.ResponseWriter, sum *client.Sum) error {
	otherFields, err := json.Marshal(struct {
		*client.Sum
		Sheets []client.Sheet `json:"sheets,omitempty"` // hides sum.Sheets
	}{Sum: sum})
	if err != nil {
		return err
	}
	writer.Header()["Content-Type"] = jsonContentType
	fmt.Fprintf(writer, `%s,"sheets":[`, otherFields[:len(otherFields)-1])
	separator := ""
	for index := range sum.Sheets {
		encoded, err := json.Marshal(&sum.Sheets[index])
		if err != nil {
			return err
		}
		fmt.Fprintf(writer, "%s%s", separator, encoded)
		separator = ","
	}
	fmt.Fprintln(writer, "]}")
	return nil
}

func (s *Server) waitForSumSlot(ctx context.Context) error {
	for {
		select {
		case s.sumSlot <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case now := <-time.After(stallTimeout):
			s.connections.closeStalledConnections(now)
		}
	}
}

// parseSumScope returns an empty day for the sum of a prefix.
func (s *Server) parseSumScope(request request) (day string, filter model.ListFilter, err error) {
	query, err := parseStrictQuery(request)
	day, prefix := query.Get("day"), query.Get("prefix")
	switch {
	case err != nil:
		return "", filter, err
	case prefix != "" && day != "":
		return "", filter, newError(client.CodeInvalidRequest, "parameters day and prefix are both set; expected at most one")
	case (prefix != "" || day == client.NoDay) && request.credential.role < roleOwner:
		return "", filter, newError(client.CodeForbidden, "only a day's sum is open to a guest token; any other needs the node's own token")
	case prefix != "":
		return "", model.ListFilter{Prefix: prefix, IncludesOutputs: true}, checkPrefix(prefix)
	case day != client.NoDay:
		day, err = s.chooseDay(request.Context(), day)
	}
	return day, s.sheets.MakeDayFilter(day), err
}

// chooseDay returns today for an empty day, and refuses an invalid one.
func (s *Server) chooseDay(ctx context.Context, day string) (string, error) {
	if day != "" {
		_, err := sheet.FormatDayPrefix(day)
		return day, err
	}
	today, err := s.sheets.GetToday(ctx)
	if err == nil && today.Doubt != "" {
		err = newError(client.CodeInvalidRequest, "%s; name the day", today.Doubt)
	}
	return today.Day, err
}

// listUnsavedSheets returns this device's outbox entries that filter may select, and for a day all unsent sheets.
func (s *Server) listUnsavedSheets(day string, filter model.ListFilter) []outbox.Entry {
	return slices.DeleteFunc(s.config.Outbox.List(), func(entry outbox.Entry) bool {
		isSelected := filter.SelectsJob(entry.ID, entry.Spec.Program.Digest) || entry.LacksHeader || day != "" && entry.IsUnsentSheet()
		return !isSelected
	})
}

// mergeUnsaved omits an entry that stays in the outbox only because its saved sheet was not settled.
func mergeUnsaved(entries []outbox.Entry, sheets []client.Sheet) []client.Sheet {
	var queued []client.Sheet
	for _, entry := range entries {
		_, isSaved := slices.BinarySearchFunc(sheets, entry.ID, func(listed client.Sheet, id string) int { return strings.Compare(listed.ID, id) })
		if !isSaved || !entry.IsSaved || !strings.HasPrefix(entry.Rejection, entry.ID) {
			queued = append(queued, entry.DescribeAsSheet("this device's outbox"))
		}
	}
	return slices.Insert(sheets, 0, queued...)
}

func (s *Server) postSiteDecision(writer http.ResponseWriter, request request) error {
	body, release, err := s.readBody(request)
	if err != nil {
		return err
	}
	defer release()
	var decision client.SiteDecision
	err = json.Unmarshal(body, &decision)
	if err != nil {
		return newError(client.CodeInvalidRequest, "the body is not a decision about sites: %v", err)
	}
	decision.Day, err = s.chooseDay(request.Context(), decision.Day)
	if err == nil {
		decision, err = s.sheets.DecideSites(request.Context(), decision, request.credential.role == roleOwner)
	}
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, decision)
}
