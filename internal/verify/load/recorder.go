package load

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	// operationsPerChunk keeps an append from copying millions of operations under the lock.
	operationsPerChunk = 4096
	maxDefectCount     = 10
)

// Recorder sends requests and records them. It is safe for concurrent use.
type Recorder struct {
	// UsesStream lets concurrent submissions share a job stream. It is set before the first request.
	UsesStream bool

	origin    time.Time
	idPrefix  string
	idCounter atomic.Uint64

	mutex       sync.Mutex
	fullChunks  [][]history.Operation
	chunk       []history.Operation
	defects     []string
	defectCount int
}

// NewRecorder returns a recorder whose clock is 0 at origin, which may be a wall-clock time.
func NewRecorder(origin time.Time) *Recorder {
	now := time.Now()
	return &Recorder{origin: now.Add(origin.Sub(now)), idPrefix: "load/" + strings.ToLower(rand.Text()[:10]) + "/"}
}

// Now returns the time on the recorder's monotonic clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.origin) }

// GetOrigin returns the time at which the recorder's clock is 0.
func (r *Recorder) GetOrigin() time.Time { return r.origin }

// GenerateJobID returns an ID that no recorder has used.
func (r *Recorder) GenerateJobID() string {
	return r.idPrefix + strconv.FormatUint(r.idCounter.Add(1), 10)
}

// Reply is the answer to one request.
type Reply struct {
	Status     history.Status
	IsMismatch bool
	Job        *client.Job // set for StatusSaved and StatusCommitted
	Err        error
	Node       int
}

// IsRefusal reports whether the node answered 429 or 503.
func (r *Reply) IsRefusal() bool {
	return r.Status != history.StatusNoAnswer && r.Status < history.StatusNotFound
}

// Submit makes one attempt to submit job under id.
func (r *Recorder) Submit(ctx context.Context, endpoint *harness.Endpoint, id string, job *Job, wait time.Duration) Reply {
	operation := history.Operation{
		JobID: id, Kind: history.KindSubmit, Node: endpoint.NodeIndex, Start: r.Now(),
		Spec: job.spec, ExpectedResult: job.expectedResult, MinRunTime: job.minRunTime,
	}
	answer, err := endpoint.Client.Submit(ctx, client.Submission{ID: id, Program: job.program, Input: job.input, Wait: wait, IncludesPhases: true, AvoidsStream: !r.UsesStream})
	return r.recordAnswer(&operation, answer, err)
}

// Read makes one attempt to read the job id.
func (r *Recorder) Read(ctx context.Context, endpoint *harness.Endpoint, id string, wait time.Duration) Reply {
	operation := history.Operation{JobID: id, Kind: history.KindRead, Node: endpoint.NodeIndex, Start: r.Now()}
	answer, err := endpoint.Client.GetJob(ctx, id, wait)
	return r.recordAnswer(&operation, answer, err)
}

func (r *Recorder) recordAnswer(operation *history.Operation, answer *client.Job, err error) Reply {
	operation.End = r.Now()
	var defect error
	if response, isResponse := errors.AsType[*client.Error](err); isResponse && response.Code == client.CodeSpecMismatch {
		operation.IsMismatch, answer = true, response.Job
		defect = decodeJob(operation, answer)
	} else if err != nil {
		operation.Status, defect = classifyError(err, operation.Kind)
	} else {
		defect = decodeJob(operation, answer)
	}
	if defect != nil {
		operation.Status, operation.IsMismatch, answer, err = history.StatusNoAnswer, false, nil, defect
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.chunk) == operationsPerChunk {
		r.fullChunks, r.chunk = append(r.fullChunks, r.chunk), make([]history.Operation, 0, operationsPerChunk)
	}
	r.chunk = append(r.chunk, *operation)
	if defect != nil {
		r.defectCount++
		if r.defectCount <= maxDefectCount {
			r.defects = append(r.defects, fmt.Sprintf("%v of job %q on node %d: %v", operation.Kind, operation.JobID, operation.Node, defect))
		}
	}
	return Reply{Node: operation.Node, Status: operation.Status, IsMismatch: operation.IsMismatch, Job: answer, Err: err}
}

// classifyError returns the status that err stands for, or err itself if no valid request may cause it.
func classifyError(err error, kind history.Kind) (history.Status, error) {
	response, isResponse := errors.AsType[*client.Error](err)
	switch {
	case !isResponse && client.IsRetryable(err):
		return history.StatusNoAnswer, nil
	case !isResponse:
	case response.Code == client.CodeNotFound && kind == history.KindRead:
		return history.StatusNotFound, nil
	case response.Code == client.CodeShardBlocked:
		return history.StatusBlocked, nil
	case response.StatusCode == http.StatusTooManyRequests:
		return history.StatusOverloaded, nil
	case response.StatusCode == http.StatusServiceUnavailable:
		return history.StatusUnavailable, nil
	}
	return history.StatusNoAnswer, err
}

func describeFailure(outcome *client.Outcome) string {
	if outcome.Kind == client.KindResult && outcome.ExitCode == 0 {
		return ""
	}
	return fmt.Sprintf("limit %q, exit code %d, %d ms of CPU time on %s, stderr %.200q", outcome.Limit, outcome.ExitCode, outcome.CPUMillis, outcome.Worker, outcome.Stderr)
}

// decodeJob copies answer into operation, or reports how it breaks the API's schema.
func decodeJob(operation *history.Operation, answer *client.Job) error {
	switch {
	case answer == nil:
		return errors.New("the answer shows no job")
	case answer.ID != operation.JobID:
		return fmt.Errorf("the answer shows job %q", answer.ID)
	case answer.State == client.StateSaved && answer.Outcome == nil:
		operation.Status = history.StatusSaved
	case answer.State == client.StateCommitted && answer.Outcome != nil && answer.Outcome.ExecutionID != "":
		operation.Status, operation.Outcome = history.StatusCommitted, fingerprintOutcome(answer.Outcome)
		operation.Failure = describeFailure(answer.Outcome)
	default:
		return fmt.Errorf("the answer has state %q and outcome %+v", answer.State, answer.Outcome)
	}
	operation.ReportedSpec = fingerprintSpec(&answer.Spec)
	if answer.Receipt == nil {
		return nil
	}
	group, groupErr := parseDeviceIDs(answer.Receipt.Group)
	storedBy, storedByErr := parseDeviceIDs(answer.Receipt.StoredBy)
	operation.Receipt = &history.Receipt{Epoch: answer.Receipt.Epoch, Group: group, StoredBy: storedBy}
	return errors.Join(groupErr, storedByErr)
}

func parseDeviceIDs(texts []string) ([]history.DeviceID, error) {
	devices := make([]history.DeviceID, len(texts))
	for index, text := range texts {
		if decoded, err := hex.AppendDecode(devices[index][:0], []byte(text)); err != nil || len(decoded) != len(devices[index]) {
			return nil, fmt.Errorf("the receipt has device ID %q; expected 32 hexadecimal digits", text)
		}
	}
	return devices, nil
}

// ListOperations returns a copy of the operations recorded so far.
func (r *Recorder) ListOperations() []history.Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Concat(append(slices.Clip(r.fullChunks), r.chunk)...)
}

// Defects are answers that the API's contract excludes, such as a 500 or a job with another ID.
type Defects struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// GetDefects returns the defects recorded so far.
func (r *Recorder) GetDefects() Defects {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Defects{Count: r.defectCount, Examples: slices.Clone(r.defects)}
}
