package fork

import (
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// script runs the guard of the first device of a view, without membership.
type script struct {
	*machinetest.Device
	guard *Guard
}

func newScript(snapshot *model.Snapshot) *script {
	storage := ledgertest.NewStorage()
	device := machinetest.NewDevice(*snapshot.Members[0], storage)
	device.Env.View = placement.BuildView(snapshot, 1)
	return &script{device, NewGuard(device.Env, ledger.New(storage), nil)}
}
