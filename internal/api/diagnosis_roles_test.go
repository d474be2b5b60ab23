package api

import (
	"fmt"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestRoleAdvice(t *testing.T) {
	view := node.View{GroupSize: 7}
	for index := range 10 {
		view.Members = append(view.Members, &model.Member{Peer: model.Peer{Device: model.DeviceID{byte(index)}}})
	}
	listDevices := func(count int) (devices []model.DeviceID) {
		for _, member := range view.Members[:count] {
			devices = append(devices, member.Device)
		}
		return append(devices, model.DeviceID{99})
	}
	for _, test := range []struct {
		evidence node.RoleEvidence
		freeSize int64
		expected string // in the only problem, or empty for none
	}{
		{node.RoleEvidence{ReturnedDevices: listDevices(4), HeldSize: 2e9}, 1e10, ""},
		{node.RoleEvidence{ReturnedDevices: listDevices(5)}, 1e10, "the other 5 are no majority of 10"},
		{node.RoleEvidence{DistantAddresses: []string{"192.0.2.1:7420"}}, 1e10, "192.0.2.1:7420"},
		{node.RoleEvidence{HeldSize: 5e9}, 1e11, "until there are 22 members"},
		{node.RoleEvidence{HeldSize: 8e8}, 1e8, "until there are 14 members"},
		{node.RoleEvidence{HeldSize: 1e8}, 0, ""},
	} {
		status := &node.Status{Status: model.Status{IsMember: true, HasMajority: true, MemberCount: 10, FieldSize: 10}, FreeDiskBytes: test.freeSize}
		problems := diagnoseRoles(status, view, test.evidence)
		if len(problems) != min(len(test.expected), 1) || !strings.Contains(fmt.Sprint(problems), test.expected) {
			t.Errorf("%+v gives %+v; expected %q", test.evidence, problems, test.expected)
		}
	}
}
