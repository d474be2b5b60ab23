// Package eventtest provides an in-memory mesh for the tests of package event and its users.
package eventtest

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const maxPageLength = 200

// Mesh is an [event.Device] that commits each job when it is submitted. Set its fields only between requests.
type Mesh struct {
	// Intercept, if set, is called before and after each request takes effect. Returning false makes the request unavailable.
	Intercept func() bool
	// RunProgram returns the outcome of a job that is no event. The job stays pending if the function or its result is nil.
	RunProgram func(spec model.Spec, input []byte) *model.Outcome
	// BlockedPrefix, if set, makes the job IDs that start with it fail as in a blocked shard.
	BlockedPrefix string
	// IsPaused leaves every new job pending.
	IsPaused bool

	mutex        sync.Mutex
	programs     map[model.Digest]model.BlobRef
	jobs         map[string]model.Answer
	listingCount int
	requestCount int
}

// NewMesh returns a mesh without jobs.
func NewMesh() *Mesh {
	return &Mesh{programs: map[model.Digest]model.BlobRef{}, jobs: map[string]model.Answer{}}
}

// PutProgram remembers the module's reference.
func (m *Mesh) PutProgram(_ context.Context, reader io.Reader) (model.BlobRef, error) {
	module, err := io.ReadAll(reader)
	program := model.MakeBlobRef(module)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.programs[program.Digest] = program
	return program, err
}

func (m *Mesh) isBlocked(id string) bool {
	return m.BlockedPrefix != "" && strings.HasPrefix(id, m.BlockedPrefix)
}

func (m *Mesh) answerRequest(id string, apply func() model.Answer) model.Answer {
	runtime.Gosched()
	if m.isBlocked(id) {
		return model.Answer{Cause: model.CauseShardBlocked}
	}
	if m.Intercept != nil && !m.Intercept() {
		return model.Answer{Cause: model.CauseTimeout}
	}
	m.mutex.Lock()
	m.requestCount++
	answer := apply()
	m.mutex.Unlock()
	if m.Intercept != nil && !m.Intercept() {
		return model.Answer{Cause: model.CauseTimeout}
	}
	return answer
}

// Submit saves the job unless its ID is taken.
func (m *Mesh) Submit(_ context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	m.mutex.Lock()
	program, isKnown := m.programs[submission.Program]
	m.mutex.Unlock()
	if !isKnown {
		return model.Answer{}, model.Spec{}, node.ErrUnknownProgram
	}
	input, err := io.ReadAll(submission.Input)
	spec := model.Spec{Program: program, Input: model.MakeBlobRef(input), Parameters: submission.Parameters.Encode()}
	return m.answerRequest(submission.ID, func() model.Answer {
		if _, isTaken := m.jobs[submission.ID]; !isTaken {
			var outcome *model.Outcome
			switch {
			case m.IsPaused:
			case program.Digest == event.ProgramDigest:
				outcome = MakeOutcome(input)
			case m.RunProgram != nil:
				outcome = m.RunProgram(spec, input)
			}
			origin := model.Origin{FileName: submission.FileName, UnixSeconds: uint32(max(0, submission.Time.Unix()))}
			m.jobs[submission.ID] = makeAnswer(spec, origin, outcome)
		}
		return m.jobs[submission.ID]
	}), spec, err
}

// MakeOutcome returns a successful outcome.
func MakeOutcome(output []byte) *model.Outcome {
	return &model.Outcome{Output: output, OutputRef: model.MakeBlobRef(output)}
}

func makeAnswer(spec model.Spec, origin model.Origin, outcome *model.Outcome) model.Answer {
	if outcome == nil {
		return model.Answer{State: model.StateSaved, Spec: spec, Origin: origin}
	}
	return model.Answer{State: model.StateCommitted, Spec: spec, Origin: origin, Outcome: outcome}
}

// SetJob stores a job, which is pending if outcome is nil.
func (m *Mesh) SetJob(id string, spec model.Spec, outcome *model.Outcome) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.jobs[id] = makeAnswer(spec, m.jobs[id].Origin, outcome)
}

// DeleteJob loses a job, as the severe step of a recovery can.
func (m *Mesh) DeleteJob(id string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.jobs, id)
}

// ListIDs returns the sorted IDs of the jobs under prefix.
func (m *Mesh) ListIDs(prefix string) (ids []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id := range m.jobs {
		if strings.HasPrefix(id, prefix) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// CountListings returns the number of calls of ListPage.
func (m *Mesh) CountListings() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.listingCount
}

// CountRequests returns the number of submissions and reads of single jobs.
func (m *Mesh) CountRequests() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.requestCount
}

// Merge adds the jobs of other whose IDs are free, as the winner of a fork does.
func (m *Mesh) Merge(other *Mesh) {
	for _, id := range other.ListIDs("") {
		answer, _ := other.Get(context.Background(), id, 0) // returns no error
		m.mutex.Lock()
		if _, isTaken := m.jobs[id]; !isTaken {
			m.jobs[id] = answer
		}
		m.mutex.Unlock()
	}
}

// Get does not wait.
func (m *Mesh) Get(_ context.Context, id string, _ time.Duration) (model.Answer, error) {
	return m.answerRequest(id, func() model.Answer {
		if answer, isSaved := m.jobs[id]; isSaved {
			return answer
		}
		return model.Answer{State: model.StateNotFound}
	}), nil
}

// OpenOutput returns the output that the answer holds. A nil one stands for a lost blob.
func (*Mesh) OpenOutput(_ context.Context, answer *model.Answer) (io.ReadCloser, error) {
	if answer.Outcome.Output == nil && answer.Outcome.OutputRef.Size > 0 {
		return nil, node.ErrOutputUnavailable
	}
	return io.NopCloser(bytes.NewReader(answer.Outcome.Output)), nil
}

// ListPage returns the selected jobs from a key on.
func (m *Mesh) ListPage(_ context.Context, filter model.ListFilter, from model.JobKey) (page model.ListPage, _ error) {
	if m.Intercept != nil && !m.Intercept() {
		return model.ListPage{Cause: model.CauseTimeout}, nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.listingCount++
	keys := map[string]model.JobKey{}
	for id, answer := range m.jobs {
		if !filter.SelectsJob(id, answer.Spec.Program.Digest) {
			continue
		}
		switch keys[id] = model.HashJobID(id); {
		case keys[id].Compare(from) < 0:
		case m.isBlocked(id):
			page.Failures = append(page.Failures, model.ShardFailure{Shard: keys[id].GetShard(), Cause: model.CauseShardBlocked})
		default:
			page.Jobs = append(page.Jobs, model.ListedJob{ID: id, Spec: answer.Spec, Origin: answer.Origin, Outcome: answer.Outcome})
		}
	}
	slices.SortFunc(page.Jobs, func(left, right model.ListedJob) int { return keys[left.ID].Compare(keys[right.ID]) })
	if len(page.Jobs) > maxPageLength {
		page.Jobs, page.Next = page.Jobs[:maxPageLength], keys[page.Jobs[maxPageLength].ID]
	}
	return page, nil
}
