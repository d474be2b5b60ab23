package api

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestOverviewGroupsDevicesBySite(t *testing.T) {
	makeMember := func(number byte, address string) *model.Member {
		return &model.Member{Peer: model.Peer{Device: model.DeviceID{number}, Address: address}, Workers: 2}
	}
	absent := makeMember(3, "10.0.2.1:7420")
	absent.AbsentSince = 5
	view := node.View{Members: []*model.Member{makeMember(0, "10.0.1.7:7420"), makeMember(2, "10.0.1.5:7420"), absent}}
	view.Departures = []node.Departure{
		{Member: makeMember(4, "10.0.3.1:7420"), Time: time.Now().Add(-2 * lostDeviceLifetime)}, {Member: absent, Time: time.Now()},
	}
	overview := makeOverview(&node.Status{Status: model.Status{HeldShards: model.ShardCount / 4}}, view)
	expected := []client.SiteOverview{{Address: "10.0.2.1", LostCount: 1}, {Address: "10.0.1.5", PresentCount: 2, Workers: 4, Self: true}}
	if !slices.Equal(overview.Sites, expected) || len(overview.LostDevices) != 1 || overview.SampledShare != 0.25 {
		t.Errorf("the overview is %+v; expected the sites %+v, one lost device and a share of 0.25", overview, expected)
	}
}
