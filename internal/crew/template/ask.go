package template

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/count"
)

// Ask stores answers, each KEY=VALUE, and returns the questions of sheet as they then are. An empty value withdraws an answer.
// seen is [client.Questionnaire.Seen] from the questions that the person has answered: an answer replaces only those, and
// disputes any other. A repetition changes nothing.
func (s *Service) Ask(ctx context.Context, sheet Sheet, answers, seen []string) (client.Questionnaire, error) {
	result, listed := s.readSheet(sheet, nil), &listing{}
	template, file := result.Template, sheet.computeFileDigest()
	var err error
	if result.MayUseAnswers && template != "" {
		if listed, err = s.listTemplate(ctx, template); err != nil {
			return client.Questionnaire{}, err
		}
		result = s.readSheet(sheet, listed.getValues(template, file))
	}
	if len(answers) > 0 {
		added, err := s.makeEvent(sheet, result, listed, answers, seen)
		if err == nil {
			listed, err = s.appendEvent(ctx, template, added)
		}
		if err != nil {
			return client.Questionnaire{}, err
		}
		result = s.readSheet(sheet, listed.getValues(template, file))
	}
	// This also completes an earlier request that has failed after its event.
	if err = s.addHints(ctx, template, listed); err != nil {
		return client.Questionnaire{}, err
	}
	return describeResult(result, sheet, &listed.Answers), nil
}

func (s *Service) appendEvent(ctx context.Context, template string, added answerEvent) (*listing, error) {
	value, err := json.Marshal(added)
	if err == nil {
		_, err = s.store.Append(ctx, event.DeriveID(Prefix+template+answerInfix, value), value)
	}
	if err != nil {
		return nil, err
	}
	return s.listTemplate(ctx, template)
}

// makeEvent accepts the choices of the sheet's questions before and after the answers, so that one request can settle them all.
func (s *Service) makeEvent(sheet Sheet, before *count.Result, listed *listing, answers, seen []string) (answerEvent, error) {
	added := answerEvent{Answers: map[string]string{}}
	for _, answer := range answers {
		key, value, hasValue := strings.Cut(answer, "=")
		if earlier, isRepeated := added.Answers[key]; !hasValue || isRepeated && earlier != value {
			return added, newRequestError("the answer %.100q is not KEY=VALUE, or contradicts another one", answer)
		}
		added.Answers[key] = value
	}
	if !before.MayUseAnswers { // Prepare would not look for a repair of a sheet that counts
		return added, newRequestError("this sheet has no question and no rejected row, so it takes no answer; send a correction")
	}
	file := sheet.computeFileDigest()
	values := listed.getValues(before.Template, file)
	maps.Copy(values, added.Answers)
	after := s.readSheet(sheet, values)
	for key, value := range maps.Clone(added.Answers) {
		hasChoice := func(question supply.Question) bool {
			return slices.ContainsFunc(question.Choices,
				func(choice supply.Choice) bool { return choice.Key == key && (choice.Value == value || value == "") })
		}
		index := slices.IndexFunc(after.Questions, hasChoice)
		if index < 0 && !slices.ContainsFunc(before.Questions, hasChoice) && listed.getValues(before.Template, file)[key] != value {
			return added, newRequestError("no question of this sheet has the answer %.100q; `ceres answer --change` lists them", key+"="+value)
		}
		// An earlier answer about the file would precede this one about the template.
		if index >= 0 && value != "" && !after.Questions[index].IsOpen() {
			chosen := after.Questions[index].Choices[after.Questions[index].ChosenIndex]
			if _, isAdded := added.Answers[chosen.Key]; !isAdded && chosen.Value != value {
				added.Answers[chosen.Key] = ""
			}
		}
	}
	for key := range added.Answers {
		if strings.HasPrefix(key, supply.FileKeyPrefix) {
			added.File = file
		}
		if history := listed.getHistory(before.Template, key, file); history != nil {
			added.Seen = append(added.Seen, slices.DeleteFunc(slices.Clone(seen), func(hash string) bool {
				_, hasKey := history.values[hash]
				return !hasKey
			})...)
		}
	}
	slices.Sort(added.Seen)
	added.Seen = slices.Compact(added.Seen)
	return added, nil
}

func newRequestError(format string, arguments ...any) error {
	return &client.Error{Code: client.CodeInvalidRequest, Message: fmt.Sprintf(format, arguments...)}
}

// describeResult adds to the questions of result what answers has about them.
func describeResult(result *count.Result, sheet Sheet, answers *Answers) client.Questionnaire {
	described, file := DescribeQuestions(result), sheet.computeFileDigest()
	for index, question := range result.Questions {
		for _, choice := range question.Choices {
			hashes, values := answers.getHistory(result.Template, choice.Key, file).listCurrent()
			described.Seen = append(described.Seen, hashes...)
			if len(values) > 1 && slices.Contains(values, choice.Value) {
				described.Questions[index].DisputedAnswers = append(described.Questions[index].DisputedAnswers,
					choice.FormatAnswer())
			}
		}
	}
	describeDisputedRepairs(&described, answers, file)
	slices.Sort(described.Seen)
	described.Seen = slices.Compact(described.Seen)
	if _, isWhole := formatArguments(result, sheet); !isWhole {
		described.Error = fmt.Sprintf("the answers about this sheet exceed %d bytes; split the file, or give one answer about all its notes",
			MaxArgumentsSize)
	}
	return described
}

// describeDisputedRepairs adds the repairs of one cell that differ. tally gets none of them, so they belong to no question.
func describeDisputedRepairs(described *client.Questionnaire, answers *Answers, file string) {
	for rowIndex, row := range described.RejectedRows {
		for cellIndex := range row.Cells {
			key := fmt.Sprintf("%s:%d", row.Key, cellIndex+1)
			if hashes, values := answers.getHistory(described.Template, key, file).listCurrent(); len(values) > 1 {
				dispute := fmt.Sprintf("people have changed column %d to both %.60q and %.60q, so repair it again", cellIndex+1, values[0], values[1])
				described.Seen = append(described.Seen, hashes...)
				described.RejectedRows[rowIndex].Problem += "; " + dispute
				described.Error += fmt.Sprintf("\nrow %d: %s", row.Number, dispute)
			}
		}
	}
}

// DescribeQuestions returns the questions and the error of a reading, in the form of the API.
func DescribeQuestions(result *count.Result) client.Questionnaire {
	described := client.Questionnaire{Template: result.Template, Questions: []client.TallyQuestion{}}
	if result.Err != nil {
		described.Error = result.Err.Error()
	}
	for _, row := range result.RejectedRows {
		converted := client.RejectedRow{Number: row.Number, Problem: row.Problem, Key: row.Key}
		for _, cell := range row.Cells {
			converted.Cells = append(converted.Cells, client.RejectedCell(cell))
		}
		described.RejectedRows = append(described.RejectedRows, converted)
	}
	for _, question := range result.Questions {
		converted := client.TallyQuestion{Text: question.Text}
		for index, choice := range question.Choices {
			converted.Choices = append(converted.Choices, client.Choice{
				Answer: choice.FormatAnswer(), Text: choice.Text, IsForFile: strings.HasPrefix(choice.Key, supply.FileKeyPrefix),
			})
			if index == question.ChosenIndex {
				converted.Answer = choice.FormatAnswer()
			}
		}
		described.Questions = append(described.Questions, converted)
	}
	return described
}
