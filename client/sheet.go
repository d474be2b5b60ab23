package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// SheetState says whether a sheet is in the sum of its batch.
type SheetState string

// The values of SheetState.
const (
	SheetCounted   SheetState = "counted"
	SheetPending   SheetState = "pending"   // saved, and tally has not run yet
	SheetQueued    SheetState = "queued"    // in one device's outbox, and not saved
	SheetRejected  SheetState = "rejected"  // tally could not read it
	SheetUndecided SheetState = "undecided" // a person must answer Sheet.Question
	SheetReplaced  SheetState = "replaced"  // by the correction Sheet.OtherID
	SheetWithdrawn SheetState = "withdrawn"
	SheetDuplicate SheetState = "duplicate" // of Sheet.OtherID; only in a Sum
)

// IsSettled reports whether a sum is right without any further action on a sheet in this state.
func (s SheetState) IsSettled() bool {
	return s == SheetCounted || s == SheetReplaced || s == SheetWithdrawn || s == SheetDuplicate
}

// Question is what a person must decide before a sheet counts.
type Question string

// The values of Question.
const (
	// QuestionKnownName is answered by sending the sheet with Replaces or with IsSeparate.
	QuestionKnownName Question = "known_name"
	// QuestionOtherDay is answered with CountsAgain, or not at all: the sheet already counts on its first day.
	QuestionOtherDay Question = "other_day"
	// QuestionUnknownDay is answered with Day. The sheet is not saved, because the node's clock may be wrong.
	QuestionUnknownDay Question = "unknown_day"
	// QuestionOtherSites is answered with ChangesSites, or with [Client.ConfirmSheet] for a different sheet.
	QuestionOtherSites Question = "other_sites"
	// QuestionAlreadyCorrected is answered with Replaces set to the other correction.
	QuestionAlreadyCorrected Question = "already_corrected"
	// QuestionUnassigned is answered with [Client.AssignSheet]. It occurs only in a Sum, also on a duplicate.
	QuestionUnassigned Question = "unassigned"
)

// NoDay is the day of a sheet that belongs in no day's sum.
const NoDay = "none"

// Sheet is the state of one version of a stock sheet, which is one job of the built-in tally.
type Sheet struct {
	ID    string     `json:"id"`
	State SheetState `json:"state"`
	// Reason explains the state. For SheetRejected it is tally's whole message.
	Reason   string   `json:"reason,omitempty"`
	Question Question `json:"question,omitempty"`
	OtherID  string   `json:"other_id,omitempty"`
	// Repeated reports that the mesh had this content before the request.
	Repeated bool `json:"repeated,omitempty"`
	// AssignedDay is the day that [Client.AssignSheet] gave the sheet, in place of the one in its ID.
	AssignedDay string `json:"assigned_day,omitempty"`
}

// SheetOptions name a sheet, and hold the sender's answers to each [Question].
type SheetOptions struct {
	Name string `json:"name,omitempty"` // of the file
	Day  string `json:"day,omitempty"`  // YYYY-MM-DD; the default is today
	// Replaces makes the sheet a correction of this job, in that job's batch.
	Replaces     string `json:"replaces,omitempty"`
	IsSeparate   bool   `json:"separate,omitempty"`
	CountsAgain  bool   `json:"again,omitempty"`
	ChangesSites bool   `json:"other_sites,omitempty"`
}

// SheetSubmission is a request to count a sheet.
type SheetSubmission struct {
	SheetOptions
	Content []byte
	Wait    time.Duration // for tally's outcome
}

// Total is one row of a [Sum].
type Total struct {
	Site       string `json:"site,omitempty"`
	Item       string `json:"item"`
	Quantity   string `json:"quantity"` // an exact decimal number
	Unit       string `json:"unit"`
	SheetCount int    `json:"sheet_count"`
}

// Sum holds the totals of a batch, and the state of each of its sheets.
type Sum struct {
	Prefix string `json:"prefix"`
	// Complete is false if a sheet is not settled or a shard could not answer.
	Complete     bool           `json:"complete"`
	Sites        []Total        `json:"sites"` // per site, item and unit
	Items        []Total        `json:"items"` // per item and unit, over all sites
	Sheets       []Sheet        `json:"sheets"`
	FailedShards []ShardFailure `json:"failed_shards"`
}

// Today is the body of GET /v1/today.
type Today struct {
	Day string `json:"day"` // YYYY-MM-DD
	// Doubt is set if the node's clock and the mesh disagree, so that a request must name its day.
	Doubt string `json:"doubt,omitempty"`
}

// SendSheet counts a sheet once, however often and under whatever name it is
// sent. After an error that [IsRetryable], repeat the call on any node.
func (c *Client) SendSheet(ctx context.Context, submission SheetSubmission) (*Sheet, error) {
	return c.postSheet(ctx, submission, false)
}

// EnqueueSheet is [Client.Enqueue] for a sheet.
func (c *Client) EnqueueSheet(ctx context.Context, submission SheetSubmission) (*Sheet, error) {
	return c.postSheet(ctx, submission, true)
}

func (c *Client) postSheet(ctx context.Context, submission SheetSubmission, isQueued bool) (*Sheet, error) {
	query := url.Values{
		"name": {submission.Name}, "day": {submission.Day}, "replaces": {submission.Replaces}, "wait": {submission.Wait.String()},
		"separate": {strconv.FormatBool(submission.IsSeparate)}, "again": {strconv.FormatBool(submission.CountsAgain)},
		"other_sites": {strconv.FormatBool(submission.ChangesSites)}, "queue": {strconv.FormatBool(isQueued)},
	}
	return requestJSON[Sheet](ctx, c, http.MethodPost, "/v1/sheets?"+query.Encode(), submission.Content)
}

// GetSheet returns the state of the sheet that job id holds.
func (c *Client) GetSheet(ctx context.Context, id string) (*Sheet, error) {
	return requestJSON[Sheet](ctx, c, http.MethodGet, "/v1/sheets/"+escapeJobID(id), nil)
}

// ConfirmSheet makes an undecided sheet count as it is.
func (c *Client) ConfirmSheet(ctx context.Context, id string) (*Sheet, error) {
	return requestJSON[Sheet](ctx, c, http.MethodPut, "/v1/sheets/"+escapeJobID(id)+"/confirmation", nil)
}

// WithdrawSheet removes a sheet from every sum. A correction restores it.
func (c *Client) WithdrawSheet(ctx context.Context, id string) (*Sheet, error) {
	return requestJSON[Sheet](ctx, c, http.MethodPut, "/v1/sheets/"+escapeJobID(id)+"/withdrawal", nil)
}

// AssignSheet puts a sheet in the sum of day, which may be [NoDay], whatever its ID.
func (c *Client) AssignSheet(ctx context.Context, id, day string) (*Sheet, error) {
	return requestJSON[Sheet](ctx, c, http.MethodPut, "/v1/sheets/"+escapeJobID(id)+"/day?day="+url.QueryEscape(day), nil)
}

// GetToday returns the day in which the node counts a sheet that names none.
func (c *Client) GetToday(ctx context.Context) (*Today, error) {
	return requestJSON[Today](ctx, c, http.MethodGet, "/v1/today", nil)
}

// GetSum returns the sum of a day, or of the jobs under an ID prefix. With both empty, the day is today.
func (c *Client) GetSum(ctx context.Context, day, prefix string) (*Sum, error) {
	// A sum grows with its batch, so it is exempt from maxResponseSize.
	response, err := c.openResponse(ctx, http.MethodGet, "/v1/sum?"+url.Values{"day": {day}, "prefix": {prefix}}.Encode(), nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		content, err := readBody(response)
		if err != nil {
			return nil, err
		}
		return nil, decodeError(c.baseURL, response, content)
	}
	var sum Sum
	err = json.NewDecoder(response.Body).Decode(&sum)
	if err != nil {
		return nil, &ConnectionError{Err: fmt.Errorf("decode the sum: %w", err)}
	}
	return &sum, nil
}
