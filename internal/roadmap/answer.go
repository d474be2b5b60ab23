package roadmap

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/roadmap/source"
)

// verdict is what the answers say about one property.
type verdict uint8

const (
	verdictNone verdict = iota
	// verdictIgnored holds for every value of a key, and verdictDismissed for a value that was named.
	verdictIgnored
	verdictDismissed
	verdictCloses
)

// answer is one --ignore or --closes.
type answer struct {
	// value is "" for any value. If isThreshold is set, the numbers above threshold match instead.
	value       string
	threshold   float64
	isThreshold bool
	closes      bool
}

// answers are indexed by key, in lowercase.
type answers map[string][]answer

func parseAnswers(options Options) (answers, error) {
	result := answers{}
	for _, text := range options.Closes {
		key, value, hasValue := strings.Cut(strings.ToLower(text), "=")
		next := answer{value: strings.TrimSpace(value), closes: true}
		isValid := next.value != ""
		if !hasValue {
			var err error
			key, value, _ = strings.Cut(key, ">")
			next.threshold, err = strconv.ParseFloat(strings.TrimSpace(value), 64)
			next.isThreshold, isValid = true, err == nil
		}
		if key = strings.TrimSpace(key); key == "" || !isValid || strings.HasSuffix(key, ">") {
			return nil, fmt.Errorf("--closes is %.60q; expected KEY=VALUE, KEY=* or KEY>NUMBER", text)
		}
		if next.value == "*" {
			next.value = ""
		}
		result[key] = append(result[key], next)
	}
	for _, text := range options.Ignore {
		key, value, _ := strings.Cut(strings.ToLower(text), "=")
		if key = strings.TrimSpace(key); key == "" {
			return nil, fmt.Errorf("--ignore is %.60q; expected KEY or KEY=VALUE", text)
		}
		result[key] = append(result[key], answer{value: strings.TrimSuffix(strings.TrimSpace(value), "*")})
	}
	return result, nil
}

// judgeTag applies the answers. One value that closes settles another only if that is its plain opposite,
// so a column of depths with "--closes depth=120" is still asked about for 80.
func (all answers) judgeTag(candidate source.Tag) (result verdict) {
	if len(all) == 0 {
		return verdictNone
	}
	if outerKey, _, isMember := strings.Cut(candidate.Key, "."); isMember && slices.Contains(all[outerKey], answer{}) {
		result = verdictIgnored
	}
	value := candidate.Value
	for _, a := range all[candidate.Key] {
		number, numberErr := strconv.ParseFloat(value, 64)
		named, namedErr := strconv.ParseFloat(a.value, 64)
		// A question shows only the start of a long value.
		isEqual := value == a.value || len(a.value) >= maxDoubtValueSize-10 && strings.HasPrefix(value, a.value) ||
			numberErr == nil && namedErr == nil && number == named ||
			trueValues[value] && trueValues[a.value] || falseValues[value] && falseValues[a.value]
		switch {
		case a.isThreshold && numberErr != nil:
		case a.closes && (a.isThreshold && number > a.threshold || !a.isThreshold && (isEqual || a.value == "")):
			return verdictCloses
		case !a.closes && isEqual:
			result = verdictDismissed
		case !a.closes && a.value == "", a.isThreshold && number <= a.threshold,
			a.closes && (trueValues[a.value] && falseValues[value] || falseValues[a.value] && trueValues[value] ||
				named > 0 && numberErr == nil && number == 0):
			result = max(result, verdictIgnored)
		}
	}
	return result
}

// makeDoubtTags returns a doubt about something other than a property, unless an answer ignores it.
func (all answers) makeDoubtTags(key, value string, cause cause) []doubtTag {
	if verdict := all.judgeTag(source.Tag{Key: key, Value: value}); verdict == verdictIgnored || verdict == verdictDismissed {
		return nil
	}
	return []doubtTag{{key, value, cause}}
}
