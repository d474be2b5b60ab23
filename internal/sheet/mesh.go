// Package sheet counts each stock sheet once, on top of the mesh's one outcome per job ID.
//
// A sheet is a job of the built-in tally with the ID tally/DAY/NAME@FINGERPRINT,
// and its corrections are ID/revision-N. Everything else is a record: a job that
// copies a short text, and so a value that can be written once. Every step is
// idempotent, so a request that fails halfway is completed by repeating it on any node.
//
// [Service] applies the rules when a sheet is sent, so that the sender can answer
// for it. [Batch] applies them to a listing, whatever route its jobs took.
package sheet

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/programs"
)

// The IDs of records. Those with a suffix are about the job whose ID precedes
// it, and are in that job's batch, so that one listing finds both.
const (
	indexPrefix     = "ceres/"
	undecidedSuffix = "/undecided" // holds the question
	confirmedSuffix = "/confirmed"
	datedSuffix     = "/dated"
	movedSuffix     = "/moved" // holds the ID of the version that stands for the job
)

// outcomeTimeout bounds the wait for an outcome without which a request cannot continue.
const outcomeTimeout = 10 * time.Second

//go:generate wat2wasm record.wat -o record.wasm

//go:embed record.wasm
var recordModule []byte

var (
	recordDigest  = model.MakeBlobRef(recordModule).Digest
	recordProgram = recordDigest.String()
)

// Device is the part of [node.Node] that a service uses.
type Device interface {
	PutProgram(ctx context.Context, module io.Reader) (model.BlobRef, error)
	Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error)
	Get(ctx context.Context, id string, wait time.Duration) (model.Answer, error)
	OpenOutput(ctx context.Context, answer *model.Answer) (io.ReadCloser, error)
}

// UnavailableError reports an answer that proves nothing. Repeating the request is safe.
type UnavailableError struct{ Answer model.Answer }

func (e *UnavailableError) Error() string {
	return fmt.Sprintf("the mesh is unavailable (cause %d)", e.Answer.Cause)
}

func newError(code client.Code, format string, arguments ...any) error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Service keeps no state of a sheet, and is safe for concurrent use.
type Service struct {
	device        Device
	tally, record *program
	installations singleflight.Group
	getTime       func() time.Time
	days          dayLog
}

type program struct {
	loadModule func() ([]byte, error)
	getDigest  func() (model.Digest, error)
}

func newProgram(loadModule func() ([]byte, error)) *program {
	return &program{loadModule: loadModule, getDigest: sync.OnceValues(func() (model.Digest, error) {
		module, err := loadModule()
		return model.MakeBlobRef(module).Digest, err
	})}
}

// NewService returns a service that reads sheets with the built-in tally.
func NewService(device Device) *Service {
	return &Service{
		device:  device,
		getTime: time.Now,
		tally:   newProgram(func() ([]byte, error) { return programs.Load(ProgramName) }),
		record:  newProgram(func() ([]byte, error) { return recordModule, nil }),
	}
}

// IsRecord reports whether a job is the bookkeeping of this package. A withdrawal is a revision, and not a record.
func IsRecord(id string, spec model.Spec) bool {
	_, _, isRevision := cutRevision(id)
	return spec.Program.Digest == recordDigest && !isRevision
}

// job is a job that is saved or committed.
type job struct {
	id string
	model.Answer
}

func (j *job) isPending() bool    { return j.Outcome == nil }
func (j *job) isWithdrawal() bool { return j.Spec.Program.Digest == recordDigest }
func (j *job) isRejected() bool   { return j.Outcome != nil && DescribeFailure(j.Outcome) != "" }
func (j *job) hasTotals() bool    { return !j.isPending() && !j.isWithdrawal() && !j.isRejected() }

// DescribeFailure returns the whole reason why a job did not succeed, or "" if it did.
func DescribeFailure(outcome *model.Outcome) string {
	return client.DescribeFailure(outcome.Limit.String(), outcome.ExitCode, string(outcome.Stderr))
}

// readJob returns nil if the job was never saved.
func (s *Service) readJob(ctx context.Context, id string, wait time.Duration) (*job, error) {
	if len(id) > model.MaxJobIDSize {
		return nil, nil
	}
	answer, err := s.device.Get(ctx, id, wait)
	return convertAnswer(id, answer, err)
}

func convertAnswer(id string, answer model.Answer, err error) (*job, error) {
	switch {
	case err != nil:
		return nil, err
	case answer.State == model.StateUnavailable:
		return nil, &UnavailableError{answer}
	case answer.State == model.StateNotFound:
		return nil, nil
	}
	return &job{id, answer}, nil
}

// requireOutcome returns saved once it is committed.
func (s *Service) requireOutcome(ctx context.Context, saved *job) (*job, error) {
	if !saved.isPending() {
		return saved, nil
	}
	committed, err := s.readJob(ctx, saved.id, outcomeTimeout)
	if err == nil && (committed == nil || committed.isPending()) {
		err = newError(client.CodeTimeout, "job %q has not run within %v, so the sheet's state is not known yet; repeating the request is safe", saved.id, outcomeTimeout)
	}
	return committed, err
}

// submitJob returns the job that holds id, and whether it has the submitted spec.
func (s *Service) submitJob(ctx context.Context, id string, program *program, input []byte, wait time.Duration) (*job, bool, error) {
	digest, err := program.getDigest()
	if err != nil {
		return nil, false, err
	}
	submit := func() (model.Answer, model.Spec, error) {
		return s.device.Submit(ctx, node.Submission{ID: id, Program: digest, Input: bytes.NewReader(input), InputSize: int64(len(input)), Wait: wait})
	}
	answer, spec, err := submit()
	if errors.Is(err, node.ErrUnknownProgram) {
		_, err, _ = s.installations.Do(digest.String(), func() (any, error) {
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
	saved, err := convertAnswer(id, answer, err)
	if saved == nil && err == nil {
		err = &UnavailableError{}
	}
	return saved, answer.Spec == spec, err
}

func (s *Service) readOutput(ctx context.Context, committed *job) ([]byte, error) {
	reader, err := s.device.OpenOutput(ctx, &committed.Answer)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

// record is the value of a record. Its fields are stored in the mesh, so their JSON names never change.
type record struct {
	ID       string          `json:"id,omitempty"`
	Question client.Question `json:"question,omitempty"`
	Reason   string          `json:"reason,omitempty"`
	Day      string          `json:"day,omitempty"`
	// Nonce lets the writer of a record tell that no earlier request wrote the same value.
	Nonce string `json:"nonce,omitempty"`
}

// formatIndexID returns the ID of the record for a key of any length.
func formatIndexID(kind string, key ...string) string {
	return indexPrefix + kind + "/" + hashKey(key...)
}

func hashKey(key ...string) string {
	digest := sha256.Sum256([]byte(strings.Join(key, "\x00")))
	return hex.EncodeToString(digest[:16])
}

// writeRecord returns the value of record id, which is value unless another was written first.
func (s *Service) writeRecord(ctx context.Context, id string, value record) (*record, error) {
	return s.submitRecord(ctx, id, value, 0)
}

// submitRecord is writeRecord, and waits for the record's outcome for up to wait.
func (s *Service) submitRecord(ctx context.Context, id string, value record, wait time.Duration) (*record, error) {
	input, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	saved, isOwn, err := s.submitJob(ctx, id, s.record, input, wait)
	if err != nil || isOwn {
		return &value, err
	}
	return s.decodeRecord(ctx, saved)
}

// readRecord returns nil if record id was never written.
func (s *Service) readRecord(ctx context.Context, id string) (*record, error) {
	saved, err := s.readJob(ctx, id, 0)
	if saved == nil {
		return nil, err
	}
	return s.decodeRecord(ctx, saved)
}

func (s *Service) decodeRecord(ctx context.Context, saved *job) (*record, error) {
	committed, err := s.requireOutcome(ctx, saved)
	if err != nil {
		return nil, err
	}
	var value record
	if !IsRecord(committed.id, committed.Spec) || json.Unmarshal(committed.Outcome.Output, &value) != nil {
		return nil, newError(client.CodeInvalidRequest, "job ID %q is reserved for a sheet's record, but holds another job", committed.id)
	}
	return &value, nil
}
