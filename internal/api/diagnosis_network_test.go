package api

import (
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/reachability"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestUnreachablePeersAreAnErrorOnlyOnAnIsolatedDevice(t *testing.T) {
	for isIsolated, severity := range map[bool]client.Severity{false: client.SeverityWarning, true: client.SeverityError} {
		member := &model.Member{Peer: model.Peer{Device: model.DeviceID{0xab}, Address: "192.0.2.7:7420"}}
		paths := reachability.Report{RoundTrip: reachability.Result{PassedCount: 1, Failed: []model.DeviceID{member.Device}}, IsIsolated: isIsolated}
		problems := diagnoseNetwork(&node.Status{Paths: paths}, node.View{Members: []*model.Member{member}})
		if len(problems) != 1 || problems[0].Code != "peers_unreachable" || problems[0].Severity != severity || !strings.Contains(problems[0].Cause, member.Address) {
			t.Errorf("problems are %+v; expected the %s peers_unreachable with %s", problems, severity, member.Address)
		}
	}
}
