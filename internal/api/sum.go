package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/sheet"
)

const (
	// largeOutputGroupSize bounds the outputs beyond the inline size that a sum holds in memory at once.
	largeOutputGroupSize = 16
	maxSumTransferTime   = 10 * time.Minute
)

func (s *Server) getSum(writer http.ResponseWriter, request request) error {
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
	unsaved := s.listUnsavedSheets(filter)
	sum := client.Sum{Prefix: filter.Prefix, FailedShards: []client.ShardFailure{}}
	addJobs := func(batch *sheet.Batch, filter model.ListFilter) (err error) {
		for from, hasMore := (model.JobKey{}), true; hasMore; hasMore = err == nil && from != (model.JobKey{}) {
			from, err = s.addPage(request.Context(), batch, &sum, filter, from)
		}
		return err
	}
	batch := sheet.NewBatch()
	if day == "" {
		err = addJobs(batch, filter)
	} else {
		batch, err = s.sheets.CollectDay(request.Context(), day, addJobs)
	}
	if err != nil {
		return err
	}
	sum.Sheets = batch.Resolve()
	sum.Sites, sum.Items, err = batch.ComputeTotals(sum.Sheets)
	if err != nil {
		return err
	}
	sum.Sheets = append(unsaved, sum.Sheets...)
	sum.Complete = len(sum.FailedShards) == 0 && !slices.ContainsFunc(sum.Sheets, func(listed client.Sheet) bool { return !listed.State.IsSettled() })
	_ = controller.SetWriteDeadline(time.Now().Add(maxSumTransferTime))
	return writeJSON(writer, http.StatusOK, sum)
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
	case prefix != "":
		return "", model.ListFilter{Prefix: prefix, IncludesOutputs: true}, checkPrefix(prefix)
	case day == "":
		today, err := s.sheets.GetToday(request.Context())
		if err == nil && today.Doubt != "" {
			err = newError(client.CodeInvalidRequest, "%s; name the day to sum", today.Doubt)
		}
		if err != nil {
			return "", filter, err
		}
		day = today.Day
	}
	filter, err = s.sheets.MakeDayFilter(day)
	return day, filter, err
}

// listUnsavedSheets returns this device's outbox entries that filter selects.
func (s *Server) listUnsavedSheets(filter model.ListFilter) []client.Sheet {
	sheets := []client.Sheet{}
	for _, entry := range s.config.Outbox.List() {
		if filter.SelectsJob(entry.ID, entry.Spec.Program.Digest) {
			sheets = append(sheets, client.Sheet{ID: entry.ID, State: client.SheetQueued, Reason: "it is in this device's outbox: " + cmp.Or(entry.Rejection, "not sent yet")})
		}
	}
	return sheets
}

// addPage adds the page at from to batch, and its failed shards to sum. It returns the start of the next page.
func (s *Server) addPage(ctx context.Context, batch *sheet.Batch, sum *client.Sum, filter model.ListFilter, from model.JobKey) (model.JobKey, error) {
	page, err := s.config.Device.ListPage(ctx, filter, from)
	if err != nil {
		return from, err
	}
	if page.Cause != model.CauseNone {
		return from, explainFailedPage(&page)
	}
	s.addStderr(ctx, &page)
	converted := convertPage(&page, true)
	sum.FailedShards = append(sum.FailedShards, converted.FailedShards...)
	var largeJobs []*client.ListedJob
	for index := range converted.Jobs {
		job := &converted.Jobs[index]
		if job.Result != nil && job.Result.Failure == "" && len(job.Result.Output) != job.Result.OutputSize {
			largeJobs = append(largeJobs, job)
		} else {
			batch.Add(job)
		}
	}
	for jobs := range slices.Chunk(largeJobs, largeOutputGroupSize) {
		var group errgroup.Group
		for _, job := range jobs {
			group.Go(func() error {
				output, err := s.fetchOutput(ctx, job.ID)
				job.Result.Output = output
				if err != nil {
					job.Result.Failure = "its output could not be read: " + convertError(err).Message
				}
				return ctx.Err()
			})
		}
		err = group.Wait()
		if err != nil {
			return from, err
		}
		for _, job := range jobs {
			batch.Add(job)
			job.Result.Output = nil
		}
	}
	return page.Next, nil
}

func (s *Server) fetchOutput(ctx context.Context, id string) ([]byte, error) {
	answer, err := s.config.Device.Get(ctx, id, 0)
	if err != nil {
		return nil, err
	}
	if answer.State != model.StateCommitted {
		return nil, explainUnavailable(&answer)
	}
	reader, err := s.config.Device.OpenOutput(ctx, &answer)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}
