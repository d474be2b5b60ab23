package chaos

import (
	"fmt"
	"strings"

	"cepheid.example/ceres/internal/verify/load"
)

// Figure is one measurement. A missed goal is reported, but does not fail the run.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	// Target names the performance target that sets Goal, if there is one.
	Target string `json:"target,omitempty"`
	Goal   string `json:"goal,omitempty"`
	IsMet  *bool  `json:"met,omitempty"`
}

// Report is the result of one scenario.
type Report struct {
	Scenario  string       `json:"scenario"`
	NodeCount int          `json:"nodes"`
	Seed      uint64       `json:"seed"`
	IsPassed  bool         `json:"passed"`
	Failure   string       `json:"failure,omitempty"`
	Figures   []Figure     `json:"figures"`
	Verdict   load.Verdict `json:"verdict"`
}

func (r *Report) addFigure(name string, value float64) {
	r.Figures = append(r.Figures, Figure{Name: name, Value: value})
}

func (r *Report) addFigureWithMaximum(name string, value float64, target string, maximum float64) {
	r.Figures = append(r.Figures, Figure{name, value, target, fmt.Sprintf("at most %.4g", maximum), new(value <= maximum)})
}

func (r *Report) addFigureWithMinimum(name string, value float64, target string, minimum float64) {
	r.Figures = append(r.Figures, Figure{name, value, target, fmt.Sprintf("at least %.4g", minimum), new(value >= minimum)})
}

func (r *Report) String() string {
	var text strings.Builder
	text.WriteString(r.Verdict.String())
	for _, figure := range r.Figures {
		fmt.Fprintf(&text, "%10.5g  %s", figure.Value, figure.Name)
		if figure.IsMet != nil {
			fmt.Fprintf(&text, " (%s: %s, %s)", figure.Target, figure.Goal, map[bool]string{true: "met", false: "MISSED"}[*figure.IsMet])
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "%s: %s at %d nodes\n", map[bool]string{true: "PASS", false: "FAIL"}[r.IsPassed], r.Scenario, r.NodeCount)
	return text.String()
}
