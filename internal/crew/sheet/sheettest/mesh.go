// Package sheettest provides an in-memory mesh for the tests of package sheet and its users.
package sheettest

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// Header starts a sheet, and the output of tally.
const Header = "site,item,quantity,unit\n"

// maxCopyingModuleSize separates the program of records, which copies its input, from tally.
const maxCopyingModuleSize = 1024

// Mesh commits each job when it is submitted. Its tally accepts only a sheet in the form of tally's output.
type Mesh struct {
	// Intercept, if set, is called before and after each request takes effect. Returning false makes the request unavailable.
	Intercept func() bool

	// BlockedPrefix, if set, makes the reads of job IDs that start with it fail as in a blocked shard.
	BlockedPrefix string

	Epoch, RecoveryEpoch, TrustedBefore model.Epoch
	UnreachableCount, ListingCount      int
	// OtherOutboxes adds devices to the result of SurveyOutboxes.
	OtherOutboxes map[model.DeviceID]model.OutboxState
	// DeviceNumber is the device of the next requests. Those with lower numbers have left the view.
	DeviceNumber byte

	mutex    sync.Mutex
	programs map[model.Digest]model.BlobRef
	jobs     map[string]model.Answer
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

func (m *Mesh) answerRequest(apply func() model.Answer) model.Answer {
	runtime.Gosched()
	if m.Intercept != nil && !m.Intercept() {
		return model.Answer{Cause: model.CauseTimeout}
	}
	m.mutex.Lock()
	answer := apply()
	m.mutex.Unlock()
	if m.Intercept != nil && !m.Intercept() {
		return model.Answer{Cause: model.CauseTimeout}
	}
	return answer
}

// Submit commits the job unless its ID is taken.
func (m *Mesh) Submit(_ context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	m.mutex.Lock()
	program, isKnown := m.programs[submission.Program]
	m.mutex.Unlock()
	if !isKnown {
		return model.Answer{}, model.Spec{}, node.ErrUnknownProgram
	}
	input, err := io.ReadAll(submission.Input)
	spec := model.Spec{Program: program, Input: model.MakeBlobRef(input)}
	return m.answerRequest(func() model.Answer {
		if _, isTaken := m.jobs[submission.ID]; !isTaken {
			outcome := &model.Outcome{Output: input, OutputRef: spec.Input}
			if program.Size > maxCopyingModuleSize {
				outcome = RunTally(string(input))
			}
			m.jobs[submission.ID] = model.Answer{State: model.StateCommitted, Spec: spec, Outcome: outcome}
		}
		return m.jobs[submission.ID]
	}), spec, err
}

// RunTally returns the outcome of this mesh's tally.
func RunTally(content string) *model.Outcome {
	var kind supply.Kind
	if strings.Contains(content, ",stock,") {
		kind, content = supply.KindStock, strings.Replace(content, ",stock,", ",quantity,", 1)
	}
	totals, err := supply.ParseTotals([]byte(strings.TrimPrefix(content, "\ufeff")))
	if strings.Contains(strings.TrimSpace(content), "\n\n") {
		err = errors.New("the table has an empty line")
	}
	if err != nil {
		return &model.Outcome{ExitCode: 1, Stderr: []byte("tally: " + err.Error() + "\n")}
	}
	var output bytes.Buffer
	_ = supply.WriteTotals(&output, totals) // a buffer takes any write
	return &model.Outcome{Output: output.Bytes(), OutputRef: model.MakeBlobRef(output.Bytes()), Stderr: []byte(kind)}
}

// SetJob stores a job of the program with digest ("sha256:HEX"). It is pending if outcome is nil.
func (m *Mesh) SetJob(id, digest, content string, outcome *model.Outcome) {
	answer := model.Answer{State: model.StateCommitted, Outcome: outcome, Spec: model.Spec{Input: model.MakeBlobRef([]byte(content))}}
	_, _ = hex.Decode(answer.Spec.Program.Digest[:], []byte(strings.TrimPrefix(digest, "sha256:"))) // an invalid one names no program
	if outcome == nil {
		answer.State = model.StateSaved
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.jobs[id] = answer
}

// DeleteJob loses a job, as the severe step of a recovery can.
func (m *Mesh) DeleteJob(id string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.jobs, id)
}

// Get does not wait.
func (m *Mesh) Get(_ context.Context, id string, _ time.Duration) (model.Answer, error) {
	return m.answerRequest(func() model.Answer {
		if m.BlockedPrefix != "" && strings.HasPrefix(id, m.BlockedPrefix) {
			return model.Answer{Cause: model.CauseShardBlocked}
		}
		if answer, isSaved := m.jobs[id]; isSaved {
			return answer
		}
		return model.Answer{State: model.StateNotFound}
	}), nil
}

// OpenOutput returns the output that the answer holds.
func (*Mesh) OpenOutput(_ context.Context, answer *model.Answer) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(answer.Outcome.Output)), nil
}

// SurveyOutboxes reports this device, OtherOutboxes, and UnreachableCount missing ones.
func (m *Mesh) SurveyOutboxes(context.Context) (model.OutboxSurvey, error) {
	states := map[model.DeviceID]model.OutboxState{{m.DeviceNumber}: model.OutboxHasNoSheets}
	maps.Copy(states, m.OtherOutboxes)
	return model.OutboxSurvey{States: states, UnnamedCount: m.UnreachableCount}, nil
}

// GetStatus returns the status of the device with DeviceNumber.
func (m *Mesh) GetStatus() node.Status {
	return node.Status{Status: model.Status{Device: model.DeviceID{m.DeviceNumber}}, HasDiskSpace: true}
}

// GetView returns a view with one member.
func (m *Mesh) GetView() node.View {
	return node.View{Epoch: m.Epoch, Policy: model.Policy{AbandonedBefore: m.RecoveryEpoch, TrustedBefore: m.TrustedBefore}, Members: []*model.Member{{Peer: model.Peer{Device: model.DeviceID{m.DeviceNumber}}}}}
}

// maxPageLength is exceeded only in the tests of large sums.
const maxPageLength = 200

// ListPage returns the selected jobs from a key on, in random order if they fit one page.
func (m *Mesh) ListPage(_ context.Context, filter model.ListFilter, from model.JobKey) (page model.ListPage, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ListingCount++
	for id, answer := range m.jobs {
		if filter.SelectsJob(id, answer.Spec.Program.Digest) && model.HashJobID(id).Compare(from) >= 0 {
			page.Jobs = append(page.Jobs, model.ListedJob{ID: id, Spec: answer.Spec, Outcome: answer.Outcome})
		}
	}
	if len(page.Jobs) > maxPageLength {
		slices.SortFunc(page.Jobs, func(left, right model.ListedJob) int {
			return model.HashJobID(left.ID).Compare(model.HashJobID(right.ID))
		})
		page.Jobs, page.Next = page.Jobs[:maxPageLength], model.HashJobID(page.Jobs[maxPageLength].ID)
	}
	return page, nil
}
