package api

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/admission"
	"cepheid.example/ceres/internal/protocol/model"
)

func (d *fakeDevice) FindIncompatibleDevices(context.Context, []string) (devices []admission.IncompatibleDevice, _ error) {
	d.update(func() { devices = slices.Clone(d.operations.incompatible) })
	return devices, nil
}

func TestSevereStepRefusesADeviceThatAnswersWithAnotherRelease(t *testing.T) {
	for name, test := range map[string]struct {
		abandoned []model.DeviceID
		isRefused bool
	}{
		"named":           {[]model.DeviceID{{2}, {3}}, true},
		"unknown holders": {[]model.DeviceID{{}, {2}}, true},
		"not named":       {[]model.DeviceID{{2}}, false},
	} {
		f := newFixture(t)
		f.device.update(func() {
			f.device.operations.silent = []*model.Member{makeMember(2)}
			f.device.operations.incompatible = []admission.IncompatibleDevice{{Device: model.DeviceID{3}}}
		})
		_, err := f.client.Recover(t.Context(), client.Recovery{Abandon: formatDeviceIDs(test.abandoned), Force: true})
		if !test.isRefused {
			requireNoError(t, err)
			f.requireAmendmentCount(1)
			continue
		}
		if !errors.Is(err, client.CodeInvalidRequest) || !strings.Contains(err.Error(), "03000000") {
			t.Errorf("%s: the error is %v; expected a refusal that names device 03000000", name, err)
		}
		f.requireAmendmentCount(0)
	}
}

func TestUpgradeIsTheFirstProblemOfADeviceWithoutAMajority(t *testing.T) {
	for code, isNewer := range map[string]bool{"peer_needs_upgrade": false, "upgrade_needed": true} {
		status := node.Status{IncompatibleDevices: []admission.IncompatibleDevice{{Device: model.DeviceID{3}, IsNewer: isNewer}}}
		problem := diagnoseProblems(&status, node.View{}, 0, 0)[0]
		if problem.Code != code || problem.Severity != client.SeverityError || !strings.Contains(problem.Cause, "03000000") {
			t.Errorf("the first problem is %+v; expected the error %s with device 03000000", problem, code)
		}
	}
}
