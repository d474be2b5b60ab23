package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	fastjson "github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxConcurrentReads bounds the reads of single jobs that complete one page of a listing.
	maxConcurrentReads = 32
	// maxEncodedJobsSize, plus one job and the failed shards, is below what clients accept as a response.
	maxEncodedJobsSize = 8 << 20
	stderrTimeout      = time.Minute
)

func (s *Server) listJobs(writer http.ResponseWriter, request request) error {
	query, err := parseStrictQuery(request)
	filter := model.ListFilter{Prefix: query.Get("prefix")}
	err = cmp.Or(err, checkPrefix(filter.Prefix))
	if err != nil {
		return err
	}
	filter.IncludesOutputs, err = parseBoolean(query, "outputs")
	if err != nil {
		return err
	}
	filter.Worker, err = parseWorker(query.Get("worker"))
	if err != nil {
		return err
	}
	allowsPartial, err := parseBoolean(query, "partial")
	if err != nil {
		return err
	}
	includesRecords, err := parseBoolean(query, "records")
	if err != nil {
		return err
	}
	var from model.JobKey
	if cursor := query.Get("cursor"); cursor != "" && !decodeHex(from[:], cursor) {
		return newError(client.CodeInvalidRequest, "parameter cursor is %q; expected the next_cursor of the previous page", cursor)
	}
	page, err := s.config.Device.ListPage(request.Context(), filter, from)
	switch {
	case err != nil:
		return err
	case page.Cause != model.CauseNone:
		return explainFailedPage(&page)
	case len(page.Failures) > 0 && !allowsPartial:
		first := page.Failures[0]
		response := explainCause(first.Cause, first.AwaitedDevices)
		response.Message = strconv.Itoa(len(page.Failures)) + " shards cannot answer, and partial=true lists them with the jobs of the others. Shard " +
			strconv.Itoa(int(first.Shard)) + ": " + response.Message
		return response
	}
	if !includesRecords {
		page.Jobs = slices.DeleteFunc(page.Jobs, func(job model.ListedJob) bool { return sheet.IsHidden(job.ID, job.Spec, filter.Prefix) })
	}
	if err := s.completePage(request.Context(), &page, filter.IncludesOutputs); err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, convertPage(&page, filter.IncludesOutputs))
}

func checkPrefix(prefix string) error {
	if len(prefix) > model.MaxJobIDSize {
		return newError(client.CodeInvalidRequest, "parameter prefix has %d bytes; a job ID has at most %d", len(prefix), model.MaxJobIDSize)
	}
	return nil
}

func explainFailedPage(page *model.ListPage) error {
	response := explainCause(page.Cause, nil)
	response.Message = "no shard can answer: " + response.Message
	return response
}

// completePage adds the messages of failed jobs, and ends the page early if its JSON would exceed maxEncodedJobsSize.
func (s *Server) completePage(ctx context.Context, page *model.ListPage, includesOutputs bool) error {
	ctx, cancel := context.WithTimeout(ctx, stderrTimeout)
	defer cancel()
	const batchLength = 16 * maxConcurrentReads
	slices.SortFunc(page.Jobs, func(a, b model.ListedJob) int { return model.HashJobID(a.ID).Compare(model.HashJobID(b.ID)) })
	totalSize := 0
	for index := range page.Jobs {
		if totalSize > maxEncodedJobsSize {
			page.Jobs, page.Next = page.Jobs[:index], model.HashJobID(page.Jobs[index].ID)
			page.Failures = slices.DeleteFunc(page.Failures, func(failure model.ShardFailure) bool { return failure.Shard > page.Next.GetShard() })
			break
		}
		if index%batchLength == 0 {
			s.addStderr(ctx, page.Jobs[index:min(index+batchLength, len(page.Jobs))])
		}
		encoded, err := fastjson.Marshal(convertListedJob(&page.Jobs[index], includesOutputs))
		if err != nil {
			return err
		}
		totalSize += len(encoded)
	}
	return nil
}

// addStderr reads the messages of failed jobs, which a listing omits. Without one, the job still shows its exit code.
func (s *Server) addStderr(ctx context.Context, jobs []model.ListedJob) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for index, job := range jobs {
		if job.Outcome == nil || job.Outcome.ExitCode == 0 {
			continue
		}
		group.Go(func() error {
			answer, err := s.config.Device.Get(ctx, job.ID, 0)
			if err == nil && answer.Outcome != nil {
				jobs[index].Outcome = answer.Outcome
			}
			return nil
		})
	}
	_ = group.Wait() // no function above fails
}

func parseBoolean(query url.Values, name string) (bool, error) {
	value, err := strconv.ParseBool(query.Get(name))
	if err != nil && query.Has(name) {
		return false, newError(client.CodeInvalidRequest, "parameter %s is %q; expected true or false", name, query.Get(name))
	}
	return value, nil
}

// decodeHex fills destination, and reports whether text is the hexadecimal form of exactly that many bytes.
func decodeHex(destination []byte, text string) bool {
	decoded, err := hex.DecodeString(text)
	return err == nil && len(decoded) == len(destination) && copy(destination, decoded) > 0
}

func convertPage(page *model.ListPage, includesOutputs bool) client.JobPage {
	converted := client.JobPage{Jobs: make([]client.ListedJob, len(page.Jobs)), FailedShards: make([]client.ShardFailure, len(page.Failures))}
	if page.Next != (model.JobKey{}) {
		converted.NextCursor = hex.EncodeToString(page.Next[:])
	}
	for index := range page.Jobs {
		converted.Jobs[index] = convertListedJob(&page.Jobs[index], includesOutputs)
	}
	for index, failure := range page.Failures {
		converted.FailedShards[index] = client.ShardFailure{
			Shard: int(failure.Shard), Code: explainCause(failure.Cause, nil).Code, AwaitedDevices: formatDeviceIDs(failure.AwaitedDevices),
			IsMerging: failure.Cause == model.CauseMerging,
		}
	}
	return converted
}

func convertListedJob(job *model.ListedJob, includesOutputs bool) client.ListedJob {
	listed := client.ListedJob{ID: job.ID, State: client.StateSaved, Spec: convertSpec(job.Spec), Origin: convertOrigin(job.Origin)}
	if job.Outcome != nil {
		outcome := convertOutcome(job.Outcome, job.Outcome.Output)
		listed.State, listed.Result = client.StateCommitted, &client.ListedResult{
			Kind: outcome.Kind, Limit: outcome.Limit, ExitCode: outcome.ExitCode, OutputSize: outcome.OutputSize, OutputSHA256: outcome.OutputSHA256,
			Failure: outcome.DescribeFailure(),
		}
		if includesOutputs {
			listed.Result.Output, listed.Result.Stderr = outcome.Output, outcome.Stderr
		}
	}
	return listed
}
