package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
)

// answerCommandMention is in the reason of each sheet that an answer can settle.
const answerCommandMention = "`ceres answer"

type answerCommand struct {
	Sheet  string `arg:"" optional:"" name:"id-or-file" help:"A sheet's job ID, or a file; - is stdin. The default is each sheet of the day that waits for an answer."`
	File   string `arg:"" optional:"" help:"The file of that sheet, if the mesh has not kept it."`
	Change bool   `help:"Also show the questions that are answered, and allow other answers to them."`
	Day    string `placeholder:"YYYY-MM-DD" help:"The day of the sheets, or that for which the file will be sent. The default is today."`
	Add    bool   `help:"The file will be sent as a delivery."`
	answerFlag
	meshFlags
}

type answerFlag struct {
	Answers []string `name:"answer" sep:"none" placeholder:"KEY=VALUE" help:"The answer to a question of tally, as the question prints it; repeatable. Without it, a terminal asks."`
}

func (*answerCommand) Help() string {
	return `tally asks about each column, status, unit or note that it does not know. An answer holds on every device, for all sheets with the same column titles; one whose key starts with "file:" holds for that file. A sheet that was sent is counted as soon as no question is open. A file is not sent.

After an answer has changed, the sheets that used it leave the sum until this command counts them again.

Examples:

	ceres answer
	ceres answer stock.csv --answer column:hali=status --answer status:hali:mbovu=skip
	ceres answer tally/2027-01-08/stock.csv@5d41402abc4b stock.csv --change`
}

func (c *answerCommand) Run(ctx context.Context, console *Console) error {
	request, err := c.makeRequest(ctx, console)
	if err != nil {
		return err
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	prompter := newPrompter(console, len(c.Answers) == 0 && !c.JSON)
	if c.Sheet != "" {
		return c.answerSheet(ctx, session, prompter, request)
	}
	sum, err := callMajority(ctx, session, c.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Sum, error) {
		return nodeClient.GetSum(ctx, c.Day, "")
	})
	if sum == nil {
		return err
	}
	waiting := slices.DeleteFunc(sum.Sheets, func(sheet client.Sheet) bool {
		return sheet.State.IsSettled() || !strings.Contains(sheet.Reason, answerCommandMention)
	})
	if len(waiting) == 0 {
		console.printNotice("No sheet of %s waits for an answer.", sum.Day)
	}
	var firstErr error
	for _, sheet := range waiting {
		console.printNotice("%s", escapeLine(sheet.ID+describeOrigin(sheet.SheetOrigin)))
		err := c.answerSheet(ctx, session, prompter, client.QuestionRequest{SheetID: sheet.ID})
		if errors.Is(err, errPromptEnded) || client.IsRetryable(err) || ctx.Err() != nil {
			return err
		} else if err != nil {
			console.printNotice("%s", escapeText(err.Error()))
			firstErr = cmp.Or(firstErr, err)
		}
	}
	if firstErr != nil {
		return newExitError(chooseExitCode(firstErr), "not all sheets of %s are counted", sum.Day)
	}
	return nil
}

// makeRequest takes the first argument for a file if one has that name, as a program's name is.
func (c *answerCommand) makeRequest(ctx context.Context, console *Console) (request client.QuestionRequest, err error) {
	if c.Sheet == "" && (len(c.Answers) > 0 || c.Change) {
		return request, newUsageError("--answer and --change need a sheet's job ID or a file")
	}
	request = client.QuestionRequest{SheetID: c.Sheet, Day: c.Day, IsDelivery: c.Add}
	path := c.File
	if info, err := os.Stat(c.Sheet); path == "" && (c.Sheet == stdinPath || err == nil && !info.IsDir()) {
		request.SheetID, path = "", c.Sheet
	}
	request.Content, err = readInput(ctx, console, path, client.Program{})
	if err == nil && path != "" && len(request.Content) == 0 {
		err = newUsageError("%s is empty", path)
	}
	return request, err
}

func (c *answerCommand) answerSheet(ctx context.Context, session *session, prompter *prompter, request client.QuestionRequest) error {
	var current *client.Questionnaire
	sendAnswers := func(answers []string) (err error) {
		if request.Answers = answers; current != nil {
			request.Seen = current.Seen
		}
		current, err = callMajority(ctx, session, c.Timeout,
			func(ctx context.Context, nodeClient *client.Client) (*client.Questionnaire, error) {
				return nodeClient.AnswerQuestions(ctx, request)
			})
		return err
	}
	err := sendAnswers(nil)
	if err == nil && len(c.Answers) > 0 {
		if err = c.checkChanges(current); err == nil {
			err = sendAnswers(c.Answers)
		}
	}
	if err == nil {
		err = prompter.askQuestions(ctx, current, c.Change, func(answer string) (*client.Questionnaire, error) {
			err := sendAnswers([]string{answer})
			return current, err
		})
	}
	if request.Recounts = request.SheetID != ""; err == nil && request.Recounts && !current.HasOpenQuestion() {
		err = sendAnswers(nil)
	}
	if err != nil {
		return err
	}
	return c.reportQuestions(prompter.console, current, c.Change && !prompter.isInteractive)
}

// checkChanges keeps a script from overriding what another person has said.
func (c *answerCommand) checkChanges(current *client.Questionnaire) error {
	for _, question := range current.Questions {
		earlierKey, _, _ := strings.Cut(question.Answer, "=")
		for _, answer := range c.Answers {
			if key, _, _ := strings.Cut(answer, "="); !c.Change && key == earlierKey && answer != question.Answer {
				return newExitError(exitSpecMismatch, "the mesh has the answer %s; add --change to replace it for everyone",
					question.Answer)
			}
		}
	}
	return nil
}

func (c *answerCommand) reportQuestions(console *Console, current *client.Questionnaire, showsAnswered bool) error {
	if c.JSON {
		if err := console.PrintJSON(current); err != nil {
			return err
		}
	}
	for _, question := range current.Questions {
		if !c.JSON && (question.Answer == "" || showsAnswered) {
			printQuestion(console, question, false)
		}
	}
	switch {
	case current.HasOpenQuestion():
		return newExitError(exitJobFailed, "the sheet has open questions; repeat the command on a terminal, or with --answer KEY=VALUE for each")
	case current.Error != "":
		return newExitError(exitJobFailed, "the sheet cannot be counted: %s", current.Error)
	case current.Sheet == nil:
		console.printNotice("The file has no open question. `ceres submit tally` counts it.")
		return nil
	case current.Sheet.State.IsSettled():
		console.printNotice("%s: %s", escapeLine(current.Sheet.ID), escapeLine(describeSheet(current.Sheet)))
	}
	return checkSheet(current.Sheet, c.File)
}
