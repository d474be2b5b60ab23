package supply

import (
	"strings"
)

// Question is something about a sheet that tally does not guess.
type Question struct {
	Text    string
	Choices []Choice
	// ChosenIndex is the index of the choice that an answer selects, or -1 while the question is open.
	ChosenIndex int
}

// IsOpen reports whether no answer selects a choice.
func (q *Question) IsOpen() bool { return q.ChosenIndex < 0 }

// Choice is one possible answer. The choices of a question can have different keys, because a key also sets the scope.
// Key has no comma or equals sign. An empty Value withdraws the answer.
type Choice struct {
	Key, Value string
	Text       string
}

// FormatAnswer returns the choice as KEY=VALUE.
func (c Choice) FormatAnswer() string { return c.Key + "=" + c.Value }

// FileKeyPrefix starts the key of an answer that holds for one file. All others hold for its template.
const FileKeyPrefix = "file:"

const (
	answersArgument    = "--answers="
	dayArgument        = "--for-day="
	deliveriesArgument = "--deliveries"
)

// Options are the arguments of tally.
type Options struct {
	// Answers maps the Key of a Choice to its Value.
	Answers map[string]string
	// Day is the day in whose sum the sheet counts, as YYYY-MM-DD, or empty.
	Day string
	// IsDelivery means that quantities under a neutral title are deliveries, which must be of Day.
	IsDelivery bool
}

// ParseOptions ignores the arguments that are not tally's, because a sheet's job has others.
func ParseOptions(arguments []string) Options {
	options := Options{Answers: map[string]string{}}
	for _, argument := range arguments {
		if list, isFound := strings.CutPrefix(argument, answersArgument); isFound {
			for _, answer := range strings.Split(list, ",") {
				key, value, _ := strings.Cut(answer, "=")
				options.Answers[key] = strings.ReplaceAll(strings.ReplaceAll(value, "%2C", ","), "%25", "%")
			}
		} else if day, isFound := strings.CutPrefix(argument, dayArgument); isFound {
			options.Day = day
		}
		options.IsDelivery = options.IsDelivery || argument == deliveriesArgument
	}
	return options
}

// FormatArguments returns the same arguments for equal options, and none for the zero value.
func (o Options) FormatArguments() (arguments []string) {
	var answers []string
	for key, value := range o.Answers {
		answers = append(answers, key+"="+strings.ReplaceAll(strings.ReplaceAll(value, "%", "%25"), ",", "%2C"))
	}
	if len(answers) > 0 {
		SortStrings(answers)
		arguments = append(arguments, answersArgument+strings.Join(answers, ","))
	}
	if o.Day != "" {
		arguments = append(arguments, dayArgument+o.Day)
	}
	if o.IsDelivery {
		arguments = append(arguments, deliveriesArgument)
	}
	return arguments
}
