package listing

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestPagePausesUnderALowRateLimit(t *testing.T) {
	device := machinetest.NewMember(machinetest.MakeSnapshot(5, 5, 3))
	device.Deliver = func(*model.Peer, wire.Envelope) {}
	device.Env.Congestion.RateLimit = minRateLimit - 1
	var pages []model.ListPage
	New(device.Env, nil, nil, nil, nil).ListPage(model.ListFilter{}, model.JobKey{}, 1<<20, func(page model.ListPage) { pages = append(pages, page) })
	device.RunFor(device.Env.Tuning.RequestTimeout / 2)
	machinetest.RequireNoneSent[*wire.ListRequest](t, device)

	device.Env.Congestion.RateLimit = minRateLimit
	device.RunFor(time.Second)
	machinetest.TakeLast[*wire.ListRequest](t, device)

	device.Env.Congestion.RateLimit = minRateLimit - 1
	device.RunFor(device.Env.Tuning.RequestTimeout)
	machinetest.RequireNoneSent[*wire.ListRequest](t, device)
	if len(pages) != 1 || pages[0].Cause != model.CauseOverloaded {
		t.Errorf("the pages are %+v; expected one refusal", pages)
	}
}

func TestProbeIgnoresTheRateLimit(t *testing.T) {
	device := machinetest.NewMember(machinetest.MakeSnapshot(5, 5, 3))
	device.Deliver = func(*model.Peer, wire.Envelope) {}
	device.Env.Congestion.RateLimit = 1
	New(device.Env, nil, nil, nil, nil).ListPage(model.ListFilter{IsProbe: true}, model.JobKey{}, 1<<20, func(model.ListPage) {})
	device.RunFor(time.Second)
	machinetest.TakeLast[*wire.ListRequest](t, device)
}
