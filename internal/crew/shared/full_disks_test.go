package shared

import (
	"context"
	"testing"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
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
