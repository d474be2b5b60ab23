// Package template keeps what people have answered about the layouts of their sheets, and turns it into the arguments of tally.
package template

import (
	"context"
	"slices"
	"strings"
)

// MaxArgumentsSize bounds the result of [Service.Prepare], so that a sheet's job has room for other arguments.
const MaxArgumentsSize = 2560

// Device is the part of a node that a Service uses.
type Device any

// Service is safe for concurrent use.
type Service struct{ device Device }

// NewService returns a service that stores answers through device.
func NewService(device Device) *Service { return &Service{device} }

// Sheet is a file for tally, and what its sender has said about it.
type Sheet struct {
	Content    []byte
	Day        string // YYYY-MM-DD, or empty
	IsDelivery bool
}

// Prepare returns the arguments of the job of sheet. The current tally takes none.
func (s *Service) Prepare(context.Context, Sheet) ([]string, error) { return nil, nil }

// Answers is a set of answers.
type Answers struct{}

// HasAnswers reports whether the arguments of a job hold an answer.
func HasAnswers(arguments []string) bool {
	return slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--answers=") })
}

// LoadAnswers returns the answers about all templates.
func (s *Service) LoadAnswers(context.Context) (*Answers, error) { return &Answers{}, nil }

// Check returns the reason why a job with these arguments no longer follows the answers, or "".
func (a *Answers) Check([]string) string { return "" }
