package shared

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// contentMesh cannot read the output of lostOutcome, and calls onStore before it stores a file.
type contentMesh struct {
	*sheettest.SharedMesh
	lostOutcome *model.Outcome
	onStore     func()
}

func (m *contentMesh) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if m.onStore != nil && strings.HasPrefix(submission.ID, contentPrefix) {
		m.onStore()
	}
	return m.SharedMesh.Submit(ctx, submission)
}

func (m *contentMesh) OpenOutput(ctx context.Context, answer *model.Answer) (io.ReadCloser, error) {
	if answer.Outcome == m.lostOutcome {
		return nil, node.ErrOutputUnavailable
	}
	return m.SharedMesh.OpenOutput(ctx, answer)
}

func TestPublishingAgainRestoresLostContent(t *testing.T) {
	mesh, ref := &contentMesh{SharedMesh: newMesh()}, model.MakeBlobRef([]byte("content"))
	publishVersions(t, NewService(mesh), "content")
	answer, err := mesh.Get(t.Context(), contentPrefix+ref.Digest.String(), 0)
	requireNoError(t, err)
	mesh.lostOutcome = answer.Outcome
	publishVersions(t, NewService(mesh), "content")
	_, err = NewService(mesh).readContent(t.Context(), ref)
	requireNoError(t, err)
}

func TestInputReplacesNoConcurrentProgram(t *testing.T) {
	const module = "\x00asm"
	mesh := &contentMesh{SharedMesh: newMesh()}
	mesh.onStore = func() { publishVersions(t, NewService(mesh.SharedMesh), module) }
	if err := sendChange(t, NewService(mesh), "input", ""); !errors.Is(err, client.CodeInvalidRequest) {
		t.Errorf("Publish returned %v; expected invalid_request", err)
	}
	requireContent(t, module, NewService(mesh))
}

func TestPublishingAgainRestoresContentThatOnlyPublisherHasCached(t *testing.T) {
	mesh, content := newMesh(), strings.Repeat("x", 1<<16)
	ref := model.MakeBlobRef([]byte(content))
	publishVersions(t, NewService(mesh), content, content)
	answer, err := mesh.Get(t.Context(), formatContentID(ref.Digest, 0), 0)
	requireNoError(t, err)
	_, err = NewService(&contentMesh{SharedMesh: mesh, lostOutcome: answer.Outcome}).readContent(t.Context(), ref)
	requireNoError(t, err)
}
