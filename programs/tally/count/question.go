package count

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"cepheid.example/ceres/internal/crew/supply"
)

const (
	// maxQuestionCount bounds the open questions of one reading, and separately the answered ones.
	maxQuestionCount = 200
	// maxKeyPartSize keeps the answers about a sheet within a job's arguments.
	maxKeyPartSize = 24
)

// The values that several questions share.
const (
	countValue  = "count"
	skipValue   = "skip"
	ignoreValue = "ignore"
	editValue   = "edit"
)

// asker holds the answers, and records the questions and the options that a reading has used.
type asker struct {
	options, usedOptions supply.Options
	questions            []supply.Question
	// askedKeys has the first key of each of questions.
	askedKeys map[string]bool
	openCount int
	// mayUseAnswers means that an answer could change the result although nothing has been asked.
	mayUseAnswers bool
}

// getAnswer returns the value of key, or "". It serves a decision that precedes the text of its question.
//
//go:noinline
func (a *asker) getAnswer(key string) string {
	value := a.options.Answers[key]
	if value != "" {
		a.usedOptions.Answers[key] = value
	}
	return value
}

// ask returns the value of the answered choice, or "" if the question is open. An answer about the file precedes one
// about the template. The caller continues after an open question as if the rows counted, to find further questions.
func (a *asker) ask(text string, choices ...supply.Choice) string {
	chosenIndex := -1
	for index, choice := range choices {
		if choice.Value != "" && a.options.Answers[choice.Key] == choice.Value &&
			(chosenIndex < 0 || strings.HasPrefix(choice.Key, supply.FileKeyPrefix)) {
			chosenIndex = index
		}
	}
	a.addQuestion(supply.Question{Text: text, Choices: choices, ChosenIndex: chosenIndex})
	if chosenIndex < 0 {
		return ""
	}
	return a.getAnswer(choices[chosenIndex].Key)
}

// askOrRefuse is ask with the further choice that the file must be edited, which gives an error.
func (a *asker) askOrRefuse(text, editText string, choices ...supply.Choice) (string, error) {
	edit := supply.Choice{Key: choices[0].Key, Value: editValue, Text: editText + ", so the file must be edited"}
	value := a.ask(text, append(slices.Clip(choices), edit)...)
	if value == editValue {
		return "", fmt.Errorf("%s The answer is: %s", text, edit.Text)
	}
	return value, nil
}

func (a *asker) addQuestion(question supply.Question) {
	count := len(a.questions) - a.openCount
	if question.IsOpen() {
		count = a.openCount
	}
	if key := question.Choices[0].Key; count < maxQuestionCount && !a.askedKeys[key] {
		a.askedKeys[key], a.questions = true, append(a.questions, question)
		if question.IsOpen() {
			a.openCount++
		}
	}
}

// listQuestions omits the open questions about rows while a column is unknown, because its role can settle them.
func (a *asker) listQuestions() []supply.Question {
	isAboutColumn := func(question supply.Question) bool {
		return strings.HasPrefix(strings.TrimPrefix(question.Choices[0].Key, supply.FileKeyPrefix), columnKeyPrefix)
	}
	if !slices.ContainsFunc(a.questions, func(question supply.Question) bool {
		return question.IsOpen() &&
			isAboutColumn(question)
	}) {
		return a.questions
	}
	return slices.DeleteFunc(a.questions, func(question supply.Question) bool {
		return question.IsOpen() &&
			!isAboutColumn(question)
	})
}

// makeChoices takes a value and a text for each choice.
//
//go:noinline
func makeChoices(key string, valuesAndTexts ...string) (choices []supply.Choice) {
	for index := 0; index < len(valuesAndTexts); index += 2 {
		choices = append(choices, supply.Choice{Key: key, Value: valuesAndTexts[index], Text: valuesAndTexts[index+1]})
	}
	return choices
}

// makeKeyPart is equal for the spellings that supply.FoldName merges. It has only letters,
// digits and a hyphen, which a shell leaves alone.
func makeKeyPart(text string) string {
	folded := supply.FoldName(text)
	if folded == "" {
		folded = text // "?" differs from "!"
	} else if strings.HasSuffix(text, "?") {
		folded += "?"
	}
	var part []byte
	for _, character := range folded {
		if (unicode.IsLetter(character) || unicode.IsDigit(character)) && len(part) < maxKeyPartSize {
			part = append(part, string(character)...)
		}
	}
	if len(part) == len(folded) {
		return folded
	}
	return fmt.Sprintf("%s-%08x", part, uint32(extendHash(0, folded)))
}
