package api

import (
	"context"

	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

func (*fakeDevice) QueryMembers(context.Context, model.Query) (model.QueryResult, error) {
	return model.QueryResult{Objections: map[model.DeviceID]bool{{1}: false, {2}: false, {3}: false}}, nil
}

func (*fakeDevice) SetAnswersQueries(bool) {}

func (*fakeDevice) SetQueryResponder(func(string) bool) {}

func (*fakeDevice) IsGuest() bool { return false }

func (*fakeDevice) ReplaceDeviceID() error { return node.ErrClosed }

func (*fakeDevice) IsAttached() bool { return false }

func (*fakeDevice) GetRoleEvidence() node.RoleEvidence { return node.RoleEvidence{} }
