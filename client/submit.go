package client

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// uploadTimeout ends an upload that several submissions share if it has sent nothing for this long.
const uploadTimeout = 2 * time.Minute

// Program names a WASI command module.
type Program struct {
	// Digest is sha256:HEX. A submission also accepts the name of a built-in or published program.
	Digest string `json:"digest"`
	// Module is optional. If it is set, a submission uploads it to a node that lacks it.
	Module []byte `json:"-"`
	// LoadModule may stand in for Module. It is called only for such an upload.
	LoadModule func() ([]byte, error) `json:"-"`

	// The source of the module, if Digest was resolved from a name.
	builtinName string
	isPublished bool
}

// NewProgram returns the program for module, with automatic upload.
func NewProgram(module []byte) Program {
	return Program{Digest: model.MakeBlobRef(module).Digest.String(), Module: module}
}

// BuiltinProgram describes a program that is embedded in the node.
type BuiltinProgram struct {
	Name        string `json:"name"`
	Description string `json:"description"`
	Size        int    `json:"size"` // of the module, which counts towards a job's 8 MiB
}

// BuiltinProgramList is the body of GET /v1/programs.
type BuiltinProgramList struct {
	Builtin []BuiltinProgram `json:"builtin"`
	// Digests has, by name, the digests of each program's module in this and all earlier releases.
	Digests map[string][]string `json:"digests,omitempty"`
}

// Submission is a request to run a job.
type Submission struct {
	ID      string // 1 to 256 bytes of UTF-8; see DeriveJobID
	Program Program
	Input   []byte
	Parameters
	// FileName is recorded in the job's [Origin], cut to 255 bytes.
	FileName string
	// Wait is how long the node waits for the commit. With 0 it answers once the job is saved.
	// It is shortened to end before the context's deadline. An overloaded node refuses a job that would take longer.
	Wait time.Duration
	// RequestID, from [GenerateToken], lets [Client.Enqueue] be repeated after its job has run and a shared input was published again.
	RequestID string
	// IncludesPhases asks for Job.Phases.
	IncludesPhases bool
	// AvoidsStream sends the job in a request of its own, even while the client has a job stream.
	AvoidsStream bool
}

// DeriveJobID returns an ID that depends only on the program and the input, so that sending them again runs nothing twice.
func DeriveJobID(programDigest string, input []byte) string {
	return hashJob(programDigest, input, "")
}

// GenerateJobID returns a random job ID outside avoidedShards, which is usually
// [Status.AvoidedShardIDs]. If all shards are listed, none is avoided.
func GenerateJobID(avoidedShards ...int) string {
	for {
		id := strings.ToLower(rand.Text())
		if len(avoidedShards) >= model.ShardCount || !slices.Contains(avoidedShards, int(model.HashJobID(id).GetShard())) {
			return id
		}
	}
}

// UploadProgram stores module on the node and returns its digest.
func (c *Client) UploadProgram(ctx context.Context, module []byte) (string, error) {
	program, err := requestJSON[Program](ctx, c, http.MethodPost, "/v1/programs", module)
	if err != nil {
		return "", err
	}
	return program.Digest, nil
}

// InstallBuiltinProgram stores the node's built-in program name as if it had been uploaded.
func (c *Client) InstallBuiltinProgram(ctx context.Context, name string) (*Program, error) {
	return requestJSON[Program](ctx, c, http.MethodPost, "/v1/programs?builtin="+url.QueryEscape(name), nil)
}

// Submit returns the job once it is committed, or saved and submission.Wait has
// elapsed. After an error that [IsRetryable], the job may or may not be saved.
// To retry a submission with names, pass the result of [Client.ResolveSubmission].
//
// Concurrent calls with small inputs share one connection, and each returns as soon as its own job has an answer.
func (c *Client) Submit(ctx context.Context, submission Submission) (*Job, error) {
	// The transport repeats a request whose connection closes.
	submission, err := c.resolveForSubmit(ctx, submission)
	if err != nil {
		return nil, err
	}
	return sendWithProgram(ctx, c, submission.Program, func() (*Job, error) { return c.sendJob(ctx, &submission) })
}

// sendJob never waits for a job stream to open: until then, each job is a PUT.
func (c *Client) sendJob(ctx context.Context, submission *Submission) (*Job, error) {
	// JSON cannot carry invalid UTF-8 to the node that refuses it, and parameters may not fit in a line.
	if submission.AvoidsStream || submission.HasParameters() || len(submission.FileName) > model.MaxFileNameSize ||
		len(submission.Input) > MaxStreamInputSize || model.ValidateJobID(submission.ID) != nil || ctx.Err() != nil {
		return putSubmission[Job](ctx, c, "/v1/jobs/", submission)
	}
	isConcurrent := c.submissionCount.Add(1) > 1
	defer c.submissionCount.Add(-1)
	stream := c.findOpenStream(isConcurrent)
	if stream != nil {
		call := stream.startCall(&StreamRequest{
			ID: submission.ID, Program: submission.Program.Digest, Input: submission.Input, FileName: submission.FileName,
			Wait: submission.computeWait(ctx).String(), IncludesPhases: submission.IncludesPhases,
		})
		if call != nil {
			return stream.awaitAnswer(ctx, call)
		}
	}
	return putSubmission[Job](ctx, c, "/v1/jobs/", submission)
}

func (s *Submission) computeWait(ctx context.Context) time.Duration {
	wait := s.Wait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		wait = min(wait, (time.Until(deadline) * 9 / 10).Round(time.Millisecond)) // The rest is for the answer.
	}
	return max(wait, 0)
}

func putSubmission[T any](ctx context.Context, c *Client, collection string, submission *Submission) (*T, error) {
	err := submission.checkKeys()
	if err != nil {
		return nil, err
	}
	path := collection + escapeJobID(submission.ID) + "?program=" + url.QueryEscape(submission.Program.Digest) + submission.formatQuery()
	if submission.FileName != "" {
		path += "&file=" + url.QueryEscape(submission.FileName)
	}
	if submission.RequestID != "" {
		path += "&request_id=" + url.QueryEscape(submission.RequestID)
	}
	if wait := submission.computeWait(ctx); wait > 0 {
		path += "&" + formatWait(wait)
	}
	if submission.IncludesPhases {
		path += "&phases=true"
	}
	return requestJSON[T](ctx, c, http.MethodPut, path, submission.Input)
}

// sendWithProgram calls send, and once more after it has uploaded a missing program.
func sendWithProgram[T any](ctx context.Context, c *Client, program Program, send func() (*T, error)) (*T, error) {
	value, err := send()
	if !program.canBeInstalled() || !errors.Is(err, CodeProgramMissing) {
		return value, err
	}
	err = c.uploadShared(ctx, program)
	if err != nil {
		return nil, err
	}
	return send()
}

// uploadShared coalesces concurrent uploads of one program.
func (c *Client) uploadShared(ctx context.Context, program Program) error {
	upload := c.uploads.DoChan(program.Digest, func() (any, error) {
		ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
		defer cancel(nil)
		timer := time.AfterFunc(uploadTimeout, func() { cancel(context.DeadlineExceeded) })
		defer timer.Stop()
		return nil, c.installProgram(context.WithValue(ctx, uploadTimerKey{}, timer), program)
	})
	select {
	case result := <-upload:
		return result.Err
	case <-ctx.Done():
		return &ConnectionError{Err: ctx.Err()}
	}
}

// uploadTimerKey is the context key of a *time.Timer that each read of a request's body resets to uploadTimeout.
type uploadTimerKey struct{}

type timerResettingBody struct {
	io.ReadCloser
	timer *time.Timer
}

func (b timerResettingBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(uploadTimeout)
	return b.ReadCloser.Read(buffer)
}

// escapeJobID also escapes dots, so that no intermediary resolves the IDs "." and "..".
func escapeJobID(id string) string { return strings.ReplaceAll(url.PathEscape(id), ".", "%2E") }

func formatWait(wait time.Duration) string { return "wait=" + url.QueryEscape(wait.String()) }
