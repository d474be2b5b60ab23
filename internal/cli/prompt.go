package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/programs/tally/count"
)

var errPromptEnded = errors.New("the input ended before the last answer")

// prompter asks the questions of tally on a terminal, and does nothing elsewhere.
type prompter struct {
	console       *Console
	isInteractive bool
	lines         *bufio.Reader
}

func newPrompter(console *Console, mayAsk bool) *prompter {
	stdin, _ := console.Stdin.(*os.File)
	isInteractive := mayAsk && stdin != nil && isTerminal(stdin) && isTerminal(console.Stderr)
	return &prompter{console, isInteractive, bufio.NewReader(console.Stdin)}
}

// askQuestions asks until each open question is answered or was passed over. submit stores an answer and returns the
// questions that then remain. With asksAnswered, it also asks each answered question once.
func (p *prompter) askQuestions(ctx context.Context, current *client.Questionnaire, asksAnswered bool,
	submit func(answer string) (*client.Questionnaire, error),
) error {
	// A question is known by its first choice. isPassed has those that got no answer, which can leave them open.
	isAsked, isPassed := map[string]bool{}, map[string]bool{}
	for p.isInteractive {
		index := slices.IndexFunc(current.Questions, func(question client.TallyQuestion) bool {
			id := question.Choices[0].Answer
			return question.Answer == "" && !isPassed[id] || asksAnswered && !isAsked[id]
		})
		if index < 0 {
			break
		}
		question := current.Questions[index]
		answer, err := p.askQuestion(ctx, question)
		if err == nil && answer != "" {
			current, err = submit(answer)
		}
		if err != nil {
			return err
		}
		isAsked[question.Choices[0].Answer], isPassed[question.Choices[0].Answer] = true, answer == ""
	}
	return nil
}

// askQuestion returns "" for an empty line.
func (p *prompter) askQuestion(ctx context.Context, question client.TallyQuestion) (string, error) {
	printQuestion(p.console, question, true)
	for {
		fmt.Fprintf(p.console.Stderr, "Type 1 to %d, or only Enter to leave it as it is: ", len(question.Choices))
		line, err := p.readLine(ctx)
		if err != nil || line == "" {
			return "", err
		}
		if number, err := strconv.Atoi(line); err == nil && number >= 1 && number <= len(question.Choices) {
			return question.Choices[number-1].Answer, nil
		}
	}
}

// readLine abandons the read, which a signal does not interrupt, when ctx ends.
func (p *prompter) readLine(ctx context.Context) (string, error) {
	lines := make(chan string, 1)
	go func() {
		defer close(lines)
		if line, err := p.lines.ReadString('\n'); err == nil {
			lines <- strings.TrimSpace(line)
		}
	}()
	select {
	case line, isRead := <-lines:
		if !isRead {
			return "", errPromptEnded
		}
		return line, nil
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// printQuestion labels each choice with its number, or else with the flag that selects it.
func printQuestion(console *Console, question client.TallyQuestion, isNumbered bool) {
	console.printNotice("\n%s", escapeLine(question.Text))
	for index, choice := range question.Choices {
		label, remark := "--answer "+quoteAnswer(choice.Answer)+":", ""
		if isNumbered {
			label = fmt.Sprintf("%2d.", index+1)
		}
		if choice.IsForFile {
			remark = " (this file only)"
		}
		if choice.Answer == question.Answer {
			remark += " [the current answer]"
		} else if slices.Contains(question.DisputedAnswers, choice.Answer) {
			remark += " [one of the answers that disagree]"
		}
		console.printNotice("  %s %s%s", label, escapeLine(choice.Text), remark)
	}
}

// quoteAnswer leaves an answer of tally as it is, because a shell interprets none of its characters.
func quoteAnswer(answer string) string {
	if plainArgument.MatchString(strings.NewReplacer(":", "", "=", "").Replace(answer)) {
		return answer
	}
	return quoteArgument(answer)
}

// addAnswers returns the arguments of a local run of tally with the answers of the flags and of a terminal. No mesh learns them.
func (f *answerFlag) addAnswers(ctx context.Context, prompter *prompter, input []byte, arguments []string) ([]string, error) {
	options := supply.ParseOptions(arguments)
	addAnswer := func(answer string) (*client.Questionnaire, error) {
		if key, value, hasValue := strings.Cut(answer, "="); hasValue {
			options.Answers[key] = value
		}
		return new(template.DescribeQuestions(count.ReadSheet(bytes.NewReader(input), options))), nil
	}
	for _, answer := range f.Answers {
		key, value, hasValue := strings.Cut(answer, "=")
		if !hasValue || strings.Contains(key, ",") {
			return nil, newUsageError("--answer is %q; expected one KEY=VALUE", answer)
		}
		options.Answers[key] = value
	}
	if givenCount := len(options.Answers); prompter.isInteractive {
		current, _ := addAnswer("")
		if err := prompter.askQuestions(ctx, current, false, addAnswer); err != nil {
			return nil, err
		}
		if len(options.Answers) > givenCount {
			prompter.console.printNotice("\nThese answers hold only for this run. `ceres answer FILE` gives them for the mesh.")
		}
	}
	values := model.ParameterValues{Arguments: options.FormatArguments()}
	if err := values.Validate(); err != nil {
		return nil, newUsageError("%v", err)
	}
	return values.Arguments, nil
}
