package client

import (
	"context"
	"crypto/rand"
	"encoding/hex"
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
	SheetDuplicate SheetState = "duplicate" // a job with its own ID and the input of Sheet.OtherID
)

// IsSettled reports whether a sum is right without any further action on a sheet in this state.
func (s SheetState) IsSettled() bool {
	return s == SheetCounted || s == SheetReplaced || s == SheetWithdrawn || s == SheetDuplicate
}

// Question is what a person must decide before a sheet counts.
type Question string

// The values of Question.
const (
	// QuestionSameSite is answered with [Client.ReplaceSheets], or with [Client.ConfirmSheet] if the sheet adds to Sheet.Others.
	QuestionSameSite Question = "same_site"
	// QuestionOtherSites is QuestionSameSite for a correction that lacks totals of the sheet that it names.
	QuestionOtherSites Question = "other_sites"
	// QuestionAlreadyCorrected is QuestionSameSite for a correction of a sheet that another one has replaced.
	QuestionAlreadyCorrected Question = "already_corrected"
	// QuestionOtherDay concerns a sheet whose content was sent for another day. It is answered with CountsAgain or [Client.ConfirmSheet].
	QuestionOtherDay Question = "other_day"
	// QuestionUnknownSite concerns a site that is not on the list. It is answered with a correction or [Client.ConfirmSheet].
	QuestionUnknownSite Question = "unknown_site"
	// QuestionUnknownDay is answered with Day and ConfirmsDay. The sheet is not saved.
	QuestionUnknownDay Question = "unknown_day"
	// QuestionUnassigned is answered with [Client.AssignSheet]. It concerns a sheet whose versions are in different
	// days and, only in a Sum and also on a duplicate, one whose day is missing or in doubt.
	QuestionUnassigned Question = "unassigned"
	// QuestionWithdrawnVersion concerns a replacement of a withdrawn sheet. It is answered with [Client.ConfirmSheet] or [Client.WithdrawSheet].
	QuestionWithdrawnVersion Question = "withdrawn_version"
	// QuestionRowDates concerns a sheet whose rows are dated on other days, or have expired. It is answered with [Client.ConfirmSheet].
	QuestionRowDates Question = "row_dates"
	// QuestionChangedAnswer concerns a sheet that was read with an answer about its template that has changed. Send the file again, or confirm it.
	QuestionChangedAnswer Question = "changed_answer"
	// QuestionConflict concerns a sheet that was withdrawn and made to replace another at the same time. Confirm it, or withdraw it again.
	QuestionConflict Question = "conflict"
)

// NoDay is the day of a sheet that belongs in no day's sum.
const NoDay = "none"

// SheetOrigin says how a sheet was sent. It is empty for a job with its own ID.
type SheetOrigin struct {
	Name       string    `json:"name,omitempty"` // of the file
	SentAt     time.Time `json:"sent_at,omitzero"`
	Device     string    `json:"device,omitempty"` // the first digits of the sending node's ID
	DeviceName string    `json:"device_name,omitempty"`
	IsDelivery bool      `json:"delivery,omitempty"`
}

// Sheet is the state of a stock count or a delivery, which is one job of the built-in tally.
type Sheet struct {
	ID    string     `json:"id"`
	State SheetState `json:"state"`
	// Reason explains the state. For SheetRejected it is tally's whole message.
	Reason   string   `json:"reason,omitempty"`
	Question Question `json:"question,omitempty"`
	OtherID  string   `json:"other_id,omitempty"`
	// Others are the sheets that it must replace or add to.
	Others []OtherSheet `json:"others,omitempty"`
	// Repeated reports that the mesh had this content before the request.
	Repeated bool `json:"repeated,omitempty"`
	// Day is empty for a sheet without a day. AssignedDay equals it if it is not the day in the ID.
	Day         string `json:"day,omitempty"`
	AssignedDay string `json:"assigned_day,omitempty"`
	SheetOrigin
	Sites []string `json:"sites,omitempty"`
	// ReplacedSites are those of Sites at which another sheet counts instead.
	ReplacedSites []string `json:"replaced_sites,omitempty"`
	// CopyIDs are the jobs that have sent the same file again. Each of them names this sheet too.
	CopyIDs []string `json:"copy_ids,omitempty"`
	// IsProvisional means that the node has found no other sheet of these sites, without reading the whole day. A sum may still have a question.
	IsProvisional bool `json:"provisional,omitempty"`
	// Omissions name the rows and worksheets that tally left out.
	Omissions []string `json:"omissions,omitempty"`
	// LastDecision is the latest one that is in effect.
	LastDecision *Decision `json:"last_decision,omitempty"`
	// UndoneDecision is set if no decision has followed its cancellation.
	UndoneDecision *Decision `json:"undone_decision,omitempty"`
	// DecisionCount grows with each decision about the sheet and each cancellation.
	DecisionCount int `json:"decision_count,omitempty"`
	// Totals is omitted in a Sum, and so is VersionIDs: the other versions, which an assignment moves too.
	Totals     []Total  `json:"totals,omitempty"`
	VersionIDs []string `json:"version_ids,omitempty"`
	// ReplacedIDs are the sheets that take its place again if it is withdrawn. It is omitted in a Sum.
	ReplacedIDs []string `json:"replaced_ids,omitempty"`
}

// OtherSheet is a sheet that a [Question] refers to.
type OtherSheet struct {
	ID string `json:"id"`
	SheetOrigin
	// Differences holds the first of DifferenceCount totals that differ, starting with those that only this sheet has.
	Differences     []Difference `json:"differences"`
	DifferenceCount int          `json:"difference_count"`
	// OtherSites are its sites that the questioned sheet lacks. A replacement leaves them in the sum unless it has ChangesSites.
	OtherSites []string `json:"other_sites,omitempty"`
	// NeedsOtherSites means that a replacement without ChangesSites is refused, because it would remove totals that the questioned sheet lacks.
	NeedsOtherSites bool `json:"needs_other_sites,omitempty"`
}

// Difference is a total in two sheets. A quantity is empty if its sheet lacks the total.
type Difference struct {
	Site          string `json:"site"`
	Item          string `json:"item"`
	Unit          string `json:"unit"`
	Quantity      string `json:"quantity"`
	OtherQuantity string `json:"other_quantity"`
}

// Decision is what a person has said about a sheet.
type Decision struct {
	ID     string `json:"id"`
	Action string `json:"action"` // replace, replaced, confirm, withdraw, assign or delivery
}

// SheetOptions name a sheet, and hold the sender's answers to each [Question].
type SheetOptions struct {
	Name string `json:"name,omitempty"` // of the file
	// ModifiedMillis is the file's modification time in Unix milliseconds, or 0. An equal delivery with another one is asked about.
	ModifiedMillis int64  `json:"modified_ms,omitempty"`
	Day            string `json:"day,omitempty"` // YYYY-MM-DD; the default is today
	// Replaces makes the sheet a correction of this job, on that job's day.
	Replaces string `json:"replaces,omitempty"`
	// IsDelivery makes the sheet add to the other deliveries of its sites, if their waybill numbers differ and its quantities are not titled as stock.
	IsDelivery bool `json:"add,omitempty"`
	// IsSeparate makes the sheet add to all sheets that its sites have so far.
	IsSeparate   bool `json:"separate,omitempty"`
	CountsAgain  bool `json:"again,omitempty"`
	ChangesSites bool `json:"other_sites,omitempty"`
	ConfirmsDay  bool `json:"confirm_day,omitempty"`
	// NeedsVerification is as in [Parameters]. The verified totals then count instead of those of an earlier run of the file.
	NeedsVerification bool `json:"verify,omitempty"`
	// IsDelayed means that the request has waited in the client. It then overrides no decision, and queues no sheet that was removed from the outbox.
	IsDelayed bool `json:"delayed,omitempty"`
}

// SheetSubmission is a request to count a sheet.
type SheetSubmission struct {
	SheetOptions
	Content []byte
	Wait    time.Duration // for tally's outcome
	// SubmittedOn is the Day of [Client.GetToday] before the first attempt, if that has no Doubt. A repetition after midnight then keeps that day.
	// Unlike Day, it answers no doubt about the node's clock.
	SubmittedOn string
	// Token, from [GenerateToken], ends the ID of the sheet's job, so that all attempts are one event. The default is a hash of the request.
	Token string
}

// GenerateToken returns a new SheetSubmission.Token or SiteDecision.ID.
func GenerateToken() string {
	var token [6]byte
	_, _ = rand.Read(token[:]) // never fails
	return hex.EncodeToString(token[:])
}

// Today is the body of GET /v1/today.
type Today struct {
	Day string `json:"day"` // YYYY-MM-DD
	// Doubt is set if the node's clock and the mesh disagree, so that a request must name its day.
	Doubt string `json:"doubt,omitempty"`
	// RemainingMillis is the time until Day ends on the node's clock.
	RemainingMillis int64 `json:"remaining_ms,omitempty"`
}

// SendSheet counts a sheet once, however often it is sent. A delivery with another Name or ModifiedMillis is asked about.
// After an error that [IsRetryable], repeat the call on any node, with the same SubmittedOn and Token.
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
		"add": {strconv.FormatBool(submission.IsDelivery)}, "confirm_day": {strconv.FormatBool(submission.ConfirmsDay)},
	}
	if submission.NeedsVerification {
		query.Set("verify", "true")
	}
	if submission.IsDelayed {
		query.Set("delayed", "true")
	}
	if submission.ModifiedMillis != 0 {
		query.Set("modified_ms", strconv.FormatInt(submission.ModifiedMillis, 10))
	}
	if submission.Token != "" {
		query.Set("token", submission.Token)
	}
	if submission.SubmittedOn != "" {
		query.Set("submitted_on", submission.SubmittedOn)
	}
	return requestJSON[Sheet](ctx, c, http.MethodPost, "/v1/sheets?"+query.Encode(), submission.Content)
}

// GetSheet returns the state of the sheet that job id holds.
func (c *Client) GetSheet(ctx context.Context, id string) (*Sheet, error) {
	return requestJSON[Sheet](ctx, c, http.MethodGet, "/v1/sheets/"+escapeJobID(id), nil)
}

// SheetAction is the kind of a [SheetCommand].
type SheetAction string

// The values of SheetAction.
const (
	SheetConfirm  SheetAction = "confirmation"
	SheetReplace  SheetAction = "replacement"
	SheetWithdraw SheetAction = "withdrawal"
	SheetAssign   SheetAction = "day"
)

// SheetCommand is a request for a decision.
type SheetCommand struct {
	Action   SheetAction
	OtherIDs []string  // the sheets that it adds to or replaces
	Question *Question // SheetConfirm changes nothing if the open question is another one
	Day      string    // for SheetAssign; may be NoDay
	// ChangesSites lets SheetReplace remove all totals of OtherIDs, and not only those at the sheet's own sites.
	ChangesSites bool
}

// DecideSheet applies command to a sheet in the state seen, as [Client.GetSheet] or a Sum returned it. Repeating the call, on any
// node, only completes it. It fails with CodeInvalidRequest if it would override a decision that is not in seen.
//
// ConfirmSheet, ReplaceSheets, WithdrawSheet and AssignSheet apply to the state that the node finds, so use DecideSheet with [Retry].
func (c *Client) DecideSheet(ctx context.Context, seen *Sheet, command SheetCommand) (*Sheet, error) {
	return c.putDecision(ctx, seen.ID, command, url.Values{"decision_count": {strconv.Itoa(seen.DecisionCount)}})
}

func (c *Client) putDecision(ctx context.Context, id string, command SheetCommand, query url.Values) (*Sheet, error) {
	query["other_id"] = command.OtherIDs
	if command.Question != nil {
		query.Set("question", string(*command.Question))
	}
	if command.ChangesSites {
		query.Set("other_sites", "true")
	}
	if command.Action == SheetAssign {
		query.Set("day", command.Day)
	}
	return requestJSON[Sheet](ctx, c, http.MethodPut, "/v1/sheets/"+escapeJobID(id)+"/"+string(command.Action)+"?"+query.Encode(), nil)
}

// ConfirmSheet says that a sheet adds to otherIDs. Without any, it answers the open question: the sheet counts as it is.
// A repetition changes nothing, so a sheet's next question needs otherIDs, or [Client.DecideSheet] with that Question.
func (c *Client) ConfirmSheet(ctx context.Context, id string, otherIDs ...string) (*Sheet, error) {
	return c.putDecision(ctx, id, SheetCommand{Action: SheetConfirm, OtherIDs: otherIDs}, url.Values{})
}

// ReplaceSheets makes a sheet count instead of otherIDs, at its own sites.
func (c *Client) ReplaceSheets(ctx context.Context, id string, otherIDs ...string) (*Sheet, error) {
	return c.putDecision(ctx, id, SheetCommand{Action: SheetReplace, OtherIDs: otherIDs}, url.Values{})
}

// UndoDecision cancels a decision about a sheet, such as its LastDecision.
func (c *Client) UndoDecision(ctx context.Context, id, decisionID string) (*Sheet, error) {
	return requestJSON[Sheet](ctx, c, http.MethodPut, "/v1/sheets/"+escapeJobID(id)+"/undo?decision="+url.QueryEscape(decisionID), nil)
}

// WithdrawSheet removes a sheet from every sum. A sheet that it has replaced counts again.
func (c *Client) WithdrawSheet(ctx context.Context, id string) (*Sheet, error) {
	return c.putDecision(ctx, id, SheetCommand{Action: SheetWithdraw}, url.Values{})
}

// AssignSheet puts a sheet in the sum of day, which may be [NoDay], whatever its ID.
func (c *Client) AssignSheet(ctx context.Context, id, day string) (*Sheet, error) {
	return c.putDecision(ctx, id, SheetCommand{Action: SheetAssign, Day: day}, url.Values{})
}

// GetToday returns the day in which the node counts a sheet that names none.
func (c *Client) GetToday(ctx context.Context) (*Today, error) {
	return requestJSON[Today](ctx, c, http.MethodGet, "/v1/today", nil)
}
