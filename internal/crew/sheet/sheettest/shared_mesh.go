package sheettest

import (
	"context"
	"io"
	"sync"

	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// SharedMesh adds to Mesh what shared files need.
type SharedMesh struct {
	*Mesh
	Policy          model.Policy
	submissionMutex sync.Mutex
}

// OpenProgram finds no program.
func (*SharedMesh) OpenProgram(model.Digest) (io.ReadCloser, error) {
	return nil, node.ErrUnknownProgram
}

// GetView returns a view with Policy.
func (m *SharedMesh) GetView() node.View {
	view := m.Mesh.GetView()
	view.Policy = m.Policy
	return view
}

// Submit also stores the job's parameters.
func (m *SharedMesh) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	m.submissionMutex.Lock()
	defer m.submissionMutex.Unlock()
	m.mutex.Lock()
	_, wasSaved := m.jobs[submission.ID]
	m.mutex.Unlock()
	answer, spec, err := m.Mesh.Submit(ctx, submission)
	spec.Parameters = submission.Parameters.Encode()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if job, isSaved := m.jobs[submission.ID]; isSaved && !wasSaved {
		job.Spec, answer.Spec = spec, spec
		m.jobs[submission.ID] = job
	}
	return answer, spec, err
}

// IsGroupMember models a device that has outputs only in its cache.
func (m *SharedMesh) IsGroupMember(model.Shard) bool { return false }
