package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
)

// ListOptions select the jobs of a listing and their content.
type ListOptions struct {
	Prefix string
	// Worker, a device ID, selects only the jobs whose committed outcome that device has computed.
	Worker string
	// IncludesOutputs adds the outputs of up to 32 KiB; [Client.ReadListedOutput] returns any output.
	IncludesOutputs bool
	// AllowsPartial reports shards that cannot answer in [JobPage.FailedShards], in place of an error.
	AllowsPartial bool
	// IncludesRecords adds the jobs in which the nodes keep their index of sheets.
	IncludesRecords bool
}

// ListedJob is a saved or committed job in a listing.
type ListedJob struct {
	ID    string `json:"id"`
	State State  `json:"state"`
	Spec  Spec   `json:"spec"`
	// Origin is as in [Job], and is usually set for a saved job too.
	Origin *Origin `json:"origin,omitempty"`
	// Result is set for StateCommitted.
	Result *ListedResult `json:"result,omitempty"`
}

// ListedResult is an [Outcome] without stderr, and with the output only on request.
type ListedResult struct {
	Kind         Kind   `json:"kind"`
	Limit        string `json:"limit,omitempty"`
	ExitCode     uint32 `json:"exit_code"`
	Output       []byte `json:"output,omitzero"`
	OutputSize   int    `json:"output_size"`
	OutputSHA256 string `json:"output_sha256"`
	// Stderr is set for a job that succeeded, if outputs were requested.
	Stderr string `json:"stderr,omitempty"`
	// Failure is the whole reason why the job did not succeed, and so is not counted.
	Failure string `json:"failure,omitempty"`
}

// ShardFailure names a shard whose jobs are missing from a page.
type ShardFailure struct {
	Shard          int      `json:"shard"`
	Code           Code     `json:"code"`
	AwaitedDevices []string `json:"awaited_devices"`
	// IsMerging means that the shard has answered, but may lack jobs from a fork or a recovery.
	IsMerging bool `json:"merging,omitempty"`
}

// JobPage is one part of a listing. It may be empty although more follow.
type JobPage struct {
	Jobs         []ListedJob    `json:"jobs"`
	FailedShards []ShardFailure `json:"failed_shards"`
	// NextCursor requests the next page from any node. It is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
}

// GetJobPage returns the page at cursor, which is empty for the first page.
func (c *Client) GetJobPage(ctx context.Context, options ListOptions, cursor string) (*JobPage, error) {
	query := url.Values{
		"prefix": {options.Prefix}, "cursor": {cursor}, "records": {strconv.FormatBool(options.IncludesRecords)},
		"outputs": {strconv.FormatBool(options.IncludesOutputs)}, "partial": {strconv.FormatBool(options.AllowsPartial)},
	}
	if options.Worker != "" {
		query.Set("worker", options.Worker)
	}
	return requestJSON[JobPage](ctx, c, http.MethodGet, "/v1/jobs?"+query.Encode(), nil)
}

// ListJobs yields every job that was saved before the call and has the prefix, exactly
// once and in no useful order. It ends with an error if any shard cannot answer, so it
// ignores options.AllowsPartial.
func (c *Client) ListJobs(ctx context.Context, options ListOptions) iter.Seq2[*ListedJob, error] {
	options.AllowsPartial = false
	return func(yield func(*ListedJob, error) bool) {
		for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
			page, err := c.GetJobPage(ctx, options, cursor)
			if err != nil {
				yield(nil, fmt.Errorf("the listing is incomplete: %w", err))
				return
			}
			for index := range page.Jobs {
				if !yield(&page.Jobs[index], nil) {
					return
				}
			}
			cursor = page.NextCursor
		}
	}
}

// ReadListedOutput is [Client.ReadOutput] for a listed job.
func (c *Client) ReadListedOutput(ctx context.Context, job *ListedJob) ([]byte, error) {
	result := job.Result
	if result == nil {
		return nil, ErrPending
	}
	return c.ReadOutput(ctx, &Job{ID: job.ID, Outcome: &Outcome{Output: result.Output, OutputSize: result.OutputSize, OutputSHA256: result.OutputSHA256}})
}
