package sheet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// outcomeTimeout bounds the wait for an outcome without which a request cannot continue.
	outcomeTimeout        = 10 * time.Second
	maxConcurrentRequests = 32
)

var recordModule = event.GetModule()

var (
	recordDigest  = model.MakeBlobRef(recordModule).Digest
	recordProgram = recordDigest.String()
)

// GetRecordModule returns the program that copies its input to its output.
func GetRecordModule() []byte { return slices.Clone(recordModule) }

// Device is the part of [node.Node] that a service uses.
type Device interface {
	PutProgram(ctx context.Context, module io.Reader) (model.BlobRef, error)
	Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error)
	Get(ctx context.Context, id string, wait time.Duration) (model.Answer, error)
	OpenOutput(ctx context.Context, answer *model.Answer) (io.ReadCloser, error)
	ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error)
	GetStatus() node.Status
	GetView() node.View
	SurveyOutboxes(ctx context.Context) (model.OutboxSurvey, error)
}

// UnavailableError reports an answer that proves nothing. Repeating the request is safe.
type UnavailableError = event.UnavailableError

func newError(code client.Code, format string, arguments ...any) error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Service is safe for concurrent use.
type Service struct {
	// ListUnsentIDs returns the printed IDs of the unsaved sheets in the device's outbox. It must be set before the first request.
	ListUnsentIDs func() []string
	// Templates gives the job of a sheet its arguments.
	Templates *template.Service

	device              Device
	tally, record       *program
	installations       singleflight.Group
	getTime             func() time.Time
	days, siteDecisions cachedLog
	pageSlots           chan struct{}
	imports             importCache
	sentDay             atomic.Pointer[string] // see noteSentDay
	indexLengths        sync.Map               // from a log of the site index to its length after this node's last append
}

type program struct {
	loadModule   func() ([]byte, error)
	getReference func() (model.BlobRef, error)
}

func newProgram(loadModule func() ([]byte, error)) *program {
	return &program{loadModule: loadModule, getReference: sync.OnceValues(func() (model.BlobRef, error) {
		module, err := loadModule()
		return model.MakeBlobRef(module), err
	})}
}

// NewService returns a service that reads sheets with the built-in tally.
func NewService(device Device) *Service {
	return &Service{
		ListUnsentIDs: func() []string { return nil },
		Templates:     template.NewService(device),
		device:        device,
		getTime:       time.Now,
		days:          cachedLog{name: dayLog, lifetime: time.Second},
		siteDecisions: cachedLog{name: siteDecisionLog},
		pageSlots:     make(chan struct{}, maxConcurrentPages),
		imports:       importCache{byDay: map[string]importedDay{}},
		tally:         newProgram(func() ([]byte, error) { return programs.Load(ProgramName) }),
		record:        newProgram(func() ([]byte, error) { return recordModule, nil }),
	}
}

// SharedFilePrefix starts the IDs of the jobs that store published files.
const SharedFilePrefix = model.SharedFilePrefix

// IsHidden reports whether a listing of prefix omits a job: a record, or a published file unless prefix selects only those.
func IsHidden(id string, spec model.Spec, prefix string) bool {
	if strings.HasPrefix(id, SharedFilePrefix) {
		return !strings.HasPrefix(prefix, SharedFilePrefix)
	}
	_, revisionNumbers := splitRevisions(id)
	return spec.Program.Digest == recordDigest && revisionNumbers == nil
}

// DescribeFailure returns the whole reason why a job did not succeed, or "" if it did.
func DescribeFailure(outcome *model.Outcome) string {
	return client.DescribeFailure(outcome.Limit.String(), outcome.ExitCode, string(outcome.Stderr))
}

// readJob returns nil if the job was never saved.
func (s *Service) readJob(ctx context.Context, id string, wait time.Duration) (*model.Answer, error) {
	answer, err := s.device.Get(ctx, id, wait)
	return convertAnswer(answer, err)
}

func convertAnswer(answer model.Answer, err error) (*model.Answer, error) {
	switch {
	case err != nil:
		return nil, err
	case answer.State == model.StateUnavailable:
		return nil, &UnavailableError{Answer: answer}
	case answer.State == model.StateNotFound:
		return nil, nil
	}
	return &answer, nil
}

// requireOutcome returns the answer about the saved job id once that is committed.
func (s *Service) requireOutcome(ctx context.Context, id string, saved *model.Answer) (*model.Answer, error) {
	if saved.Outcome != nil {
		return saved, nil
	}
	committed, err := s.readJob(ctx, id, outcomeTimeout)
	if err == nil && (committed == nil || committed.Outcome == nil) {
		err = newError(client.CodeTimeout, "job %q has not run within %v, so the sheet's state is not known yet; repeating the request is safe", id, outcomeTimeout)
	}
	return committed, err
}

// submitJob returns the job that holds submission.ID, and whether it has the submitted spec.
func (s *Service) submitJob(ctx context.Context, submission node.Submission, program *program, input []byte) (*model.Answer, bool, error) {
	module, err := program.getReference()
	if err != nil {
		return nil, false, err
	}
	submission.AllowsLookup = true
	submit := func() (model.Answer, model.Spec, error) {
		submission.Program, submission.Input, submission.InputSize = module.Digest, bytes.NewReader(input), int64(len(input))
		return s.device.Submit(ctx, submission)
	}
	answer, spec, err := submit()
	if errors.Is(err, node.ErrUnknownProgram) {
		_, err, _ = s.installations.Do(module.Digest.String(), func() (any, error) {
			module, err := program.loadModule()
			if err != nil {
				return nil, err
			}
			return s.device.PutProgram(context.WithoutCancel(ctx), bytes.NewReader(module))
		})
		if err == nil {
			answer, spec, err = submit()
		}
	}
	saved, err := convertAnswer(answer, err)
	if saved == nil && err == nil {
		err = &UnavailableError{}
	}
	return saved, answer.Spec == spec, err
}

func (s *Service) readOutput(ctx context.Context, saved *model.Answer) ([]byte, error) {
	if saved.Outcome == nil {
		return nil, nil
	}
	reader, err := s.device.OpenOutput(ctx, saved)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

// runConcurrently calls run for each item, and returns the first error.
func runConcurrently[T any](items []T, run func(index int, item T) error) error {
	group, failure := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentRequests)
	for index, item := range items {
		if failure.Err() == nil {
			group.Go(func() error { return run(index, item) })
		}
	}
	return group.Wait()
}

// runSteps runs independent steps concurrently.
func runSteps(steps ...func() error) error {
	return runConcurrently(steps, func(_ int, step func() error) error { return step() })
}
