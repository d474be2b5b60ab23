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
	"cepheid.example/ceres/internal/protocol/model"
)

const maxSumTransferTime = 10 * time.Minute

func (s *Server) getSum(writer http.ResponseWriter, request request) error {
	day, prefix, err := s.parseSumScope(request)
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
	unsaved := s.listUnsavedSheets(day, prefix)
	sum, failures, err := s.sheets.Sum(request.Context(), day, prefix)
	if err != nil {
		return err
	}
	sum.Sheets, sum.FailedShards = append(unsaved, sum.Sheets...), convertPage(&model.ListPage{Failures: failures}, false).FailedShards
	sum.Complete = sum.Complete && len(failures) == 0 && !slices.ContainsFunc(sum.Sheets, func(listed client.Sheet) bool { return listed.State == client.SheetQueued })
	_ = controller.SetWriteDeadline(time.Now().Add(maxSumTransferTime))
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
func (s *Server) parseSumScope(request request) (day, prefix string, err error) {
	query, err := parseStrictQuery(request)
	day, prefix = query.Get("day"), query.Get("prefix")
	switch {
	case err != nil:
		return "", "", err
	case prefix != "" && day != "":
		return "", "", newError(client.CodeInvalidRequest, "parameters day and prefix are both set; expected at most one")
	case (prefix != "" || day == client.NoDay) && request.credential.role < roleOwner:
		return "", "", newError(client.CodeForbidden, "only a day's sum is open to a guest token; any other needs the node's own token")
	case prefix != "":
		return "", prefix, checkPrefix(prefix)
	case day != client.NoDay:
		day, err = s.chooseDay(request.Context(), day)
	}
	return day, "", err
}

// chooseDay returns today for an empty day, and refuses an invalid one.
func (s *Server) chooseDay(ctx context.Context, day string) (string, error) {
	if day != "" {
		return day, sheet.CheckDay(day)
	}
	today, err := s.sheets.GetToday(ctx)
	if err == nil && today.Doubt != "" {
		err = newError(client.CodeInvalidRequest, "%s; name the day", today.Doubt)
	}
	return today.Day, err
}

// listUnsavedSheets returns this device's outbox entries under prefix, or for a day all unsent sheets.
func (s *Server) listUnsavedSheets(day, prefix string) []client.Sheet {
	unsaved := []client.Sheet{}
	for _, entry := range s.config.Outbox.List() {
		if entry.LacksHeader || day != "" && entry.IsUnsentSheet() || day == "" && !entry.IsSaved && strings.HasPrefix(entry.ID, prefix) {
			unsaved = append(unsaved, entry.DescribeAsSheet("this device's outbox"))
		}
	}
	return unsaved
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
