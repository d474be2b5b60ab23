// Package event stores immutable values as jobs, and lists them.
//
// An event is a job of a program that copies its input, so the mesh gives its ID exactly one value. A repeated
// write is the same event, and the merge of a fork is the union of both sides' events.
//
// A small value is the job's only argument. It is readable as soon as the job is saved, and needs no worker.
// Any other value is the job's input, and is read from its output.
package event

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// commitTimeout bounds the wait for the output of an event that is too large for an argument.
const commitTimeout = 10 * time.Second

//go:generate wat2wasm record.wat -o record.wasm

//go:embed record.wasm
var recordModule []byte

var recordProgram = NewProgram(func() ([]byte, error) { return recordModule, nil })

// ProgramDigest identifies the jobs that are events. Listings hide them.
var ProgramDigest = model.MakeBlobRef(recordModule).Digest

// GetModule returns the program that copies its input to its output.
func GetModule() []byte { return slices.Clone(recordModule) }

// Device is the part of [node.Node] that a store uses.
type Device interface {
	PutProgram(ctx context.Context, module io.Reader) (model.BlobRef, error)
	Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error)
	Get(ctx context.Context, id string, wait time.Duration) (model.Answer, error)
	OpenOutput(ctx context.Context, answer *model.Answer) (io.ReadCloser, error)
	ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error)
}

// UnavailableError reports an answer that proves nothing. Repeating the request is safe.
type UnavailableError struct{ Answer model.Answer }

func (e *UnavailableError) Error() string { return "the mesh is unavailable" }

// Event is a stored value.
type Event struct {
	ID     string
	Value  []byte
	Origin model.Origin // of one of the writes; may be zero until the job has committed
}

// Store is safe for concurrent use.
type Store struct {
	device        Device
	installations singleflight.Group
	pageSlots     chan struct{}
}

// NewStore returns a store that uses device.
func NewStore(device Device) *Store {
	return &Store{device: device, pageSlots: make(chan struct{}, maxConcurrentPages)}
}

// DeriveID returns prefix and a hash of value. Such an ID has the same value on both sides of a fork.
func DeriveID(prefix string, value []byte) string {
	digest := sha256.Sum256(value)
	return prefix + hex.EncodeToString(digest[:10])
}

// Append stores value under id, unless id has another value, and reports whether id has this one.
// After it has returned true, every Read and List finds the event.
func (s *Store) Append(ctx context.Context, id string, value []byte) (isOwn bool, err error) {
	_, isOwn, err = s.submitValue(ctx, id, value)
	return isOwn, err
}

// Claim is Append for a caller that needs the value that id has afterwards.
func (s *Store) Claim(ctx context.Context, id string, value []byte) (stored []byte, err error) {
	saved, isOwn, err := s.submitValue(ctx, id, value)
	if isOwn || err != nil {
		return value, err
	}
	job := s.LoadOutput(ctx, id, saved)
	stored, isKnown := job.GetValue()
	if !isKnown {
		return nil, makeTimeoutError()
	}
	return stored, nil
}

func (s *Store) submitValue(ctx context.Context, id string, value []byte) (_ *model.Answer, isOwn bool, _ error) {
	submission, input := node.Submission{ID: id, Parameters: model.ParameterValues{Arguments: []string{string(value)}}}, []byte(nil)
	if submission.Parameters.Validate() != nil {
		submission, input = node.Submission{ID: id, Wait: commitTimeout}, value
	}
	saved, spec, err := s.SubmitJob(ctx, submission, recordProgram, input)
	switch {
	case err != nil || saved.Spec != spec:
		return saved, false, err
	case input != nil && saved.Outcome == nil:
		return nil, false, makeTimeoutError()
	}
	return saved, true, nil
}

func makeTimeoutError() error { return &UnavailableError{model.Answer{Cause: model.CauseTimeout}} }

// Read returns nil if no event has id.
func (s *Store) Read(ctx context.Context, id string) (*Event, error) {
	saved, err := s.ReadJob(ctx, id, 0)
	if saved == nil || saved.Spec.Program.Digest != ProgramDigest {
		return nil, err
	}
	job := Job{ID: id, Spec: saved.Spec, Origin: saved.Origin, Outcome: saved.Outcome}
	if !job.isComplete() {
		s.completeJob(ctx, &job, commitTimeout)
	}
	value, isKnown := job.GetValue()
	if !isKnown {
		return nil, makeTimeoutError()
	}
	return &Event{id, value, job.Origin}, nil
}

// ReadJob returns nil if the job was never saved.
func (s *Store) ReadJob(ctx context.Context, id string, wait time.Duration) (*model.Answer, error) {
	return convertAnswer(s.device.Get(ctx, id, wait))
}

func convertAnswer(answer model.Answer, err error) (*model.Answer, error) {
	switch {
	case err != nil:
		return nil, err
	case answer.State == model.StateUnavailable:
		return nil, &UnavailableError{answer}
	case answer.State == model.StateNotFound:
		return nil, nil
	}
	return &answer, nil
}

// Program is a module that the device installs when it first needs it.
type Program struct {
	loadModule func() ([]byte, error)
	// GetReference computes its result once.
	GetReference func() (model.BlobRef, error)
}

// NewProgram calls loadModule only when the module is needed.
func NewProgram(loadModule func() ([]byte, error)) *Program {
	return &Program{loadModule: loadModule, GetReference: sync.OnceValues(func() (model.BlobRef, error) {
		module, err := loadModule()
		return model.MakeBlobRef(module), err
	})}
}

// SubmitJob returns the job that holds submission.ID, and the submitted spec, which may differ from that job's.
func (s *Store) SubmitJob(ctx context.Context, submission node.Submission, program *Program, input []byte) (*model.Answer, model.Spec, error) {
	reference, err := program.GetReference()
	if err != nil {
		return nil, model.Spec{}, err
	}
	submit := func() (model.Answer, model.Spec, error) {
		submission.Program, submission.AllowsLookup = reference.Digest, true
		submission.Input, submission.InputSize = bytes.NewReader(input), int64(len(input))
		return s.device.Submit(ctx, submission)
	}
	answer, spec, err := submit()
	if errors.Is(err, node.ErrUnknownProgram) {
		_, err, _ = s.installations.Do(reference.Digest.String(), func() (any, error) {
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
	return saved, spec, err
}
