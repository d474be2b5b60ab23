package template

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

const (
	// Prefix starts the IDs of the events that [Answers.AddEvent] takes.
	Prefix       = "ceres/template/"
	answerInfix  = "/answer/"
	hintInfix    = "/hint/"
	inputPrefix  = "ceres/sheet-input/"
	templateFlag = "--template="
	fileFlag     = "--file="
)

// answerEvent is a stored format.
type answerEvent struct {
	// Answers has an empty value for a key whose question is to be asked again.
	Answers map[string]string `json:"answers"`
	// File is the digest of the file to which the keys with supply.FileKeyPrefix apply.
	File string `json:"file,omitempty"`
	// Seen has the hashes of the events that it replaces.
	Seen []string `json:"seen,omitempty"`
}

// scopedKey is a key with the file to which it applies, if any.
type scopedKey struct{ key, file string }

func makeScopedKey(key, file string) scopedKey {
	if !strings.HasPrefix(key, supply.FileKeyPrefix) {
		file = ""
	}
	return scopedKey{key, file}
}

// keyHistory has the value of a key in each event, by the event's hash, and the hashes that those events replace.
type keyHistory struct {
	values   map[string]string
	replaced map[string]bool
}

// listCurrent returns the hashes of the events that none replaces, and their distinct values, both sorted.
func (h *keyHistory) listCurrent() (hashes, values []string) {
	if h == nil {
		return nil, nil
	}
	for _, hash := range slices.Sorted(maps.Keys(h.values)) {
		if !h.replaced[hash] {
			hashes, values = append(hashes, hash), append(values, h.values[hash])
		}
	}
	slices.Sort(values)
	return hashes, slices.Compact(values)
}

// Answers is a set of events. Its content does not depend on the order in which they were added. The zero value is empty.
type Answers struct {
	byTemplate map[string]map[scopedKey]*keyHistory
}

// AddEvent ignores an event that holds no answers.
func (a *Answers) AddEvent(id string, value []byte) {
	path, hasPrefix := strings.CutPrefix(id, Prefix)
	template, hash, isAnswer := strings.Cut(path, answerInfix)
	var added answerEvent
	if !hasPrefix || !isAnswer || json.Unmarshal(value, &added) != nil {
		return
	}
	if a.byTemplate == nil {
		a.byTemplate = map[string]map[scopedKey]*keyHistory{}
	}
	if a.byTemplate[template] == nil {
		a.byTemplate[template] = map[scopedKey]*keyHistory{}
	}
	for key, value := range added.Answers {
		history := a.getHistory(template, key, added.File)
		if history == nil {
			history = &keyHistory{map[string]string{}, map[string]bool{}}
			a.byTemplate[template][makeScopedKey(key, added.File)] = history
		}
		history.values[hash] = value
		for _, seenHash := range added.Seen {
			history.replaced[seenHash] = true
		}
	}
}

func (a *Answers) getHistory(template, key, file string) *keyHistory {
	return a.byTemplate[template][makeScopedKey(key, file)]
}

// getValues returns the undisputed answers that apply to a file.
func (a *Answers) getValues(template, file string) map[string]string {
	answers := map[string]string{}
	for key, history := range a.byTemplate[template] {
		if key.file != "" && key.file != file {
			continue
		}
		if _, values := history.listCurrent(); len(values) == 1 && values[0] != "" {
			answers[key.key] = values[0]
		}
	}
	return answers
}

// HasAnswers reports whether the arguments of a job are a result of [Service.Prepare] with an answer.
func HasAnswers(arguments []string) bool { return findFlag(arguments, templateFlag) != "" }

func findFlag(arguments []string, flag string) string {
	for _, argument := range arguments {
		if value, isFound := strings.CutPrefix(argument, flag); isFound {
			return value
		}
	}
	return ""
}

// Check returns the reason why a job with these arguments no longer follows the answers, or "". A nil set accepts all.
func (a *Answers) Check(arguments []string) string {
	if a == nil || !HasAnswers(arguments) {
		return ""
	}
	used := supply.ParseOptions(arguments).Answers
	for _, key := range slices.Sorted(maps.Keys(used)) {
		const advice = "; `ceres answer` counts it again"
		switch _, values := a.getHistory(findFlag(arguments, templateFlag), key, findFlag(arguments, fileFlag)).listCurrent(); {
		case len(values) > 1:
			return fmt.Sprintf("it was read with the answer %s=%s, and another person has answered otherwise%s", key,
				used[key], advice)
		case len(values) == 1 && values[0] != used[key]:
			return fmt.Sprintf("it was read with the answer %s=%s, which has since been changed%s", key, used[key], advice)
		}
	}
	return ""
}

// AreOptions reports whether parameters has nothing but the arguments that tally reads.
func AreOptions(parameters *client.Parameters) bool {
	return len(parameters.Environment)+len(parameters.SharedInputs) == 0 && !slices.ContainsFunc(parameters.Arguments, func(argument string) bool {
		return supply.ParseOptions([]string{argument}).FormatArguments() == nil
	})
}
