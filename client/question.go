package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
)

// Questionnaire is what tally does not guess about a sheet, and what people have answered.
type Questionnaire struct {
	// Template identifies the sheet's column titles. An answer holds for every sheet with them, unless it is for one file.
	Template string `json:"template,omitempty"`
	// Questions has the open and the answered ones. An answer can reveal further questions.
	Questions []TallyQuestion `json:"questions"`
	// Seen identifies the answers so far. Pass it with the next ones.
	Seen []string `json:"seen,omitempty"`
	// Error is why the sheet cannot count although no question is open.
	Error string `json:"error,omitempty"`
	// RejectedRows has the rows that Error names, if answers can repair them.
	RejectedRows []RejectedRow `json:"rejected_rows,omitempty"`
	// Sheet is the new state of the sheet that the request has counted again.
	Sheet *Sheet `json:"sheet,omitempty"`
}

// HasOpenQuestion reports whether the sheet needs another answer.
func (q *Questionnaire) HasOpenQuestion() bool {
	return slices.ContainsFunc(q.Questions, func(question TallyQuestion) bool { return question.Answer == "" })
}

// RejectedRow is a row that cannot be counted. The answer Key=skip leaves it out, and Key:N=TEXT replaces its Nth cell.
type RejectedRow struct {
	Number  int            `json:"number"`
	Problem string         `json:"problem"`
	Key     string         `json:"key"`
	Cells   []RejectedCell `json:"cells"`
}

// RejectedCell is a cell of a [RejectedRow].
type RejectedCell struct {
	Title string `json:"title"`
	// Role is "site", "item", "quantity", "unit", "date", "waybill", "expiry" or empty.
	Role string `json:"role,omitempty"`
	Text string `json:"text"`
}

// TallyQuestion is a question about a column, a value or some rows of a sheet.
type TallyQuestion struct {
	Text    string   `json:"text"`
	Choices []Choice `json:"choices"`
	// Answer is that of the chosen choice, and empty while the question is open.
	Answer string `json:"answer,omitempty"`
	// DisputedAnswers were given by people who had not seen each other's. None of them holds.
	DisputedAnswers []string `json:"disputed_answers,omitempty"`
}

// Choice is one possible answer to a [TallyQuestion].
type Choice struct {
	Answer string `json:"answer"` // KEY=VALUE
	Text   string `json:"text"`
	// IsForFile means that it holds only for this file, and not for its template.
	IsForFile bool `json:"for_file,omitempty"`
}

// QuestionRequest names a sheet that was sent, a file, or both.
type QuestionRequest struct {
	// SheetID needs Content only if the sheet had no question when it was sent, because the mesh then keeps no file.
	SheetID string
	Content []byte
	// Day and IsDelivery describe a file without a SheetID, as in [SheetOptions].
	Day        string
	IsDelivery bool
	// Answers are those of choices. KEY= withdraws one.
	Answers []string
	// Seen is that of the Questionnaire that Answers reply to. They dispute any different answer that it lacks.
	Seen []string
	// Recounts counts the sheet SheetID again with the current answers, once no question is open.
	Recounts bool
}

// AnswerQuestions stores request.Answers, which may be empty, and returns the sheet's questions as they then are.
// Repeating the call, on any node, changes nothing.
func (c *Client) AnswerQuestions(ctx context.Context, request QuestionRequest) (*Questionnaire, error) {
	query := url.Values{
		"sheet": {request.SheetID}, "day": {request.Day}, "add": {strconv.FormatBool(request.IsDelivery)},
		"answer": request.Answers, "seen": request.Seen, "recount": {strconv.FormatBool(request.Recounts)},
	}
	return requestJSON[Questionnaire](ctx, c, http.MethodPost, "/v1/questions?"+query.Encode(), request.Content)
}
