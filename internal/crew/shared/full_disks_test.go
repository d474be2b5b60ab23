package shared

import (
	"context"
	"testing"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// fullMesh refuses every submission with cause, or with node.ErrDiskFull if that is CauseNone.
type fullMesh struct {
	*sheettest.SharedMesh
	cause model.Cause
}

func (m *fullMesh) Submit(context.Context, node.Submission) (model.Answer, model.Spec, error) {
	if m.cause == model.CauseNone {
		return model.Answer{}, model.Spec{}, node.ErrDiskFull
	}
	return model.Answer{Cause: m.cause}, model.Spec{}, nil
}

func TestFullDisksStopNoLookupAfterAForkOrARecovery(t *testing.T) {
	for _, cause := range []model.Cause{model.CauseGroupFull, model.CauseDiskFull, model.CauseNone} {
		for _, policy := range []model.Policy{{Forks: []model.ForkRecord{{ID: 1, Epoch: 12}}}, {TrustedBefore: 9}} {
			mesh := newMesh()
			publishVersions(t, NewService(mesh), "a")
			mesh.Policy = policy
			requireContent(t, "a", NewService(&fullMesh{mesh, cause}))
		}
	}
}

// unmergedMesh reports a failed shard in every listing that may select the unmerged job with id.
type unmergedMesh struct {
	*sheettest.SharedMesh
	id string
}

func (m *unmergedMesh) ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	var jobs model.UnmergedJobs
	jobs.AppendJob(model.HashJobID(m.id), m.id)
	page, err := m.SharedMesh.ListPage(ctx, filter, from)
	if jobs.MayMatchFilter(&filter) {
		page.Failures = []model.ShardFailure{{Cause: model.CauseMerging}}
	}
	return page, err
}

func TestKnownBugUnmergedPublicationStopsOtherLookups(t *testing.T) {
	winner, _ := forkMesh(t, []string{"a"}, []string{"b"})
	_, violation := NewService(&unmergedMesh{winner, publicationPrefix + "other/hash/1"}).findFile(t.Context(), testName)
	requireContent(t, "a", NewService(&unmergedMesh{winner, "photos/1"}))
	knownbug.Expect(t, violation)
}
